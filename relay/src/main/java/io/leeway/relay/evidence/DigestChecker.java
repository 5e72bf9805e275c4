package io.leeway.relay.evidence;

import io.leeway.link.Assignment;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.KeptOutliers.Outlier;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Outliers;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.RangeCheck;
import io.leeway.link.evidence.Refill;
import io.leeway.link.evidence.Tallies;
import io.leeway.link.evidence.Updates;
import io.leeway.model.formula.CellWriter;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.RangeBasis;
import io.leeway.protocol.keyed.Key;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes a session's digests, and so decides what a relay claims. Other code proposes what to pass
 * on. This class works out what the coordinator will make of that, and lets a digest cover a
 * subject only if the result holds the subject's true tally. So any proposal gives a true digest.
 */
public final class DigestChecker {
  /** Chooses the updates of a digest, once its scale factors have been applied. */
  public interface Proposal {
    List<ScaleFactor> scaleFactors();

    /** Adds the updates in order of their subjects' numbers. */
    void addUpdates(Updates updates);
  }

  private final Assignment assignment;
  private final Layout layout;
  private final SeriesBreaches breaches;
  private final OutlierFinder outliers;
  private final MovedOutliers moved;
  private final ZoneBudget budget;
  private final LastValues lastValues;
  private final Folder.Kept kept;
  private final KnownColumns known;
  private Columns columns;

  /**
   * Whether the columns are of an earlier roster or layout. A plan often follows a roster at once.
   */
  private boolean areColumnsStale;

  public DigestChecker(Assignment assignment) {
    this(assignment, ZoneBudget.ofHeap(ZoneBudget.USUAL_HEAP_BYTES));
  }

  public DigestChecker(Assignment assignment, ZoneBudget budget) {
    this(
        assignment,
        emptyLayout(assignment),
        budget,
        null,
        new LastValues(assignment, budget),
        new KnownColumns());
  }

  private DigestChecker(
      Assignment assignment,
      Layout layout,
      ZoneBudget budget,
      @Nullable DigestChecker earlier,
      LastValues lastValues,
      KnownColumns known) {
    this.known = known;
    known.declare(assignment.metrics());
    this.budget = budget;
    this.assignment = assignment;
    this.moved = new MovedOutliers(assignment);
    this.layout = layout;
    this.breaches = earlier == null ? new SeriesBreaches() : earlier.breaches;
    this.outliers = new OutlierFinder(assignment.metrics(), assignment.sources(), breaches);
    this.columns =
        earlier == null ? new Columns(layout, assignment, budget, known, null) : earlier.columns;
    this.areColumnsStale = earlier != null;
    this.lastValues = lastValues;
    List<Key> servers = assignment.sources().stream().map(source -> Key.of(source.id())).toList();
    this.kept =
        new Folder.Kept(
            lastValues,
            servers,
            earlier == null ? new CellWriter() : earlier.kept.cellWriter(),
            true);
  }

  /** Returns the checker that carries the session on, with the same layout and another roster. */
  public DigestChecker reassigned(Assignment next) {
    layout.reassign(next.sources().size(), next.occupied().cardinality());
    lastValues.reassign(next);
    breaches.onReassigned(assignment.sources(), next.sources());
    return new DigestChecker(next, layout, budget, this, lastValues, known);
  }

  /**
   * What a session leaves to the next: its last values, its columns, and what its series have
   * breached.
   */
  public static final class Bequest {
    private final LastValues lastValues;
    private final SeriesBreaches breaches;
    private final KnownColumns known;

    private Bequest(LastValues lastValues, SeriesBreaches breaches, KnownColumns known) {
      this.known = known;
      this.lastValues = lastValues;
      this.breaches = breaches;
    }

    /** Adds an outlier for each end of a range that a source's series were last beyond. */
    public void findOutliers(Collection<Outlier> found) {
      breaches.findOutliers(found);
    }

    /**
     * Returns the checker of a new session.
     *
     * @param isUnbroken whether no other relay has been active since, so that the values still
     *     count
     */
    public DigestChecker heir(Assignment next, ZoneBudget budget, boolean isUnbroken) {
      if (isUnbroken) {
        lastValues.carryInto(next);
      }
      LastValues values = isUnbroken ? lastValues : new LastValues(next, budget);
      DigestChecker heir = new DigestChecker(next, emptyLayout(next), budget, null, values, known);
      heir.breaches.inheritFrom(breaches);
      return heir;
    }
  }

  public Bequest bequest() {
    return new Bequest(lastValues, breaches, known);
  }

  private static Layout emptyLayout(Assignment assignment) {
    return new Layout(assignment.sources().size(), assignment.occupied().cardinality());
  }

  /** Returns what the coordinator has, once it has received every digest made so far. */
  public Layout layout() {
    return layout;
  }

  public Columns columns() {
    if (areColumnsStale) {
      areColumnsStale = false;
      columns = new Columns(layout, assignment, budget, known, columns);
      known.keepOnly(columns.all());
      outliers.watch(columns.all());
    }
    return columns;
  }

  /**
   * A move, or a report to an earlier session, is no evidence of a value. But it can show that a
   * range is not to be assumed.
   */
  public void onHeard(int source, LastHeard heard) {
    moved.compare(source, heard);
  }

  /** Takes another relay's word that a source's series were beyond an end of a range. */
  public void onBreach(Outlier ofSeries) {
    breaches.add(ofSeries.source(), new RangeBasis.End(ofSeries.metric(), ofSeries.isAbove()));
  }

