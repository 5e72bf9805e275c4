package io.leeway.coordinator.evidence;

import io.leeway.catalog.state.AsOwner;
import io.leeway.catalog.state.AsOwner.Tenure;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.FleetChange.MarkOutliers;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.OutlierMarks;
import io.leeway.catalog.state.OutlierMarks.Change;
import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.RosterHistory;
import io.leeway.coordinator.evidence.OutlierDisk.Note;
import io.leeway.link.evidence.Outliers;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.TokenBucket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the catalog's {@link OutlierMarks} by zone and position, and proposes changes to them. */
public final class RecordedOutliers {
  private static final int SOURCES_PER_COMMAND = 300;

  /** So that values which keep crossing the end of a range cannot crowd out other writes. */
  private static final int COMMANDS_IN_A_BURST = 100;

  private static final int COMMANDS_PER_SECOND = 5;

  private final String self;
  private static final List<Mark> NARROWINGS =
      List.of(Mark.UNCHECKED_ABOVE, Mark.UNCHECKED_BELOW, Mark.UNHEARD_ABOVE, Mark.UNHEARD_BELOW);

  private final CatalogReplica replica;
  private final TokenBucket commands;
  private final Map<String, Change> unsent = new LinkedHashMap<>();

  /** By source, when an unsent change first cleared a mark. To set one is safe at any time. */
  private final Map<String, Tenure> clearedDuring = new HashMap<>();

  /**
   * The marks that are never cleared, and that this owner has yet to see in the catalog. No partial
   * shows one of a series, or of a source that is inside its range again.
   */
  private final Set<Note> unwritten = new LinkedHashSet<>();

  /** The positions in a zone that have each mark, as of a count of the marks' changes. */
  private record Index(Map<Integer, BitSet> byBit, long changes) {}

  private final Map<Zone, Index> byZone = new WeakHashMap<>();

  /** By zone number, the listed runs that were heard outside a range and have no mark yet. */
  private final Map<Integer, List<UndescribedRun>> joiningOutliers = new HashMap<>();

  private @Nullable OutlierMarks indexed;
  private long indexedChanges;
  private List<Metric> indexedMetrics = List.of();
  private long changes;
  private List<Metric> checkedAgainst = List.of();
  private boolean isProposing;

  /** How many zones the catalog had when this coordinator first caught up with it. */
  private int zonesAtStart = Integer.MAX_VALUE;

  private boolean hasAskedForZones;

  /** By coordinator, the revision from which the catalog has the marks that its disk had. */
  private final SortedMap<String, Long> handedIn = new TreeMap<>();

  private boolean hasOwnBeenHandedIn;
  private boolean awaitsDisks = true;

  public RecordedOutliers(String self, CatalogReplica replica, long nowUs) {
    this.self = self;
    this.replica = replica;
    this.commands = new TokenBucket(COMMANDS_IN_A_BURST, COMMANDS_PER_SECOND, nowUs);
  }

  /** Proposes some of the changes that are waiting, unless others are under way. */
  public void poll(long nowUs) {
    countZonesAtStart();
    if (awaitsDisks && zonesAtStart != Integer.MAX_VALUE && haveAllHandedIn()) {
      awaitsDisks = false;
      changes++;
    }
    if (!joiningOutliers.isEmpty()) {
      joiningOutliers.values().forEach(runs -> runs.removeIf(this::markIfRecorded));
      joiningOutliers.values().removeIf(List::isEmpty);
    }
    if (unsent.isEmpty() || isProposing || !commands.tryTake(nowUs)) {
      return;
    }
    forgetChecksOfOldRanges();
    // One query can change a whole fleet's marks, behind which no breach may wait.
    List<Change> batch =
        Stream.concat(
                unsent.values().stream().filter(Change::setsBreach),
                unsent.values().stream().filter(change -> !change.setsBreach()))
            .limit(SOURCES_PER_COMMAND)
            .toList();
    batch.forEach(change -> unsent.remove(change.source()));
    List<Tenure> tenures =
        batch.stream()
            .map(one -> clearedDuring.remove(one.source()))
            .filter(Objects::nonNull)
            .toList();
    isProposing = true;
    replica.submit(
        "",
        AsOwner.during(tenures, new MarkOutliers(batch)),
        outcome -> {
          isProposing = false;
          if (outcome.kind() != Outcome.Kind.DONE) {
            // A mark is cleared only on fresh evidence, so only those to be set are tried again.
            batch.forEach(change -> changeOf(change.source()).set().or(change.set()));
          }
        });
  }

