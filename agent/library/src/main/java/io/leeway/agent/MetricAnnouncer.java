package io.leeway.agent;

import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.datagram.MetricList;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Tells each new relay which metrics the server has, and tells it again when they change. */
final class MetricAnnouncer {
  /** Nothing acknowledges a list, so it is sent this many times. */
  private static final int COPIES = 2;

  /** Metrics that come and go cost at most one datagram in so many beats. */
  private static final int BEATS_PER_RENEWAL = 30;

  private final Queue<MetricList> unsent = new ArrayDeque<>(0);
  private @Nullable InetSocketAddress told;
  private int count;
  private int goneHash;
  private int beatsUntilRenewal;

  /** The relay may have forgotten the list. */
  void onNewReader() {
    told = null;
  }

  /** Returns the one part, if any, to send at this beat. */
  @Nullable MetricList next(String source, SeriesStore series, InetSocketAddress relay) {
    beatsUntilRenewal = Math.max(0, beatsUntilRenewal - 1);
    if (!series.hasInputs() || !unsent.isEmpty()) {
      return unsent.poll();
    }
    boolean renews = beatsUntilRenewal == 0 && goneHash != series.hashOfGoneMetrics();
    if (renews || !relay.equals(told) || count != series.metricCount()) {
      told = relay;
      count = series.metricCount();
      goneHash = series.hashOfGoneMetrics();
      List<MetricList> parts = MetricList.of(source, series.presentMetrics());
      beatsUntilRenewal += renews ? BEATS_PER_RENEWAL * COPIES * parts.size() : 0;
      for (int copy = 0; copy < COPIES; copy++) {
        unsent.addAll(parts);
      }
    }
    return unsent.poll();
  }
}
