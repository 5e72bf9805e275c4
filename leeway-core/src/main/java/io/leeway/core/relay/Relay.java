package io.leeway.core.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.core.link.Applications;
import io.leeway.core.link.Assignment;
import io.leeway.core.link.Directory;
import io.leeway.core.link.Directory.Listing;
import io.leeway.core.link.Frame;
import io.leeway.core.link.Heartbeat;
import io.leeway.core.link.Link;
import io.leeway.core.link.Plan;
import io.leeway.core.link.Poll;
import io.leeway.core.link.Probe;
import io.leeway.core.link.Pulse;
import io.leeway.core.link.Redirect;
import io.leeway.core.link.Rules;
import io.leeway.core.link.Rules.ForSource;
import io.leeway.core.link.Spike;
import io.leeway.core.link.Spikes;
import io.leeway.core.relay.Tenant.Incarnation;
import io.leeway.core.roster.Zone;
import io.leeway.protocol.datagram.Alarm;
import io.leeway.protocol.datagram.Ask;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.StandingBy;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.Machine;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timekeeper;
import io.leeway.protocol.wire.WireReader;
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
public final class Relay implements Machine, Link.Listener {
  /** Applications and addresses are passed on in batches this far apart. */
  private static final long PAPERWORK_US = 200_000;

  /** A lone alarm is passed on at once, and those in a surge in batches this far apart. */
  private static final long ALARM_BATCH_US = 60_000;

  private static final long TIME_RETRY_US = 200_000;

