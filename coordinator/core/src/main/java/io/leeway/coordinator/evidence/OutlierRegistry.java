package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.coordinator.evidence.OutlierDisk.Note;
import io.leeway.link.evidence.Outliers;
import io.leeway.link.evidence.RangeCheck;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers which sources were last heard outside their assumed range. If one of them goes missing,
 * the range is not assumed of it on that side. Every coordinator learns this from the partials, so
 * it outlasts a change of relay or of a zone's owner. The owner also records it in the catalog, so
 * it outlasts a restart of every coordinator, and a new declaration of the metric.
 */
public final class OutlierRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(OutlierRegistry.class);

  /** The sources that were last heard outside one metric's range. */
  public record Breach(String metric, List<String> sources) {}

  /**
   * A zone's outliers as of the latest instant that it has been described for.
   *
   * @param hasLateNews whether some come from a late partial of an earlier instant, of which the
   *     partials of this one may know nothing
   */
  private record Entry(
      Zone zone, long instantUs, boolean hasLateNews, Map<Metric, Outliers> byMetric) {}

  private record NeverHeard(Zone zone, BitSet sources) {
    BitSet in(Zone version) {
      return zone.version() == version.version()
          ? (BitSet) sources.clone()
          : moved(sources, zone, version);
    }
  }

  /**
   * What ranges are assumed for.
   *
   * @param next the roster by which relays may already have judged values at the instant
   * @param ofSeries whether it is for server expressions, which may look back in time
   */
  record Scope(Roster roster, Roster next, boolean ofSeries) {}

  /** By zone number. */
  private final Int2ObjectMap<Entry> entries = new Int2ObjectOpenHashMap<>();

  /** The zones of which a peer has said that the catalog has every outlier. */
  private final BitSet vouchedFor = new BitSet();

  /** By zone number, those that no partial has shown heard while some disk is awaited. */
  private final Int2ObjectMap<NeverHeard> neverHeard = new Int2ObjectOpenHashMap<>();

  private final Set<Metric> logged = new HashSet<>();

  private final @Nullable RecordedOutliers recorded;
  private long changes;

  /** Remembers only in memory. */
  public OutlierRegistry() {
    this.recorded = null;
  }

  public OutlierRegistry(RecordedOutliers recorded) {
    this.recorded = recorded;
  }

  /** For each metric that has outliers. */
  public List<Breach> breaches(Roster roster) {
    List<Breach> breaches = new ArrayList<>();
    for (Metric metric : roster.metrics()) {
      List<String> sources = new ArrayList<>();
      for (Zone zone : roster.zones()) {
        Outliers outliers = known(zone, metric, new Scope(roster, roster, false));
        if (outliers != null) {
          outliers.all().stream().forEach(source -> sources.add(zone.member(source).id()));
        }
      }
      if (!sources.isEmpty()) {
        breaches.add(new Breach(metric.name(), sources));
      }
    }
    return breaches;
  }

  /**
   * The outliers that the evidence shows, and the earlier ones of which it says nothing.
   *
   * @param zone the version to give positions in, which need not be that of the session
   */
  List<Outliers> describe(ZoneEvidence evidence, Zone zone) {
    Zone inSession = evidence.zone();
    List<Metric> metrics = evidence.relaySession().metrics();
    RangeCheck[] checks = new RangeCheck[metrics.size()];
    Arrays.setAll(checks, metric -> new RangeCheck(new BitSet(), Outliers.none(metric)));
    evidence.ranges().forEach(check -> checks[check.outliers().metric()] = check);
    List<Outliers> described = new ArrayList<>();
    for (int metric = 0; metric < metrics.size(); metric++) {
      Outliers earlier =
          requireNonNullElse(remembered(inSession, metrics.get(metric)), Outliers.none(metric));
      RangeCheck check = checks[metric];
      BitSet compared = comparedNow(check, evidence);
      Outliers found = find(check, inSession, metrics.get(metric), earlier.besides(compared));
      if (recorded != null) {
        BitSet measured = isLate(evidence) ? new BitSet() : compared;
        Outliers ofGauges = found.besides(withoutGauge(found, inSession, metrics.get(metric)));
        recorded.update(inSession, ofGauges, measured, found.and(check.inSeries()));
        noteChecks(recorded, evidence, check);
      }
      if (inSession.version() != zone.version()) {
        found.above().or(aboveOldLimits(zone, inSession, metrics.get(metric), earlier));
      }
      Outliers outliers = moved(found, inSession, zone);
      if (!outliers.isEmpty()) {
        described.add(outliers);
      }
    }
    return described;
  }

  /**
   * Returns the sources whose present values the relay has compared with the range. The reports of
   * twins do not count, but each is compared, and any that was outside stays among the outliers.
   */
  private static BitSet comparedNow(RangeCheck check, ZoneEvidence evidence) {
    BitSet compared = (BitSet) check.remembered().clone();
    compared.and(evidence.twins());
    compared.or(check.measured());
    return compared;
  }

  private static void noteChecks(
      RecordedOutliers recorded, ZoneEvidence evidence, RangeCheck check) {
    int index = check.outliers().metric();
    Metric declared = evidence.relaySession().metrics().get(index);
    BitSet ofGaugesAlone = (BitSet) check.measured().clone();
    ofGaugesAlone.or(check.remembered());
    // A poll between beats covers only some subjects, and so shows nothing of the others.
    boolean isBeat = recorded.isBeat(evidence.instantUs());
    Supplier<BitSet> heard = isBeat ? () -> heard(evidence, declared, check) : BitSet::new;
    BitSet ofSeries = isBeat ? reportingSeries(evidence) : new BitSet();
    ComparedSeries series = evidence.relaySession().comparedSeries();
    Outliers uncompared = check.uncompared().within(ofSeries);
    recorded.onChecked(
        evidence.zone(),
        declared,
        new RecordedOutliers.Checks(
            heard,
            ofGaugesAlone,
            series.unasked(ofSeries, index, declared.name()).and(uncompared),
            () -> series.untallied(ofSeries, index, declared.name(), evidence).and(uncompared)));
  }

  /** Returns the sources that have reported, and may have series of any metric. */
  private static BitSet reportingSeries(ZoneEvidence evidence) {
    BitSet sources = evidence.relaySession().comparedSeries().holdersOf(evidence.zone());
    sources.and(evidence.present());
    return sources;
  }

  /** Takes in the zones of a partial that was made under this roster. */
  public void learn(long instantUs, List<Partial.Covered> zones, Roster roster) {
    for (Partial.Covered covered : zones) {
      if (recorded != null) {
        recorded.onListed(covered.zone(), covered.undescribed().named());
      }
      Zone zone = roster.zone(covered.zone());
      if (zone != null) {
        if (covered.isComplete() && recorded != null && recorded.isBeat(instantUs)) {
          noteSilent(zone, covered.silent());
        }
        learn(zone, instantUs, byMetric(zone, covered.outliers(), roster.metrics()));
      }
    }
  }

  private void noteSilent(Zone zone, BitSet silent) {
    if (mayBeOnADisk(zone)) {
      BitSet earlier = onlyOnDisks(zone);
      BitSet left = (BitSet) earlier.clone();
      left.and(silent);
      changes += left.equals(earlier) ? 0 : 1;
      neverHeard.put(zone.number(), new NeverHeard(zone, left));
    } else {
      neverHeard.remove(zone.number());
    }
  }

  /** Returns the sources whose last values may be known only to a coordinator that is down. */
  private BitSet onlyOnDisks(Zone zone) {
    if (!mayBeOnADisk(zone)) {
      return new BitSet();
    }
    NeverHeard dead = neverHeard.get(zone.number());
    return dead == null ? zone.occupied() : dead.in(zone);
  }

  private boolean mayBeOnADisk(Zone zone) {
    return recorded != null
        && recorded.awaitsDisks()
        && recorded.isOlderThanSelf(zone)
        && !vouchedFor.get(zone.number());
  }

  /** Returns the numbers of the zones whose outliers are all known to be in the catalog. */
  public BitSet recordedZones(Roster roster) {
    BitSet zones = new BitSet();
    for (Zone zone : roster.zones()) {
      zones.set(
          zone.number(),
          !mayHaveLostOutliers(zone)
              && onlyOnDisks(zone).isEmpty()
              && roster.declaredMetrics().stream()
                  .allMatch(metric -> unrecorded(zone, metric, roster).isEmpty()));
    }
    return zones;
  }

  /** Takes a peer's {@link #recordedZones} and {@link RecordedOutliers#handedIn}. */
  public void onRecorded(BitSet zones, Map<String, Long> handedIn) {
    if (recorded != null) {
      recorded.onHandedIn(handedIn);
    }
    vouchedFor.or(zones);
    changes++;
  }

  /** All that had heard of an outlier may have died before the catalog had its mark. */
  private boolean mayHaveLostOutliers(Zone zone) {
    return recorded != null
        && recorded.isOlderThanSelf(zone)
        && !entries.containsKey(zone.number())
        && !vouchedFor.get(zone.number());
  }

  /** Returns the marks that the catalog lacks, of all that have been heard here or told of. */
  List<Note> unrecorded(Roster roster) {
    List<Note> notes = new ArrayList<>(recorded == null ? List.of() : recorded.unwritten());
    for (Zone zone : roster.zones()) {
      Entry entry = entries.get(zone.number());
      if (entry != null && !entry.byMetric().isEmpty()) {
        roster.declaredMetrics().forEach(metric -> notes.addAll(unrecorded(zone, metric, roster)));
      }
    }
    return notes.stream().distinct().toList();
  }

  private List<Note> unrecorded(Zone zone, Metric metric, Roster roster) {
    Outliers inMemory = remembered(zone, metric);
    if (inMemory == null) {
      return List.of();
    }
    int index = roster.metricIndex(metric.name());
    Outliers ofGauges = inMemory.besides(withoutGauge(inMemory, zone, metric));
    Outliers ever = recorded == null ? Outliers.none(index) : recorded.everHeard(zone, index);
    Outliers last = recorded == null ? Outliers.none(index) : recorded.lastHeard(zone, index);
    return Stream.of(
            notesOf(zone, metric, Mark.WAS_ABOVE, inMemory.above(), ever.above()),
            notesOf(zone, metric, Mark.WAS_BELOW, inMemory.below(), ever.below()),
            notesOf(zone, metric, Mark.ABOVE, ofGauges.above(), last.above()),
            notesOf(zone, metric, Mark.BELOW, ofGauges.below(), last.below()))
        .flatMap(some -> some)
        .toList();
  }

  private static Stream<Note> notesOf(
      Zone zone, Metric metric, Mark mark, BitSet heard, BitSet marked) {
    return heard.stream()
        .filter(source -> !marked.get(source))
        .mapToObj(source -> new Note(zone.member(source).id(), metric.name(), mark));
  }

  /**
   * Returns where each of a zone's sources is taken to be if it is missing: in its range, but for
   * what is known here.
   */
  IntFunction<Range> assume(Zone zone, Metric metric, Scope scope) {
    List<Range> ranges = rangesOf(zone, metric, scope.next());
    Outliers outliers = doubted(zone, metric, scope);
    return source ->
        outliers == null ? ranges.get(source) : outliers.widen(source, ranges.get(source));
  }

  /** Returns a count that grows whenever anything else may be assumed of a version of a zone. */
  long changes() {
    return changes + (recorded == null ? 0 : recorded.changes());
  }

  /** The range in which every source of a zone is taken to be; null if they differ. */
  @Nullable Range assumeOfAll(Zone zone, Metric metric, Scope scope) {
    boolean isPlain =
        doubted(zone, metric, scope) == null
            && (keepsLimits(zone, scope.next())
                || rangesOf(zone, metric, scope.next()).equals(zone.assumedRanges(metric)));
    return isPlain ? zone.commonAssumedRange(metric) : null;
  }

  /**
   * Returns the sources' own ranges. Where the next roster raises a limit, the relay no longer
   * tells of values above the old one, so the new one is allowed for.
   */
  private static List<Range> rangesOf(Zone zone, Metric metric, Roster next) {
    if (keepsLimits(zone, next)) {
      return zone.assumedRanges(metric);
    }
    Zone later = next.versionOf(zone);
    List<Range> ranges = new ArrayList<>(zone.assumedRanges(metric));
    for (int source : zone.occupied().stream().toArray()) {
      Member member = zone.member(source);
      int position = later.positionOf(member.id());
      if (position >= 0) {
        ranges.set(source, ranges.get(source).hull(later.assumedRanges(metric).get(position)));
      }
    }
    return ranges;
  }

  private static boolean keepsLimits(Zone zone, Roster next) {
    Zone later = next.zone(zone.number());
    return later == null
        || later.version() == zone.version()
        || !(zone.hasLimits() || later.hasLimits());
  }

  /** Returns the known outliers and those that nobody has checked, or null if there are none. */
  private @Nullable Outliers doubted(Zone zone, Metric metric, Scope scope) {
    if (mayHaveLostOutliers(zone)) {
      return new Outliers(
          scope.roster().metricIndex(metric.name()), zone.occupied(), zone.occupied());
    }
    Outliers known = known(zone, metric, scope);
    BitSet dead = onlyOnDisks(zone);
    if (!dead.isEmpty()) {
      Outliers open = new Outliers(scope.roster().metricIndex(metric.name()), dead, dead);
      known = known == null ? open : known.and(open);
    }
    Outliers unchecked = recorded == null ? null : recorded.unchecked(zone, scope, metric.name());
    if (unchecked == null || unchecked.isEmpty()) {
      return known;
    }
    return known == null ? unchecked : known.and(unchecked);
  }

  /**
   * A source must have given all that was asked of the metric, and its gauge if it has one. Nothing
   * is asked of one that is in maintenance, so its report shows nothing.
   */
  private static BitSet heard(ZoneEvidence evidence, Metric metric, RangeCheck check) {
    Zone zone = evidence.zone();

    BitSet heard = new BitSet();
    evidence.fullyKnownIn(metric.name()).stream()
        .filter(source -> !zone.maintenance().containsKey(zone.member(source).id()))
        .filter(
            source ->
                check.measured().get(source)
                    || !zone.member(source).metrics().includes(metric.name()))
        .forEach(heard::set);
    return heard;
  }

  /** Returns the outliers in memory and in the catalog together, or null if there are none. */
  private @Nullable Outliers known(Zone zone, Metric metric, Scope scope) {
    Outliers inMemory = remembered(zone, metric);
    if (recorded == null) {
      return inMemory;
    }
    int index = scope.roster().metricIndex(metric.name());
    Outliers inCatalog =
        scope.ofSeries() ? recorded.everHeard(zone, index) : recorded.lastHeard(zone, index);
    if (inCatalog.isEmpty()) {
      return inMemory;
    }
    return inMemory == null ? inCatalog : inMemory.and(inCatalog);
  }

  private static BitSet withoutGauge(Outliers outliers, Zone zone, Metric metric) {
    BitSet without = new BitSet();
    outliers.all().stream()
        .filter(source -> !zone.member(source).metrics().includes(metric.name()))
        .forEach(without::set);
    return without;
  }

  /** Returns whether a later instant of the zone has been described. */
  private boolean isLate(ZoneEvidence evidence) {
    Entry known = entries.get(evidence.zone().number());
    return known != null && evidence.instantUs() < known.instantUs();
  }

  /**
   * Returns who is outside its assumed range. A source whose gauge was not measured stays as it was
   * known earlier, and one that has no such gauge is judged by its series.
   */
  private static Outliers find(RangeCheck check, Zone zone, Metric metric, Outliers unmeasured) {
    BitSet withGauge = new BitSet();
    check.outliers().all().stream()
        .filter(
            source ->
                !check.measured().get(source)
                    && zone.member(source).metrics().includes(metric.name()))
        .forEach(withGauge::set);
    return check.outliers().besides(withGauge).and(unmeasured).and(check.inMoves());
  }

  /**
   * A session can be a version ahead of the instant, and a source that has raised its limit is then
   * still assumed to be below the old one. The relay has compared it only with the new one, so it
   * stays as it was known earlier.
   */
  private static BitSet aboveOldLimits(
      Zone atInstant, Zone inSession, Metric metric, Outliers earlier) {
    BitSet above = new BitSet();
    earlier.above().stream()
        .forEach(
            source -> {
              Member member = inSession.member(source);
              int position = atInstant.positionOf(member.id());
              above.set(
                  source,
                  position >= 0
                      && atInstant.assumedRanges(metric).get(position).hi()
                          < member.assumedRange(metric).hi());
            });
    return above;
  }

  /** A partial that may have been made before some of the known outliers were heard only adds. */
  private void learn(Zone zone, long instantUs, Map<Metric, Outliers> told) {
    Entry known = entries.get(zone.number());
    changes += told.isEmpty() && (known == null || known.byMetric().isEmpty()) ? 0 : 1;
    if (known == null
        || instantUs > known.instantUs()
        || (instantUs == known.instantUs() && !known.hasLateNews())) {
      entries.put(zone.number(), new Entry(zone, instantUs, false, told));
    } else if (!told.isEmpty()) {
      Zone newest = zone.revision() >= known.zone().revision() ? zone : known.zone();
      Map<Metric, Outliers> all = new HashMap<>();
      known
          .byMetric()
          .forEach((metric, some) -> all.put(metric, moved(some, known.zone(), newest)));
      told.forEach((metric, some) -> all.merge(metric, moved(some, zone, newest), Outliers::and));
      entries.put(zone.number(), new Entry(newest, known.instantUs(), true, all));
    }
  }

  private Map<Metric, Outliers> byMetric(Zone zone, List<Outliers> latest, List<Metric> metrics) {
    Map<Metric, Outliers> byMetric = new HashMap<>();
    for (Outliers outliers : latest) {
      WireReader.require(
          outliers.areAmong(metrics.size(), zone.slots()) && zone.hasAll(outliers.all()),
          "an unknown outlier");
      Metric metric = metrics.get(outliers.metric());
      byMetric.put(metric, outliers);
      if (logged.add(metric)) {
        logged.retainAll(metrics);
        Member member = zone.member(outliers.all().nextSetBit(0));
        Range range = member.assumedRange(metric);
        LOG.warn(
            "{} of source {} is outside its declared range, {} to {}. It counts as it is, but"
                + " silent sources are assumed to be inside: widen the metric's range, or the source's own limit",
            metric.name(),
            member.id(),
            range.lo(),
            range.hi());
      }
    }
    return byMetric;
  }

  /**
   * By the positions of this version of the zone. It is only of the metric as it is declared now.
   */
  private @Nullable Outliers remembered(Zone zone, Metric metric) {
    Entry entry = entries.get(zone.number());
    Outliers outliers = entry == null ? null : entry.byMetric().get(metric);
    return entry == null || outliers == null ? null : moved(outliers, entry.zone(), zone);
  }

  private static Outliers moved(Outliers outliers, Zone from, Zone to) {
    if (from.version() == to.version()) {
      return outliers;
    }
    return new Outliers(
        outliers.metric(), moved(outliers.above(), from, to), moved(outliers.below(), from, to));
  }

  private static BitSet moved(BitSet positions, Zone from, Zone to) {
    BitSet moved = new BitSet();
    positions.stream()
        .map(position -> to.positionOf(from.member(position).id()))
        .filter(position -> position >= 0)
        .forEach(moved::set);
    return moved;
  }
}
