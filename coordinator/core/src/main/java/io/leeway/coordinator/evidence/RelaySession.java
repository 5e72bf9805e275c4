package io.leeway.coordinator.evidence;

import static io.leeway.protocol.wire.WireReader.require;
import static java.util.Objects.requireNonNullElse;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.LastReports;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Outliers;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.RangeCheck;
import io.leeway.link.evidence.Slacks;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Tallies;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's copy of what a relay has passed on in one session. It starts empty, so a new
 * coordinator or relay can vouch for nothing until the sources have been heard again.
 *
 * <p>A session outlasts changes of its zone. Each takes its turn among the plans, so every digest
 * is read by the version of the zone, and by the groups, that its relay had.
 */
public final class RelaySession {

  /** A relay that has not followed so many plans is taken to have followed the oldest. */
  private static final int MAX_PLANS_IN_FLIGHT = 512;

  /** Limits the memory of the keys that a relay has sent and no centre has. */
  private static final long MAX_SPARE_KEY_BYTES = 8 << 20;

  /** Each byte of a last report is sent on to every peer, so it counts as work too. */
  private static final int BYTES_PER_STEP = 4;

  /** The whole layout is preloaded for a digest that covers one of so many parts of it. */
  private static final int PARTS_WORTH_PRELOADING = 4;

  /** So many absent sources are looked for in each group, which is quicker than the reverse. */
  private static final int FEW_ABSENT = 4;

  private final long session;

  private final List<Metric> metrics;

  private final LongSupplier relayHeapBytes;
  private final Predicate<String> wasRetired;
  private final Predicate<Member> hasLeftUnrecorded;
  private final Layout layout;
  private final ZoneTerms terms;
  private final ComparedSeries comparedSeries;

  /** A plan, or a new version of the zone, that is on its way to the relay. */
  private record Change(boolean changesSubjects, Runnable effect) {}

  /** What has been sent to change the layout, and no digest has shown to be applied. */
  private final Deque<Change> inFlight = new ArrayDeque<>();

  private final Set<Subject> withoutRoom = new HashSet<>();
  private Layout.Listener listener = Layout.Listener.NONE;
  private @Nullable KeyTable commonKeys;
  private long instantUs;
  private long reportSteps;
  private long firstInstantUs = Long.MAX_VALUE;

  private Zone zone;
  private int slots;

  /** The version of the zone that the layout is of. */
  private Zone digestedZone;

  private Predicate<String> overheard = source -> false;
  private LastReports lastReports = LastReports.NONE;

  /** Creates a session with a relay whose heap is no limit. */
  public RelaySession(long session, Zone zone, List<Metric> metrics) {
    this(session, zone, metrics, () -> Long.MAX_VALUE, source -> false, source -> false);
  }

  public RelaySession(
      long session,
      Zone zone,
      List<Metric> metrics,
      LongSupplier relayHeapBytes,
      Predicate<String> wasRetired,
      Predicate<Member> hasLeftUnrecorded) {
    this.wasRetired = wasRetired;
    this.hasLeftUnrecorded = hasLeftUnrecorded;
    this.relayHeapBytes = relayHeapBytes;
    this.session = session;
    this.zone = zone;
    this.slots = zone.slots();
    this.metrics = metrics;

    this.digestedZone = zone;
    this.terms = new ZoneTerms(zone);
    this.comparedSeries = new ComparedSeries(terms, metrics);
    this.layout = new Layout(zone.slots(), zone.size());
  }

  /** Begins with the reports of the session before, which its relay must be sent. */
  public void inherit(LastReports reports) {
    lastReports = reports;
  }

  /** Returns the missing servers' reports, as of the latest digest. */
  public LastReports lastReports() {
    return lastReports;
  }

  /** Returns the earliest instant of which it has had a digest. */
  long firstInstantUs() {
    return firstInstantUs;
  }

  public long id() {
    return session;
  }

  /** Returns the version of the zone that the relay was last sent. */
  public Zone zone() {
    return zone;
  }

