package io.leeway.coordinator.evaluation;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.evidence.Certifier.AbsentZones;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.PartialMerger;
import io.leeway.coordinator.probe.ProbePlanner;
import io.leeway.coordinator.probe.ProbePlanner.Pacing;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.PartialAggregate;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Turns one instant's merged partials into answers, a turn at a time. A query is answered as soon
 * as its evidence is in and the catalog has been confirmed, and probed for if it comes out too
 * wide. At a beat, a query that has waited as long as {@link AnswerDeadline} allows is answered
 * with what there is, and may be improved afterwards.
 */
public final class QueryEvaluator {
  private final long instantUs;
  private final RoundQueries queries;
  private final PartialMerger merger;
  private final Certifier certifier;
  private final AnswerDeadline deadline;
  private final EvaluationContext context;
  private final TermRegistry registry;
  private final LatestAnswers latestAnswers;
  private final QueryQueue queue = new QueryQueue();
  private final AwaitedMembers members;
  private final EarlyProbes earlyProbes;
  private Roster roster;
  private ProbePlanner probePlanner;

  private long narrowAgainAtUs = Long.MAX_VALUE;

  public QueryEvaluator(
      RoundQueries queries,
      LocalAggregator own,
      PartialMerger merger,
      AnswerDeadline deadline,
      EvaluationContext context,
      TermRegistry registry,
      LatestAnswers latestAnswers) {
    this.instantUs = queries.instantUs();
    this.queries = queries;
    this.merger = merger;
    this.members = new AwaitedMembers(merger);
    this.earlyProbes = new EarlyProbes(queries, context);
    this.deadline = deadline;
    this.context = context;
    this.registry = registry;
    this.latestAnswers = latestAnswers;
    this.roster = own.roster();
    this.probePlanner = new ProbePlanner(own, context.poolsSums());
    this.certifier = new Certifier(instantUs, merger, context, context.outliers());
  }

  public boolean isConfirmed() {
    return certifier.isConfirmed();
  }

  /** Confirms the catalog, and if that succeeds calls back with the instant's roster. */
  public void confirm(TimeFix now, Consumer<Roster> done) {
    certifier.confirm(
        now,
        confirmed -> {
          if (deadline.isEvidenceDue()) {
            reconsiderAll();
          }
          done.accept(confirmed);
        });
  }

  /** The evidence has been moved to another roster. */
  public void onMoved(LocalAggregator own) {
    roster = own.roster();
    probePlanner = new ProbePlanner(own, context.poolsSums());
    reconsiderAll();
  }

  /** The merger has a new summary of the term with this key. */
  public void onSummary(long key) {
    LiveTerm term = registry.withKey(key);
    if (term != null && isWorthDrafting(term)) {
      term.groups().forEach(group -> queue.add(group.query().number()));
      if (!isConfirmed() && term.metricIn(roster) >= 0) {
        earlyProbes.onUnconfirmed(term);
      }
    }
  }

  /** This coordinator has made a partial, and has no other zone to wait for. */
  public void onOwnPartial(Partial partial) {
    for (Partial.Entry entry : partial.entries()) {
      LiveTerm term = registry.withKey(entry.term());
      if (term != null && !members.areAllAccountedFor(term, roster)) {
        earlyProbes.onOwnSummary(term, entry.summary());
      }
    }
  }

  /** Their owner has stopped waiting for these zones. */
  public void onDark(BitSet zones) {
    members.onDark(zones);
    if (deadline.isOverdue()) {
      reconsiderAll();
    }
  }

  /** Whether any query is still to be looked at, or is waiting for something on its way. */
  public boolean isWaiting() {
    return !queue.isEmpty() || queue.isAnyHeld();
  }

  public void onQueryChanged(LiveQuery query) {
    queue.reopen(query.number());
    queue.add(query.number());
  }

  public void reconsiderAll() {
    queue.addAll(queries.numbers());
  }

  public void favourWatched() {
    latestAnswers
        .watchedQueries()
        .map(registry::query)
        .filter(Objects::nonNull)
        .forEach(query -> queue.markWatched(query.number()));
  }

