package io.leeway.catalog.state;

import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * Labels that coordinators add, or once added, to every page. A page must end under each set under
 * which it may have been posted.
 *
 * @param untilUs the latest time at which a coordinator may have stopped using them
 */
public record ClusterLabels(SortedMap<String, String> labels, long untilUs) {
  private static final long IN_USE = Long.MAX_VALUE;
  private static final int MAX_FORMER = 3;

  /** Returns the sets, the latest first, after a coordinator has started with some labels. */
  public static List<ClusterLabels> afterStart(
      List<ClusterLabels> known, SortedMap<String, String> labels, long nowUs) {
    Stream<ClusterLabels> former =
        known.stream()
            .filter(set -> !set.labels.equals(labels))
            .map(
                set ->
                    set.untilUs > nowUs - CatalogTimes.ROLLING_RESTART_US
                        ? new ClusterLabels(set.labels, nowUs)
                        : set)
            .limit(MAX_FORMER);
    return Stream.concat(Stream.of(new ClusterLabels(labels, IN_USE)), former).toList();
  }

  void write(WireWriter out) {
    out.labels(labels).signed(untilUs);
  }

  static ClusterLabels read(WireReader in) {
    return new ClusterLabels(in.labels(), in.signed());
  }
}
