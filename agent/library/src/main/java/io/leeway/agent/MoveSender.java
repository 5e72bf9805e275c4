package io.leeway.agent;

import io.leeway.protocol.datagram.Alarm;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.MoveOrder;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.TimeFix;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.Consumer;

/** Sends a source's moves between beats. It is silent until a relay gives it rules. */
final class MoveSender {
  private final String source;
  private final long incarnation;
  private final List<MoveFilter> filters;
  private final Consumer<Datagram> relay;

  MoveSender(
      String source, long incarnation, List<Gauge> gauges, Consumer<Datagram> relay, long nowUs) {
    this.source = source;
    this.incarnation = incarnation;
    this.filters = gauges.stream().map(gauge -> new MoveFilter(gauge, nowUs)).toList();
    this.relay = relay;
  }

  void obey(MoveOrder order, long nowUs) {
    if (order.incarnation() == incarnation && order.rules().size() == filters.size()) {
      for (int gauge = 0; gauge < filters.size(); gauge++) {
        filters.get(gauge).obey(order.rules().get(gauge), nowUs);
      }
    }
  }

  /** Sends no moves until the next beat has been reported. */
  void pause(long nowUs) {
    filters.forEach(filter -> filter.pause(nowUs));
  }

  /** The report of a beat has been sent. */
  void onReport(Report report, long nowUs) {
    for (int gauge = 0; gauge < filters.size(); gauge++) {
      filters.get(gauge).onReport(report.readings().get(gauge), report.instantUs(), nowUs);
    }
  }

  /** An alarm has been sent, which serves as a move too. */
  void onAlarm(Alarm alarm, long nowUs) {
    filters.get(alarm.gauge()).onSent(alarm.value(), alarm.when().earliestUs(), nowUs);
  }

  /** Sends what has moved, and returns when to be called again. */
  long poll(TimeFix now) {
    long nowUs = now.monotonicUs();
    long nextUs = Long.MAX_VALUE;
    for (int gauge = 0; gauge < filters.size(); gauge++) {
      MoveFilter filter = filters.get(gauge);
      OptionalDouble value = filter.takeMove(nowUs);
      if (value.isPresent()) {
        long atUs = now.time().earliestUs();
        relay.accept(new Move(source, incarnation, gauge, value.getAsDouble(), atUs));
        filter.onSent(value.getAsDouble(), atUs, nowUs);
      }
      nextUs = Math.min(nextUs, filter.checkAtUs());
    }
    return nextUs;
  }
}
