package io.leeway.link.evidence;

import io.leeway.model.metric.Interval;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One metric of some sources in one zone. */
public record SourceSet(int metric, Positions sources) {
  /** The sum of those members that have one of these intervals. */
  public Interval sumGiven(IntFunction<@Nullable Interval> bySource) {
    Interval sum = Interval.ZERO;
    for (int i = 0; i < sources.size(); i++) {
      Interval value = bySource.apply(sources.get(i));
      sum = value == null ? sum : sum.plus(value);
    }
    return sum;
  }

  /** The intervals of those members that have one. */
  public List<Interval> valuesGiven(IntFunction<@Nullable Interval> bySource) {
    return sources.stream().mapToObj(bySource).filter(Objects::nonNull).toList();
  }

  public boolean fits(int zoneSize, int metrics) {
    return metric < metrics && sources.allBelow(zoneSize);
  }

  public void write(WireWriter out) {
    sources.write(out.unsigned(metric));
  }

  public static SourceSet read(WireReader in) {
    return new SourceSet(in.index(), Positions.read(in));
  }
}
