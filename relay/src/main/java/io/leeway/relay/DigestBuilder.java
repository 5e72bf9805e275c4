package io.leeway.relay;

import io.leeway.link.Assignment;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.PoolPlan.Band;
import io.leeway.link.evidence.PoolPlan.Window;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SessionState;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.DigestChecker.Proposal;
import io.leeway.relay.evidence.InstantSamples;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Proposes which reports reach the coordinator: sources whose filters have moved, and the sources
 * or groups without which a sum, a max or a min would leave its bounds. {@link DigestChecker} then
 * decides what is claimed.
 */
final class DigestBuilder {
  /**
   * A source whose noise falls to this share of what was passed on has more width than it needs.
   */
  private static final float QUIETER = 0.25f;

  /** Noise below this share of a value takes too little width to be worth a report. */
  private static final double NEGLIGIBLE_NOISE = 200.0;

  /** Groups are tried again once sampling has cost this many times as much as they would. */
  private static final int SAMPLING_PATIENCE = 5;

  /** All that decides which sources and groups need a report without being probed. */
  private record Inputs(InstantSamples samples, BitSet present, BitSet settled, PoolIndex pools) {}

  private final DigestChecker checker;
  private final SessionState sent;
  private PoolIndex pools;
  private @Nullable Inputs reviewed;

  /** The reports spent on passing every source on, since groups were last reported. */
  private long spentOnSampling;

  DigestBuilder(Assignment assignment) {
    int sources = assignment.sources().size();
    this.checker = new DigestChecker(assignment.session(), sources, assignment.metrics().size());
    this.sent = checker.sent();
    this.pools = new PoolIndex(PoolPlan.NONE, sources);
  }

  void follow(PoolPlan next) {
    next.pools().forEach(pool -> check(pool.group()));
    next.bands().forEach(band -> check(band.of().group()));
    next.windows().forEach(window -> check(window.group()));
    next.filtered().forEach(this::check);
    pools = new PoolIndex(next, sent.sources());
  }

  /** The next digest for an instant, which includes whatever a probe asks for. */
  Digest digest(InstantSamples samples, Probe probe, BitSet twins, boolean complete, long nowUs) {
    probe.groups().forEach(this::check);
    BitSet unsent = new BitSet();
    samples.present().stream().filter(source -> !samples.isUpdated(source)).forEach(unsent::set);
    DigestDraft draft =
        draft(samples, unsent, probe, complete ? samples.expected() : samples.present());
    return checker.digest(samples, cheaper(draft, unsent), twins, complete, nowUs);
  }

  /** The metrics of a source for which the plan uses its agent's filters. */
  IntPredicate filteredMetrics(int source) {
    return metric -> pools.isFiltered(source, metric);
  }

  /**
   * Where few sources are in many groups, passing every source on can be cheaper than the draft.
   * But that renews no group's filter, so it could stay cheaper for ever unless groups are retried.
   */
  private Proposal cheaper(DigestDraft draft, BitSet unsent) {
    boolean retry = spentOnSampling >= (long) SAMPLING_PATIENCE * draft.reports();
    if (draft.reports() <= unsent.cardinality() || retry) {
      spentOnSampling = 0;
      return draft.proposal();
    }
    spentOnSampling += unsent.cardinality();
    return new Proposal(List.of(), unsent, List.of(), pools.plan());
  }

