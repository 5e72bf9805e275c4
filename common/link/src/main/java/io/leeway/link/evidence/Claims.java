package io.leeway.link.evidence;

import io.leeway.link.evidence.Digest.Update;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.model.metric.Interval;
import io.leeway.protocol.wire.WireReader;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a session's digests claim of one instant. A coordinator answers from this class, and a relay
 * checks this same class against its sources' readings before it sends a digest.
 */
public final class Claims {
  private final SessionState state;
  private final BitSet present = new BitSet();
  private final BitSet updated = new BitSet();

  /** By metric and source. Null for a source that is absent or whose value is unknown. */
  private final @Nullable Interval[][] values;

  public Claims(SessionState state) {
    this.state = state;
    this.values = new Interval[state.metrics()][state.sources()];
  }

  /** Takes in a digest that the session's state has just applied. */
  public void add(BitSet nowPresent, List<Update> updates) {
    BitSet arrived = (BitSet) nowPresent.clone();
    arrived.andNot(present);
    arrived.stream().forEach(source -> claim(source, Sample::filter));
    for (Update update : updates) {
      claim(update.position(), Sample::reading);
      updated.set(update.position());
    }
  }

  public boolean isPresent(int source) {
    return present.get(source);
  }

  /** Whether the source's readings for this instant have been passed on. */
  public boolean isUpdated(int source) {
    return updated.get(source);
  }

  /** Where a source's value was, or null if nothing is claimed. */
  public @Nullable Interval value(int source, int metric) {
    return values[metric][source];
  }

  /**
   * Where the sum of a pool's known values is, if the latest digest says that the pool is kept.
   * Readings count as they are, and the other members as their centres, give or take the slack.
   */
  public Interval sumIfKept(Pool pool) {
    SourceSet group = pool.group();
    long total = 0;
    long readingWidths = 0;
    boolean anyCentre = false;
    for (int i = 0; i < group.sources().size(); i++) {
      int source = group.sources().get(i);
      Interval value = value(source, group.metric());
      if (value != null && isUpdated(source)) {
        total += value.lo();
        readingWidths += value.width();
      } else if (value != null) {
        total += state.centre(source, group.metric());
        anyCentre = true;
      }
    }
    long slack = anyCentre ? pool.slackAt(total) : 0;
    return new Interval(total - slack, total + readingWidths + slack);
  }

  private void claim(int source, Function<Sample, Interval> part) {
    for (int metric = 0; metric < values.length; metric++) {
      Sample sample = state.last(source, metric);
      Interval value = sample == null ? null : part.apply(sample);
      Interval earlier = values[metric][source];
      WireReader.require(
          earlier == null || (value != null && value.overlaps(earlier)),
          "two claims about one value do not overlap");
      values[metric][source] = value;
    }
    present.set(source);
  }
}
