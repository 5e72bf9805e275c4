package io.leeway.coordinator.round;

import static java.util.stream.Collectors.partitioningBy;

import io.leeway.catalog.state.RosterHistory;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.cluster.Health.Reach;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.Summariser;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.coordinator.frame.Confirmation;
import io.leeway.coordinator.frame.DarkZones;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.ListOfRuns;
import io.leeway.coordinator.frame.Refresh;
import io.leeway.coordinator.frame.UnservedZones;
import io.leeway.coordinator.frame.WitnessedZones;
import io.leeway.coordinator.membership.ZoneLists;
import io.leeway.coordinator.profile.UnwrittenNames;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Frame;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.PlanningTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The instants that a coordinator is working on: each beat, and those that queries ask for. */
public final class Rounds {
  private static final int LIMIT = 128;
  private static final int LARGE_FLEET = 10_000;

  private final RoundContext context;
  private final TermRegistry registry;
  private long listsCheckedAtUs;
  private final LatestAnswers latestAnswers;
  private final NavigableMap<Long, Round> rounds = new TreeMap<>();
  private Summariser summariser;
  private long scheduledUntilUs = Long.MIN_VALUE;
  private long admittedBeatUs;
  private Timetable knownTimetable = Timetable.DEFAULT;
  private @Nullable SilentSources beforeLeaseChange;

  /** By then the relays have heard of the last change of the lease. */
  private long unobservedUntilUs;

  public Rounds(
      RoundContext context, TermRegistry registry, LatestAnswers latestAnswers, Workers workers) {
    this.summariser = new Summariser(workers);
    this.context = context;
    this.registry = registry;
    this.latestAnswers = latestAnswers;
  }

  /**
   * The instant for which a fresh answer asked for now would be. It is far enough ahead that its
   * readings need not cover a value that has already been replaced.
   */
  public long freshInstantUs(TimeFix now) {
    long afterUs = now.time().latestUs() + ClockTimes.UNSEEN_LAG_US;
    return (Math.floorDiv(afterUs, AnswerTimes.FRESH_GRID_US) + 1) * AnswerTimes.FRESH_GRID_US;
  }

  public void onRefresh(Refresh refresh, TimeFix now) {
    Round round = want(refresh, now);
    LiveQuery query = registry.query(refresh.query());
    if (round != null && query != null && refresh.instantUs() == context.retries().instantUs()) {
      context.retries().onRetry(query, round.roster());
    }
  }

  public void onSession(RelaySession relaySession, TimeFix now) {
    long beatUs = timetable().beatAtOrBefore(now.time().earliestUs());
    rounds
        .tailMap(beatUs)
        .values()
        .forEach(round -> round.onSession(relaySession, now.monotonicUs()));
  }

  public void onDigest(Claims claims, TimeFix now) {
    Round round = roundOfDigest(claims.digest().instantUs(), now);
    if (round != null) {
      round.onDigest(claims, now.monotonicUs());
    }
  }

  /** Returns until when an instant has no use for so many digests, since it waits for others. */
  public long awaitsMoreZonesUntilUs(long instantUs, int zones) {
    Round round = rounds.get(instantUs);
    return round == null ? Long.MIN_VALUE : round.awaitsMoreZonesUntilUs(zones);
  }

  public void onPartial(String sender, Partial partial, TimeFix now) {
    Round round = open(partial.instantUs(), now);
    if (round != null) {
      round.onPeersPartial(sender, partial);
    } else if (mayHaveCome(partial.instantUs(), now)) {
      // The beat may yet be answered, once this coordinator is sure of the time again.
      boolean isCertain =
          context.catalog().rosters().isSettledOn(partial.rosterVersion(), partial.instantUs());
      for (Partial.Covered covered : partial.zones()) {
        UndescribedRuns list =
            isCertain ? covered.undescribed() : covered.undescribed().asAddition();
        context.zoneLists().learn(covered.zone(), partial.instantUs(), list, timetable());
      }
    }
  }

  /** Returns whether an instant is a beat of which the clock cannot tell that it has passed. */
  private boolean mayHaveCome(long instantUs, TimeFix now) {
    return timetable().isBeat(instantUs)
        && instantUs > now.time().earliestUs()
        && instantUs < now.time().latestUs() + AnswerTimes.LEAD_US;
  }

  public void onListOfRuns(ListOfRuns list, TimeFix now) {
    Round round = open(list.instantUs(), now);
    if (round != null) {
      round.onListOfRuns(list);
    }
  }

  public void onConfirmation(Confirmation confirmation, TimeFix now) {
    onConfirmation(confirmation, confirmation.beatUs(), now);
  }

