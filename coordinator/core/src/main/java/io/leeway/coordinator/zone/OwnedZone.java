package io.leeway.coordinator.zone;

import static io.leeway.protocol.wire.WireReader.require;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.coordinator.cluster.Decisions;
import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.frame.SurveyReply.Duty;
import io.leeway.coordinator.frame.SurveyReply.RelayReport;
import io.leeway.link.AgentAddresses;
import io.leeway.link.AgentAddresses.Listing;
import io.leeway.link.Assignment;
import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.Frame;
import io.leeway.link.OverheardRuns;
import io.leeway.link.Probe;
import io.leeway.link.Reassignment;
import io.leeway.link.RelayHeartbeat.Hearing;
import io.leeway.link.RunRecords;
import io.leeway.link.ShortAssignment;
import io.leeway.link.SoughtSources;
import io.leeway.link.Twins;
import io.leeway.link.Unanswering;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.KeptOutliers;
import io.leeway.link.evidence.Layout;
import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunId;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.TokenBucket;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One zone that this coordinator owns: its relays, and the session with the active one. */
public final class OwnedZone {
  /** Each spike can make a notice for many clients, and is passed to every other coordinator. */
  private static final int SPIKES_AT_ONCE = 2_000;

  private static final int SPIKES_PER_SECOND = 200;

  /**
   * A digest of a few bytes can touch every cell. The largest honest zone touches each about three
   * times a beat.
   */
  private static final int STEPS_AT_ONCE = 6 * Layout.MAX_CELLS;

  private static final int STEPS_PER_SECOND = 2 * Layout.MAX_CELLS;

  /** After so many beats a relay has been sent the agents' addresses, and knows the time. */
  private static final int BEATS_TO_START = 2;

  /** After so many beats an agent that the relay has found is enrolled, and in its digests. */
  private static final int BEATS_TO_ENROL = 5;

  /** After so many beats a standby's heartbeat no longer tells of an agent that it once heard. */
  private static final int BEATS_TO_FORGET = 8;

  /** The ids of one version of the zone that another has lost or changed. */
  private record Leavers(Zone from, Zone to, Set<String> ids) {
    static Leavers between(Zone from, Zone to) {
      return new Leavers(
          from,
          to,
          from.positionsUnlike(to).stream()
              .mapToObj(from::occupant)
              .filter(Objects::nonNull)
              .map(Member::id)
              .collect(Collectors.toSet()));
    }
  }

  private final int number;
  private final TokenBucket spikeBudget;
  private final TokenBucket digestBudget;
  private final long spreadUs;
  private final LongSupplier sessionNumbers;
  private final Predicate<String> wasRetired;
  private final Predicate<Member> hasLeftUnrecorded;
  private final ListedSources listed;
  private final long ownedSinceUs;
  private final RelayChoice choice;
  private final ZoneAmender amender;

  private final OverheardSources overheard = new OverheardSources();
  private final Set<RelayConnection> assigned = new HashSet<>();

  /** The relays that have been sent all the zone's records, and every change since. */

  /** The relays that have been sent all the records, each with the ids that are still withheld. */
  private final Map<RelayConnection, Set<String>> withRecords = new LinkedHashMap<>();

  private final Map<String, Listing> directory = new LinkedHashMap<>();

  private final Map<RelayConnection, StandbyReach> reaches = new HashMap<>();
  private BitSet lastPresent = new BitSet();
  private Twins twins = Twins.NONE;
  private @Nullable RelayConnection active;
  private @Nullable RelaySession relaySession;
  private final ReportHandover reports = new ReportHandover();
  private TimeProofs proofs = new TimeProofs();
  private Timetable timetable = Timetable.DEFAULT;

  private @Nullable Leavers leavers;
  private @Nullable EarlyRead earlyRead;
  private long assignedAtUs;
  private long soughtAtBeatUs;
  private long agentsFoundAtUs = Long.MIN_VALUE / 2;

  /** When the active relay last found an agent while the zone had no members. */
  private long enrollingSinceUs = Long.MIN_VALUE / 2;