  private void countZonesAtStart() {
    if (!hasAskedForZones) {
      hasAskedForZones = true;
      replica.whenCurrent(
          isCurrent -> {
            hasAskedForZones = isCurrent;
            if (isCurrent) {
              zonesAtStart = replica.catalog().rosters().latest().zones().size();
              changes++;
            }
          });
    }
  }

  /**
   * Notes that the catalog has the marks of this coordinator's disk, and returns if that is news.
   */
  public boolean noteOwnHandedIn() {
    boolean isNews = !hasOwnBeenHandedIn;
    if (isNews) {
      hasOwnBeenHandedIn = true;
      handedIn.put(self, replica.catalog().revision());
    }
    return isNews;
  }

  public SortedMap<String, Long> handedIn() {
    return new TreeMap<>(handedIn);
  }

  void onHandedIn(Map<String, Long> revisions) {
    revisions.forEach((id, revision) -> handedIn.merge(id, revision, Math::max));
  }

  /** Returns whether the disk of a coordinator that has not started may have marks. */
  boolean awaitsDisks() {
    return awaitsDisks;
  }

  private boolean haveAllHandedIn() {
    long revision = replica.catalog().revision();
    return replica.catalog().placement().coordinators().stream()
        .allMatch(
            one ->
                one.id().equals(self)
                    || handedIn.getOrDefault(one.id(), Long.MAX_VALUE) <= revision);
  }

  /** Returns whether a zone may have been heard before this coordinator started. */
  boolean isOlderThanSelf(Zone zone) {
    return zone.number() < zonesAtStart && !zone.isOfUnenrolled();
  }

  /** Takes a zone's list, whose outliers are marked as soon as the catalog has their records. */
  void onListed(int zone, List<UndescribedRun> runs) {
    joiningOutliers.remove(zone);
    runs.stream()
        .filter(UndescribedRun::wasHeardOutside)
        .forEach(run -> joiningOutliers.computeIfAbsent(zone, first -> new ArrayList<>()).add(run));
  }

  private boolean markIfRecorded(UndescribedRun run) {
    if (!replica.catalog().fleet().describes(run.member())) {
      return false;
    }
    BitSet marks = new BitSet();
    run.heardIn()
        .forEach(
            (name, range) -> {
              int metric = replica.catalog().rosters().latest().metricIndex(name);
              if (metric >= 0 && Double.isInfinite(range.hi())) {
                marks.set(Mark.ABOVE.bitFor(metric));
                marks.set(Mark.WAS_ABOVE.bitFor(metric));
              }
              if (metric >= 0 && Double.isInfinite(range.lo())) {
                marks.set(Mark.BELOW.bitFor(metric));
                marks.set(Mark.WAS_BELOW.bitFor(metric));
              }
            });
    String id = run.member().id();
    marks.andNot(
        Objects.requireNonNullElseGet(replica.catalog().fleet().outliers().of(id), BitSet::new));
    if (!marks.isEmpty()) {
      changeOf(id).set().or(marks);
    }
    return true;
  }

  boolean isBeat(long instantUs) {
    return replica.catalog().settings().timetable().isBeat(instantUs);
  }

  /** Returns the sources that were last heard outside a metric's range. */
  Outliers lastHeard(Zone zone, int metric) {
    return new Outliers(
        metric, having(zone, Mark.ABOVE.bitFor(metric)), having(zone, Mark.BELOW.bitFor(metric)));
  }