  public void follow(Plan plan) {
    layout.apply(plan);
    if (changesColumns(plan)) {
      lastValues.follow(layout);
      areColumnsStale = true;
    }
  }

  /** Works out the tallies of the subjects that have a listing, which is null for the others. */
  public TrueTallies tally(InstantReports reports, @Nullable Listing[] listings) {
    TrueTallies truth = fold(reports, listings, /* isWhole= */ true);
    lastValues.onTallied(reports, assignment.timetable().isBeat(reports.instantUs()), layout);
    return truth;
  }

  /** Unless the reports are whole, the sources that they lack are not missing. */
  private TrueTallies fold(InstantReports reports, @Nullable Listing[] listings, boolean isWhole) {
    ZoneBudget left = budget.besides(columns().memberBytes());
    if (layout.renewKeys(left.keyBytes() / 2)) {
      layout.forgetNames();
    }
    ZoneReadings.Inputs inputs =
        new ZoneReadings.Inputs(reports, columns, outliers, layout.keys(), left);
    TrueTallies truth = new TrueTallies(inputs, layout, kept.notingAbsences(isWhole), listings);
    if (columns.orderShards()) {
      outliers.watch(columns.all());
    }
    return truth;
  }

  /**
   * Has every question read the last reports of some sources that have gone missing, if those were
   * given between beats, when only a few questions wanted them.
   */
  public void catchUpOn(BitSet lost, long instantUs) {
    Map<Long, InstantReports> byInstant = new TreeMap<>();
    lastValues
        .takeUnread(lost, instantUs)
        .forEach(
            (source, said) ->
                byInstant
                    .computeIfAbsent(
                        said.report().instantUs(),
                        atUs ->
                            new InstantReports(atUs, assignment.sources(), assignment.metrics()))
                    .add(source, said));
    for (InstantReports reports : byInstant.values()) {
      @Nullable Listing[] listings = new Listing[layout.size()];
      BitSet present = reports.present();
      for (int number : layout.numbers()) {
        if (layout.members(number).anyIn(present)) {
          listings[number] = layout.listing(number);
        }
      }
      fold(reports, listings, /* isWhole= */ false);
    }
  }

  public void refill(Refill refill) {
    if (refill.followsAnother()) {
      lastValues.clear();
    }
    lastValues.refill(refill.held());
  }

  /** Tells none of the values that were heard before this session, until they are released. */
  public void withholdLastValues() {
    lastValues.withhold();
  }

  public void releaseLastValues() {
    lastValues.release();
  }

  public void setInMaintenance(List<String> servers) {
    lastValues.setInMaintenance(servers);
  }

  /**
   * Returns the next digest of an instant. Each one must be sent, in order, or the session must
   * end.
   */
  public Digest digest(TrueTallies truth, Presence presence, Proposal proposal, long nowUs) {
    if (!presence.present().equals(truth.present())) {
      throw new IllegalArgumentException("the tallies are of other sources than the digest");
    }
    InstantReports reports = truth.reports();
    List<ScaleFactor> factors = proposal.scaleFactors();
    layout.scale(factors);
    Workspace space = truth.space();
    space.updates.clear(layout.keys());
    proposal.addUpdates(space.updates);
    boolean isBeat = assignment.timetable().isBeat(reports.instantUs());
    BitSet covered = truth.numbers();
    Digest.Changes changes = layout.apply(factors, space.updates, isBeat, covered, space.claims);
    for (int number = covered.nextSetBit(0); number >= 0; number = covered.nextSetBit(number + 1)) {
      Tallies claims = space.claims.subject(number) == null ? layout.filters(number) : space.claims;
      covered.set(number, claims.contains(number, truth.all(), space.index));
    }
    boolean first = !reports.isDigested();
    reports.markDigested();
    return new Digest(
            assignment.session(),
            nowUs,
            reports.instantUs(),
            first,
            presence,
            checkRanges(reports, isBeat && presence.complete()),
            changes,
            covered)
        .withLastReports(lastValues.takeChanges(nowUs));
  }

  private boolean changesColumns(Plan plan) {
    return plan.changesSubjects()
        || (columns.hasShards()
            && plan.rules().stream()
                .anyMatch(
                    changed ->
                        changed.rule() != null && Columns.isPicked(changed.rule().listing())));
  }

  private List<RangeCheck> checkRanges(InstantReports reports, boolean knowsWhoIsSilent) {
    List<RangeCheck> checks = new ArrayList<>();
    for (int metric = 0; metric < assignment.metrics().size(); metric++) {
      RangeCheck ofGauges = reports.rangeCheck(metric);
      Outliers inSeries = outliers.found(metric);
      if (knowsWhoIsSilent) {
        String name = assignment.metrics().get(metric).name();
        inSeries =
            inSeries.and(
                breaches.among(assignment.sources(), metric, name).besides(reports.present()));
      }
      Outliers all = ofGauges.outliers().and(inSeries.besides(ofGauges.measured()));
      Outliers inMoves = moved.remaining(metric, ofGauges.measured(), reports.instantUs());
      BitSet measured = (BitSet) ofGauges.measured().clone();
      BitSet remembered = moved.comparedBesides(metric, measured);
      Outliers uncompared = outliers.uncompared(metric);
      if (!measured.isEmpty()
          || !uncompared.isEmpty()
          || !all.isEmpty()
          || !remembered.isEmpty()
          || !inMoves.isEmpty()) {
        checks.add(new RangeCheck(measured, all, inSeries, inMoves, remembered, uncompared));
      }
    }
    return checks;
  }
}
