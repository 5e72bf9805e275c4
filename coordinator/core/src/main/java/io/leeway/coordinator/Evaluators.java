package io.leeway.coordinator;

import static io.leeway.coordinator.EvaluatorHandle.decode;
import static io.leeway.coordinator.EvaluatorHandle.encode;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.Summaries;
import io.leeway.coordinator.frame.Confirmation;
import io.leeway.coordinator.thread.Threads;
import io.leeway.link.Frame;
import io.leeway.link.evidence.ReplaysTold;
import io.leeway.link.evidence.StreakTold;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.random.RandomGenerator;

/**
 * Starts a coordinator's {@link Evaluator}s, and gives each a copy of all that answers are made
 * from, in the order in which the coordinator has it. {@link Delegation} says what they answer.
 */
final class Evaluators {
  private final String self;
  private final List<EvaluatorHandle> all = new ArrayList<>();
  private Evaluator.Outlook outlook = Evaluator.Outlook.NONE;

  Evaluators(
      CoordinatorConfig config,
      Clock clock,
      RandomGenerator random,
      Threads threads,
      EvaluatorHandle.Listener listener) {
    this.self = config.id();
    int count = threads.evaluators();
    for (int index = 0; index < count; index++) {
      int lot = index;
      RandomGenerator own = new SplittableRandom(random.nextLong());
      all.add(
          new EvaluatorHandle(
              threads,
              listener,
              (front, steps) ->
                  new Evaluator(
                      config, clock, own, query -> Lots.of(query, count) == lot, front, steps)));
    }
  }

  /** Returns them in the order of their lots. */
  List<EvaluatorHandle> all() {
    return all;
  }

  void post(Consumer<Evaluator> event) {
    all.forEach(evaluator -> evaluator.post(event));
  }

  /** Returns what passes the log's entries and snapshots on to them. */
  Consumer<Consumer<CatalogLog.Listener>> logReaders() {
    return news -> post(evaluator -> news.accept(evaluator.logListener()));
  }

  /** Tells them of any change in what only the coordinator can know. */
  void tell(Evaluator.Outlook present) {
    if (!present.equals(outlook)) {
      outlook = present;
      post(evaluator -> evaluator.onOutlook(present));
    }
  }

  /**
   * Gives each evaluator a partial's zones, and its own copy of its terms' rows.
   *
   * @param lotsOfTerm gives a bit for each evaluator that needs the term with some key
   */
  void onPartial(String sender, Partial partial, LongToIntFunction lotsOfTerm) {
    if (all.isEmpty()) {
      return;
    }
    Summaries summaries = partial.summaries();
    int[] lots = new int[summaries.size()];
    for (int row = 0; row < lots.length; row++) {
      lots[row] = lotsOfTerm.applyAsInt(summaries.term(row));
    }

    byte[] zones = encode(partial.with(new Summaries()));
    for (int lot = 0; lot < all.size(); lot++) {
      int bit = 1 << lot;
      Summaries rows = summaries.detach(row -> (lots[row] & bit) != 0);
      if (partial.first() || !partial.zones().isEmpty() || rows.size() > 0) {
        all.get(lot)
            .post(evaluator -> evaluator.onPartial(sender, ((Partial) decode(zones)).with(rows)));
      }
    }
  }

  /** Takes a frame that the {@link EvidenceRouter} takes. */
  void onEvidence(String sender, Frame frame, boolean sharesHistory) {
    if (!all.isEmpty()) {
      byte[] bytes = encode(frame);
      post(evaluator -> evaluator.onEvidence(sender, decode(bytes), sharesHistory));
    }
  }

  /** Takes any frame that the coordinator sends to all its peers. */
  void onBroadcast(Frame frame) {
    if (EvidenceRouter.takes(frame)) {
      onEvidence(self, frame, /* sharesHistory= */ true);
    }
  }

  void onConfirmed(Confirmation confirmation) {
    post(evaluator -> evaluator.onConfirmation(confirmation));
  }

  void onReply(StreakTold reply) {
    if (reply.streak().request().asker().equals(self)) {
      onReply(reply.streak().request().zone(), reply);
    }
  }

  void onReply(ReplaysTold replies) {
    if (replies.asker().equals(self)) {
      onReply(0, replies);
    }
  }

  /** Takes a relay's reply to what an alert has asked, of whichever thread. */
  void onReply(int zone, Frame reply) {
    if (!all.isEmpty()) {
      byte[] bytes = encode(reply);
      post(evaluator -> evaluator.onReply(zone, decode(bytes)));
    }
  }
}
