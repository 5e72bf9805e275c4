package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.AgentAddresses;
import io.leeway.link.AgentAddresses.Listing;
import io.leeway.link.Assignment;
import io.leeway.link.FilterRules;
import io.leeway.link.FilterRules.ForSource;
import io.leeway.link.Frame;
import io.leeway.link.Heartbeat;
import io.leeway.link.Link;
import io.leeway.link.Poll;
import io.leeway.link.Probe;
import io.leeway.link.Redirect;
import io.leeway.link.RelayHeartbeat;
import io.leeway.link.RosterRequests;
import io.leeway.link.Spike;
import io.leeway.link.Spikes;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Alarm;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.datagram.StandbyReply;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ClockSync;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.NoticeTimes;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.StateMachine;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.wire.WireReader;
import io.leeway.relay.SourceState.Incarnation;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One of a zone's relays. While its coordinator has it active, it answers agents, collects their
 * reports and digests them. Otherwise it stands by: it keeps its link and the agents' addresses,
 * and only sends on those that report to it.
 */
public final class Relay implements StateMachine, Link.Listener {

  private final String zone;
  private final Clock clock;
  private final DatagramPort port;
  private final ClockSync time;
  private final Uplink uplink;
  private final SourceTable sourceTable = new SourceTable();
  private final ReportCollectors collectors;
  private final List<Spike> spikes = new ArrayList<>();

  /** The last one given, which still guides the talk with agents while the link is down. */
  private @Nullable Assignment assignment;

  private @Nullable Session session;
  private boolean assignedOnThisLink;
  private long paperworkAtUs = Long.MAX_VALUE;
  private long paperworkDoneAtUs;
  private long spikesSentAtUs;
  private long pulseAtUs;
  private long pulsedAtUs;

  public Relay(
      RelayConfig config,
      Clock clock,
      RandomGenerator random,
      DatagramPort port,
      Link.Dialer dialer) {
    this.zone = config.zone();
    this.clock = clock;
    this.port = port;
    this.time = new ClockSync(clock, config.clockErrorUs());
    this.uplink = new Uplink(config, dialer, random);
    this.collectors = new ReportCollectors(clock, port);
    this.paperworkDoneAtUs = clock.monotonicUs();
    this.spikesSentAtUs = clock.monotonicUs() - NoticeTimes.ALARM_BATCH_US;
  }

  public void onDatagram(InetSocketAddress from, Datagram datagram) {
    TimeFix now = time.now();
    if (assignment != null && !assignment.active() && datagram instanceof Report) {
      // The active relay asks only those on the roster, and so would never find any other.
      port.send(from, new StandbyReply(datagram.source()));
    }
    if (assignment == null && datagram instanceof Hello hello) {
      // It would not say hello again for a second or more, so it is called when there is a roster.
      SourceState early = sourceTable.admit(hello.source(), clock.monotonicUs());
      if (early != null) {
        sourceTable.locate(early, from);
      }
    }
    if (now == null || assignment == null || !assignment.active()) {
      return;
    }
    if (datagram instanceof Report report) {
      onReport(from, report, assignment, now);
    } else if (datagram instanceof Hello hello) {
      onHello(from, hello, assignment, now);
    } else if (datagram instanceof Alarm alarm) {
      onAlarm(alarm, assignment, now);
    }
  }

  @Override
  public void onFrame(Link link, Frame frame) {
    if (!uplink.is(link)) {
      return;
    }
    long nowUs = clock.monotonicUs();
    uplink.onHeard(nowUs);
    if (frame instanceof Heartbeat heartbeat) {
      onHeartbeat(heartbeat);
    } else if (frame instanceof Redirect redirect) {
      uplink.onRedirect(redirect.address(), nowUs);
      endSession();
    } else if (frame instanceof Assignment next) {
      onAssignment(next, nowUs);
    } else if (frame instanceof AgentAddresses directory) {
      sourceTable.learn(directory, nowUs);
    } else if (session != null) {
      onSessionFrame(session, frame);
    }
  }

  @Override
  public void onClosed(Link link) {
    if (uplink.is(link)) {
      uplink.drop(clock.monotonicUs());
      endSession();
    }
  }

