package io.leeway.coordinator;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.thread.Mailbox;
import io.leeway.coordinator.thread.Threads;
import io.leeway.link.Frame;
import io.leeway.model.roster.Progress;
import io.leeway.protocol.time.StateMachine;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's end of one {@link Evaluator}: the ways to it and back, and what it last said.
 * Frames cross as bytes, but for tables of rows, which are handed over. All but the inner classes
 * belong to the coordinator's thread.
 */
final class EvaluatorHandle {
  /** The rest of the coordinator, which acts for the evaluator on its own thread. */
  interface Listener {
    CatalogLog log();

    void whenCurrent(Consumer<Boolean> done);

    void onAnswers(EvaluatorHandle from, List<Answer> answers);

    void sendToZone(int zone, Frame frame);

    void sendToPeer(String peer, Frame frame);

    void sendFeedback(String coordinator, Feedback feedback);

    void broadcast(Frame frame);

    void onFailure(String work, RuntimeException failure);

    /** Notes that an event has come. */
    void onWork();
  }

  private final Listener listener;
  private final Mailbox own;
  private final Shell shell = new Shell();
  private final Mailbox mailbox;

  /** The numbers of the queries that it has been told to answer. */
  BitSet answered = new BitSet();

  private int unansweredCalls;
  private boolean hasAnswered;
  private boolean isDismissed;
  private long closedBeatUs = Long.MIN_VALUE;
  private Set<String> followed = Set.of();
  private long busyUs;
  private long busyWhenMeasuredUs;

  EvaluatorHandle(
      Threads threads, Listener listener, BiFunction<Evaluator.Front, Progress, Evaluator> maker) {
    this.listener = listener;
    this.own = threads.own();
    this.mailbox =
        threads
            .starter()
            .start(
                steps -> {
                  shell.evaluator = maker.apply(new ToCoordinator(), steps);
                  return shell;
                });
  }

  static byte[] encode(Frame frame) {
    return CoordinatorFrames.WIRE.encode(frame);
  }

  static Frame decode(byte[] bytes) {
    return CoordinatorFrames.WIRE.decode(ByteBuffer.wrap(bytes));
  }

  /** Has an event run on the evaluator's thread, unless it has been dismissed. */
  void post(Consumer<Evaluator> event) {
    if (!isDismissed) {
      mailbox.post(() -> shell.handle(event));
    }
  }

  /** Asks it to show that it has taken in all that it has been sent. */
  void callRoll() {
    unansweredCalls++;
    post(
        evaluator -> {
          long totalUs = evaluator.onWork();
          toCoordinator(
              () -> {
                unansweredCalls--;
                hasAnswered = true;
                busyUs = totalUs;
              });
        });
  }

  /** Returns how many roll calls it has yet to answer. */
  int unansweredCalls() {
    return unansweredCalls;
  }

  boolean hasAnsweredACall() {
    return hasAnswered;
  }

  /** Sends it nothing more, and has it give up its memory. */
  void dismiss() {
    if (!isDismissed) {
      isDismissed = true;
      mailbox.post(() -> shell.evaluator = null);
    }
  }

  boolean isDismissed() {
    return isDismissed;
  }

  boolean hasClosed(long beatUs) {
    return closedBeatUs == beatUs;
  }

  boolean mustFollow(String query) {
    return followed.contains(query) && !answered.isEmpty();
  }

  /** Returns for how long it has been busy since the last call, as far as it has said. */
  long takeBusyUs() {
    long sinceUs = busyUs - busyWhenMeasuredUs;
    busyWhenMeasuredUs = busyUs;
    return sinceUs;
  }

  /** Any thread may call this. */
  private void toCoordinator(Runnable event) {
    own.post(
        () -> {
          if (!isDismissed) {
            listener.onWork();
            event.run();
          }
        });
  }

  /** Holds the evaluator on its thread, until it is dismissed. */
  private static final class Shell implements StateMachine {
    @Nullable Evaluator evaluator;

    void handle(Consumer<Evaluator> event) {
      if (evaluator != null) {
        evaluator.onWork();
        event.accept(evaluator);
      }
    }

    @Override
    public long poll() {
      return evaluator == null ? Long.MAX_VALUE : evaluator.poll();
    }
  }

  /** The evaluator calls this on its own thread. */
  private final class ToCoordinator implements Evaluator.Front, CatalogLog {
    @Override
    public CatalogLog log() {
      return this;
    }

    @Override
    public void append(byte[] entry) {
      toCoordinator(() -> listener.log().append(entry));
    }

    /** The reply follows the entries that it vouches for, through the same mailbox. */
    @Override
    public void confirm(long token) {
      toCoordinator(
          () ->
              listener.whenCurrent(
                  isCurrent -> {
                    if (isCurrent) {
                      post(evaluator -> evaluator.logListener().onCurrent(token));
                    }
                  }));
    }

    @Override
    public void compact(long index, byte[] snapshot) {
      compactLater(index, () -> snapshot);
    }

    @Override
    public void compactLater(long index, Supplier<byte[]> snapshot) {
      toCoordinator(() -> listener.log().compactLater(index, snapshot));
    }

    @Override
    public void onAnswers(List<Answer> answers, long totalUs) {
      toCoordinator(
          () -> {
            busyUs = totalUs;
            listener.onAnswers(EvaluatorHandle.this, answers);
          });
    }

    @Override
    public void onClosed(long beatUs, Set<String> alerts, long totalUs) {
      toCoordinator(
          () -> {
            closedBeatUs = beatUs;
            followed = alerts;
            busyUs = totalUs;
          });
    }

    @Override
    public void sendToZone(int zone, Frame frame) {
      byte[] bytes = encode(frame);
      toCoordinator(() -> listener.sendToZone(zone, decode(bytes)));
    }

    @Override
    public void sendToPeer(String peer, Frame frame) {
      byte[] bytes = encode(frame);
      toCoordinator(() -> listener.sendToPeer(peer, decode(bytes)));
    }

    @Override
    public void sendFeedback(String coordinator, Feedback feedback) {
      toCoordinator(() -> listener.sendFeedback(coordinator, feedback));
    }

    @Override
    public void broadcast(Frame frame) {
      byte[] bytes = encode(frame);
      toCoordinator(() -> listener.broadcast(decode(bytes)));
    }

    @Override
    public void onFailure(String work, RuntimeException failure) {
      toCoordinator(() -> listener.onFailure(work, failure));
    }
  }
}
