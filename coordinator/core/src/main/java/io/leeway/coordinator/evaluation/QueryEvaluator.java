package io.leeway.coordinator.evaluation;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.evidence.Certifier.AbsentZones;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.PartialMerger;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.WitnessedZones;
import io.leeway.coordinator.probe.ProbePlanner.Pacing;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Roster;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
  private final Certifier certifier;
  private final AnswerDeadline deadline;
  private final EvaluationContext context;
  private final TermRegistry registry;
  private final LatestAnswers latestAnswers;
  private final QueryQueue queue = new QueryQueue();
  private final AwaitedMembers members;
  private final AwaitedLists lists;
  private final Improvements improvements;
  private final EarlyProbes earlyProbes;
  private final TermTuner tuner;
  private final List<Feedback> feedback = new ArrayList<>();

  /** The queries that were subscribed to after the instant, by their numbers. */
  private final BitSet latecomers = new BitSet();

  /** The terms whose members have all been accounted for since the last turn. */
  private final List<LiveTerm> merged = new ArrayList<>();

  /** The queries whose answers lack nothing but a late zone's list, by their numbers. */
  private final BitSet lackingLists = new BitSet();

  /** Those of them whose drafts need no probe, and would be held back again as they are. */
  private final BitSet heldForLists = new BitSet();

  /** The queries that were not confirmed when they were last looked at, by their numbers. */
  private final BitSet unconfirmed = new BitSet();

  private Roster roster;

  private long lateReportsAtUs;
  private long findRunsAtUs = Long.MIN_VALUE;
  private boolean hasBacklog;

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
    this.members = new AwaitedMembers(merger);
    this.lists = new AwaitedLists(merger);
    this.improvements = new Improvements(members);
    this.earlyProbes = new EarlyProbes(queries, registry.time(), context);
    this.deadline = deadline;
    this.context = context;
    this.registry = registry;
    this.latestAnswers = latestAnswers;
    this.roster = own.roster();
    this.tuner = new TermTuner(queries, own, merger, context, registry);
    this.certifier =
        new Certifier(instantUs, merger, context, context.outliers(), registry.scanner());
  }

  /** Takes the evaluator of the last beat before this instant. */
  public void follow(QueryEvaluator beat) {
    lists.follow(beat.lists);
  }

  public boolean isWhollyConfirmed() {
    return certifier.isWhollyConfirmed();
  }

  public BitSet witnessedZones() {
    return certifier.witnessedZones();
  }

  /** Confirms the catalog, and if that succeeds calls back with the instant's roster. */
  public void confirm(TimeFix now, Consumer<Roster> done) {
    certifier.confirm(now, confirmed -> onConfirmed(confirmed, done));
  }

  /** Does the same on the word of a peer, which confirmed the catalog at this revision. */
  public void confirmByPeer(long revision, long asOfUs, TimeFix now, Consumer<Roster> done) {
    certifier.confirmByPeer(revision, asOfUs, now, confirmed -> onConfirmed(confirmed, done));
  }

  /** Does the same for the queries that need only zones whose witnesses have been asked. */
  public void confirmByWitnesses(WitnessedZones word, TimeFix now, Consumer<Roster> done) {
    certifier.confirmByWitnesses(
        word.zones(),
        word.revision(),
        word.askedUs(),
        now,
        confirmed -> onConfirmed(confirmed, done));
  }

  private void onConfirmed(Roster confirmed, Consumer<Roster> done) {
    if (deadline.isEvidenceDue() && isWhollyConfirmed()) {
      reconsiderAll();
    }
    for (int number : unconfirmed.stream().toArray()) {
      LiveQuery query = registry.withNumber(number);
      if (query != null && isConfirmed(query)) {
        unconfirmed.clear(number);
        reconsider(query);
      }
    }
    done.accept(confirmed);
  }

  private boolean isConfirmed(LiveQuery query) {
    return certifier.isConfirmed(query.standing());
  }

  /** The evidence has been moved to another roster. */
  public void onMoved(LocalAggregator own) {
    roster = own.roster();
    tuner.onMoved(own);
    lists.onNews();
    reconsiderAll();
  }

  /** The merger has a new summary of the term with this key, which accounts for so many members. */
  public void onSummary(long key, int accountedFor) {
    if (!deadline.isEvidenceDue() && members.areStillTooFewIn(key, accountedFor)) {
      return;
    }
    LiveTerm term = context.answered().needs(key) ? registry.withKey(key) : null;
    if (term != null && isWorthDrafting(term)) {
      for (LiveGroup group : term.groups()) {
        if (!staysUseless(group.query(), term)) {
          reconsider(group.query());
        }
      }
      if (term.existsIn(roster)) {
        merged.add(term);
      }
    } else if (term != null
        && members.areAsManyInAsLastTime(term, roster)
        && (term.hasAlerts() || !members.areFarTooFewIn(term, roster, Tolerance.NONE))) {
      earlyProbes.onMerged(term);
    }
  }

  /**
   * Returns whether a query has been answered, and still lacks far too many of a term's members. To
   * answer it again for each late partial would keep a late cluster late.
   */
  private boolean staysUseless(LiveQuery query, LiveTerm term) {
    if (!queue.isSettled(query.number()) || !term.existsIn(roster)) {
      return false;
    }
    Query asked = query.standing().query();
    return asked.alert() == null && members.areFarTooFewIn(term, roster, asked.tolerance());
  }

  /** This coordinator has made a partial, and has no other zone to wait for. */
  public void onOwnPartial(Partial partial) {
    for (int row = 0; row < partial.summaries().size(); row++) {
      LiveTerm term = registry.withKey(partial.summaries().term(row));
      if (term != null) {
        earlyProbes.onOwnSummary(
            term, partial.summaries().get(row), members.areAllAccountedFor(term, roster));
      }
    }
  }

  /** A partial has come, which may speak for further zones. */
  public void onPartial(Partial partial) {
    lists.onNews();
    if (!partial.zones().isEmpty()) {
      reconsiderLackingLists();
    }
  }

  private void reconsiderLackingLists() {
    reconsider(lackingLists);
    lackingLists.clear();
  }

  public void onFeedback(Feedback received) {
    feedback.add(received);
  }

  /** This coordinator has begun to answer these queries, and their summaries are on the way. */
  public void onSubscribed(BitSet added) {
    latecomers.or(added);
    reconsider(added);
  }

  /** Their owner has stopped waiting for these zones. */
  public void onDark(BitSet zones) {
    members.onDark(zones);
    lists.onDark(zones);
    if (deadline.isOverdue()) {
      onWaitEnded();
    }
  }

  /** Returns the zones whose owners have stopped waiting for them, once the evidence is due. */
  public BitSet darkZones() {
    return deadline.isEvidenceDue() ? lists.darkZones() : new BitSet();
  }

  /** These zones have no relay, so their lists are not waited for. */
  public void onUnserved(BitSet zones) {
    lists.onUnserved(zones);
    reconsiderLackingLists();
  }

  /** Whatever has not come is no longer waited for. */
  public void onWaitEnded() {
    findRunsAtUs = Long.MIN_VALUE;
    queue.addUnsettled(ofThisInstant(context.answered().numbers()));
  }

  /** Whether any query is still to be looked at, or is waiting for something on its way. */
  public boolean isWaiting() {
    return !queue.isEmpty() || queue.isAnyHeld();
  }

  /** Whether its last turn ended with queries left that it could have answered. */
  public boolean hasBacklog() {
    return hasBacklog;
  }

  /** A new bound for a long query waits for the next instant, or puts could have it run nonstop. */
  public void onQueryChanged(LiveQuery query) {
    if (!registry.time().isLong(query.standing().id())) {
      queue.reopen(query.number());
      heldForLists.clear(query.number());
      improvements.forget(query);
      reconsider(query);
    }
  }

  /** A later instant is for this query, and its answer will end those of this one. */
  public void onWantedLater(LiveQuery query) {
    if (improvements.onWantedLater(query)) {
      reconsider(query);
    }
  }

  public void reconsiderAll() {
    members.forgetCounts();
    improvements.forgetAll();
    heldForLists.clear();
    reconsider(context.answered().numbers());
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
    if (certifier.hasNewsOfRuns() && nowUs < findRunsAtUs) {
      hasBacklog = false;
      return Math.min(findRunsAtUs, tuner.flush(nowUs));
    }
    boolean hadNewsOfRuns = certifier.hasNewsOfRuns();
    queue.addDue(nowUs);
    improvements.expectNextBeatAt(
        now.monotonicBefore(context.catalog().settings().timetable().beatAfter(instantUs)));
    reconsider(improvements.takeDue(nowUs));

    long dueUs = instantUs + times.dueUs();
    long beatDueUs =
        context.catalog().settings().timetable().beatAtOrBefore(instantUs) + times.dueUs();
    lateReportsAtUs = now.monotonicAfter(instantUs + times.lateReportUs());
    reconsider(lists.takeReleased(now, beatDueUs, dueUs));
    boolean mayAnswer =
        context.trustsClock()
            && now.time().latestUs() < certifier.expiresUs()
            && context.catalog().leaseChange() == null;
    long deadlineAtUs = now.monotonicAfter(instantUs + times.deadlineUs());
    Pacing pacing = new Pacing(nowUs, times.probePassUs(), deadlineAtUs);
    if (feedback.stream().anyMatch(Feedback::isUrgent)) {
      actOnFeedback(pacing);
    }
    if (mayAnswer && !merged.isEmpty()) {
      registry.admit(roster);
      probeThoseThatWait();
    }
    if (mayAnswer && !earlyProbes.isEmpty()) {
      registry.admit(roster);
      earlyProbes.probeAll(
          certifier.batch(roster, AbsentZones.AWAITED), roster, tuner.probePlanner(), pacing);
      tuner.flush(nowUs);
    }
    // Until evidence is due, saying that queries are shed would hold up those that are served.
    boolean isAnyDue =
        deadline.isEvidenceDue() || !queries.isBeat()
            ? !queue.isEmpty()
            : queue.hasAnyBesides(registry.shed());
    boolean hasTurn =
        mayAnswer && (certifier.isAnyConfirmed() || deadline.isEvidenceDue()) && isAnyDue;
    if (hasTurn) {
      conclude(pacing);
    }
    if (hadNewsOfRuns && !certifier.hasNewsOfRuns()) {
      findRunsAtUs = nowUs + AnswerTimes.restAfterRunsUs(certifier.runs().members().zone().size());
    }
    hasBacklog = hasTurn && !queue.isEmpty();
    if (!hasBacklog && !feedback.isEmpty()) {
      actOnFeedback(pacing);
    }
    long nextUs = Math.min(Math.min(queue.nextDueUs(), improvements.dueAtUs()), tuner.flush(nowUs));
    return hasBacklog ? nowUs + 1 : Math.min(nextUs, lists.endsAtUs(now, beatDueUs, dueUs));
  }

  private void reconsider(LiveQuery query) {
    if (context.answered().includes(query)) {
      queue.add(query.number());
    }
  }

  private void reconsider(BitSet numbers) {
    if (!numbers.isEmpty()) {
      queue.addAll(ofThisInstant(numbers));
    }
  }

  private BitSet ofThisInstant(BitSet numbers) {
    BitSet both = (BitSet) numbers.clone();
    both.and(queries.numbers());
    return both;
  }

  private void actOnFeedback(Pacing pacing) {
    registry.admit(roster);
    Certifier.Batch batch = certifier.batch(roster, AbsentZones.SILENT);
    feedback.stream()
        .filter(received -> received.rosterVersion() == roster.version())
        .forEach(received -> tuner.onFeedback(received, batch, pacing));
    feedback.clear();
  }

  private AnswerBuilder newBuilder() {
    registry.admit(roster);
    return new AnswerBuilder(
        certifier.batch(
            roster, deadline.isEvidenceDue() ? AbsentZones.SILENT : AbsentZones.AWAITED),
        context.alerts());
  }

  private void conclude(Pacing pacing) {
    AnswerBuilder builder = newBuilder();
    long steps = 0;
    for (LiveQuery query : queue.takeSome(registry)) {
      if (steps > QueryQueue.STEPS_PER_TURN) {
        queue.add(query.number());
      } else if (queries.includes(query) && context.answered().includes(query)) {
        answerOrGiveUp(query, builder, pacing);
        steps += registry.time().stepsMeasured(query.standing().id());
        context.progress().onStep();
      }
    }
    tune(builder, pacing);
  }

  private void tune(AnswerBuilder builder, Pacing pacing) {
    // All are remembered first, since what a ratio allows one sum depends on the other.
    Map<LiveTerm, TermResult> results = builder.termResults();
    results.forEach((term, result) -> tuner.isolate(term, () -> tuner.remember(term, result)));

    if (certifier.isAnyConfirmed()) {
      results.forEach(
          (term, result) -> tuner.isolate(term, () -> narrow(term, result, builder, pacing)));
    }
  }

  private void narrow(LiveTerm term, TermResult result, AnswerBuilder builder, Pacing pacing) {
    long againAtUs = tuner.narrow(term, result, builder, queue, pacing);
    if (againAtUs != Long.MAX_VALUE) {
      term.groups().forEach(group -> queue.addIfTooWideAt(againAtUs, group.query().number()));
    }
  }

  private void answerOrGiveUp(LiveQuery query, AnswerBuilder builder, Pacing pacing) {
    try {
      answer(query, builder, pacing);
    } catch (WorkMeter.Overrun e) {
      giveUp(query, Reason.TOO_SLOW);
    } catch (RuntimeException e) {
      context.onFailure("answering the query " + query.standing().id(), e);
      giveUp(query, Reason.INTERNAL_ERROR);
    }
  }

  private void giveUp(LiveQuery query, Reason reason) {
    context
        .alerts()
        .offer(Answer.unavailable(query.standing(), instantUs, certifier.expiresUs(), reason));
    queue.markFinished(query.number());
  }

  private AnswerBuilder.Draft draft(
      StandingQuery standing, List<LiveGroup> groups, AnswerBuilder builder) {
    WorkMeter meter = registry.time().meterFor(standing);
    try {
      AnswerBuilder.Draft draft = builder.of(standing, groups, meter);
      if (standing.query().alert() != null) {
        int firing = 0;
        for (Answer.Group group : draft.answer().groups()) {
          firing += group.result().alert() == AlertState.FIRING ? 1 : 0;
        }
        registry.time().recordFiring(standing, firing);
      }
      return draft;
    } finally {
      registry.time().record(standing, meter);
    }
  }

  private void answer(LiveQuery query, AnswerBuilder builder, Pacing pacing) {
    if (query.isShed()) {
      giveUp(query, Reason.OVERLOADED);
      return;
    } else if (improvements.putsOff(query, roster, () -> lacksAList(query), pacing)) {
      return;
    } else if (heldForLists.get(query.number()) && !deadline.isClosed() && lacksAList(query)) {
      lackingLists.set(query.number());
      queue.markHeld(query.number());
      return;
    }
    improvements.forget(query);
    heldForLists.clear(query.number());
    if (!isConfirmed(query)) {
      unconfirmed.set(query.number());
      if (!deadline.isEvidenceDue()) {
        return;
      }
    }
    boolean mayWait = deadline.isOverdue() && !isBadNews(query) && !staysUnconfirmed(query);
    if (awaitsTheCatalog(query)
        || isNewToAPeer(query)
        || (mayWait && members.isAnyAwaited(query, roster))) {
      queue.markHeld(query.number());
      return;
    }

    StandingQuery standing = query.standing();
    Expression expression = standing.query().expression();
    if (lists.holds(query, roster, context.catalog())) {
      return;
    } else if (certifier.runs().changeMembersOf(expression)) {
      // Members change only at a beat, so the query's next answer is that beat's.
      return;
    }
    Optional<List<LiveGroup>> groups = query.groupsIn(roster);
    if (groups.isEmpty() || isIsolated(query)) {
      Reason ifConfirmed = groups.isEmpty() ? whyNoGroups(query) : Reason.ZONE_SILENT;
      Reason reason = isConfirmed(query) ? ifConfirmed : Reason.CATALOG_UNCONFIRMED;
      List<String> unheard =
          reason == Reason.ZONE_SILENT
              ? lists.lackingIn(roster).namesFor(query, context.catalog())
              : List.of();
      context
          .alerts()
          .offer(
              Answer.unavailable(standing, instantUs, certifier.expiresUs(), reason)
                  .withUnheardZones(unheard));
    } else if (query.wouldHideSeries(roster, context.catalog().profiles(), instantUs)) {
      giveUp(query, Reason.AMBIGUOUS_SERIES);
    } else if (isWorthDrafting(query)) {
      UnheardZones unheard = lists.lackingIn(roster);
      AnswerBuilder.Draft draft =
          draft(standing, groups.get(), builder)
              .lacking(unheard.namesFor(query, context.catalog()));
      if (draft.answer().claimsAllMembers() && unheard.isAnyLateFor(query, context.catalog())) {
        awaitOrLackAList(query, draft, unheard);
        return;
      }
      draft = withLateGroups(query, draft, unheard);
      boolean bounded = draft.answer().status() == Status.BOUNDED;
      if (awaitsARetry(query, draft, pacing)) {
        // The beat may close meanwhile, since the retry has a round of its own.
        queue.addIfTooWideAt(pacing.deadlineAtUs(), query.number());
      } else if (pacing.nowUs() < lateReportsAtUs && lacksALateReport(standing, draft.answer())) {
        queue.addIfTooWideAt(lateReportsAtUs, query.number());
        queue.markTooWide(query.number());
      } else if (mayWait
          && !bounded
          && !latestAnswers.hasAnswered(standing, instantUs)
          && !hasLostTooMany(standing, draft.answer())
          && awaitsAProbe(query, builder, pacing.nowUs())) {
        queue.markHeld(query.number());
      } else if (mayGive(query, draft) && mayPageUnconfirmed(query, draft.answer())) {
        builder.offerWithPages(
            standing, groups.get(), draft.answer(), registry.time().meterFor(standing));
      } else if (mayGive(query, draft)) {
        context.alerts().offer(draft.answer());
        noteAnswered(query, draft, draft.answer());
      }
      if (draft.narrowable()) {
        queue.markTooWide(query.number());
      } else if (bounded) {
        queue.markFinished(query.number());
      } else if (draft.settled() && isConfirmed(query)) {
        // No probe can be on its way, so the end of a wait would give the same answer again.
        queue.markSettled(query.number());
      }
    }
  }

  /** A step or a reply is made of the answer that stands at some moment, so neither can wait. */
  private void noteAnswered(LiveQuery query, AnswerBuilder.Draft draft, Answer given) {
    StandingQuery standing = query.standing();
    boolean mayWait =
        queries.isBeat() && !standing.isQuestion() && !standing.query().manner().isOfSteps();
    if (mayWait && !draft.narrowable() && isConfirmed(query)) {
      improvements.onAnswered(query, given);
    }
  }

  /** Returns whether an alert reaches beyond a cut, and has some members that are heard here. */
  private boolean mayPageUnconfirmed(LiveQuery query, Answer answer) {
    return answer.reason() == Reason.CATALOG_UNCONFIRMED
        && query.standing().query().alert() != null
        && !query.standing().isQuestion()
        && certifier.isAnyConfirmed()
        && answer.missing() < answer.members();
  }

  /** A late list is awaited until the deadline, and improves the answer if it comes afterwards. */
  private void awaitOrLackAList(LiveQuery query, AnswerBuilder.Draft draft, UnheardZones unheard) {
    lackingLists.set(query.number());
    if (!deadline.isClosed()) {
      queue.markHeld(query.number());
      heldForLists.set(query.number(), draft.settled() && isConfirmed(query));
      return;
    }
    Answer answer = draft.answer();
    Answer widened =
        answer.withLateZone(
            query.standing().query(), unheard.lateGroupsOf(query, context.catalog()));
    context.alerts().offer(widened);
    noteAnswered(query, draft, widened);
  }

  private boolean lacksAList(LiveQuery query) {
    return lists.lackingIn(roster).isAnyLateFor(query, context.catalog());
  }

  /** The loss of a member is told at once, so such an answer cannot wait for a list. */
  private AnswerBuilder.Draft withLateGroups(
      LiveQuery query, AnswerBuilder.Draft draft, UnheardZones unheard) {
    Answer answer = draft.answer();
    if (!isConfirmed(query) || !unheard.isAnyLateFor(query, context.catalog())) {
      return draft;
    }
    // Only groups that were whole can be made bounded by a list, so only those are tried again.
    if (!answer.groups().isEmpty()) {
      lackingLists.set(query.number());
    }
    Answer widened =
        answer.withLateZone(
            query.standing().query(), unheard.lateGroupsOf(query, context.catalog()));
    return new AnswerBuilder.Draft(widened, draft.settled(), draft.narrowable());
  }

  /** A term is probed ahead of its answers if all of them wait for something else. */
  private void probeThoseThatWait() {
    Map<LiveQuery, Boolean> waits = new IdentityHashMap<>();
    for (LiveTerm term : merged) {
      boolean allWait = true;
      for (LiveGroup group : term.groups()) {
        allWait = allWait && waits.computeIfAbsent(group.query(), this::waits);
      }
      if (allWait && term.existsIn(roster)) {
        earlyProbes.onMerged(term);
      }
    }
    merged.clear();
  }

  private boolean waits(LiveQuery query) {
    return !isConfirmed(query)
        || lists.holds(query, roster, context.catalog())
        || !isWorthDrafting(query);
  }

  /**
   * With no word from the catalog, a peer or a relay, a coordinator has nothing to tell. One that
   * still hears its own region's relays gives what their servers report. The catalog alone is not
   * enough after a start, since only the others know who has been heard beyond its roster.
   */
  private boolean isIsolated(LiveQuery query) {
    if (!isConfirmed(query)) {
      return context.isCutOffSince(instantUs);
    }
    // With no relay to wait for, the answer is given before any peer's next heartbeat has come.
    long beatUs = context.catalog().settings().timetable().beatUs();
    return context.zoneLists().hasLearntNothing() && context.isCutOffSince(instantUs - beatUs);
  }

  private Reason whyNoGroups(LiveQuery query) {
    if (registry.isTooSlow(query)) {
      return Reason.TOO_SLOW;
    }
    if (query.hasFailed()) {
      return Reason.INTERNAL_ERROR;
    }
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

  /** A further loss that the query does not tolerate is told without waiting for any probe. */
  private boolean hasLostTooMany(StandingQuery standing, Answer answer) {
    return !answer.result().coverage().tolerated()
        && latestAnswers.missedFewer(standing, answer.missing());
  }

  /**
   * An answer that its missing members make unusable waits a little, in case they are only late.
   */
  private boolean lacksALateReport(StandingQuery standing, Answer answer) {
    return answer.missing() > 0
        && answer.result().actOn() == null
        && latestAnswers.wasUsable(standing);
  }

  /** Only a first loss is told unconfirmed. A zone that stays dark is no reason for open ends. */
  private boolean awaitsTheCatalog(LiveQuery query) {
    return deadline.isOverdue()
        && !isConfirmed(query)
        && !staysUnconfirmed(query)
        && !(latestAnswers.hadAllMembers(query.standing()) && isBadNews(query));
  }

  /**
   * Returns whether the catalog is overdue, and the query's last answer lacked it too. A wait would
   * then spare its clients nothing, and that answer would expire at the far ones.
   */
  private boolean staysUnconfirmed(LiveQuery query) {
    return !isConfirmed(query) && latestAnswers.wasUnconfirmed(query.standing());
  }

  /**
   * An answer would count that peer's healthy members as missing. A query that has no answer yet,
   * or has just been subscribed to, loses nothing by going without one.
   */
  private boolean isNewToAPeer(LiveQuery query) {
    return deadline.isEvidenceDue()
        && (latecomers.get(query.number()) || !latestAnswers.hasInterval(query.standing()))
        && members.isAnyUnsummarised(query, roster);
  }

  /** A retry gives an answer to act on or none, since the beat's own answer says what is wrong. */
  private boolean mayGive(LiveQuery query, AnswerBuilder.Draft draft) {
    if (context.retries().isRetryOf(query, instantUs)) {
      return draft.answer().mayBeActedOn();
    }
    return draft.settled() || deadline.isEvidenceDue();
  }

  /**
   * Until the deadline, clients can keep a bounded answer while another instant is tried. A lapse
   * is told without waiting, as a loss is.
   */
  private boolean awaitsARetry(LiveQuery query, AnswerBuilder.Draft draft, Pacing pacing) {
    return !draft.answer().mayBeActedOn()
        && draft.narrowable()
        && !draft.answer().result().late()
        && context.retries().isWorthWaitingFor(query, instantUs)
        && pacing.nowUs() < pacing.deadlineAtUs()
        && !isBadNews(query)
        && !members.isAnyAwaited(query, roster);
  }

  private boolean awaitsAProbe(LiveQuery query, AnswerBuilder builder, long nowUs) {
    return query.terms().stream()
        .anyMatch(
            term -> builder.isBeyondBound(term) && tuner.probePlanner().mayYetNarrow(term, nowUs));
  }

  /**
   * No answer is given while a member is awaited, so until then the query's terms are only probed.
   */
  private boolean isWorthDrafting(LiveQuery query) {
    for (LiveTerm term : query.terms()) {
      if (!term.existsIn(roster) || !isWorthDrafting(term)) {
        return false;
      }
    }
    return true;
  }

  private boolean isWorthDrafting(LiveTerm term) {
    return deadline.isEvidenceDue() || members.areAllAccountedFor(term, roster);
  }
}
