package io.leeway.coordinator.round;

import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.evaluation.AnswerDeadline;
import io.leeway.coordinator.evaluation.QueryEvaluator;
import io.leeway.coordinator.evaluation.RoundQueries;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.PartialMerger;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Poll;
import io.leeway.link.evidence.Digest;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The work on one instant: it gathers this coordinator's evidence and the others' partials and
 * merges them for {@link QueryEvaluator}. An instant between beats has no deadline.
 */
final class Round {
  private final long instantUs;
  private final RoundQueries queries;
  private final RoundContext context;
  private final TermRegistry registry;
  private final AnswerDeadline deadline;
  private final PartialMerger merger = new PartialMerger();
  private final QueryEvaluator evaluator;
  private LocalAggregator own;
  private boolean begun;

  Round(
      long instantUs,
      Roster roster,
      RoundContext context,
      TermRegistry registry,
      LatestAnswers latestAnswers) {
    this.instantUs = instantUs;
    this.context = context;
    this.registry = registry;
    this.queries = new RoundQueries(instantUs, timetable().isBeat(instantUs), registry);
    this.deadline = new AnswerDeadline(instantUs);
    this.own =
        new LocalAggregator(instantUs, roster, context.outliers(), context, context.progress());
    this.evaluator =
        new QueryEvaluator(queries, own, merger, deadline, context, registry, latestAnswers);
    registry.admit(roster);
  }

  long instantUs() {
    return instantUs;
  }

  boolean isBeat() {
    return queries.isBeat();
  }

  Roster roster() {
    return own.roster();
  }

  boolean hasHadDeadline() {
    return deadline.isGiven();
  }

  Map<Integer, BitSet> silentByZone() {
    return merger.silentByZone();
  }

  @Nullable Partial ownPartial() {
    return own.whole();
  }

  /** Asks for a query to be answered at this instant between beats. */
  void want(String id, long nowUs) {
    LiveQuery query = registry.query(id);
    if (query != null && queries.add(id) && begun) {
      poll(query.terms(), context.relaySessions(), nowUs);
      onQueryChanged(query, nowUs);
    }
  }

  /**
   * A zone has a new session. If no partial covers it yet, its relay may still have the reports.
   */
  void onSession(RelaySession relaySession, long nowUs) {
    int zone = relaySession.zone().number();
    if (!begun || !accepts(relaySession) || merger.covers(zone)) {
      return;
    }
    if (isBeat()) {
      BitSet all = new BitSet();
      all.set(0, relaySession.zone().size());
      context.sendToRelay(relaySession, new Poll(instantUs, all));
      own.await(zone, 0, nowUs);
    } else {
      poll(queries.terms(), Map.of(zone, relaySession), nowUs);
    }
  }

  void onDigest(RelaySession relaySession, Digest digest, long nowUs) {
    int zone = relaySession.zone().number();
    // If another coordinator's partial covers the zone, covering it too would get one of the two
    // partials ignored.
    if (accepts(relaySession) && (own.evidence(zone) != null || !merger.covers(zone))) {
      own.add(relaySession, digest, nowUs);
    }
  }

  void onPartial(String sender, Partial partial) {
    merger.add(sender, partial);
    recount(sender);
    if (merger.counts(sender) && partial.rosterVersion() == roster().version()) {
      context.outliers().learn(partial, roster());
    }
    partial.entries().forEach(entry -> evaluator.onSummary(entry.term()));
  }

  void onQueryChanged(LiveQuery query, long nowUs) {
    if (!deadline.isGiven() && (isBeat() || queries.includes(query))) {
      query.terms().forEach(term -> own.add(term, nowUs));
      evaluator.onQueryChanged(query);
    }
  }

  /** Does what is due, and returns when to be called again. */
  long advance(TimeFix now) {
    long nowUs = now.monotonicUs();
    if (!begun) {
      if (now.time().earliestUs() < instantUs) {
        return now.monotonicAfter(instantUs);
      }
      begin(now);
    }
    if (nowUs >= own.dueAtUs()) {
      Partial partial = own.amend(queries.terms(), nowUs);
      context.sendToPeers(partial);
      onPartial(context.self(), partial);
    }
    if (isBeat() && deadline.advance(now, this::isClusterLate)) {
      evaluator.reconsiderAll();
    }
    long answerAtUs = evaluator.advance(now);
    // Only now, since a probe can make an amendment due.
    long nextUs = Math.min(answerAtUs, own.dueAtUs());
    return isBeat() ? Math.min(nextUs, deadline.nextStageAtUs(now)) : nextUs;
  }

  private boolean isClusterLate() {
    return !evaluator.isConfirmed()
        || context.isHandingOver()
        || context.catalog().placement().coordinators().stream()
            .anyMatch(entry -> entry.active() && !merger.counts(entry.id()));
  }

  private void begin(TimeFix now) {
    long nowUs = now.monotonicUs();
    begun = true;
    // Most are drafted when partials account for their members, but some may have none.
    evaluator.reconsiderAll();
    // If the clock is wrong the instant may not have come, and a confirmation would prove nothing.
    if (context.trustsClock()) {
      evaluator.confirm(now, this::onConfirmed);
    }
    if (isBeat()) {
      evaluator.favourWatched();
      long delayUs =
          Math.max(
              0,
              now.monotonicAfter(instantUs + context.spreadUs() - ReportTimes.SPREAD_US) - nowUs);
      context.relaySessions().values().stream()
          .filter(relaySession -> relaySession.matches(roster()))
          .forEach(relaySession -> own.await(relaySession.zone().number(), delayUs, nowUs));
      own.awaitNoMore(nowUs);
    } else {
      poll(queries.terms(), context.relaySessions(), nowUs);
    }
  }

  private void onConfirmed(Roster latest) {
    if (latest.version() != roster().version()) {
      registry.admit(latest);
      own = own.movedTo(latest);
      evaluator.onMoved(own);
      recount(null);
    }
  }

  private void recount(@Nullable String newcomer) {
    if (merger.choose(roster().version(), context.catalog().placement()::owns, newcomer)) {
      evaluator.reconsiderAll();
    }
  }

  /**
   * After a deadline a zone's session turns to the next beat's roster, and the instants before that
   * beat must be served from it. Otherwise each change to a zone would cost it those answers.
   */
  private boolean accepts(RelaySession relaySession) {
    return isBeat() ? relaySession.matches(roster()) : relaySession.canSpeakOf(roster());
  }

  private void poll(
      Collection<LiveTerm> terms, Map<Integer, RelaySession> relaySessions, long nowUs) {
    Map<RelaySession, BitSet> polls = new LinkedHashMap<>();
    for (LiveTerm term : terms) {
      for (Slice slice : term.resolveMembers(roster()).slices()) {
        RelaySession relaySession = relaySessions.get(slice.zone().number());
        if (relaySession != null && accepts(relaySession)) {
          relaySession
              .positionsOf(slice)
              .addTo(polls.computeIfAbsent(relaySession, absent -> new BitSet()));
          own.await(slice.zone().number(), 0, nowUs);
        }
      }
    }
    polls.forEach(
        (relaySession, sources) -> context.sendToRelay(relaySession, new Poll(instantUs, sources)));
  }

  private Timetable timetable() {
    return context.catalog().settings().timetable();
  }
}
