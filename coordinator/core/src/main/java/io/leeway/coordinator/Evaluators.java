package io.leeway.coordinator;

import static io.leeway.coordinator.EvaluatorHandle.decode;
import static io.leeway.coordinator.EvaluatorHandle.encode;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.evidence.LastTallies;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.ReportChanges;
import io.leeway.coordinator.evidence.Summaries;
import io.leeway.coordinator.evidence.SummaryParcel;
import io.leeway.coordinator.frame.Confirmation;
import io.leeway.coordinator.step.FoldedWindows;
import io.leeway.coordinator.thread.Threads;
import io.leeway.link.Frame;
import io.leeway.link.evidence.ReplaysTold;
import io.leeway.link.evidence.StreakTold;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Starts a coordinator's {@link Evaluator}s, and gives each a copy of all that answers are made
 * from, in the order in which the coordinator has it. {@link Delegation} says what they answer.
 */
final class Evaluators {
  private final CoordinatorConfig config;
  private final String self;
  private final Clock clock;
  private final RandomGenerator random;
  private final Threads threads;
  private final EvaluatorHandle.Listener listener;
  private final Map<Integer, EvaluatorThread> threadsByLot = new HashMap<>();
  private final List<EvaluatorHandle> running = new ArrayList<>();
  private Evaluator.Outlook outlook = Evaluator.Outlook.NONE;
  private FoldedWindows windows = FoldedWindows.NONE;

  Evaluators(
      CoordinatorConfig config,
      Clock clock,
      RandomGenerator random,
      Threads threads,
      EvaluatorHandle.Listener listener) {
    this.config = config;
    this.self = config.id();
    this.clock = clock;
    this.random = random;
    this.threads = threads;
    this.listener = listener;
  }

  List<EvaluatorHandle> running() {
    return running;
  }

  /** Returns null if the lot has none. */
  @Nullable EvaluatorHandle of(int lot) {
    return running.stream().filter(one -> one.lot() == lot).findAny().orElse(null);
  }

  /**
   * Starts a lot's evaluator from the replica as it stands. Like a coordinator that has restarted,
   * it learns the rest from greetings, and from the partials of the beats to come.
   *
   * @param greetings by sender, the frames that stand for all that it has said so far
   */
  void start(
      int lot, CatalogReplica replica, Map<String, List<Frame>> greetings, List<Firing> firings) {
    EvaluatorHandle started = newEvaluator(lot);
    running.add(started);

    HistoryId history = replica.history();
    Supplier<byte[]> snapshot = replica.snapshotLater();
    Evaluator.Outlook present = outlook;
    FoldedWindows folded = windows;
    started.post(
        evaluator -> {
          evaluator.logListener().onHistory(history);
          evaluator.logListener().onSnapshot(0, snapshot.get());
          evaluator.onOutlook(present);
          evaluator.onFolded(folded);
          evaluator.onFirings(firings);
        });
    greetings.forEach(
        (sender, frames) -> {
          for (Frame frame : frames) {
            Supplier<Frame> copy = copierOf(frame);
            started.post(evaluator -> evaluator.onEvidence(sender, copy.get(), true));
          }
        });
  }

  void dismiss(EvaluatorHandle evaluator) {
    running.remove(evaluator);
    evaluator.dismiss();
  }

  private EvaluatorHandle newEvaluator(int lot) {
    int count = threads.evaluators();
    RandomGenerator own = new SplittableRandom(random.nextLong());
    Predicate<StandingQuery> isOfLot = query -> Lots.of(query, count) == lot;
    return new EvaluatorHandle(
        lot,
        threadsByLot.computeIfAbsent(lot, first -> new EvaluatorThread(threads.starter())),
        threads.own(),
        listener,
        (front, steps) -> new Evaluator(config, clock, own, isOfLot, front, steps));
  }

  void post(Consumer<Evaluator> event) {
    running.forEach(evaluator -> evaluator.post(event));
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
    if (running.isEmpty()) {
      return;
    }
    Summaries summaries = partial.summaries();
    int[] lots = new int[summaries.size()];
    for (int row = 0; row < lots.length; row++) {
      lots[row] = lotsOfTerm.applyAsInt(summaries.term(row));
    }

    byte[] zones = encode(partial.with(new Summaries()));
    int wanted = Arrays.stream(lots).reduce(0, (some, others) -> some | others);
    boolean isForAll = partial.first() || !partial.zones().isEmpty();
    List<EvaluatorHandle> readers =
        running.stream().filter(one -> isForAll || (wanted & 1 << one.lot()) != 0).toList();
    SummaryParcel[] parcels = new SummaryParcel[readers.size()];
    threads
        .workers()
        .forEach(
            parcels.length,
            summaries.size(),
            at -> {
              int bit = 1 << readers.get(at).lot();
              parcels[at] =
                  readers.get(at).packer().pack(sender, summaries, row -> (lots[row] & bit) != 0);
            });
    for (int at = 0; at < parcels.length; at++) {
      SummaryParcel rows = parcels[at];
      readers.get(at).post(evaluator -> evaluator.onPartial(sender, (Partial) decode(zones), rows));
    }
  }

  /** Takes a frame that the {@link EvidenceRouter} takes. */
  void onEvidence(String sender, Frame frame, boolean sharesHistory) {
    if (!running.isEmpty()) {
      Supplier<Frame> copy = copierOf(frame);
      post(evaluator -> evaluator.onEvidence(sender, copy.get(), sharesHistory));
    }
  }

  /** Returns what gives each thread its own copy. Last values are large, and never change. */
  private static Supplier<Frame> copierOf(Frame frame) {
    if (frame instanceof ReportChanges || frame instanceof LastTallies) {
      return () -> frame;
    }
    byte[] bytes = encode(frame);
    return () -> decode(bytes);
  }

  /** Takes any frame that the coordinator sends to all its peers. */
  void onBroadcast(Frame frame) {
    if (EvidenceRouter.takes(frame)) {
      onEvidence(self, frame, /* sharesHistory= */ true);
    }
  }

  void onFolded(FoldedWindows latest) {
    windows = latest;
    post(evaluator -> evaluator.onFolded(latest));
  }

  void onConfirmed(Confirmation confirmation, long asOfUs) {
    post(evaluator -> evaluator.onConfirmation(confirmation, asOfUs));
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
    if (!running.isEmpty()) {
      byte[] bytes = encode(reply);
      post(evaluator -> evaluator.onReply(zone, decode(bytes)));
    }
  }
}