  private DigestDraft draft(InstantSamples samples, BitSet unsent, Probe probe, BitSet settled) {
    List<ScaleFactor> factors = findScaleFactors(samples);
    Map<Positions, List<Integer>> groups = new LinkedHashMap<>();
    BitSet sources = (BitSet) probe.sources().clone();
    // The reply to a probe usually follows a digest that has dealt with all the rest.
    Inputs inputs = new Inputs(samples, samples.present(), (BitSet) settled.clone(), pools);
    if (!inputs.equals(reviewed)) {
      reviewed = inputs;
      groups.putAll(groupsToReport(samples, settled));
      unsent.stream().filter(source -> hasChanged(samples, source)).forEach(sources::set);
    }
    for (SourceSet group : probe.groups()) {
      groups.computeIfAbsent(group.sources(), absent -> new ArrayList<>()).add(group.metric());
    }
    if (!factors.isEmpty()) {
      // The factors are a report of the whole zone, so its sums and extremes cost nothing more.
      groups.putIfAbsent(Positions.of(samples.present()), List.of());
    }
    DigestDraft draft = new DigestDraft(pools, samples, settled, sent.copyOfCentres(), factors);
    groups.keySet().stream()
        .filter(group -> group.size() == 1)
        .forEach(lone -> lone.addTo(sources));
    sources.and(unsent);
    sources.stream().forEach(draft::addSource);
    draft.close(groups.keySet());
    UpdateSelector.addSources(draft);
    groups.forEach(draft::addGroup);
    UpdateSelector.addGroups(draft);
    return draft;
  }

  /** Those whose max, min or ranks need a report, each with no metric probed. */
  private Map<Positions, List<Integer>> groupsToReport(InstantSamples samples, BitSet settled) {
    Map<Positions, List<Integer>> groups = new LinkedHashMap<>();
    for (Band band : pools.plan().bands()) {
      Positions members = band.of().group().sources();
      if (members.allIn(settled) && needsReport(band, samples)) {
        groups.put(members, new ArrayList<>());
      }
    }
    for (Window window : pools.plan().windows()) {
      if (window.group().sources().allIn(settled) && needsRanks(window.group(), samples)) {
        groups.put(window.group().sources(), new ArrayList<>());
      }
    }
    return groups;
  }

  private static boolean needsRanks(SourceSet group, InstantSamples samples) {
    return !samples.hasRanks(group)
        && group.sources().stream()
            .anyMatch(
                source ->
                    samples.sample(source, group.metric()) != null && !samples.isUpdated(source));
  }

  private boolean needsReport(Band band, InstantSamples samples) {
    Interval value = samples.extreme(band.of());
    if (value == null || samples.hasExtremum(band.of())) {
      return false;
    }
    BandFilters filters = new BandFilters(band, value);
    return !filters.accepts(sent.filter(band.of())) || filters.isNews(samples.peak(band.of()));
  }

  /** Only once for an instant, and only when most of the zone is there to be compared. */
  private List<ScaleFactor> findScaleFactors(InstantSamples samples) {
    if (2 * samples.present().cardinality() < sent.sources() || !samples.markScaled()) {
      return List.of();
    }
    return pools.plan().pools().stream()
        .map(pool -> pool.group().metric())
        .distinct()
        .map(metric -> ScaleFactors.find(metric, samples, sent))
        .filter(Objects::nonNull)
        .toList();
  }

  private boolean hasChanged(InstantSamples samples, int source) {
    for (int metric = 0; metric < sent.metrics(); metric++) {
      if (differs(sent.last(source, metric), samples.sample(source, metric))) {
        return true;
      }
    }
    return !sent.hasUpdateOf(source);
  }

  private static boolean differs(@Nullable Sample was, @Nullable Sample now) {
    if (was == null || now == null) {
      return was != null || now != null;
    }
    // Otherwise a source that is only ever reported in groups would keep an assumed noise.
    boolean isNoiseNew = Float.isNaN(was.noise()) && !Float.isNaN(now.noise());
    return !was.filter().equals(now.filter()) || isNoiseNew || isMuchQuieter(was, now);
  }

  private static boolean isMuchQuieter(Sample was, Sample now) {
    return now.noise() < QUIETER * was.noise()
        && was.noise() > Math.abs(was.centre()) / NEGLIGIBLE_NOISE;
  }

  private void check(SourceSet group) {
    WireReader.require(group.fits(sent.sources(), sent.metrics()), "an unknown group");
  }
}
