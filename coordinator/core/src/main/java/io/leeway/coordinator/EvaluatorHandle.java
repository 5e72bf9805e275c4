package io.leeway.coordinator;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.Firing;
import io.leeway.coordinator.admission.TimeBudget.Measurement;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.evidence.SummaryParcel;
import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.coordinator.thread.Mailbox;
import io.leeway.link.Frame;
import io.leeway.model.roster.Progress;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A coordinator's end of one {@link Evaluator}: the ways to it and back, and what it last said.
 * Frames cross as bytes, but for tables of rows, which are handed over. All but the inner class
 * belongs to the coordinator's thread.
 */
final class EvaluatorHandle {
  /** The rest of the coordinator, which acts for the evaluator on its own thread. */
  interface Listener {
    CatalogLog log();

    void whenCurrent(Consumer<Boolean> done);

    void onAnswers(EvaluatorHandle from, List<Answer> answers);

    void onFirings(List<Firing> firings);

    void onMeasured(EvaluatorHandle from, Map<String, Measurement> byQuery);

    void sendToZone(int zone, Frame frame);

    void sendToPeer(String peer, Frame frame);

    void sendFeedback(String coordinator, Feedback feedback);

    void onFailure(String work, RuntimeException failure);

    /** Notes that an event has come. */
    void onWork();
  }

  private final Listener listener;
  private final Mailbox own;
  private final int lot;
  private final SummaryParcel.Packer packer = new SummaryParcel.Packer();
  private final EvaluatorThread thread;

  private Duties duties = Duties.NONE;
  private boolean tunesAll;

  private int unansweredCalls;
  private long answeredCalls;
  private boolean isDismissed;
  private long closedBeatUs = Long.MIN_VALUE;
  private Set<String> followed = Set.of();
  private long busyUs;
  private long busyWhenMeasuredUs;

  /** Has a thread make an evaluator, which replies through the coordinator's own mailbox. */
  EvaluatorHandle(
      int lot,
      EvaluatorThread thread,
      Mailbox own,
      Listener listener,
      BiFunction<Evaluator.Front, Progress, Evaluator> maker) {
    this.lot = lot;
    this.thread = thread;
    this.own = own;
    this.listener = listener;
    Evaluator.Front front = new ToCoordinator();
    thread.begin(steps -> maker.apply(front, steps));
  }

  SummaryParcel.Packer packer() {
    return packer;
  }

  int lot() {
    return lot;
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
      thread.post(event);
    }
  }

  /** Returns the numbers of the queries that it has been told to answer. */
  BitSet answered() {
    return duties.answered();
  }

  /**
   * Tells it what has changed among its queries.
   *
   * @param replaced the numbers that may stand for other queries than at the last call
   */
  void order(Duties next, BitSet replaced, boolean nowTunesAll, TermRegistry registry) {
    BitSet changed = next.differingFrom(duties);
    changed.or(replaced);
    duties = next;
    List<EvaluatorShare.Order> orders =
        changed.stream()
            .mapToObj(registry::withNumber)
            .filter(Objects::nonNull)
            .map(next::orderFor)
            .toList();
    if (!orders.isEmpty() || tunesAll != nowTunesAll) {
      tunesAll = nowTunesAll;
      post(evaluator -> evaluator.onOrders(orders, nowTunesAll));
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
                answeredCalls++;
                busyUs = totalUs;
              });
        });
  }

  /** Returns how many roll calls it has yet to answer. */
  int unansweredCalls() {
    return unansweredCalls;
  }

  /** Returns whether it has been told all of a beat, and so has what it needs to take over. */
  boolean hasSeenAWholeBeat() {
    return answeredCalls >= 2;
  }

  /** Sends it nothing more, and ignores whatever it has yet to say. */
  void dismiss() {
    isDismissed = true;
    thread.end();
  }

  boolean hasClosed(long beatUs) {
    return closedBeatUs == beatUs;
  }

  boolean mustFollow(String query) {
    return followed.contains(query) && !answered().isEmpty();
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
    public void onClosed(
        long beatUs, Set<String> alerts, Map<String, Measurement> measured, long totalUs) {
      toCoordinator(
          () -> {
            closedBeatUs = beatUs;
            followed = alerts;
            listener.onMeasured(EvaluatorHandle.this, measured);
            busyUs = totalUs;
          });
    }

    @Override
    public void onFirings(List<Firing> firings) {
      toCoordinator(() -> listener.onFirings(firings));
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
    public void onFailure(String work, RuntimeException failure) {
      toCoordinator(() -> listener.onFailure(work, failure));
    }
  }
}
