package io.leeway.coordinator.round;

import static java.util.Objects.requireNonNullElse;

import io.leeway.coordinator.aggregation.LocalAggregator;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.evaluation.AnswerDeadline;
import io.leeway.coordinator.evaluation.QueryEvaluator;
import io.leeway.coordinator.evaluation.RoundQueries;
import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.HeardBeyondRoster;
import io.leeway.coordinator.evidence.LocalEvidence;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.PartialMerger;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.Summariser;
import io.leeway.coordinator.evidence.ZoneEvidence;
import io.leeway.coordinator.frame.Confirmation;
import io.leeway.coordinator.frame.DarkZones;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.ListOfRuns;
import io.leeway.coordinator.frame.UnservedZones;
import io.leeway.coordinator.frame.WitnessedZones;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.EncodedFrame;
import io.leeway.link.Frame;
import io.leeway.link.Poll;
import io.leeway.link.Probe;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The work on one instant: it gathers this coordinator's evidence and the others' partials and
 * merges them for {@link QueryEvaluator}. An instant between beats has no deadline.
 */
final class Round {
  private record Received(String sender, Partial partial) {}

  private static final int MOST_TESTIMONIES = 1_000;

  private final long instantUs;
  private final RoundQueries queries;
  private final RoundContext context;
  private final TermRegistry registry;
  private final AnswerDeadline deadline;
  private final PartialMerger merger;
  private final QueryEvaluator evaluator;
  private final HandedOnLists handedOn;
  private final ZoneTimeouts zoneTimeouts = new ZoneTimeouts();
  private final Set<RelaySession> polled = new HashSet<>();

  /** The queries that have asked since its last turn. Each relay is sent one poll for them all. */
  private final List<String> unpolled = new ArrayList<>(0);

  private LocalAggregator own;
  private final AnswerTimes times;
  private boolean begun;
  private long firstPartialTookUs;

  private int namedInSharedLists;

  /** The least revision that is known to hold all that was acknowledged before the instant. */
  private long confirmedRevision = Long.MAX_VALUE;

  private long confirmedAsOfUs;

  /** The words of witnesses that this copy of the catalog has yet to bear out. */
  private final List<WitnessedZones> testimonies = new ArrayList<>();

  /** What peers have sent for an instant between beats, in case a new lease makes it a beat. */
  private final List<Received> receivedBetweenBeats = new ArrayList<>();

  /** When the catalog was asked to confirm the instant. */
  private long begunUs;

  Round(
      long instantUs,
      Roster roster,
      RoundContext context,
      TermRegistry registry,
      Summariser summariser,
      LatestAnswers latestAnswers) {
    this.instantUs = instantUs;
    this.context = context;
    this.registry = registry;
    this.queries = new RoundQueries(instantUs, timetable().isBeat(instantUs), registry);
    this.deadline = new AnswerDeadline(instantUs);
    this.handedOn = new HandedOnLists(instantUs);
    this.times = context.answerTimes();
    this.merger = new PartialMerger(summariser, context.lastReports());
    LocalEvidence evidence =
        new LocalEvidence(instantUs, roster, isBeat() ? registry.index() : null, summariser);
    this.own = new LocalAggregator(evidence, context.outliers(), context, context.progress());
    this.evaluator =
        new QueryEvaluator(queries, own, merger, deadline, context, registry, latestAnswers);
    registry.admit(roster);
  }

  /** Takes the beat before this one, whose costs are a forecast of its own. */
  void follow(Round earlier) {
    own.expectToTake(earlier.firstPartialTookUs);
  }

