package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.Sum;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.link.evidence.Outliers;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Sides;
import io.leeway.model.roster.Positions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All that one session's digests have said of one instant. */
public final class ZoneEvidence {
  private final RelaySession relaySession;

  private final int sources;

  /**
   * Where each value was, by metric and then source. Flat, since every term reads its members' in
   * the short time between the last digest and the answer.
   */
  private final long[] bounds;

  /** By metric, the sources whose bounds mean something. */
  private final BitSet[] withValues;

  /** Of the few values that spiked, by the same index. */
  private final Map<Integer, Interval> spiked = new HashMap<>();

  /** The metrics of which some value is outside the declared range, or has saturated. */
  private final BitSet exceeded = new BitSet();

  private final BitSet present = new BitSet();
  private final BitSet updated = new BitSet();
  private final Map<SourceSet, Interval> pooled = new HashMap<>();

  /** Limited to twice what probes ask for, since a change of roster starts them afresh. */
  private final Map<SourceSet, Interval> probed = new HashMap<>();

  /** By metric. */
  private final List<Map<Positions, GroupEvidence>> extracts = new ArrayList<>();

  private BitSet twins = new BitSet();
  private boolean complete;

  public ZoneEvidence(RelaySession relaySession) {
    this.relaySession = relaySession;
    this.sources = relaySession.zone().size();
    this.bounds = new long[2 * sources * relaySession.metrics().size()];
    this.withValues = new BitSet[relaySession.metrics().size()];
    for (int metric = 0; metric < withValues.length; metric++) {
      withValues[metric] = new BitSet(sources);
      extracts.add(new HashMap<>());
    }
  }

  public RelaySession relaySession() {
    return relaySession;
  }

  /** Whether a digest would change who counts as present or missing, and not only sharpen them. */
  public boolean changesSilentSources(Digest digest) {
    return !present.equals(digest.present())
        || !twins.equals(digest.twins())
        || complete != digest.complete();
  }

  /** Takes in a digest that the mirror has just applied. */
  public void add(Digest digest) {
    BitSet vouched = digest.present();
    for (int source = vouched.nextSetBit(0); source >= 0; source = vouched.nextSetBit(source + 1)) {
      if (!present.get(source)) {
        copy(source, false);
      }
    }
    present.or(vouched);
    for (Update update : digest.updates()) {

      copy(update.position(), true);
      updated.set(update.position());
    }
    twins = digest.twins();
    boolean completes = digest.complete() && !complete;
    complete = digest.complete();
    pooled.clear();
    List<Pool> pools = relaySession.plan(digest.plan()).pools();
    for (int index = 0; index < pools.size(); index++) {
      if (digest.kept().get(index)) {
        pooled.put(pools.get(index).group(), pooledSum(pools.get(index)));
      }
    }
    for (Sum sum : digest.sums()) {
      if (probed.size() < 2 * (sources + Probe.SPARE_GROUPS)) {
        probed.put(sum.group(), sum.value());
      }
    }
    extracts.forEach(Map::clear);
    if (completes) {
      // Now there is time to spare, and after the last zone's digest there will be none.
      for (GroupEvidence earlier : relaySession.takeExtractsAsked()) {
        findExtract(earlier.group().metric(), earlier.group().sources()).anticipate(earlier);
      }
    }
  }

  /**
   * The sources that are known to have said nothing in time. Meaningful at a beat, when all are
   * expected. Twins are missing but not silent, and must not be retired as dead.
   */
  public BitSet silent() {
    BitSet silent = new BitSet();
    if (complete) {
      silent.set(0, sources);
      silent.andNot(present);
      silent.andNot(twins);
    }
    return silent;
  }

  /** Where a source's value was, or null if there is no evidence. */
  public @Nullable Interval value(int source, int metric) {
    return withValues[metric].get(source) ? knownValue(source, metric) : null;
  }

  /** Who is outside a metric's range. A source with no value here stays as it was known earlier. */
  public Outliers outliers(int metric, @Nullable Outliers earlier) {
    BitSet above = new BitSet();
    BitSet below = new BitSet();
    BitSet unheard = new BitSet();
    if (earlier != null) {
      unheard.or(earlier.all());
      unheard.andNot(withValues[metric]);
      unheard.stream().filter(earlier.above()::get).forEach(above::set);
      unheard.stream().filter(earlier.below()::get).forEach(below::set);
    }
    if (isExceeded(metric)) {
      Interval range = relaySession.declaredRange(metric);
      for (int source : withValues[metric].stream().toArray()) {
        above.set(source, knownValue(source, metric).hi() > range.hi());
        below.set(source, knownValue(source, metric).lo() < range.lo());
      }
    }
    return new Outliers(metric, above, below, unheard);
  }

