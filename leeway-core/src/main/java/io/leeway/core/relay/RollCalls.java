package io.leeway.core.relay;

import io.leeway.core.link.Digest;
import io.leeway.core.link.Poll;
import io.leeway.core.link.Probe;
import io.leeway.protocol.datagram.Ask;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.Rhythm;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.WireReader;
import java.net.InetSocketAddress;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The instants that a relay is collecting reports for: each beat, and whatever is polled. */
final class RollCalls implements RollCall.Asker {
  private static final int LIMIT = 128;

  /** Requests that a relay may send beyond one a source a beat, so that a tiny zone can retry. */
  private static final int SPARE_ASKS = 50;

  private final Clock clock;
  private final DatagramPort port;
  private final NavigableMap<Long, RollCall> calls = new TreeMap<>();

  private @Nullable Session session;
  private Rhythm rhythm = Rhythm.DEFAULT;
  private TokenBucket askBudget = new TokenBucket(0, 0, 0);
  private long beatUs = Long.MIN_VALUE;

  private long lagUs;

  RollCalls(Clock clock, DatagramPort port) {
    this.clock = clock;
    this.port = port;
  }

  /** Digests go to this session from now on, or nowhere. */
  void attach(@Nullable Session next) {
    session = next;
    calls.values().forEach(RollCall::detach);
    if (next == null) {
      return;
    }
    long nowUs = clock.monotonicUs();
    rhythm = next.assignment().rhythm();

    int perBeat = next.roster().size() + SPARE_ASKS;
    askBudget = new TokenBucket(2.0 * perBeat, perBeat * 1e6 / rhythm.beatUs(), nowUs);
    RollCall beat = calls.get(beatUs);
    if (beat != null && nowUs < beat.atUs() + Rhythm.VERDICT_US) {
      beat.expectAll(next, lagUs, nowUs);
    }
  }

  /** Returns false if the report is for no instant that matters, as from an agent out of step. */
  boolean onReport(Tenant tenant, Testimony testimony, Report report, TimeFix now) {
    long instantUs = report.instantUs();
    if (instantUs < now.time().earliestUs() - rhythm.shelfLifeUs()) {
      // No instant so old is collected, and the beat before the earliest of all would overflow.
      return false;
    }
    // The source is sure that its instant has passed, perhaps before the relay is.
    openBeat(Math.min(instantUs, now.time().latestUs()), now);
    RollCall call = calls.get(instantUs);
    if (call == null) {
      return false;
    }
    if (!tenant.renew(report, now, rhythm)) {
      call.giveUpOn(tenant);
    } else if (!call.hasHeard(tenant)) {
      if (instantUs == beatUs) {
        testimony.informTrends();
      }
      call.hear(tenant, testimony, now.monotonicUs());
    }
    return true;
  }

  void onPoll(Poll poll, TimeFix now) {
    if (session == null) {
      return;
    }
    WireReader.require(poll.sources().length() <= session.roster().size(), "an unknown source");
    openBeat(now.time().earliestUs(), now);
    if (calls.size() >= LIMIT) {
      return;
    }
    RollCall call = call(poll.instantUs(), now);
    boolean leasesRanOut =
        rhythm.isBeat(poll.instantUs())
            && now.monotonicUs() - call.atUs()
                > rhythm.leaseUs() - rhythm.beatUs() + Rhythm.SPREAD_US + session.slots().delayUs();
    if (leasesRanOut) {
      call.retell(session, poll.sources(), now.monotonicUs());
    } else {
      call.poll(session, poll.sources(), now.monotonicUs(), this);
    }
  }

  void onProbe(Probe probe, Consumer<Digest> uplink) {
    RollCall call = calls.get(probe.instantUs());
    if (call != null) {
      call.probe(probe, clock.monotonicUs(), uplink);
    }
  }

  long poll(TimeFix now, Consumer<Digest> uplink) {
    long nowUs = now.monotonicUs();
    openBeat(now.time().earliestUs(), now);

    long nextUs = now.monotonicAfter(rhythm.beatAfter(now.time().earliestUs()));
    for (RollCall call : calls.values()) {
      nextUs = Math.min(nextUs, call.advance(nowUs, this, uplink));
    }
    calls.values().removeIf(call -> Math.abs(nowUs - call.atUs()) > rhythm.leaseUs());
    return nextUs;
  }

  @Override
  public void ask(Tenant tenant, long instantUs, boolean free) {
    InetSocketAddress address = tenant.address();
    if (address != null && (free || mayAskAgain(tenant))) {
      port.send(address, new Ask(tenant.id(), instantUs, tenant.incarnation() == null));
    }
  }

  private boolean mayAskAgain(Tenant tenant) {
    long nowUs = clock.monotonicUs();
    return tenant.limits().mayAskAgain(nowUs) && askBudget.tryTake(nowUs);
  }

  private void openBeat(long passedUs, TimeFix now) {
    long latestBeatUs = rhythm.beatAtOrBefore(passedUs);
    boolean timeWasWrong = beatUs > now.time().latestUs() + rhythm.beatUs();
    if (latestBeatUs > beatUs || timeWasWrong) {
      RollCall last = calls.get(beatUs);
      lagUs = last == null ? 0 : last.lagUs();
      beatUs = latestBeatUs;
      RollCall call = call(beatUs, now);
      if (session != null && now.monotonicUs() < call.atUs() + Rhythm.VERDICT_US) {
        call.expectAll(session, lagUs, now.monotonicUs());
      }
    }
  }

  private RollCall call(long instantUs, TimeFix now) {
    return calls.computeIfAbsent(instantUs, at -> new RollCall(at, now.monotonicAfter(at)));
  }
}