  /** Takes one whose revision also holds all that was acknowledged by another time. */
  public void onConfirmation(Confirmation confirmation, long asOfUs, TimeFix now) {
    Round round = open(confirmation.beatUs(), now);
    if (round != null) {
      round.onConfirmedByPeer(confirmation.revision(), asOfUs);
    }
  }

  /** A time that has not come yet shows a wrong clock, and would vouch for all those before it. */
  public void onWitnessed(WitnessedZones word, TimeFix now) {
    if (word.askedUs() <= now.time().latestUs()) {
      open(timetable().beatAtOrBefore(word.askedUs()), now);
      rounds.headMap(word.askedUs(), true).values().forEach(round -> round.onWitnessed(word));
    }
  }

  /** As {@link Round#witnessesDueUs}, for the first of all the instants. */
  public long witnessesDueUs(long askedUs, long patienceUs) {
    long dueUs = Long.MAX_VALUE;
    for (Round round : rounds.values()) {
      dueUs = Math.min(dueUs, round.witnessesDueUs(askedUs, patienceUs));
    }
    return dueUs;
  }

  /** Returns how much of the fleet can be answered for at a beat by the word of witnesses. */
  public Reach reachAt(long beatUs) {
    Round round = rounds.get(beatUs);
    BitSet witnessed = round == null ? new BitSet() : round.witnessedZones();
    if (round == null || witnessed.isEmpty()) {
      return Reach.NONE;
    }
    Map<Boolean, List<Zone>> byAnswered =
        round.roster().zones().stream()
            .filter(zone -> !zone.isOfUnenrolled())
            .collect(partitioningBy(zone -> witnessed.get(zone.number()) && round.hasHeard(zone)));
    if (byAnswered.getOrDefault(true, List.of()).isEmpty()) {
      return Reach.SILENT_ZONES;
    }
    return byAnswered.getOrDefault(false, List.of()).isEmpty() ? Reach.ALL_ZONES : Reach.SOME_ZONES;
  }

  public void onFeedback(Feedback feedback) {
    Round round = rounds.get(feedback.instantUs());
    if (round != null) {
      round.onFeedback(feedback);
    }
  }

  /** This coordinator has begun to answer the queries with these numbers. */
  public void onSubscribed(BitSet queries) {
    rounds.values().forEach(round -> round.onSubscribed(queries));
  }

  public void onUnservedZones(UnservedZones unserved, TimeFix now) {
    Round round = open(unserved.instantUs(), now);
    if (round != null) {
      round.onUnserved(unserved.zones());
    }
  }

  public ZoneLists zoneLists() {
    return context.zoneLists();
  }

  public void onDarkZones(DarkZones dark) {
    Round round = rounds.get(dark.beatUs());
    if (round != null) {
      WireReader.require(dark.zones().length() <= Roster.MAX_ZONES, "an unknown zone");
      round.onDark(dark.zones());
    }
  }

  /** Whether the present beat's answers are no longer waiting for anything. */
  public boolean hasBeatClosed(TimeFix now) {
    long earliestUs = now.time().earliestUs();
    long beatUs = timetable().beatAtOrBefore(earliestUs);
    Round round = rounds.get(beatUs);
    return round == null ? earliestUs - beatUs >= AnswerTimes.LATEST_DEADLINE_US : round.isClosed();
  }

  public void onQueryChanged(LiveQuery query, long nowUs) {
    rounds.values().forEach(round -> round.onQueryChanged(query, nowUs));
  }