  /** Whether a probe could add nothing. */
  public boolean isSharp(int source) {
    return updated.get(source);
  }

  public boolean isSharp(SourceSet group) {
    return probed.containsKey(group) || group.sources().allIn(updated);
  }

  public GroupEvidence extract(int metric, Positions sources) {
    GroupEvidence extract = findExtract(metric, sources);
    if (extract.markAsked()) {
      relaySession.noteAsked(extract);
    }
    return extract;
  }

  boolean isExceeded(int metric) {
    return exceeded.get(metric);
  }

  BitSet withValues(int metric) {
    return withValues[metric];
  }

  Interval knownValue(int source, int metric) {
    int index = index(source, metric);
    return new Interval(bounds[index], bounds[index + 1]);
  }

  /** The sharpest that is known of the sum of a group's members that have values. */
  Interval sum(SourceSet group, Interval ofValues, boolean allKnown) {
    return sharpen(sharpen(ofValues, pooled.get(group)), allKnown ? probed.get(group) : null);
  }

  /** Null unless the value spiked since the last beat. */
  @Nullable Interval extremes(int source, int metric) {
    return !spiked.isEmpty() && updated.get(source) ? spiked.get(index(source, metric)) : null;
  }

  private GroupEvidence findExtract(int metric, Positions group) {
    GroupEvidence extract = extracts.get(metric).get(group);
    if (extract == null) {
      extract = new GroupEvidence(this, new SourceSet(metric, group));
      extracts.get(metric).put(group, extract);
    }
    return extract;
  }

  /** Centres are the mirror's, not the instant's: the relay checked the pool against those. */
  private Interval pooledSum(Pool pool) {
    SourceSet group = pool.group();
    long total = 0;
    long readingWidths = 0;
    boolean anyCentre = false;
    for (int i = 0; i < group.sources().size(); i++) {
      int source = group.sources().get(i);
      boolean known = withValues[group.metric()].get(source);
      if (known && updated.get(source)) {
        Interval value = knownValue(source, group.metric());
        total += value.lo();
        readingWidths += value.width();
      } else if (known) {
        total += relaySession.centre(source, group.metric());
        anyCentre = true;
      }
    }
    long slack = anyCentre ? pool.slackAt(total) : 0;
    return new Interval(total - slack, total + readingWidths + slack);
  }

  MissingMembers missingMembersOf(int source) {
    String id = relaySession.zone().members().get(source).id();
    if (present.get(source)) {
      return MissingMembers.of(id, Reason.VALUE_UNKNOWN);
    } else if (twins.get(source)) {
      return MissingMembers.of(id, Reason.DUPLICATE_SOURCE);
    }
    return complete ? MissingMembers.of(id, Reason.SOURCE_SILENT) : MissingMembers.NONE;
  }

  /** Takes a source's readings from the mirror if they are of this instant, or else its filters. */
  private void copy(int source, boolean exactly) {
    for (int metric = 0; metric < relaySession.metrics().size(); metric++) {
      Sample sample = relaySession.last(source, metric);
      Interval value = sample == null ? null : exactly ? sample.reading() : sample.filter();
      int index = index(source, metric);
      withValues[metric].set(source, value != null);
      bounds[index] = value == null ? 0 : value.lo();
      bounds[index + 1] = value == null ? 0 : value.hi();
      if (value != null
          && (!relaySession.declaredRange(metric).contains(value)
              || Sides.openIn(value) != Sides.NONE)) {
        exceeded.set(metric);
      }
      if (exactly && sample != null && !sample.extremes().equals(value)) {
        spiked.put(index, sample.extremes());
      }
    }
  }

  private int index(int source, int metric) {
    return 2 * (metric * sources + source);
  }

  /** Both hold the sum, and the narrower may still reach where the other rules it out. */
  private static Interval sharpen(Interval known, @Nullable Interval other) {
    return other != null && other.overlaps(known) ? known.intersection(other) : known;
  }
}