  /**
   * Returns whether a position has a source, and the relay is known to mean that one by it. A frame
   * that crosses a new version of the zone still goes by the old one.
   */
  public boolean hasAgreedOccupant(int position) {
    Member sent = zone.occupant(position);
    Member applied = digestedZone.occupant(position);
    return sent != null && applied != null && sent.id().equals(applied.id());
  }

  /**
   * Returns how many positions the relay has. That never falls, even if the session returns to an
   * earlier version of its zone because a change was postponed.
   */
  public int slots() {
    return slots;
  }

  public long relayHeapBytes() {
    return relayHeapBytes.getAsLong();
  }

  /** Returns whether a source was lately retired, other than by its own goodbye. */
  boolean wasRetired(String source) {
    return wasRetired.test(source);
  }

  /** Returns whether the zone's latest amendment has a source's goodbye. */
  boolean hasLeftUnrecorded(Member member) {
    return hasLeftUnrecorded.test(member);
  }

  public List<Metric> metrics() {
    return metrics;
  }

  /** Whether positions and metrics mean the same in this session as in a roster. */
  public boolean matches(Roster roster) {
    Zone there = roster.zone(zone.number());
    return there != null && there.version() == zone.version() && roster.metrics().equals(metrics);
  }

  /**
   * Whether the session can speak of a roster's sources at all. Its metrics must be the same, but
   * its zone may be another version: see {@link #positionsOf}.
   */
  public boolean canSpeakOf(Roster roster) {
    return roster.zone(zone.number()) != null && roster.metrics().equals(metrics);
  }

  /** Returns those of a slice's members that the relay was last sent, just as they are there. */
  public Positions positionsOf(Slice slice) {
    return zone.unchangedOf(slice);
  }

  /** Returns the serial that the next plan must have. */
  public long nextPlan() {
    return layout.plans() + inFlight.size();
  }

  /** Keeps a plan that is about to be sent, until a digest shows that the relay has applied it. */
  public void record(Plan plan) {
    enqueue(plan.changesSubjects(), () -> layout.apply(plan));
  }

  /** Keeps, in the same way, a version of the zone that the relay is about to be sent. */
  public void reassign(Zone next) {
    zone = next;
    slots = Math.max(slots, next.slots());
    int slotsThen = slots;
    enqueue(
        true,
        () -> {
          digestedZone = next;
          layout.reassign(slotsThen, next.size());
        });
  }

  private void enqueue(boolean changesSubjects, Runnable effect) {
    inFlight.add(new Change(changesSubjects, effect));
    if (inFlight.size() > MAX_PLANS_IN_FLIGHT) {
      inFlight.remove().effect().run();
    }
  }

  /** Notes that a subject is left out of the plans for its size, which is why it has no tally. */
  public void noteNoRoomFor(Subject subject) {
    withoutRoom.add(subject);
  }

  public void forgetLackOfRoom() {
    withoutRoom.clear();
  }

  ZoneTerms terms() {
    return terms;
  }

  ComparedSeries comparedSeries() {
    return comparedSeries;
  }

  boolean hasNoRoomFor(Subject subject) {
    return withoutRoom.contains(subject);
  }

  /** Returns the values last reported of a subject. They are evidence for no answer. */
  public List<KeyedValue> centresOf(Subject subject) {
    int number = layout.numberOf(subject);
    return number < 0 ? List.of() : KeyedSummary.of(layout.centres(), number).listed();
  }

  /** Returns the values last reported of each subject, by number. */
  public Rows centres() {
    return layout.centres();
  }

  /** Returns the slacks of the rule that the relay has for a subject, until the next call. */
  public Slacks slacks(int number) {
    return layout.slacks(number);
  }

  /** Has a listener told of every value that is reported at a beat. */
  public void listen(Layout.Listener next) {
    listener = next;
  }

  /** Returns the instant of the digest that is being applied, or else of the last one. */
  public long instantUs() {
    return instantUs;
  }