  private final String zone;
  private final Clock clock;
  private final DatagramPort port;
  private final Timekeeper time;
  private final Uplink uplink;
  private final Tenants tenants = new Tenants();
  private final RollCalls rollCalls;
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
    this.time = new Timekeeper(clock, config.clockErrorUs());
    this.uplink = new Uplink(config, dialer, random);
    this.rollCalls = new RollCalls(clock, port);
    this.paperworkDoneAtUs = clock.monotonicUs();
    this.spikesSentAtUs = clock.monotonicUs() - ALARM_BATCH_US;
  }

  public void onDatagram(InetSocketAddress from, Datagram datagram) {
    TimeFix now = time.now();
    if (assignment != null && !assignment.active() && datagram instanceof Report) {
      // The active relay asks only those on the roster, and so would never find any other.
      port.send(from, new StandingBy(datagram.source()));
    }
    if (assignment == null && datagram instanceof Hello hello) {
      // It would not say hello again for a second or more, so it is called when there is a roster.
      Tenant early = tenants.admit(hello.source(), clock.monotonicUs());
      if (early != null) {
        tenants.locate(early, from);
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
    } else if (frame instanceof Directory directory) {
      tenants.learn(directory, nowUs);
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
      nextUs = Math.min(nextUs, rollCalls.poll(now, uplink::send));
    }
    return Math.min(nextUs, pollPulse(now, nowUs));
  }

  private void onHello(InetSocketAddress from, Hello hello, Assignment terms, TimeFix now) {
    long nowUs = now.monotonicUs();
    Tenant tenant = tenants.admit(hello.source(), nowUs);
    if (tenant == null) {
      return;
    }
    if (!tenant.recognise(hello.incarnation(), nowUs, terms.rhythm())) {
      tenant.displace(Incarnation.of(hello));
    }
    tenants.locate(tenant, from);
    tenant.onHeard(hello.sentAtUs(), nowUs);
    tenant.noteLeaving(hello.leaving());
    tenant.await(nowUs, terms.rhythm());
    order(tenant, terms, now);
    schedulePaperwork(nowUs);
  }

  private void onReport(InetSocketAddress from, Report report, Assignment terms, TimeFix now) {
    long nowUs = now.monotonicUs();
    Tenant tenant = tenants.find(report.source());
    if (tenant == null || !tenant.recognise(report.incarnation(), nowUs, terms.rhythm())) {
      port.send(from, new Ask(report.source(), report.instantUs(), true));
      return;
    }
    Incarnation run = requireNonNull(tenant.incarnation());
    if (run.gauges().size() != report.readings().size()) {
      return;
    }
    tenants.locate(tenant, from);
    tenant.onHeard(report.sentAtUs(), nowUs);
    tenant.lease().forgetRenewalBefore(time.soundSinceUs());
    boolean inStep = rollCalls.onReport(tenant, new Testimony(run, report.readings()), report, now);
    if (!inStep || report.wantsTime() || report.orderId() != tenant.orderId(terms)) {
      order(tenant, terms, now);
    }
    schedulePaperwork(nowUs);
  }

  private void onAlarm(Alarm alarm, Assignment terms, TimeFix now) {
    Tenant tenant = tenants.find(alarm.source());
    if (tenant == null
        || !tenant.recognise(alarm.incarnation(), now.monotonicUs(), terms.rhythm())
        || tenant.isTwinned(now.monotonicUs())) {
      return;
    }
    List<String> gauges = requireNonNull(tenant.incarnation()).gauges();
    if (alarm.gauge() < gauges.size()
        && spikes.size() < Zone.MAX_SOURCES
        && tenant.limits().mayPassOnAlarm(now.monotonicUs())) {
      spikes.add(new Spike(tenant.id(), gauges.get(alarm.gauge()), alarm.value(), alarm.when()));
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
    tenants.assign(next.sources(), nowUs);
    if (takingOver) {
      tenants.roster().forEach(tenant -> tenant.await(nowUs, next.rhythm()));
    }
    session =
        next.active() ? new Session(next, tenants.roster(), slots(next), new Sieve(next)) : null;
    rollCalls.attach(session);
    if (!assignedOnThisLink) {
      assignedOnThisLink = true;
      briefNewCoordinator(next, nowUs);
    }
    TimeFix now = time.now();
    if (takingOver && now != null) {
      // For the next beat, at which they report anyway: this only calls them over.
      long beatUs = next.rhythm().beatAfter(now.time().earliestUs());
      tenants.all().forEach(tenant -> rollCalls.ask(tenant, beatUs, true));
    }
  }

  private void briefNewCoordinator(Assignment terms, long nowUs) {
    tenants.relist();
    paperworkAtUs = nowUs;
    List<ForSource> rules =
        tenants.roster().stream()
            .filter(tenant -> !tenant.rules().isEmpty())
            .map(tenant -> new ForSource(tenant.position(), tenant.rules()))
            .toList();
    if (terms.active() && !rules.isEmpty()) {
      uplink.send(new Rules(terms.session(), rules));
    }
  }

  private void onSessionFrame(Session current, Frame frame) {
    TimeFix now = time.now();
    if (frame instanceof Plan plan) {
      current.sieve().follow(plan);
    } else if (frame instanceof Probe probe) {
      rollCalls.onProbe(probe, uplink::send);
    } else if (frame instanceof Poll poll && now != null) {
      rollCalls.onPoll(poll, now);
    } else if (frame instanceof Rules rules) {
      for (ForSource one : rules.sources()) {
        WireReader.require(one.position() < current.roster().size(), "an unknown source");
        Tenant tenant = current.roster().get(one.position());
        boolean changed = !tenant.rules().equals(one.rules());
        tenant.follow(one.rules());
        if (changed && now != null && tenant.isAwaited(now.monotonicUs())) {
          order(tenant, current.assignment(), now);
        }
      }
    }
  }

  /** An order that is lost is sent again when the next report does not confirm it. */
  private void order(Tenant tenant, Assignment terms, TimeFix now) {
    InetSocketAddress address = tenant.address();
    Order order = tenant.order(slots(terms), terms, now);
    if (address != null && order != null) {
      port.send(address, order);
    }
  }

  private Slots slots(Assignment terms) {
    return Slots.of(zone, terms.sources().size(), terms.spreadUs());
  }

  private void endSession() {
    session = null;
    assignedOnThisLink = false;
    rollCalls.attach(null);
  }

  private boolean isActive() {
    return assignment != null && assignment.active();
  }

  private void schedulePaperwork(long nowUs) {
    paperworkAtUs = Math.min(paperworkAtUs, nowUs + PAPERWORK_US);
  }

  private long pollPaperwork(long nowUs) {
    if (assignment == null || !assignedOnThisLink) {
      return Long.MAX_VALUE;
    }
    if (nowUs >= paperworkAtUs) {
      Applications news = tenants.applications(assignment.sources(), paperworkDoneAtUs, nowUs);
      if (!news.joining().isEmpty() || !news.leaving().isEmpty()) {
        uplink.send(news);
      }
      List<Listing> listings = tenants.takeListings();
      if (!listings.isEmpty()) {
        uplink.send(new Directory(listings));
      }
      tenants.forgetStrangers(nowUs, assignment.rhythm());
      paperworkDoneAtUs = nowUs;
      paperworkAtUs = Long.MAX_VALUE;
    }
    return paperworkAtUs;
  }

  private long pollSpikes(long nowUs) {
    if (!spikes.isEmpty() && nowUs >= spikesSentAtUs + ALARM_BATCH_US) {
      uplink.send(new Spikes(List.copyOf(spikes)));
      spikes.clear();
      spikesSentAtUs = nowUs;
    }
    return spikes.isEmpty() ? Long.MAX_VALUE : spikesSentAtUs + ALARM_BATCH_US;
  }

  /**
   * A relay that stands by pulses just after each beat, so that the coordinator can tell a stalled
   * active relay from a stalled network. An active one has its digests to speak for it.
   */
  private long pollPulse(@Nullable TimeFix now, long nowUs) {
    if (now == null) {
      pulseAtUs = Math.min(pulseAtUs, pulsedAtUs + TIME_RETRY_US);
    }
    if (nowUs < pulseAtUs) {
      return pulseAtUs;
    }
    if (now == null || session == null) {
      uplink.send(new Pulse(nowUs));
      pulsedAtUs = nowUs;
    }
    if (now == null || assignment == null) {
      pulseAtUs = nowUs + TIME_RETRY_US;
    } else {
      pulseAtUs = now.monotonicAfter(assignment.rhythm().beatAfter(now.time().latestUs()));
    }
    return pulseAtUs;
  }
}
