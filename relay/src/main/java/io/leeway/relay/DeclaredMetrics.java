package io.leeway.relay;

import io.leeway.link.Assignment;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.HeldSeries;
import io.leeway.protocol.datagram.MetricList;
import io.leeway.protocol.datagram.SeriesNotice;
import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the names of the declared metrics to the agents that have inputs, and learns which of them
 * each has as series. Every report says which list its agent has, so one that is lost is sent
 * again.
 */
final class DeclaredMetrics {
  /** Stands for what an agent said of an earlier list. */
  private static final HeldSeries UNLISTED = new HeldSeries(-1, new BitSet());

  private final DatagramPort port;

  private List<String> names = List.of();
  private long listId = MetricList.idOf(names);

  DeclaredMetrics(DatagramPort port) {
    this.port = port;
  }

  /** Sends a new list at once, so that the roster has the replies before a new metric counts. */
  void follow(Assignment assignment, Collection<SourceState> sources, long nowUs) {
    List<String> next = assignment.metrics().stream().map(Metric::name).toList();
    if (!assignment.active() || next.equals(names)) {
      return;
    }
    names = next;
    listId = MetricList.idOf(names);
    for (SourceState source : sources) {
      if (source.held() != null) {
        source.onHeld(UNLISTED, null);
        send(source, nowUs);
      }
    }
  }

  void onNotice(SourceState source, SeriesNotice notice, long nowUs) {
    if (source.isCurrent(notice.incarnation())) {
      source.onHeard(notice.sentAtUs(), nowUs);
      onHeld(source, notice.held(), nowUs);
    }
  }

  /** Takes what a source's present run says. */
  void onHeld(SourceState source, @Nullable HeldSeries held, long nowUs) {
    if (held != null && held.listId() != listId) {
      source.onHeld(held, null);
      send(source, nowUs);
    } else if (held != null && !held.equals(source.held())) {
      source.onHeld(
          held,
          IntStream.range(0, names.size())
              .filter(held.places()::get)
              .mapToObj(names::get)
              .toList());
    }
  }

  private void send(SourceState source, long nowUs) {
    InetSocketAddress address = source.address();
    if (address != null && source.limits().mayBeSentList(nowUs)) {
      MetricList.split(source.id(), listId, names).forEach(piece -> port.send(address, piece));
    }
  }
}