  @Override
  public long poll() {
    TimeFix now = time.now();
    long nowUs = clock.monotonicUs();
    if (uplink.hasTimedOut(nowUs)) {
      uplink.drop(nowUs);
      endSession();
    }
    if (uplink.maybeDial(nowUs, isActive())) {
      assignedOnThisLink = false;
      pulseAtUs = nowUs;
    }
    long nextUs = Math.min(uplink.deadlineUs(), Math.min(pollPaperwork(nowUs), pollSpikes(nowUs)));
    if (now != null && isActive()) {
      nextUs = Math.min(nextUs, collectors.poll(now, uplink::send));
    }
    return Math.min(nextUs, pollPulse(now, nowUs));
  }

  private void onHello(InetSocketAddress from, Hello hello, Assignment terms, TimeFix now) {
    long nowUs = now.monotonicUs();
    SourceState state = sourceTable.admit(hello.source(), nowUs);
    if (state == null) {
      return;
    }
    if (!state.recognise(hello.incarnation(), nowUs, terms.timetable())) {
      state.displace(Incarnation.of(hello));
    }
    sourceTable.locate(state, from);
    state.onHeard(hello.sentAtUs(), nowUs);
    state.noteLeaving(hello.leaving());
    state.await(nowUs, terms.timetable());
    order(state, terms, now);
    schedulePaperwork(nowUs);
  }

  private void onReport(InetSocketAddress from, Report report, Assignment terms, TimeFix now) {
    long nowUs = now.monotonicUs();
    SourceState state = sourceTable.find(report.source());
    if (state == null || !state.recognise(report.incarnation(), nowUs, terms.timetable())) {
      port.send(from, new ReportRequest(report.source(), report.instantUs(), true));
      return;
    }
    Incarnation run = requireNonNull(state.incarnation());
    if (run.gauges().size() != report.readings().size()) {
      return;
    }
    sourceTable.locate(state, from);
    state.onHeard(report.sentAtUs(), nowUs);
    state.lease().forgetRenewalBefore(time.soundSinceUs());
    boolean inStep =
        collectors.onReport(state, new SourceReport(run, report.readings()), report, now);
    if (!inStep || report.wantsTime() || report.orderId() != state.orderId(terms)) {
      order(state, terms, now);
    }
    schedulePaperwork(nowUs);
  }

  private void onAlarm(Alarm alarm, Assignment terms, TimeFix now) {
    SourceState state = sourceTable.find(alarm.source());
    if (state == null
        || !state.recognise(alarm.incarnation(), now.monotonicUs(), terms.timetable())
        || state.isTwinned(now.monotonicUs())) {
      return;
    }
    List<String> gauges = requireNonNull(state.incarnation()).gauges();
    if (alarm.gauge() < gauges.size()
        && spikes.size() < Zone.MAX_SOURCES
        && state.limits().mayPassOnAlarm(now.monotonicUs())) {
      spikes.add(new Spike(state.id(), gauges.get(alarm.gauge()), alarm.value(), alarm.when()));
    }
  }