  /** Takes one turn if it may, and returns when to be called again. */
  public long advance(TimeFix now, AnswerTimes times) {
    long nowUs = now.monotonicUs();
    if (nowUs >= narrowAgainAtUs) {
      narrowAgainAtUs = Long.MAX_VALUE;
      queue.addTooWide();
    }
    boolean mayAnswer =
        context.trustsClock()
            && now.time().latestUs() < certifier.expiresUs()
            && context.catalog().leaseChange() == null;
    long deadlineAtUs = now.monotonicAfter(instantUs + times.deadlineUs());
    Pacing pacing = new Pacing(nowUs, times.probePassUs(), deadlineAtUs);
    if (mayAnswer && !earlyProbes.isEmpty()) {
      registry.admit(roster);
      earlyProbes.probeAll(certifier.batch(roster, AbsentZones.AWAITED), probePlanner, pacing);
      probePlanner.flush(instantUs, context::sendToRelay);
    }
    if (mayAnswer && (isConfirmed() || deadline.isEvidenceDue()) && !queue.isEmpty()) {
      conclude(pacing);
      probePlanner.flush(instantUs, context::sendToRelay);
      if (!queue.isEmpty()) {
        return nowUs + 1;
      }
    }
    return narrowAgainAtUs;
  }

  private void conclude(Pacing pacing) {
    registry.admit(roster);
    AnswerBuilder builder =
        new AnswerBuilder(
            certifier.batch(
                roster, deadline.isEvidenceDue() ? AbsentZones.SILENT : AbsentZones.AWAITED));
    for (LiveQuery query : queue.takeSome(registry)) {
      if (queries.includes(query)) {
        answerOrGiveUp(query, builder, pacing);
        context.progress().onStep();
      }
    }
    // All are remembered first, since what a ratio allows one sum depends on the other.
    forEachTermResult(builder, this::remember);
    forEachTermResult(builder, (term, termResult) -> narrow(term, termResult, builder, pacing));
  }

  private void forEachTermResult(AnswerBuilder builder, BiConsumer<LiveTerm, TermResult> action) {
    builder
        .termResults()
        .forEach(
            (term, termResult) -> {
              try {
                action.accept(term, termResult);
              } catch (RuntimeException e) {
                context.onFailure("narrowing " + term.term(), e);
              }
            });
  }

  private void answerOrGiveUp(LiveQuery query, AnswerBuilder builder, Pacing pacing) {
    try {
      answer(query, builder, pacing);
    } catch (RuntimeException e) {
      context.onFailure("answering the query " + query.standing().id(), e);
      latestAnswers.offer(
          Answer.unavailable(
              query.standing(), instantUs, certifier.expiresUs(), Reason.INTERNAL_ERROR));
      queue.markFinished(query.number());
    }
  }

  private void answer(LiveQuery query, AnswerBuilder builder, Pacing pacing) {
    boolean mayWait = deadline.isOverdue() && !isBadNews(query);
    if (awaitsTheCatalog(query)
        || isNewToAPeer(query)
        || (mayWait && members.isAnyAwaited(query, roster))) {
      queue.markHeld(query.number());
      return;
    }
    StandingQuery standing = query.standing();
    Optional<List<LiveGroup>> groups = query.groupsIn(roster);
    if (groups.isEmpty() || isIsolated()) {
      Reason reason = isConfirmed() ? whyNoGroups(query) : Reason.CATALOG_UNCONFIRMED;
      latestAnswers.offer(Answer.unavailable(standing, instantUs, certifier.expiresUs(), reason));
    } else if (isWorthDrafting(query)) {
      AnswerBuilder.Draft draft = builder.of(standing, groups.get());
      boolean bounded = draft.answer().status() == Status.BOUNDED;
      if (!bounded && draft.narrowable() && awaitsARetry(query, pacing)) {
        // The beat may close meanwhile, since the retry has a round of its own.
        narrowAgainAtUs = Math.min(narrowAgainAtUs, pacing.deadlineAtUs());
      } else if (mayWait && !bounded && awaitsAProbe(query, builder, pacing.nowUs())) {
        queue.markHeld(query.number());
      } else if (mayGive(query, draft)) {
        latestAnswers.offer(draft.answer());
      }
      if (draft.narrowable()) {
        queue.markTooWide(query.number());
      } else if (bounded) {
        queue.markFinished(query.number());
      }
    }
  }

  /**
   * With no word from the catalog, a peer or most relays, it is probably this coordinator that is
   * cut off. The others then name its sources as missing, and it must not contradict them.
   */
  private boolean isIsolated() {
    return !isConfirmed() && context.isCutOffSince(instantUs);
  }

