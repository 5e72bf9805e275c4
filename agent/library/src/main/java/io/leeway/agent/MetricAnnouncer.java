package io.leeway.agent;

import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.datagram.MetricList;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Tells each new relay which metrics the server has had, and tells it again when they change. */
final class MetricAnnouncer {
  /** Nothing acknowledges a list, so it is sent this many times. */
  private static final int COPIES = 2;

  private final Queue<MetricList> unsent = new ArrayDeque<>(0);
  private @Nullable InetSocketAddress told;
  private int count;

  /** The relay may have forgotten the list. */
  void onNewReader() {
    told = null;
  }

  /** Returns the one part, if any, to send at this beat. */
  @Nullable MetricList next(String source, SeriesStore series, InetSocketAddress relay) {
    if (series.hasInputs()
        && unsent.isEmpty()
        && !(relay.equals(told) && count == series.metricCount())) {
      told = relay;
      count = series.metricCount();
      List<MetricList> parts = MetricList.of(source, series.metrics());
      for (int copy = 0; copy < COPIES; copy++) {
        unsent.addAll(parts);
      }
    }
    return unsent.poll();
  }
}