  /** Takes the last beat before this instant, which has the same members. */
  void shareMembersOf(Round beat) {
    evaluator.follow(beat.evaluator);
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

  boolean isClosed() {
    return deadline.isClosed();
  }

  /**
   * Whether to wait while a later beat takes its turns. A coordinator that has more work than time
   * would otherwise give every beat's answers too late, and not only some of them.
   */
  boolean yieldsTo(Round beat) {
    return isBeat()
        && instantUs < beat.instantUs
        && evaluator.hasBacklog()
        && beat.evaluator.hasBacklog();
  }

  Map<Integer, Partial.Covered> descriptionsByZone() {
    Map<Integer, Partial.Covered> byZone = new LinkedHashMap<>();
    merger.descriptions().forEach(covered -> byZone.put(covered.zone(), covered));
    return byZone;
  }

  long awaitsMoreZonesUntilUs(int zones) {
    return isBeat() && !isClosed()
        ? Math.min(own.awaitsMoreZonesUntilUs(zones), zoneTimeouts.checkAtUs())
        : Long.MIN_VALUE;
  }

  boolean hasHeard(Zone zone) {
    return merger.covers(zone.number());
  }

  /**
   * Returns the zones that were heard when the last wait for each ended, given what an earlier
   * round returned, which it may change. Queries that lack only a zone's list can keep a beat open
   * after its owner has given up.
   */
  BitSet heardZonesAfter(BitSet earlier) {
    if (isClosed()) {
      return merger.coveredZones();
    } else if (isBeat()) {
      evaluator.darkZones().stream().forEach(zone -> earlier.set(zone, merger.covers(zone)));
    }
    return earlier;
  }

  @Nullable Partial ownPartial(LongPredicate terms) {
    return own.whole(terms);
  }

  /** Asks for a query to be answered at this instant between beats. */
  void want(String id) {
    if (queries.add(id) && begun) {
      unpolled.add(id);
    }
  }

  void onWantedLater(LiveQuery query) {
    evaluator.onWantedLater(query);
  }

  /**
   * A zone has a new session or roster. If no partial covers it yet, its relay may still have the
   * reports.
   */
  void onSession(RelaySession relaySession, long nowUs) {
    int zone = relaySession.zone().number();
    if (!begun || !accepts(relaySession) || merger.covers(zone)) {
      return;
    }
    if (isBeat()) {
      BitSet all = relaySession.zone().occupied();
      context.sendToRelay(relaySession, new Poll(all, new Probe(instantUs, List.of())));
      await(relaySession, nowUs);
    } else {
      poll(queries.asking(), Map.of(zone, relaySession), nowUs);
    }
  }

  void onDigest(Claims claims, long nowUs) {
    RelaySession relaySession = claims.session();
    int zone = relaySession.zone().number();
    // If another coordinator's partial covers the zone, covering it too would get one of the two
    // partials ignored.
    boolean isOfRoster = isBeat() ? claims.matches(roster()) : relaySession.canSpeakOf(roster());
    if (isOfRoster && (own.evidence(zone) != null || !merger.covers(zone))) {
      own.add(claims, nowUs);
      ZoneEvidence evidence = own.evidence(zone);
      if (isBeat() && evidence != null) {
        context.lastReports().onEvidence(evidence);
      }
    } else if (!isOfRoster && claims.digest().first()) {
      Zone inRoster = roster().versionOf(claims.zone());
      shareList(
          zone, HeardBeyondRoster.of(claims.digest(), claims.session(), claims.zone(), inRoster));
    }
    if (own.evidence(zone) != null || merger.covers(zone)) {
      zoneTimeouts.cancel(zone);
    }
  }

  void onPeersPartial(String sender, Partial partial) {
    if (!isBeat()) {
      receivedBetweenBeats.add(new Received(sender, partial));
    }
    onPartial(sender, partial);
  }

  /** Takes what peers sent for this beat before a new lease made it one. They send it only once. */
  void takePartialsOf(Round misjudged) {
    misjudged.receivedBetweenBeats.forEach(one -> onPartial(one.sender(), one.partial()));
  }

  private void onPartial(String sender, Partial partial) {
    merger.add(sender, partial);
    recount(sender);
    if (merger.counts(sender)) {
      learn(partial.zones());
    } else {
      boolean isCertain = isSettledOn(partial.rosterVersion());
      partial.zones().stream()
          .filter(covered -> !merger.covers(covered.zone()))
          .forEach(covered -> learnList(covered.zone(), covered.undescribed(), isCertain));
    }
    evaluator.onPartial(partial);
    for (int row = 0; row < partial.summaries().size(); row++) {
      evaluator.onSummary(partial.summaries().term(row), partial.summaries().accountedFor(row));
    }
  }

  /** Takes in what some partials that count say of their zones. */
  private void learn(List<Partial.Covered> zones) {
    context.outliers().learn(instantUs, zones, roster());
    boolean isCertain = isSettledOn(roster().version());

    zones.forEach(covered -> learnList(covered.zone(), covered.undescribed(), isCertain));
  }

  private boolean isSettledOn(long rosterVersion) {
    return isBeat() && context.catalog().rosters().isSettledOn(rosterVersion, instantUs);
  }

  /**
   * A list leaves out the runs that its relay's roster describes, and that roster may be postponed.
   */
  private void learnList(int zone, UndescribedRuns given, boolean isRosterCertain) {
    UndescribedRuns list = isRosterCertain ? given : given.asAddition();
    context.zoneLists().learn(zone, instantUs, list, timetable());
  }

  void onListOfRuns(ListOfRuns list) {
    if (!merger.covers(list.zone()) && !context.zoneLists().isForgotten(list.zone())) {
      context.zoneLists().add(list.zone(), instantUs, list.asOfUs(), list.runs(), timetable());
    }
  }

  /** Returns some zones' lists that are in force, for peers that may not have heard them. */
  List<Frame> listsInForce(IntPredicate zones) {
    return handedOn.frames(context.zoneLists(), zones);
  }

  private void shareList(int zone, UndescribedRuns runs) {
    if (!runs.isEmpty()) {
      ListOfRuns list = new ListOfRuns(instantUs, instantUs, zone, runs.beside(namedInSharedLists));
      namedInSharedLists += list.runs().named().size();
      context.sendToPeers(list);
      onListOfRuns(list);
    }
  }

  void onConfirmedByPeer(long revision, long asOfUs) {
    confirmedRevision = Math.min(confirmedRevision, revision);
    if (revision == confirmedRevision) {
      confirmedAsOfUs = asOfUs;
    }
  }

  void onWitnessed(WitnessedZones word) {
    if (!evaluator.isWhollyConfirmed() && testimonies.size() < MOST_TESTIMONIES) {
      testimonies.add(word);
    }
  }

  BitSet witnessedZones() {
    return evaluator.witnessedZones();
  }

  /**
   * Returns the true time at which witnesses are to be asked, or the greatest if they need not be.
   * A change of the roster that is not settled is passed over only by a word that is late enough.
   *
   * @param askedUs when they were last asked
   * @param patienceUs how long the other proofs are waited for first, if there is time
   */
  long witnessesDueUs(long askedUs, long patienceUs) {
    if (!begun || evaluator.isWhollyConfirmed()) {
      return Long.MAX_VALUE;
    }
    long unsettledUs = context.catalog().rosters().unsettledFromUs();
    long neededUs =
        unsettledUs > instantUs
            ? instantUs
            : Math.max(instantUs, unsettledUs + CatalogTimes.SETTLING_WAIT_US);
    long waitUs = isBeat() ? Math.min(patienceUs, AnswerTimes.WITNESSES_ASKED_US) : patienceUs;
    return askedUs >= neededUs ? Long.MAX_VALUE : Math.max(neededUs, begunUs + waitUs);
  }

  void onFeedback(Feedback feedback) {
    evaluator.onFeedback(feedback);
  }

  void onSubscribed(BitSet queries) {
    if (begun) {
      evaluator.onSubscribed(queries);
    }
  }

  void onUnserved(BitSet zones) {
    evaluator.onUnserved(zones);
  }

  void onDark(BitSet zones) {
    evaluator.onDark(zones);
  }

  /** Even after the beat has closed here, another coordinator may be waiting for the summaries. */
  void onQueryChanged(LiveQuery query, long nowUs) {
    boolean included = queries.includes(query);
    boolean toAnswer = !deadline.isClosed() && (isBeat() || included);
    if (included || toAnswer) {
      query.terms().forEach(term -> own.add(term, nowUs));
    }
    if (toAnswer) {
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
    if (!unpolled.isEmpty()) {
      pollForNewcomers(nowUs);
    }
    evaluator.confirmByPeer(confirmedRevision, confirmedAsOfUs, now, this::onConfirmed);
    if (!testimonies.isEmpty()) {
      hearWitnesses(now);
    }
    if (nowUs >= own.dueAtUs()) {
      publishChanges(now);
    }
    if (isBeat()) {
      reportDarkZones(nowUs);
      if (deadline.advance(now, times)) {
        evaluator.onWaitEnded();
      }
    }
    long answerAtUs = evaluator.advance(now, times);
    // Only now, since a probe can make an amendment due.
    long nextUs = Math.min(answerAtUs, own.dueAtUs());
    if (!isBeat()) {
      return nextUs;
    }
    deadline.maybeClose(
        () ->
            evaluator.isWaiting()
                || zoneTimeouts.isWaiting()
                || context.isStillAnsweredElsewhere(instantUs));
    return Math.min(nextUs, Math.min(zoneTimeouts.checkAtUs(), deadline.nextStageAtUs(now, times)));
  }

  private void pollForNewcomers(long nowUs) {
    List<LiveQuery> asking =
        unpolled.stream().map(registry::query).filter(Objects::nonNull).toList();
    unpolled.clear();
    poll(asking, context.relaySessions(), nowUs);
    asking.forEach(query -> onQueryChanged(query, nowUs));
  }

  private void hearWitnesses(TimeFix now) {
    for (WitnessedZones word : List.copyOf(testimonies)) {
      BitSet news = (BitSet) word.zones().clone();
      news.andNot(witnessedZones());
      if (news.isEmpty() || evaluator.isWhollyConfirmed()) {
        testimonies.remove(word);
      } else {
        evaluator.confirmByWitnesses(word, now, this::moveTo);
      }
    }
  }

  private void publishChanges(TimeFix now) {
    long nowUs = now.monotonicUs();
    long sinceUs = now.time().latestUs() - instantUs;
    long patienceUs = times.patientUntilUs(sinceUs, firstPartialTookUs) - sinceUs;
    long begunAtUs = context.monotonicUs();
    Partial partial = own.amend(queries.terms(), nowUs, nowUs + patienceUs);
    if (partial == null) {
      return;
    }
    context.publish(partial);
    onPartial(context.self(), partial);
    if (partial.first()) {
      firstPartialTookUs = context.monotonicUs() - begunAtUs;
    } else {
      own.onAmendmentSent(begunAtUs, context.monotonicUs());
    }
    if (isBeat() && times.isShortOfTime() && !zoneTimeouts.isWaiting()) {
      evaluator.onOwnPartial(partial);
    }
  }

  private void reportDarkZones(long nowUs) {
    BitSet dark = new BitSet();
    zoneTimeouts.takeOverdue(nowUs).stream().filter(this::owns).forEach(dark::set);

    if (!dark.isEmpty()) {
      context.sendToPeers(new DarkZones(instantUs, dark));
      onDark(dark);
    }
  }

  private void reportUnservedZones() {
    BitSet unserved = new BitSet();
    for (Zone zone : roster().zones()) {
      unserved.set(
          zone.number(),
          !zone.isOfUnenrolled()
              && owns(zone.number())
              && !context.relaySessions().containsKey(zone.number()));
    }
    if (!unserved.isEmpty()) {
      listsInForce(unserved::get).stream().map(EncodedFrame::plain).forEach(context::sendToPeers);
      context.sendToPeers(new UnservedZones(instantUs, unserved));
      onUnserved(unserved);
    }
  }

  private boolean owns(int zone) {
    return context.catalog().placement().serves(context.self(), zone);
  }

  /** At a beat every zone sends a digest unasked. One without a relay may yet get one in time. */
  private void awaitOwnZones(TimeFix now) {
    long nowUs = now.monotonicUs();
    long spreadFromUs = instantUs + context.spreadUs() - ReportTimes.SPREAD_US;
    long fromUs = Math.max(nowUs, now.monotonicAfter(spreadFromUs));
    for (Zone zone : roster().zones()) {
      if (!owns(zone.number()) || own.evidence(zone.number()) != null) {
        continue;
      }
      RelaySession relaySession = context.relaySessions().get(zone.number());
      if (relaySession != null && accepts(relaySession)) {
        await(relaySession, fromUs);
      } else {
        zoneTimeouts.await(zone.number(), 0, nowUs);
      }
    }
  }

  private void await(RelaySession relaySession, long fromUs) {
    int zone = relaySession.zone().number();
    long roundTripUs = context.roundTripUs(relaySession);
    own.await(zone, roundTripUs, fromUs);
    zoneTimeouts.await(zone, roundTripUs, fromUs);
  }

  private void begin(TimeFix now) {
    long nowUs = now.monotonicUs();
    begun = true;
    begunUs = now.time().earliestUs();
    // Most are drafted when partials account for their members, but some may have none.
    evaluator.reconsiderAll();
    // If the clock is wrong the instant may not have come, and a confirmation would prove nothing.
    if (context.trustsClock()) {
      evaluator.confirm(now, this::onOwnConfirmation);
    }
    reportUnservedZones();
    if (isBeat()) {
      evaluator.favourWatched();
      awaitOwnZones(now);
    } else {
      poll(queries.asking(), context.relaySessions(), nowUs);
    }
  }

  private void onOwnConfirmation(Roster latest) {
    if (isBeat() && confirmedRevision == Long.MAX_VALUE && context.trustsClock()) {
      context.sendToPeers(new Confirmation(instantUs, context.catalog().revision()));
    }
    onConfirmed(latest);
  }

  private void onConfirmed(Roster latest) {
    context.onConfirmed(instantUs);
    moveTo(latest);
  }

  private void moveTo(Roster latest) {
    if (latest.version() != roster().version()) {
      registry.admit(latest);
      LocalAggregator before = own;
      own = own.movedTo(latest);
      evaluator.onMoved(own);
      recount(null);
      for (Zone zone : before.roster().zones()) {
        ZoneEvidence dropped = before.evidence(zone.number());
        if (dropped != null && own.evidence(zone.number()) == null) {
          shareList(zone.number(), dropped.undescribedIn(latest.versionOf(zone)));
        }
      }
    }
  }

  private void recount(@Nullable String newcomer) {
    if (merger.choose(roster().version(), context.catalog().placement()::owns, newcomer)) {
      learn(merger.descriptions());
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
      Collection<LiveQuery> asking, Map<Integer, RelaySession> relaySessions, long nowUs) {
    Map<RelaySession, Poll> polls = new LinkedHashMap<>();
    BitSet zones = new BitSet();
    relaySessions.keySet().forEach(zones::set);
    for (LiveTerm term :
        asking.stream().flatMap(query -> query.terms().stream()).distinct().toList()) {
      for (Slice slice : term.resolveMembers(roster()).slicesIn(zones)) {
        RelaySession relaySession = relaySessions.get(slice.zone().number());
        if (relaySession != null && accepts(relaySession)) {
          Positions members = relaySession.positionsOf(slice);
          Poll poll = polls.computeIfAbsent(relaySession, absent -> emptyPoll());
          members.addTo(poll.sources());
          int number = context.subjectNumbers().require(relaySession, term, members);
          if (number >= 0) {
            poll.wanted().requests().add(new Probe.Request(number, term.firstListing()));
          }
          own.await(slice.zone().number(), context.roundTripUs(relaySession), nowUs);
        }
      }
    }
    for (RelaySession relaySession : relaySessions.values()) {
      if (needsListOf(relaySession, asking)) {
        polls.computeIfAbsent(relaySession, absent -> emptyPoll());
        own.await(relaySession.zone().number(), context.roundTripUs(relaySession), nowUs);
      }
    }
    polled.addAll(polls.keySet());
    polls.forEach((relaySession, poll) -> poll.sources().or(findReturning(relaySession.zone())));
    context.subjectNumbers().send();
    polls.forEach(context::sendToRelay);
  }

  /**
   * Returns whether a zone has yet to be asked for its list, which may have a member of some
   * queries.
   */
  private boolean needsListOf(RelaySession relaySession, Collection<LiveQuery> asking) {
    int zone = relaySession.zone().number();
    return !polled.contains(relaySession)
        && accepts(relaySession)
        && asking.stream().anyMatch(query -> !query.pinnedOut().in(context.catalog()).get(zone));
  }

  private Poll emptyPoll() {
    return new Poll(new BitSet(), new Probe(instantUs, new ArrayList<>()));
  }

  /**
   * The positions of the sources whose maintenance ends at the next beat. A poll renews leases, so
   * if they were left out, a delay that their neighbours can afford would make them missing then.
   */
  private BitSet findReturning(Zone inSession) {
    long nextBeatUs = timetable().beatAfter(instantUs);
    Roster next = requireNonNullElse(context.catalog().rosters().expectedAt(nextBeatUs), roster());
    Map<String, Long> untilUs = next.versionOf(inSession).maintenance();
    BitSet returning = new BitSet();
    roster().versionOf(inSession).maintenance().keySet().stream()
        .filter(id -> untilUs.getOrDefault(id, nextBeatUs) <= nextBeatUs)
        .mapToInt(inSession::positionOf)
        .filter(position -> position >= 0)
        .forEach(returning::set);
    return returning;
  }

  private Timetable timetable() {
    return context.catalog().settings().timetable();
  }
}