  /**
   * A link can outlive this object, so session numbers come from outside and are never used twice.
   */
  OwnedZone(
      int number,
      long spreadUs,
      LongSupplier sessionNumbers,
      Predicate<String> wasRetired,
      Predicate<Member> hasLeftUnrecorded,
      ListedSources listed,
      Decisions decisions,
      long nowUs) {
    this.listed = listed;
    this.wasRetired = wasRetired;
    this.hasLeftUnrecorded = hasLeftUnrecorded;
    this.number = number;
    this.spikeBudget = new TokenBucket(SPIKES_AT_ONCE, SPIKES_PER_SECOND, nowUs);
    this.digestBudget = new TokenBucket(STEPS_AT_ONCE, STEPS_PER_SECOND, nowUs);
    this.spreadUs = spreadUs;
    this.sessionNumbers = sessionNumbers;
    this.amender = new ZoneAmender(number);
    this.choice = new RelayChoice(decisions);
    this.ownedSinceUs = nowUs;
  }

  /** Null while no relay is active. */
  public @Nullable RelaySession relaySession() {
    return relaySession;
  }

  public void send(Frame frame) {
    if (active != null) {
      active.link().send(frame);
    }
  }

  /** To the active relay, as that measures it. */
  public long roundTripUs() {
    return (active == null ? LivenessTimes.UNMEASURED : active.timeouts()).roundTripUs();
  }

  /** The relays that spoke at the last beat, or have not had the chance to yet. */
  public List<RelayReport> describeRelays(long nowUs) {
    return relays().stream()
        .filter(relay -> isRecent(Math.max(relay.heardAtUs(), ownedSinceUs), relay, nowUs))
        .map(
            relay ->
                new RelayReport(
                    relay.placedId(), dutyOf(relay, nowUs), relay.keys(), relay.doubtUs()))
        .toList();
  }

  /** Sends a heartbeat to every relay but those that have been told to stand by. */
  void sendHeartbeats(TimeFix now, boolean tellTime) {
    for (RelayConnection relay : relays()) {
      if (relay == active || !assigned.contains(relay)) {
        relay.sendHeartbeat(now, tellTime);
      }
    }
  }

  void tellTime(TimeFix now) {
    if (active != null) {
      active.sendHeartbeat(now, true);
    }
  }

  /** Notes whom a standby hears, and tells the active relay. */
  void onOverheard(RelayConnection from, OverheardRuns runs, long nowUs) {
    if (!runs.runs().isEmpty()) {
      choice.onStandbyGreeted(from, nowUs);
    }
    overheard.add(runs, nowUs);
    send(runs);
  }

  /** Passes a standby's outliers to the active relay, and tells it which it need not repeat. */
  void onKeptOutliers(RelayConnection from, KeptOutliers kept, Catalog catalog) {
    if (from != active && !kept.areSettled()) {
      send(kept);
      List<KeptOutliers.Outlier> settled =
          kept.outliers().stream().filter(outlier -> isSettled(outlier, catalog)).toList();
      if (!settled.isEmpty()) {
        from.link().send(new KeptOutliers(settled, /* areSettled= */ true));
      }
    }
  }

  /** An outlier is settled once the catalog has its mark, or the active relay hears its source. */
  private boolean isSettled(KeptOutliers.Outlier outlier, Catalog catalog) {
    int metric = catalog.rosters().latest().metricIndex(outlier.metric());
    Mark ofGauge = outlier.isAbove() ? Mark.ABOVE : Mark.BELOW;
    Mark ofSeries = outlier.isAbove() ? Mark.WAS_ABOVE : Mark.WAS_BELOW;
    BitSet marks = catalog.fleet().outliers().of(outlier.source());
    return metric < 0
        || catalog.rosters().member(outlier.source()) == null
        || (marks != null
            && marks.get((outlier.gauge() == null ? ofSeries : ofGauge).bitFor(metric)))
        || isPresent(outlier.source());
  }