  private void onHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.echo() != null) {
      time.onEcho(heartbeat.echo());
    }
    if (!heartbeat.coordinators().isEmpty()) {
      uplink.learn(heartbeat.coordinators());
    }
  }

  private void onAssignment(Assignment next, long nowUs) {
    boolean takingOver = next.active() && !isActive();
    assignment = next;
    uplink.onAssigned();
    sourceTable.assign(next.sources(), nowUs);
    if (takingOver) {
      sourceTable.roster().forEach(state -> state.await(nowUs, next.timetable()));
    }
    session =
        next.active()
            ? new Session(next, sourceTable.roster(), slots(next), new DigestBuilder(next))
            : null;
    collectors.attach(session);
    if (!assignedOnThisLink) {
      assignedOnThisLink = true;
      briefNewCoordinator(next, nowUs);
    }
    TimeFix now = time.now();
    if (takingOver && now != null) {
      // For the next beat, at which they report anyway: this only calls them over.
      long beatUs = next.timetable().beatAfter(now.time().earliestUs());
      sourceTable.all().forEach(state -> collectors.ask(state, beatUs, true));
    }
  }

  private void briefNewCoordinator(Assignment terms, long nowUs) {
    sourceTable.relist();
    paperworkAtUs = nowUs;
    List<ForSource> rules =
        sourceTable.roster().stream()
            .filter(state -> !state.rules().isEmpty())
            .map(state -> new ForSource(state.position(), state.rules()))
            .toList();
    if (terms.active() && !rules.isEmpty()) {
      uplink.send(new FilterRules(terms.session(), rules));
    }
  }

  private void onSessionFrame(Session current, Frame frame) {
    TimeFix now = time.now();
    if (frame instanceof PoolPlan plan) {
      current.digestBuilder().follow(plan);
    } else if (frame instanceof Probe probe) {
      collectors.onProbe(probe, uplink::send);
    } else if (frame instanceof Poll poll && now != null) {
      collectors.onPoll(poll, now);
    } else if (frame instanceof FilterRules rules) {
      for (ForSource one : rules.sources()) {
        WireReader.require(one.position() < current.roster().size(), "an unknown source");
        SourceState state = current.roster().get(one.position());
        boolean changed = !state.rules().equals(one.rules());
        state.follow(one.rules());
        if (changed && now != null && state.isAwaited(now.monotonicUs())) {
          order(state, current.assignment(), now);
        }
      }
    }
  }

  /** An order that is lost is sent again when the next report does not confirm it. */
  private void order(SourceState state, Assignment terms, TimeFix now) {
    InetSocketAddress address = state.address();
    Order order = state.order(slots(terms), terms, now);
    if (address != null && order != null) {
      port.send(address, order);
    }
  }

  private ReportSchedule slots(Assignment terms) {
    return ReportSchedule.of(zone, terms.sources().size(), terms.spreadUs());
  }

  private void endSession() {
    session = null;
    assignedOnThisLink = false;
    collectors.attach(null);
  }

  private boolean isActive() {
    return assignment != null && assignment.active();
  }

  private void schedulePaperwork(long nowUs) {
    paperworkAtUs = Math.min(paperworkAtUs, nowUs + ReportTimes.ROSTER_BATCH_US);
  }

  private long pollPaperwork(long nowUs) {
    if (assignment == null || !assignedOnThisLink) {
      return Long.MAX_VALUE;
    }
    if (nowUs >= paperworkAtUs) {
      RosterRequests news =
          sourceTable.applications(assignment.sources(), paperworkDoneAtUs, nowUs);
      if (!news.joining().isEmpty() || !news.leaving().isEmpty()) {
        uplink.send(news);
      }
      List<Listing> listings = sourceTable.takeListings();
      if (!listings.isEmpty()) {
        uplink.send(new AgentAddresses(listings));
      }
      sourceTable.forgetStrangers(nowUs, assignment.timetable());
      paperworkDoneAtUs = nowUs;
      paperworkAtUs = Long.MAX_VALUE;
    }
    return paperworkAtUs;
  }

  private long pollSpikes(long nowUs) {
    if (!spikes.isEmpty() && nowUs >= spikesSentAtUs + NoticeTimes.ALARM_BATCH_US) {
      uplink.send(new Spikes(List.copyOf(spikes)));
      spikes.clear();
      spikesSentAtUs = nowUs;
    }
    return spikes.isEmpty() ? Long.MAX_VALUE : spikesSentAtUs + NoticeTimes.ALARM_BATCH_US;
  }

  /**
   * A relay that stands by pulses just after each beat, so that the coordinator can tell a stalled
   * active relay from a stalled network. An active one has its digests to speak for it.
   */
  private long pollPulse(@Nullable TimeFix now, long nowUs) {
    if (now == null) {
      pulseAtUs = Math.min(pulseAtUs, pulsedAtUs + ClockTimes.RELAY_RETRY_US);
    }
    if (nowUs < pulseAtUs) {
      return pulseAtUs;
    }
    if (now == null || session == null) {
      uplink.send(new RelayHeartbeat(nowUs));
      pulsedAtUs = nowUs;
    }
    if (now == null || assignment == null) {
      pulseAtUs = nowUs + ClockTimes.RELAY_RETRY_US;
    } else {
      pulseAtUs = now.monotonicAfter(assignment.timetable().beatAfter(now.time().latestUs()));
    }
    return pulseAtUs;
  }
}