  /**
   * Every digest of the session must be applied, in order, whether or not its instant matters. If
   * this throws, the session must end.
   */
  public Claims apply(Digest digest) {
    while (layout.plans() < digest.changes().plans() && !inFlight.isEmpty()) {
      inFlight.remove().effect().run();
    }
    require(layout.plans() == digest.changes().plans(), "a digest is of an unknown plan");
    check(digest);
    if (!digest.lastReports().isEmpty()) {
      reportSteps += lastReports.all().size() + digest.lastReports().weight() / BYTES_PER_STEP;
    }
    lastReports = lastReports.with(digest.lastReports(), LastReports.roomFor(digestedZone.slots()));
    instantUs = digest.instantUs();
    firstInstantUs = Math.min(firstInstantUs, instantUs);
    if (digest.covered().cardinality() > layout.size() / PARTS_WORTH_PRELOADING) {
      layout.preload();
      listener.preload();
    }
    layout.scale(digest.changes().factors());
    layout.renewKeys(MAX_SPARE_KEY_BYTES);
    Tallies claims = layout.roomFor(digest.covered());
    layout.apply(digest.changes(), digest.covered(), listener, claims);
    KeyTable keys = requireNonNullElse(commonKeys, layout.keys());
    return new Claims(this, digestedZone, digest, claims, findLackingAbsent(digest), keys);
  }

  /**
   * Has later claims number their keys by a table, or by the session's own if that is null. They do
   * so while they are in the processor's cache, and on the thread that applies their digest.
   */
  void numberKeysBy(@Nullable KeyTable table) {
    commonKeys = table;
  }

  /** Returns the numbers of the subjects that a digest covers, and of which it lacks a source. */
  private BitSet findLackingAbsent(Digest digest) {
    BitSet present = digest.presence().present();
    BitSet absent = digestedZone.occupied();
    absent.andNot(present);
    BitSet lacking = new BitSet();
    if (absent.isEmpty()) {
      return lacking;
    }
    int[] few = absent.cardinality() <= FEW_ABSENT ? absent.stream().toArray() : null;
    boolean[] isSearched = new boolean[layout.groups()];
    boolean[] isWhole = new boolean[layout.groups()];
    BitSet covered = digest.covered();
    for (int number = covered.nextSetBit(0); number >= 0; number = covered.nextSetBit(number + 1)) {
      int group = layout.groupNumber(number);
      if (!isSearched[group]) {
        isSearched[group] = true;
        Positions sources = layout.members(number);
        isWhole[group] = few == null ? sources.allIn(present) : hasNone(sources, few);
      }
      if (!isWhole[group]) {
        lacking.set(number);
      }
    }
    return lacking;
  }

  private static boolean hasNone(Positions sources, int[] others) {
    for (int source : others) {
      if (sources.contains(source)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the {@linkplain Layout#steps work} that its digests have caused. */
  public long steps() {
    return layout.steps() + reportSteps;
  }

  /** Returns a negative number if the relay's latest digest knew no such subject. */
  public int numberOf(Subject subject) {
    return layout.numberOf(subject);
  }

  /** Returns the subject that the relay's latest digest knew by a number, or else null. */
  @Nullable Subject subject(int number) {
    return number < 0 ? null : layout.subject(number);
  }

  private void check(Digest digest) {
    Presence presence = digest.presence();
    require(
        digestedZone.hasAll(presence.present()) && digestedZone.hasAll(presence.twins()),
        "an unknown source");
    int lastMetric = -1;
    for (RangeCheck check : digest.ranges()) {
      Outliers outliers = check.outliers();
      require(
          lastMetric < outliers.metric() && outliers.metric() < metrics.size(),
          "an unknown metric");
      require(
          digestedZone.hasAll(check.measured())
              && digestedZone.hasAll(check.remembered())
              && digestedZone.hasAll(outliers.and(check.inSeries()).and(check.inMoves()).all()),
          "an unknown outlier");
      lastMetric = outliers.metric();
    }
  }

  /** Takes a test of whether one of the zone's standby relays may hear a source. */
  public void noteOverheard(Predicate<String> sources) {
    overheard = sources;
  }

  boolean mayStandbyHear(String source) {
    return overheard.test(source);
  }
}