  /** Notes which silent sources have answered a standby. */
  void onFound(RelayConnection from, SoughtSources found, long nowUs) {
    if (found.isFresh()) {
      choice.onStandbyHears(from, nowUs);
    }
    overheard.onHeard(found.sources(), nowUs);
  }

  /** An agent would otherwise turn to a standby only when it next asks the time. */
  private void seekSilent(Claims claims, long nowUs) {
    Digest digest = claims.digest();
    if (!digest.presence().complete()
        || !timetable.isBeat(digest.instantUs())
        || digest.instantUs() == soughtAtBeatUs) {
      return;
    }
    soughtAtBeatUs = digest.instantUs();
    BitSet positions = relays().size() > 1 ? claims.zone().occupied() : new BitSet();
    positions.andNot(digest.presence().present());
    positions.andNot(digest.presence().twins());
    overheard.onSought(seek(claims.zone(), positions), nowUs);
    if (!positions.isEmpty() && digest.presence().present().isEmpty()) {
      choice.onNobodyHeard(nowUs);
    }
  }

  /** Has the standbys ask some sources for an answer, and returns their ids. */
  private List<String> seek(Zone zone, BitSet positions) {
    SoughtSources silent =
        new SoughtSources(positions.stream().mapToObj(zone::member).map(Member::id).toList());
    if (!positions.isEmpty()) {
      relays().stream()
          .filter(relay -> relay != active)
          .forEach(relay -> relay.link().send(silent));
    }
    return silent.sources();
  }

  /** Returns the pins of the active relay, or null if there is none or its link does not tell. */
  @Nullable Pins pins() {
    return active == null ? null : active.link().pins();
  }

  /** Returns whether its relays may know of a source that the zone's latest version lacks. */
  boolean mayKnow(String source, Zone latest) {
    Zone told = relaySession == null ? latest : relaySession.zone();
    if (told != latest && (leavers == null || leavers.from() != told || leavers.to() != latest)) {
      leavers = Leavers.between(told, latest);
    }
    return directory.containsKey(source)
        || (told != latest && requireNonNull(leavers).ids().contains(source));
  }

  void sendToAll(RunRecords news) {
    relays().forEach(relay -> relay.link().send(news));
  }

  /**
   * Sends all the records to the relays that lack them. One that keeps its roster has those of its
   * last owner, and is left until the beat is over, so that a failover's first frames stay small.
   */
  void shareRecords(Supplier<RunRecords> all, boolean isBeatOver) {
    for (RelayConnection relay : relays()) {
      if (isBeatOver || relay.status().rosterHash().isEmpty()) {
        giveRecords(relay, all);
      }
    }
  }

  /**
   * A relay needs the records before a changed roster. Its last owner may not have told it of a
   * retirement, and it would then list the server that the roster has lost as a new one.
   */
  private void giveRecords(RelayConnection relay, Supplier<RunRecords> all) {
    if (!withRecords.containsKey(relay)) {
      RunRecords records = all.get();
      withRecords.put(relay, new LinkedHashSet<>(records.withheld()));
      relay.link().send(records);
    }
  }

  /**
   * Sends each relay the records that were withheld from it, once it may have them. A standby makes
   * no claim that would get them.
   */
  void releaseRecords(Function<Set<String>, List<RunId>> released) {
    withRecords.forEach(
        (relay, withheld) -> {
          List<RunId> records = withheld.isEmpty() ? List.of() : released.apply(withheld);
          if (!records.isEmpty()) {
            records.forEach(record -> withheld.remove(record.source()));
            relay.link().send(new RunRecords(false, records, List.of(), List.of()));
          }
        });
  }

  void onRecordsReplaced() {
    withRecords.clear();
  }

  BitSet present() {
    return relaySession == null ? new BitSet() : lastPresent;
  }

  boolean isPresent(String source) {
    int position = relaySession == null ? -1 : relaySession.zone().positionOf(source);
    return position >= 0 && lastPresent.get(position);
  }

  boolean mayStandbyHear(String source, long nowUs) {
    return relays().size() > 1 && overheard.mayInclude(source, timetable, nowUs);
  }