  /** Returns the sources that have been outside it since they enrolled. */
  Outliers everHeard(Zone zone, int metric) {
    return new Outliers(
        metric,
        having(zone, Mark.WAS_ABOVE.bitFor(metric)),
        having(zone, Mark.WAS_BELOW.bitFor(metric)));
  }

  /**
   * Returns the sources that have not been heard since an end of a metric's range was narrowed. One
   * that was deleted and declared again may have another index in the catalog than in a roster.
   */
  Outliers unchecked(Zone zone, OutlierRegistry.Scope scope, String metric) {
    int latest = replica.catalog().rosters().latest().metricIndex(metric);
    int index = latest < 0 ? scope.roster().metricIndex(metric) : latest;
    return scope.ofSeries()
        ? marked(zone, index, Mark.UNHEARD_ABOVE, Mark.UNHEARD_BELOW)
        : marked(zone, index, Mark.UNCHECKED_ABOVE, Mark.UNCHECKED_BELOW);
  }

  private Outliers marked(Zone zone, int metric, Mark above, Mark below) {
    return new Outliers(
        metric, having(zone, above.bitFor(metric)), having(zone, below.bitFor(metric)));
  }

  /**
   * What a digest shows of who has been compared with one metric's range.
   *
   * @param heard those that have given all that was asked of the metric
   * @param ofGauges those whose gauge's present or last value has been compared
   * @param unasked those that report, and whose series no query compares with each end
   * @param untallied those, and the ones whose queries the digest does not cover
   */
  record Checks(
      Supplier<BitSet> heard, BitSet ofGauges, Outliers unasked, Supplier<Outliers> untallied) {}

  /**
   * Notes who has been compared with a range and who has not, unless it is no longer the latest at
   * its index. Any that was outside gets its mark in the same change.
   */
  void onChecked(Zone zone, Metric metric, Checks checks) {
    forgetChecksOfOldRanges();
    Outliers unasked = checks.unasked();
    int index = unasked.metric();
    Outliers unheard = marked(zone, index, Mark.UNHEARD_ABOVE, Mark.UNHEARD_BELOW);
    if (checkedAgainst.indexOf(metric) != index
        || (marked(zone, index, Mark.UNCHECKED_ABOVE, Mark.UNCHECKED_BELOW).isEmpty()
            && unheard.equals(unasked))) {
      return;
    }
    BitSet checked = checks.heard().get();
    boolean mayClear =
        without(unheard.above(), unasked.above()).intersects(checked)
            || without(unheard.below(), unasked.below()).intersects(checked);
    Outliers untallied = mayClear ? checks.untallied().get() : unasked;
    update(
        zone,
        Mark.UNHEARD_ABOVE.bitFor(index),
        unasked.above(),
        without(checked, untallied.above()));
    update(
        zone,
        Mark.UNHEARD_BELOW.bitFor(index),
        unasked.below(),
        without(checked, untallied.below()));
    checked.or(checks.ofGauges());
    update(zone, Mark.UNCHECKED_ABOVE.bitFor(index), new BitSet(), checked);
    update(zone, Mark.UNCHECKED_BELOW.bitFor(index), new BitSet(), checked);
  }

  private static BitSet without(BitSet all, BitSet some) {
    BitSet rest = (BitSet) all.clone();
    rest.andNot(some);
    return rest;
  }

  private void forgetChecksOfOldRanges() {
    List<Metric> latest = replica.catalog().rosters().latest().metrics();
    if (!latest.equals(checkedAgainst)) {
      for (Change change : unsent.values()) {
        for (int metric = 0; metric < checkedAgainst.size(); metric++) {
          for (Mark mark : NARROWINGS) {
            change.cleared().clear(mark.bitFor(metric));
          }
        }
      }
      checkedAgainst = latest;
    }
  }

