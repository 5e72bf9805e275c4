package io.leeway.daemon.input;

import io.leeway.agent.series.InputNotes;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The names of the metrics that a page has given, in this run or an earlier one. They outlast a
 * reboot, since an exporter that does not come back from one must not leave its metrics to another
 * input. Any thread may call.
 */
final class GivenNames implements InputNotes.Keeper {
  private final Set<String> ofThisRun;
  private volatile Set<String> earlier = Set.of();

  /** Follows a set that its owner goes on filling. */
  GivenNames(Set<String> ofThisRun) {
    this.ofThisRun = ofThisRun;
  }

  boolean contains(String metric) {
    return ofThisRun.contains(metric) || earlier.contains(metric);
  }

  /** Gives up the names of earlier runs, as a healthy page has shown what the exporter now has. */
  void onHealthyPage() {
    earlier = Set.of();
  }

  @Override
  public void writeNotes(WireWriter out) {
    out.texts(
        Stream.concat(ofThisRun.stream(), earlier.stream())
            .distinct()
            .limit(2L * SeriesLimits.SERIES_PER_INPUT)
            .toList());
  }

  @Override
  public void readNotes(WireReader in) {
    earlier = Set.copyOf(in.list(WireReader::text));
  }
}