  ZoneAmender amender() {
    return amender;
  }

  long ownedSinceUs() {
    return ownedSinceUs;
  }

  int number() {
    return number;
  }

  List<RelayConnection> relays() {
    return choice.relays();
  }

  void add(RelayConnection relay) {
    relays().add(relay);
    if (!directory.isEmpty()) {
      relay.link().send(new AgentAddresses(List.copyOf(directory.values())));
    }
    if (!twins.sources().isEmpty()) {
      relay.link().send(twins);
    }
  }

  /** Passes the twins that the active relay hears to the relays that may take over from it. */
  void onTwins(RelayConnection from, Twins heard) {
    if (from == active) {
      twins = heard;
      relays().stream().filter(relay -> relay != from).forEach(relay -> relay.link().send(heard));
    }
  }

  void onUnanswering(RelayConnection from, Unanswering told, long nowUs) {
    reaches
        .computeIfAbsent(from, first -> new StandbyReach())
        .onUnanswering(told.positions(), lastPresent, nowUs);
  }

  void remove(RelayConnection relay) {
    reaches.remove(relay);
    choice.remove(relay);
    assigned.remove(relay);
    withRecords.remove(relay);
    if (relay == active) {
      active = null;
      relaySession = null;
    }
  }

  /** The session that a relay's frame belongs to, or null if it is from one that has ended. */
  @Nullable RelaySession sessionOf(RelayConnection relay, long session) {
    return relay == active && relaySession != null && relaySession.id() == session
        ? relaySession
        : null;
  }

  /** Returns the task that does the costly part of the next {@link #read}, of the same digest. */
  EarlyRead readEarly(RelaySession session, Digest digest, long nowUs) {
    earlyRead = new EarlyRead(session, () -> apply(session, digest, nowUs));
    return earlyRead;
  }

  /** Other zones may do this at the same time, so it must change only what is this zone's own. */
  private Claims apply(RelaySession session, Digest digest, long nowUs) {
    require(digestBudget.tryTake(nowUs), "the zone's digests take too much work");
    long stepsBefore = session.steps();
    Claims claims = session.apply(digest);
    digestBudget.take(session.steps() - stepsBefore, nowUs);
    return claims;
  }

  /** Applies a digest to its session. If this throws, the session must end. */
  Claims read(RelaySession session, Digest digest, long nowUs) {
    EarlyRead early = earlyRead;
    earlyRead = null;
    Claims claims =
        early != null && early.session() == session
            ? early.outcome()
            : apply(session, digest, nowUs);
    reports.onDigest(session);
    seekSilent(claims, nowUs);
    session.noteOverheard(source -> mayStandbyHear(source, nowUs));
    lastPresent = digest.presence().present();
    for (StandbyReach reach : reaches.values()) {
      reach.onPresent(lastPresent, timetable.beatUs(), nowUs);
    }
    // No other relay can do better for a zone of twins, and each change would renew the doubt.
    boolean areAllTwins =
        digest.presence().twins().cardinality() >= Math.max(1, session.zone().size());
    if (!digest.presence().present().isEmpty() || areAllTwins) {
      choice.onSourcesHeard(nowUs);
    }
    return claims;
  }

  /**
   * Returns the digests that become evidence with this one. If its time is not proved, it counts
   * without its values, and the relay is told the time and asked for another.
   */
  List<Claims> admit(Claims claims, TimeFix now) {
    proofs.add(claims);
    List<Claims> proved = onStamp(claims.digest().sentAtUs(), now);
    if (proofs.wantsAnother(claims.digest().instantUs())) {
      tellTime(now);
      send(new Probe(claims.digest().instantUs(), List.of()));
    }
    return proved.contains(claims)
        ? proved
        : Stream.concat(proved.stream(), Stream.of(claims.withoutValues())).toList();
  }

  /** Returns the digests whose time is proved by the arrival of the active relay's stamp. */
  List<Claims> onStamp(long sentAtUs, TimeFix now) {
    return proofs.onArrival(
        sentAtUs, now.time(), requireNonNull(active).leads(), timetable.answerLifetimeUs());
  }

