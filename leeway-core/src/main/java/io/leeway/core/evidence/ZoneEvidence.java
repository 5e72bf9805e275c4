package io.leeway.core.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.core.answer.Absence;
import io.leeway.core.answer.Reason;
import io.leeway.core.link.Digest;
import io.leeway.core.link.Digest.Sum;
import io.leeway.core.link.Digest.Update;
import io.leeway.core.link.Group;
import io.leeway.core.link.Plan.Pool;
import io.leeway.core.link.Sample;
import io.leeway.core.metric.Interval;
import io.leeway.protocol.wire.WireReader;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All that one session's digests have said of one instant. */
public final class ZoneEvidence {
  private final Mirror mirror;

  /** By source and metric, as they were when the source was vouched for. */
  private final @Nullable Sample[][] samples;

  private final BitSet present = new BitSet();
  private final BitSet updated = new BitSet();
  private final Map<Group, Interval> pooled = new HashMap<>();
  private final Map<Group, Interval> probed = new HashMap<>();
  private BitSet twins = new BitSet();
  private boolean complete;

  public ZoneEvidence(Mirror mirror) {
    this.mirror = mirror;
    this.samples = new Sample[mirror.zone().size()][];
  }

  public Mirror mirror() {
    return mirror;
  }

  /** Takes in a digest that the mirror has just applied. */
  public void add(Digest digest) {
    BitSet vouched = digest.present();
    for (int source = vouched.nextSetBit(0); source >= 0; source = vouched.nextSetBit(source + 1)) {
      if (!present.get(source)) {
        samples[source] = mirror.row(source);
      }
    }
    present.or(vouched);
    for (Update update : digest.updates()) {
      WireReader.require(vouched.get(update.position()), "an update of an absent source");
      samples[update.position()] = mirror.row(update.position());
      updated.set(update.position());
    }
    twins = digest.twins();
    complete = digest.complete();
    pooled.clear();
    List<Pool> pools = mirror.plan(digest.plan()).pools();
    for (int index = 0; index < pools.size(); index++) {
      if (digest.kept().get(index)) {
        pooled.put(pools.get(index).group(), pooledSum(pools.get(index)));
      }
    }
    for (Sum sum : digest.sums()) {
      probed.put(sum.group(), sum.value());
    }
  }

  /** The sources that are known not to be coming. Meaningful at a beat, when all are expected. */
  public BitSet silent() {
    BitSet silent = new BitSet();
    if (complete) {
      silent.set(0, samples.length);
      silent.andNot(present);
    }
    return silent;
  }

  /** Where a source's value was, or null if there is no evidence. */
  public @Nullable Interval value(int source, int metric) {
    Sample sample = sample(source, metric);
    return sample == null ? null : updated.get(source) ? sample.reading() : sample.filter();
  }

  /** Whether a probe could add nothing. */
  public boolean isSharp(int source) {
    return updated.get(source);
  }

  public boolean isSharp(Group group) {
    return probed.containsKey(group) || group.sources().allIn(updated);
  }

  public Extract extract(Group group) {
    return new Extract(this, group);
  }

  /** The sharpest that is known of the sum of a group's members that have values. */
  Interval sum(Group group, Interval ofValues, boolean allKnown) {
    return narrower(narrower(ofValues, pooled.get(group)), allKnown ? probed.get(group) : null);
  }

  /** Null unless the source was passed on for this very instant. */
  @Nullable Interval extremes(int source, int metric) {
    return updated.get(source) ? requireNonNull(sample(source, metric)).extremes() : null;
  }

  /** Centres are the mirror's, not the instant's: the relay checked the pool against those. */
  private Interval pooledSum(Pool pool) {
    Group group = pool.group();
    long total = 0;
    long readingWidths = 0;
    boolean anyCentre = false;
    for (int i = 0; i < group.sources().size(); i++) {
      int source = group.sources().get(i);
      Sample sample = sample(source, group.metric());
      if (sample != null && updated.get(source)) {
        total += sample.reading().lo();
        readingWidths += sample.reading().width();
      } else if (sample != null) {
        total += mirror.centre(source, group.metric());
        anyCentre = true;
      }
    }
    long slack = anyCentre ? pool.slackAt(total) : 0;
    return new Interval(total - slack, total + readingWidths + slack);
  }

  Absence absenceOf(int source) {
    String id = mirror.zone().members().get(source).id();
    if (present.get(source)) {
      return Absence.of(id, Reason.VALUE_UNKNOWN);
    } else if (twins.get(source)) {
      return Absence.of(id, Reason.DUPLICATE_SOURCE);
    }
    return complete ? Absence.of(id, Reason.SOURCE_SILENT) : Absence.NONE;
  }

  private @Nullable Sample sample(int source, int metric) {
    return samples[source] == null ? null : samples[source][metric];
  }

  private static Interval narrower(Interval known, @Nullable Interval other) {
    return other != null && other.width() < known.width() ? other : known;
  }
}
