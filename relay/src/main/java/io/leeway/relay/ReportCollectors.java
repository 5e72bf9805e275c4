package io.leeway.relay;

import io.leeway.link.Poll;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.WireReader;
import java.net.InetSocketAddress;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The instants that a relay is collecting reports for: each beat, and whatever is polled. */
final class ReportCollectors implements ReportCollector.Requester {
  private static final int LIMIT = 128;

  /** Requests that a relay may send beyond one a source a beat, so that a tiny zone can retry. */
  private static final int SPARE_ASKS = 50;

  private final Clock clock;
  private final DatagramPort port;
  private final NavigableMap<Long, ReportCollector> calls = new TreeMap<>();

  private @Nullable Session session;
  private Timetable timetable = Timetable.DEFAULT;
  private TokenBucket askBudget = new TokenBucket(0, 0, 0);
  private long beatUs = Long.MIN_VALUE;

  private long lagUs;

  ReportCollectors(Clock clock, DatagramPort port) {
    this.clock = clock;
    this.port = port;
  }

  /** Digests go to this session from now on, or nowhere. */
  void attach(@Nullable Session next) {
    session = next;
    calls.values().forEach(ReportCollector::detach);
    if (next == null) {
      return;
    }
    long nowUs = clock.monotonicUs();
    timetable = next.assignment().timetable();

    int perBeat = next.roster().size() + SPARE_ASKS;
    askBudget = new TokenBucket(2.0 * perBeat, perBeat * 1e6 / timetable.beatUs(), nowUs);
    ReportCollector beat = calls.get(beatUs);
    if (beat != null && nowUs < beat.atUs() + AnswerTimes.DEADLINE_US) {
      beat.expectAll(next, lagUs, nowUs);
    }
  }

  /** Returns false if the report is for no instant that matters, as from an agent out of step. */
  boolean onReport(SourceState state, SourceReport sourceReport, Report report, TimeFix now) {
    long instantUs = report.instantUs();
    if (instantUs < now.time().earliestUs() - timetable.shelfLifeUs()) {
      // No instant so old is collected, and the beat before the earliest of all would overflow.
      return false;
    }
    // The source is sure that its instant has passed, perhaps before the relay is.
    openBeat(Math.min(instantUs, now.time().latestUs()), now);
    ReportCollector call = calls.get(instantUs);
    if (call == null) {
      return false;
    }
    if (!state.renew(report, now, timetable)) {
      call.giveUpOn(state);
    } else if (!call.hasHeard(state)) {
      if (instantUs == beatUs) {
        sourceReport.informTrends();
      }
      call.hear(state, sourceReport, now.monotonicUs());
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
    ReportCollector call = call(poll.instantUs(), now);
    boolean leasesRanOut =
        timetable.isBeat(poll.instantUs())
            && now.monotonicUs() - call.atUs()
                > timetable.leaseUs()
                    - timetable.beatUs()
                    + ReportTimes.SPREAD_US
                    + session.slots().delayUs();
    if (leasesRanOut) {
      call.retell(session, poll.sources(), now.monotonicUs());
    } else {
      call.poll(session, poll.sources(), now.monotonicUs(), this);
    }
  }

  void onProbe(Probe probe, Consumer<Digest> uplink) {
    ReportCollector call = calls.get(probe.instantUs());
    if (call != null) {
      call.probe(probe, clock.monotonicUs(), uplink);
    }
  }

  long poll(TimeFix now, Consumer<Digest> uplink) {
    long nowUs = now.monotonicUs();
    openBeat(now.time().earliestUs(), now);

    long nextUs = now.monotonicAfter(timetable.beatAfter(now.time().earliestUs()));
    for (ReportCollector call : calls.values()) {
      nextUs = Math.min(nextUs, call.advance(nowUs, this, uplink));
    }
    calls.values().removeIf(call -> Math.abs(nowUs - call.atUs()) > timetable.leaseUs());
    return nextUs;
  }

  @Override
  public void ask(SourceState state, long instantUs, boolean free) {
    InetSocketAddress address = state.address();
    if (address != null && (free || mayAskAgain(state))) {
      port.send(address, new ReportRequest(state.id(), instantUs, state.incarnation() == null));
    }
  }

  private boolean mayAskAgain(SourceState state) {
    long nowUs = clock.monotonicUs();
    return state.limits().mayAskAgain(nowUs) && askBudget.tryTake(nowUs);
  }

  private void openBeat(long passedUs, TimeFix now) {
    long latestBeatUs = timetable.beatAtOrBefore(passedUs);
    boolean timeWasWrong = beatUs > now.time().latestUs() + timetable.beatUs();
    if (latestBeatUs > beatUs || timeWasWrong) {
      ReportCollector last = calls.get(beatUs);
      lagUs = last == null ? 0 : last.lagUs();
      beatUs = latestBeatUs;
      ReportCollector call = call(beatUs, now);
      if (session != null && now.monotonicUs() < call.atUs() + AnswerTimes.DEADLINE_US) {
        call.expectAll(session, lagUs, now.monotonicUs());
      }
    }
  }

  private ReportCollector call(long instantUs, TimeFix now) {
    return calls.computeIfAbsent(instantUs, at -> new ReportCollector(at, now.monotonicAfter(at)));
  }
}