  boolean isActive(RelayConnection relay) {
    return relay == active && relaySession != null;
  }

  /** A spike that is dropped still rides on its source's next report. */
  boolean mayPassOnSpike(long nowUs) {
    return spikeBudget.tryTake(nowUs);
  }

  void onDirectory(RelayConnection from, AgentAddresses news, long nowUs) {
    if (!news.listings().isEmpty()) {
      agentsFoundAtUs = nowUs;
      if (from == active && relaySession != null && relaySession.zone().size() == 0) {
        enrollingSinceUs = nowUs;
        choice.excuseSilence();
      }
    }
    for (Listing listing : news.listings()) {
      boolean room = directory.size() < 2 * Zone.MAX_SOURCES;
      boolean isTaken = directory.containsKey(listing.source()) ? from == active : room;
      if (isTaken && directory.put(listing.source(), listing) == null) {
        listed.add(listing.source());
      }
    }
    relays().stream().filter(relay -> relay != from).forEach(relay -> relay.link().send(news));
  }

  void onDeadline(long beatAtUs, long nowUs) {
    if (relaySession != null
        && assignedAtUs < beatAtUs
        && (relaySession.zone().size() > 0 || doesOnlyAStandbyHearAgents(nowUs))) {
      choice.onDeadline(beatAtUs, timetable.beatUs(), nowUs);
      if (choice.lastWordUs() < beatAtUs) {
        seek(relaySession.zone(), relaySession.zone().occupied());
      }
    }
  }

  /** Returns whether the active relay has long heard no agent, while a standby hears some. */
  private boolean doesOnlyAStandbyHearAgents(long nowUs) {
    long activeHeardAtUs = Math.max(enrollingSinceUs, choice.sourcesHeardAtUs());
    return doesAStandbyHearAgents()
        && nowUs - activeHeardAtUs >= BEATS_TO_FORGET * timetable.beatUs();
  }

  private boolean doesAStandbyHearAgents() {
    return relays().stream()
        .filter(relay -> relay != active && !relay.status().active())
        .anyMatch(relay -> relay.status().hearing() == Hearing.AGENTS);
  }

  private boolean isWithinEnrolment(long sinceUs, long nowUs) {
    return nowUs - sinceUs < BEATS_TO_ENROL * timetable.beatUs();
  }

  /**
   * Makes sure that a relay is active and that each has the roster.
   *
   * @return whether the active relay has been given a new session or a new roster
   */
  boolean assign(
      Zone zone,
      Supplier<RunRecords> records,
      List<Metric> metrics,
      Timetable newTimetable,
      long nowUs) {
    choice.choose(nowUs);
    if (choice.active() != active) {
      active = choice.active();
      relaySession = null;
    }
    if (active == null) {
      return false;
    }

    boolean begins =
        relaySession == null
            || !relaySession.metrics().equals(metrics)
            || !timetable.equals(newTimetable);
    if (begins) {
      relaySession =
          new RelaySession(
              sessionNumbers.getAsLong(),
              zone,
              metrics,
              active::heapBytes,
              wasRetired,
              hasLeftUnrecorded);
      timetable = newTimetable;

      assigned.clear();
    }
    boolean isNews = begins || reassign(requireNonNull(relaySession), zone, records);
    if (isNews) {
      assignedAtUs = nowUs;
      proofs = new TimeProofs();
    }
    for (RelayConnection relay : relays()) {
      if (assigned.add(relay)) {
        Assignment assignment = assignment(zone, metrics, relay == active);
        Frame frame = ShortAssignment.orWhole(assignment, relay.status().rosterHash());
        if (frame instanceof Assignment) {
          giveRecords(relay, records);
        }
        relay.link().send(frame);
      }
    }
    if (begins) {
      reports.onNewSession(requireNonNull(relaySession), active);
    }
    if (isNews) {
      reports.onRoster(zone, active);
    }
    return isNews;
  }