  private static Reason whyNoGroups(LiveQuery query) {
    return query.isSuspended() ? Reason.OVER_CAPACITY : Reason.TOO_MANY_GROUPS;
  }

  /**
   * The loss of a source or a zone must not wait for others. But a query that is new, or lacked
   * members at the last beat too, waits like any other, or a dead server would cut it short.
   */
  private boolean isBadNews(LiveQuery query) {
    return members.isAnyDark(query, roster)
        || (latestAnswers.hadAllMembers(query.standing()) && members.isAnyMissing(query));
  }

  /** Only a first loss is told unconfirmed. A zone that stays dark is no reason for open ends. */
  private boolean awaitsTheCatalog(LiveQuery query) {
    return deadline.isOverdue()
        && !isConfirmed()
        && !(latestAnswers.hadAllMembers(query.standing()) && isBadNews(query));
  }

  /**
   * An answer would count that peer's healthy members as missing. A query that has no answer yet
   * loses nothing by going without one.
   */
  private boolean isNewToAPeer(LiveQuery query) {
    return deadline.isEvidenceDue()
        && !latestAnswers.hasInterval(query.standing())
        && members.isAnyUnsummarised(query, roster);
  }

  /** A retry gives a bounded answer or none, since the beat's own answer says what is wrong. */
  private boolean mayGive(LiveQuery query, AnswerBuilder.Draft draft) {
    if (context.retries().isRetryOf(query, instantUs)) {
      return draft.answer().status() == Status.BOUNDED;
    }
    return draft.settled() || deadline.isEvidenceDue();
  }

  /** Until the deadline, clients can keep a bounded answer while another instant is tried. */
  private boolean awaitsARetry(LiveQuery query, Pacing pacing) {
    return context.retries().isWorthWaitingFor(query, instantUs)
        && pacing.nowUs() < pacing.deadlineAtUs()
        && !isBadNews(query)
        && !members.isAnyAwaited(query, roster);
  }

  private boolean awaitsAProbe(LiveQuery query, AnswerBuilder builder, long nowUs) {
    return query.terms().stream()
        .anyMatch(term -> builder.isBeyondBound(term) && probePlanner.mayYetNarrow(term, nowUs));
  }

  private boolean isWorthDrafting(LiveQuery query) {
    boolean any = query.terms().isEmpty();
    for (LiveTerm term : query.terms()) {
      if (term.metricIn(roster) < 0) {
        return false;
      }
      any = any || isWorthDrafting(term);
    }
    return any;
  }

  private boolean isWorthDrafting(LiveTerm term) {
    return deadline.isEvidenceDue() || members.areAllAccountedFor(term, roster);
  }

  private void remember(LiveTerm term, TermResult termResult) {
    if (queries.isBeat() && termResult.isSettled()) {
      term.statistics().remember(termResult);
      if (term.reduction() == Reduction.SUM) {
        term.statistics().onOthersDemand(merger.demandOfOthers(context.self(), term));
      }
    }
  }

  private void narrow(LiveTerm term, TermResult termResult, AnswerBuilder builder, Pacing pacing) {
    if (!isConfirmed() || !termResult.isSettled() || termResult.summary().reporting() == 0) {
      return;
    }
    Interval value = termResult.summary().value();
    if (termResult.summary().partial() instanceof PartialAggregate.Spread) {
      term.statistics().expectNear(value, allowedTicks(term, termResult));
    }
    if (queries.isBeat()) {
      double planned = allowedTicks(term, termResult) * term.shareBesideMissing();
      boolean asPlanned =
          termResult.missing() == 0 ? !builder.isTooWide(term) : value.width() <= planned;
      term.statistics().onWidth(instantUs, asPlanned, value.width() / planned);
    }
    ProbeTarget target = builder.targetOf(term);
    if (target != null) {
      narrowAgainAtUs =
          Math.min(
              narrowAgainAtUs,
              probePlanner.narrow(term, target.interval(), target.ticks(), pacing));
      context.progress().onStep();
    }
    if (queries.isBeat()
        && termResult.missing() == 0
        && builder.isTooWide(term)
        && probePlanner.isBeyondProbes(term, value, allowedTicks(term, termResult))) {
      context.retries().propose(queue.tooWideAmong(term.groups()), instantUs, roster);
    }
  }

  private static double allowedTicks(LiveTerm term, TermResult termResult) {
    return term.allowance(termResult.summary().value(), termResult.metric(), termResult.members())
        .ticks();
  }
}
