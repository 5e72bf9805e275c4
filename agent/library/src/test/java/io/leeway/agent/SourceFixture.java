package io.leeway.agent;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.ClockStep;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One source with two gauges. A test plays its two relays, and the passing of time. */
final class SourceFixture {
  static final InetSocketAddress RELAY = InetSocketAddress.createUnresolved("relay", 1);
  static final InetSocketAddress OTHER_RELAY = InetSocketAddress.createUnresolved("other", 1);
  static final long MS = 1_000;
  static final long SECOND = 1_000_000;

  record Sent(InetSocketAddress to, Datagram datagram) {}

  /** Half a second after a beat. */
  final ManualClock clock = new ManualClock(1_800_000_000_500_000L);

  final Source source;
  final Gauge load;
  final Gauge errors;
  Timetable timetable = Timetable.DEFAULT;
  boolean enrolled = true;
  List<ClockStep> steps = List.of();
  long roundTripUs = 2 * MS;

  /** How far either way the relay is unsure of the time. */
  long doubtUs;

  private final List<Sent> sent = new ArrayList<>();
  private long incarnation;
  private long heardAtUs;
  private long dueAtUs;
  private long askedAtUs;

  SourceFixture() {
    SourceConfig config =
        SourceConfig.builder("s1").relay(RELAY).relay(OTHER_RELAY).gauges("load", "errors").build();
    source = new Source(config, clock, new SplittableRandom(1), this::onSent, () -> dueAtUs = 0);
    load = source.gauge("load");
    errors = source.gauge("errors");
  }

  /** Runs the source as its host would: polled when it is due or woken, and at no other time. */
  void pass(long us) {
    long endUs = clock.monotonicUs + us;
    while (dueAtUs <= endUs) {
      clock.pass(Math.max(0, dueAtUs - clock.monotonicUs));
      dueAtUs = source.poll();
      if (dueAtUs <= clock.monotonicUs) {
        throw new AssertionError("the source would spin");
      }
    }
    clock.pass(endUs - clock.monotonicUs);
  }

  long nextBeatUs() {
    return timetable.beatAfter(clock.trueUs);
  }

  /** Runs until a little after the next beat. */
  void passBeat() {
    pass(nextBeatUs() + 100 * MS - clock.trueUs);
  }

  /** Answers the source's last hello or report. */
  void order(long id, MoveRule... rules) {
    deliver(RELAY, writeOrder(id, rules));
  }

  Order writeOrder(long id, MoveRule... rules) {
    pass(roundTripUs);
    long halfWayUs = clock.trueUs - roundTripUs / 2;
    TimeInterval time = new TimeInterval(halfWayUs - doubtUs, halfWayUs + doubtUs);
    Echo echo = new Echo(askedAtUs, clock.monotonicUs - heardAtUs - roundTripUs, time);
    return new Order(
        "s1",
        incarnation,
        echo,
        timetable,
        ReportTimes.SPREAD_US / 2,
        enrolled,
        id,
        List.of(rules),
        false,
        steps);
  }

  void deliver(InetSocketAddress from, Datagram datagram) {
    source.onDatagram(from, datagram);
    dueAtUs = 0;
    pass(0);
  }

  /** All that has been sent since the last look. */
  List<Sent> take() {
    List<Sent> taken = List.copyOf(sent);
    sent.clear();
    return taken;
  }

  <D extends Datagram> List<D> take(Class<D> kind) {
    return take().stream().map(Sent::datagram).filter(kind::isInstance).map(kind::cast).toList();
  }

  private void onSent(InetSocketAddress to, Datagram datagram) {
    sent.add(new Sent(to, datagram));
    if (datagram instanceof Hello hello) {
      incarnation = hello.incarnation();
      askedAtUs = hello.sentAtUs();
      heardAtUs = clock.monotonicUs;
    } else if (datagram instanceof Report report) {
      askedAtUs = report.sentAtUs();
      heardAtUs = clock.monotonicUs;
    }
  }
}
