package io.leeway.link.evidence;

import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** One metric of some sources in one zone. */
public record SourceSet(int metric, Positions sources) implements Comparable<SourceSet> {
  public boolean fits(int zoneSize, int metrics) {
    return metric < metrics && sources.allBelow(zoneSize);
  }

  @Override
  public int compareTo(SourceSet other) {
    return metric == other.metric ? sources.compareTo(other.sources) : metric - other.metric;
  }

  // A record's own go through method handles, which the compiler leaves as calls in a map's code.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SourceSet that
        && metric == that.metric
        && (sources == that.sources || sources.equals(that.sources));
  }

  @Override
  public int hashCode() {
    return 31 * metric + sources.hashCode();
  }

  public void write(WireWriter out) {
    sources.write(out.unsigned(metric));
  }

  public static SourceSet read(WireReader in) {
    return new SourceSet(in.index(), Positions.read(in));
  }
}