  /**
   * All that has been published of some terms for each instant, for a peer that has missed some.
   * The newest come first, so that its first answers are the latest.
   */
  public List<Partial> ownPartials(LongPredicate terms) {
    return rounds.descendingMap().values().stream()
        .map(round -> round.ownPartial(terms))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the zones' lists at the open beats, for a peer that may not hear those zones. */
  public Stream<Frame> listsInForce() {
    return Stream.concat(
        rounds.values().stream()
            .filter(Round::isBeat)
            .flatMap(round -> round.listsInForce(zone -> true).stream()),
        context.zoneLists().unopened().all());
  }

  public @Nullable Roster rosterAt(long instantUs) {
    Round round = rounds.get(instantUs);
    return round == null ? null : round.roster();
  }

  /** The roster that relays should have: the present beat's until its deadline, then the next's. */
  public Roster rosterInFocus(TimeFix now) {
    long beatUs = timetable().beatAtOrBefore(now.time().earliestUs());
    Round round = rounds.get(beatUs);
    if (round != null && (!round.isClosed() || isNextRosterInFlux(round, now))) {
      return round.roster();
    }
    RosterHistory rosters = context.catalog().rosters();
    // A beat has no round until its first poll.
    return Objects.requireNonNullElse(
        round == null
            ? rosters.inForceAt(beatUs)
            : rosters.expectedAt(timetable().beatAfter(beatUs)),
        rosters.latest());
  }

  /** A large fleet changes many times while it may, and each version would have to be followed. */
  private boolean isNextRosterInFlux(Round beat, TimeFix now) {
    long untilNextUs = timetable().beatAfter(beat.instantUs()) - now.time().earliestUs();
    return beat.roster().sources() >= LARGE_FLEET && untilNextUs > PlanningTimes.ROSTER_KNOWN_US;
  }

  /**
   * Finds the groups, the members and the prices of a large fleet's next roster before its beat
   * waits for that.
   */
  private void admitNextRoster(long nextBeatUs, TimeFix now) {
    if (admittedBeatUs != nextBeatUs
        && nextBeatUs - now.time().earliestUs() <= PlanningTimes.ROSTER_CERTAIN_US) {
      admittedBeatUs = nextBeatUs;
      Roster next = context.catalog().rosters().expectedAt(nextBeatUs);
      if (next != null && next.sources() >= LARGE_FLEET) {
        registry.admit(next);
        registry.findMembersIn(next);
      }
    }
  }

  /** Who was silent at the last beat that has passed its deadline; everyone, if none has. */
  public SilentSources silentSources() {
    for (Round round : rounds.descendingMap().values()) {
      if (round.isClosed()) {
        return new SilentSources(round.instantUs(), round.roster(), round.descriptionsByZone());
      }
    }
    return new SilentSources(Long.MIN_VALUE, context.catalog().rosters().latest(), Map.of());
  }

  /**
   * The same for operators. No reports were collected for the beats that a new lease has before the
   * change, so the last beat of the old lease stands until one of the new has closed.
   */
  public SilentSources lastObserved() {
    SilentSources latest = silentSources();
    return beforeLeaseChange == null || latest.beatUs() > unobservedUntilUs
        ? latest
        : beforeLeaseChange;
  }

  /** Returns whether any coordinator had a digest of a zone when the last wait for one ended. */
  public boolean wasHeard(Zone zone) {
    return heardZones().get(zone.number());
  }

  /** Returns the numbers of all the zones that {@linkplain #wasHeard were heard}. */
  public BitSet heardZones() {
    BitSet heard = new BitSet();
    for (Round round : rounds.values()) {
      heard = round.heardZonesAfter(heard);
    }
    return heard;
  }

  public UnwrittenNames unwrittenNames() {
    return registry.unwrittenNames();
  }

  public OutlierRegistry outliers() {
    return context.outliers();
  }

  public long poll(TimeFix now) {
    long earliestUs = now.time().earliestUs();
    long beatUs = timetable().beatAtOrBefore(earliestUs);
    noteLeaseChange(now);
    if (beatUs != listsCheckedAtUs) {
      context.zoneLists().unopened().onBeat(listsCheckedAtUs, beatUs, timetable().beatUs());
      listsCheckedAtUs = beatUs;
      long marginUs = 2 * timetable().answerLifetimeUs();
      long limitUs = now.time().latestUs() + marginUs;
      context.zoneLists().forgetAfter(limitUs);
      context.zoneLists().unopened().keepBetween(earliestUs - marginUs, limitUs);
    }
    // The one before too, if it was slept through or held back: its answers may still be current.
    open(beatUs - timetable().beatUs(), now);
    Round beat = open(beatUs, now);
    context.retries().onBeat(beatUs);
    context.catalog().rosters().amendments().forgetLapsed(beatUs - timetable().answerLifetimeUs());
    long nextUs = now.monotonicAfter(scheduleFrequent(now));
    rounds.values().removeIf(round -> !isAlive(round.instantUs(), now));
    for (Round round : rounds.values()) {
      if (registry.isShedding() && round.isBeat() && round.instantUs() < beatUs) {
        // Its answers would be late, and would make those of the present beat late too.
        continue;
      }
      boolean waits = beat != null && round.yieldsTo(beat);
      nextUs = Math.min(nextUs, waits ? now.monotonicUs() + 1 : round.advance(now));
    }
    latestAnswers.flush(now);
    admitNextRoster(timetable().beatAfter(beatUs), now);
    return beat != null && startRetries(beat.roster(), now) ? now.monotonicUs() + 1 : nextUs;
  }

  private void noteLeaseChange(TimeFix now) {
    if (!timetable().equals(knownTimetable)) {
      SilentSources last = lastObserved();
      knownTimetable = timetable();
      beforeLeaseChange = last.byZone().isEmpty() ? null : last;
      unobservedUntilUs = now.time().latestUs() + CatalogTimes.ROSTER_NOTICE_US;
    } else if (beforeLeaseChange != null && silentSources().beatUs() > unobservedUntilUs) {
      beforeLeaseChange = null;
    }
  }

  /** Returns whether there were any. */
  private boolean startRetries(Roster roster, TimeFix now) {
    List<String> queries = context.retries().choose(roster);
    for (String query : queries) {
      Refresh refresh = new Refresh(context.retries().instantUs(), query);
      context.sendToPeers(refresh);
      want(refresh, now);
    }
    return !queries.isEmpty();
  }

  private @Nullable Round want(Refresh refresh, TimeFix now) {
    Round round = open(refresh.instantUs(), now);
    if (round != null) {
      round.want(refresh.query());
      Round beat = rounds.get(timetable().beatAtOrBefore(refresh.instantUs()));
      LiveQuery query = registry.query(refresh.query());
      if (beat != null && beat != round && query != null) {
        beat.onWantedLater(query);
      }
    }
    return round;
  }

  /** Opens the instant that has just passed, if a query is due at it, and returns the next. */
  private long scheduleFrequent(TimeFix now) {
    long earliestUs = now.time().earliestUs();
    if (earliestUs < scheduledUntilUs && scheduledUntilUs <= timetable().beatAfter(earliestUs)) {
      return scheduledUntilUs;
    }
    long dueUs = scheduledUntilUs;
    scheduledUntilUs = timetable().beatAfter(earliestUs);
    for (StandingQuery query : registry.frequent()) {
      int parts = partsOf(query);
      if (isAlive(dueUs, now) && timetable().subBeatAfter(dueUs - 1, parts) == dueUs) {
        want(new Refresh(dueUs, query.id()), now);
      }
      scheduledUntilUs = Math.min(scheduledUntilUs, timetable().subBeatAfter(earliestUs, parts));
    }
    return scheduledUntilUs;
  }

  private int partsOf(StandingQuery frequent) {
    int wanted = timetable().partsNoLongerThan(frequent.query().everyUs());
    return context.catalog().slowedQueries().getOrDefault(frequent.id(), wanted);
  }

  /** Whether a query with {@code every} lacks its answer for some instant until then. */
  public boolean awaitsInstantUntil(long untilUs) {
    for (StandingQuery query : registry.frequent()) {
      Answer last = latestAnswers.current(query, untilUs);
      if (last != null && timetable().subBeatAfter(last.timestampUs(), partsOf(query)) <= untilUs) {
        return true;
      }
    }
    return false;
  }

  /** A digest opens no round between beats, so a relay cannot use up the limit on open rounds. */
  private @Nullable Round roundOfDigest(long instantUs, TimeFix now) {
    return timetable().isBeat(instantUs) ? open(instantUs, now) : rounds.get(instantUs);
  }

  private @Nullable Round open(long instantUs, TimeFix now) {
    Round round = rounds.get(instantUs);
    // A round that a peer's frame opened before we knew of a lease change was not taken for a beat,
    // and has no deadline.
    boolean misjudged = round != null && !round.isBeat() && timetable().isBeat(instantUs);
    if ((round == null || misjudged) && isAlive(instantUs, now)) {
      // A change that is only proposed may yet be postponed, so no answer may go by it.
      Roster roster = context.catalog().rosters().inForceAt(instantUs);
      if (roster != null && (rounds.size() < LIMIT || timetable().isBeat(instantUs))) {

        summariser = timetable().isBeat(instantUs) ? summariser.forNextBeat() : summariser;
        round = new Round(instantUs, roster, context, registry, summariser, latestAnswers);
        Round replaced = rounds.put(instantUs, round);
        Round earlier = rounds.get(instantUs - timetable().beatUs());
        if (round.isBeat() && earlier != null) {
          round.follow(earlier);
        }
        Round beat = rounds.get(timetable().beatAtOrBefore(instantUs));
        if (round.isBeat()) {
          registry.keepOnly(rounds.values().stream().map(Round::roster).toList());
        } else if (beat != null) {
          round.shareMembersOf(beat);
        }
        if (replaced != null) {
          round.takePartialsOf(replaced);
        }
      }
    }
    return round;
  }

  private boolean isAlive(long instantUs, TimeFix now) {
    long earliestUs = now.time().earliestUs();
    long lifeUs =
        timetable().isBeat(instantUs)
            ? timetable().answerLifetimeUs()
            : AnswerTimes.EXTRA_INSTANT_US;
    return instantUs > earliestUs - lifeUs && instantUs < earliestUs + AnswerTimes.LEAD_US;
  }

  private Timetable timetable() {
    return context.catalog().settings().timetable();
  }
}