  /** Takes the ids of the relays that the catalog has for the zone. */
  void vouchForPartners(Supplier<List<String>> known, long nowUs) {
    if (active != null && relaySession != null) {
      reports.vouch(active, relays(), known, nowUs);
    }
  }

  /** Sends the relays what has changed in the zone, and returns whether it has a new version. */
  private boolean reassign(RelaySession session, Zone zone, Supplier<RunRecords> records) {
    if (session.zone().version() == zone.version()) {
      return false;
    }
    List<Reassignment.Slot> changed =
        zone.positionsUnlike(session.zone()).stream()
            .mapToObj(
                position ->
                    new Reassignment.Slot(
                        position, enrolled(zone.occupant(position), session.metrics())))
            .toList();
    session.reassign(zone);
    relays().forEach(relay -> giveRecords(relay, records));
    relays().stream()
        .filter(assigned::contains)
        .forEach(relay -> relay.link().send(new Reassignment(session.slots(), changed)));
    return true;
  }

  void forget(List<String> sources) {
    for (String source : sources) {
      if (directory.remove(source) != null) {
        listed.remove(source);
      }
    }
  }

  /** The zone is being given up. */
  void forgetAll() {
    forget(List.copyOf(directory.keySet()));
  }

  private Duty dutyOf(RelayConnection relay, long nowUs) {
    if (!isRecent(relay.heardAtUs(), relay, nowUs) || relay.status().rosterHash().isEmpty()) {
      return Duty.STARTING;
    } else if (relay == active) {
      // A standby takes over after any beat at which nobody is heard, even if it is deaf.
      boolean isUnproven = relays().size() > 1 && !choice.hasActiveHeardSources();
      return isUnproven && mayAgentsBeUp(nowUs) ? Duty.STARTING : Duty.ACTIVE;
    }
    boolean started = nowUs - relay.arrivedAtUs() >= BEATS_TO_START * timetable.beatUs();
    if (!started || relay.status().active()) {
      return Duty.STARTING;
    }
    if (active == null || active.status().hearing() == Hearing.UNKNOWN) {
      return Duty.STANDBY;
    } else if (relay.status().hearing() != Hearing.NOBODY) {
      StandbyReach reach = reaches.get(relay);
      if (reach == null || !reach.missesAny()) {
        return Duty.STANDBY;
      }
      return reach.keepsMissing(timetable.beatUs()) ? Duty.DEAF : Duty.STARTING;
    } else if (active.status().active() && isRecent(choice.sourcesHeardAtUs(), active, nowUs)) {
      return Duty.DEAF;
    }
    return mayAgentsBeUp(nowUs) ? Duty.STARTING : Duty.STANDBY;
  }

  /** If none is, a relay that hears nobody is as good as any, and holds up no restart. */
  private boolean mayAgentsBeUp(long nowUs) {
    return doesAStandbyHearAgents()
        || isWithinEnrolment(Math.max(agentsFoundAtUs, choice.sourcesHeardAtUs()), nowUs);
  }

  private boolean isRecent(long atUs, RelayConnection relay, long nowUs) {
    return nowUs - atUs <= timetable.leaseUs() + relay.timeouts().lateRelayUs();
  }

  private static Enrolled enrolled(@Nullable Member member, List<Metric> metrics) {
    if (member == null) {
      return Enrolled.VACANT;
    }
    return new Enrolled(
        member.id(),
        member.fingerprint(),
        member.limits(),
        member.metrics().former().stream()
            .filter(name -> metrics.stream().anyMatch(metric -> metric.name().equals(name)))
            .toList(),
        member.salt(),
        member.fingerprintOfLabels());
  }

  private Assignment assignment(Zone zone, List<Metric> metrics, boolean isActive) {
    List<Enrolled> sources =
        IntStream.range(0, zone.slots())
            .mapToObj(position -> enrolled(zone.occupant(position), metrics))
            .toList();
    return new Assignment(
        requireNonNull(relaySession).id(), isActive, timetable, spreadUs, metrics, sources);
  }
}
