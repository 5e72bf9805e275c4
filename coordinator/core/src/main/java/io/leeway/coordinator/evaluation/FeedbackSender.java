package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.PartialMerger;
import io.leeway.coordinator.evidence.Summaries;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.Feedback.Fit;
import io.leeway.coordinator.frame.Feedback.Pass;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.QuantileWindows;
import io.leeway.coordinator.terms.TermStatistics;
import io.leeway.coordinator.terms.TermStatistics.Told;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.SharingTimes;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Sends one instant's feedback on the terms of which this coordinator is the home. It goes to the
 * peers that have members of a term, unless they answer every query and so know it all. It goes
 * only when they are about to plan the term.
 */
final class FeedbackSender {
  private static final long NEVER = Long.MAX_VALUE;

  private static final int FEW_BINS = 4;

  private record Merged(TermSummary summary, float othersDemand, Fit fit) {}

  private static final class Batch {
    final Map<LiveTerm, Merged> terms = new LinkedHashMap<>();
    final List<Pass> passes = new ArrayList<>();

    long dueAtUs = NEVER;
  }

  private final long instantUs;
  private final PartialMerger merger;
  private final EvaluationContext context;
  private final Map<String, Batch> byPeer = new TreeMap<>();

  FeedbackSender(long instantUs, PartialMerger merger, EvaluationContext context) {
    this.instantUs = instantUs;
    this.merger = merger;
    this.context = context;
  }

  /** The term's statistics must have taken in this result. */
  void addResult(LiveTerm term, TermResult result, List<LiveQuery> tooWide, long nowUs) {
    if (!isSenderFor(term)) {
      return;
    }
    boolean hasNewPlanner = followPlanners(term);
    if (tooWide.isEmpty() && !hasNewPlanner && canWait(term)) {
      return;
    }
    term.statistics().onTold(instantUs);
    Set<String> peers = planners(term);
    if (peers.isEmpty()) {
      return;
    }
    TermStatistics.Untold untold = term.statistics().untold(term.combination() != Combination.SUM);
    TermStatistics.Width width = term.statistics().latestWidth();
    TermSummary summary = essentialsOf(term, result);
    List<String> ids = tooWide.stream().map(query -> query.standing().id()).toList();
    long dueAtUs = ids.isEmpty() ? nowUs + SharingTimes.FEEDBACK_BATCH_US : nowUs;
    Fit fit = new Fit(width.fitted(), (float) width.shareOfAllowed(), untold, ids);
    for (String peer : peers) {
      Merged merged = new Merged(summary, (float) merger.demandOfOthers(peer, term), fit);
      batchFor(peer, dueAtUs).terms.put(term, merged);
    }
  }

  void addPass(LiveTerm term, Pass pass, long nowUs) {
    if (isSenderFor(term)) {
      merger.contributorsTo(term).stream()
          .filter(context.subscribers()::shares)
          .forEach(peer -> batchFor(peer, nowUs).passes.add(pass));
    }
  }

  /** Returns when the next batch is due. */
  long dueAtUs() {
    long nextUs = NEVER;
    for (Batch batch : byPeer.values()) {
      nextUs = Math.min(nextUs, batch.dueAtUs);
    }
    return nextUs;
  }

  void sendDue(Roster roster, long nowUs) {
    for (Map.Entry<String, Batch> peer : byPeer.entrySet()) {
      Batch batch = peer.getValue();
      if (batch.dueAtUs <= nowUs) {
        Summaries results = new Summaries();
        batch.terms.forEach((term, one) -> results.add(term.key(), one.summary, one.othersDemand));
        List<Fit> fits = batch.terms.values().stream().map(Merged::fit).toList();
        context
            .subscribers()
            .send(
                peer.getKey(),
                new Feedback(instantUs, roster.version(), results, fits, batch.passes));
      }
    }
    byPeer.values().removeIf(batch -> batch.dueAtUs <= nowUs);
  }

  /** For when the instant turns out to have another roster. */
  void discardAll() {
    byPeer.clear();
  }

  private boolean canWait(LiveTerm term) {
    Timetable timetable = context.catalog().settings().timetable();
    boolean isDue =
        term.combination() == Combination.SUM
            ? term.isToldBeforeTurn(instantUs, timetable) || term.hasUnwatchedLeader()
            : term.statistics().hasNewsOf(instantUs);
    return !isDue && !term.statistics().needsPlan() && term.statistics().hasToldBefore(instantUs);
  }

  /**
   * Notes who plans a term now, and returns whether any of them has not been told of it. When a
   * coordinator fails, the heirs of its zones have mostly been told already.
   */
  private boolean followPlanners(LiveTerm term) {
    Told told = term.statistics().told();
    int links = context.subscribers().changesOfSharers();
    int hash = merger.hashOfContributors(term);
    if (links == told.links() && hash == told.hash()) {
      return false;
    }
    Set<String> peers = planners(term);
    term.statistics().setTold(new Told(links, hash, List.copyOf(peers)));
    return links != told.links() || !told.peers().containsAll(peers);
  }

  /** Of a quantile's bins, a plan needs only those that the result may be in. */
  private static TermSummary essentialsOf(LiveTerm term, TermResult result) {
    TermSummary summary = result.summary();
    Range reported = result.reportedValue();
    if (term.combination() != Combination.DISTRIBUTION
        || reported == null
        || summary.values().size() <= FEW_BINS) {
      return term.trim(summary);
    }
    Range needed = QuantileWindows.neededFor(reported, result);
    Combiner counts = new Combiner(Combination.DISTRIBUTION);
    counts.add(summary.values());
    counts.joinBinsOutside(needed);
    return summary.withValues(counts.uncut());
  }

  private boolean isSenderFor(LiveTerm term) {
    return context.subscribers().doesAnyShare() && context.answered().isHomeOf(term);
  }

  /** The peers that plan by its result. What a ratio allows one sum depends on the other. */
  private Set<String> planners(LiveTerm term) {
    Set<String> peers = new TreeSet<>(merger.contributorsTo(term));
    for (LiveGroup group : term.groups()) {
      for (LiveTerm other : group.terms()) {
        if (!other.equals(term)) {
          peers.addAll(merger.contributorsTo(other));
        }
      }
    }
    peers.removeIf(peer -> !context.subscribers().shares(peer));
    return peers;
  }

  private Batch batchFor(String peer, long dueAtUs) {
    Batch batch = byPeer.computeIfAbsent(peer, absent -> new Batch());
    batch.dueAtUs = Math.min(batch.dueAtUs, dueAtUs);
    return batch;
  }
}