  /**
   * Notes where the catalog differs from what a zone's relay has said of one metric.
   *
   * @param measured the sources that are inside the range unless they are among {@code lastHeard}
   */
  void update(Zone zone, Outliers lastHeard, BitSet measured, Outliers inSeries) {
    int metric = lastHeard.metric();
    Outliers ever = lastHeard.and(inSeries);
    update(zone, Mark.ABOVE.bitFor(metric), lastHeard.above(), measured);
    update(zone, Mark.BELOW.bitFor(metric), lastHeard.below(), measured);
    update(zone, Mark.WAS_ABOVE.bitFor(metric), ever.above(), new BitSet());
    update(zone, Mark.WAS_BELOW.bitFor(metric), ever.below(), new BitSet());
  }

  private void update(Zone zone, int bit, BitSet marked, BitSet clearable) {
    Placement placement = replica.catalog().placement();
    BitSet differing = (BitSet) marked.clone();
    differing.xor(having(zone, bit));
    for (int source : differing.stream().toArray()) {
      String id = zone.member(source).id();
      if (marked.get(source)) {
        changeOf(id).set().set(bit);
        noteIfLasting(id, bit);
      } else if (clearable.get(source) && placement.owns(self, zone.number())) {
        clearedDuring.putIfAbsent(id, placement.tenureOf(zone));
        changeOf(id).cleared().set(bit);
      }
    }
  }

  private void noteIfLasting(String source, int bit) {
    List<Metric> metrics = replica.catalog().rosters().latest().metrics();
    Mark mark = Mark.ofBit(bit);
    if ((mark == Mark.WAS_ABOVE || mark == Mark.WAS_BELOW)
        && Mark.metricOf(bit) < metrics.size()
        && unwritten.add(new Note(source, metrics.get(Mark.metricOf(bit)).name(), mark))) {
      changes++;
    }
  }

  /** Returns the lasting marks that this coordinator has found, and the catalog lacks. */
  Set<Note> unwritten() {
    RosterHistory rosters = replica.catalog().rosters();
    unwritten.removeIf(
        note -> {
          int metric = rosters.latest().metricIndex(note.metric());
          BitSet marks = replica.catalog().fleet().outliers().of(note.source());
          return metric < 0
              || rosters.member(note.source()) == null
              || (marks != null && marks.get(note.mark().bitFor(metric)));
        });
    return unwritten;
  }

  private Change changeOf(String source) {
    return unsent.computeIfAbsent(source, id -> new Change(id, new BitSet(), new BitSet()));
  }

  /** Returns a count that grows whenever a mark, or the index of a metric, may have changed. */
  long changes() {
    followCatalog();
    return changes;
  }

  private void followCatalog() {
    OutlierMarks marks = replica.catalog().fleet().outliers();
    List<Metric> metrics = replica.catalog().rosters().latest().metrics();
    if (marks != indexed || marks.changes() != indexedChanges || !metrics.equals(indexedMetrics)) {
      if (marks != indexed) {
        byZone.clear();
      }
      indexed = marks;
      indexedChanges = marks.changes();
      indexedMetrics = metrics;
      changes++;
    }
  }

  private BitSet having(Zone zone, int bit) {
    OutlierMarks marks = replica.catalog().fleet().outliers();
    if (marks.isEmpty()) {
      return new BitSet();
    }
    followCatalog();
    Index index = byZone.get(zone);
    if (index == null || marks.mayDifferIn(zone, index.changes(), replica.catalog().rosters())) {
      index = new Index(index(zone, marks), marks.changes());
      byZone.put(zone, index);
    }
    return index.byBit().getOrDefault(bit, new BitSet());
  }

  private static Map<Integer, BitSet> index(Zone zone, OutlierMarks marks) {
    Map<Integer, BitSet> byBit = new HashMap<>();
    for (int position : zone.occupied().stream().toArray()) {
      BitSet ofSource = marks.of(zone.member(position).id());
      for (int bit : ofSource == null ? new int[0] : ofSource.stream().toArray()) {
        byBit.computeIfAbsent(bit, first -> new BitSet()).set(position);
      }
    }
    return byBit;
  }
}
