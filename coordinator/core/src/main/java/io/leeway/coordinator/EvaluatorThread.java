package io.leeway.coordinator;

import io.leeway.coordinator.thread.Mailbox;
import io.leeway.coordinator.thread.Threads;
import io.leeway.model.roster.Progress;
import io.leeway.protocol.time.StateMachine;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The way to a thread that runs one {@link Evaluator} after another, and at times none. */
final class EvaluatorThread {
  /** This belongs to the thread. */
  private static final class Seat implements StateMachine {
    Progress steps = Progress.IGNORED;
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

  private final Seat seat = new Seat();
  private final Mailbox mailbox;

  EvaluatorThread(Threads.Starter starter) {
    this.mailbox =
        starter.start(
            steps -> {
              seat.steps = steps;
              return seat;
            });
  }

  /** Has the thread make an evaluator, which is to tell of each step of its work. */
  void begin(Function<Progress, Evaluator> maker) {
    mailbox.post(() -> seat.evaluator = maker.apply(seat.steps));
  }

  void post(Consumer<Evaluator> event) {
    mailbox.post(() -> seat.handle(event));
  }

  /** Has the thread drop its evaluator, and so give up that one's memory. */
  void end() {
    mailbox.post(() -> seat.evaluator = null);
  }
}
