package io.leeway.relay;

import io.leeway.link.Poll;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.Begun;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.SeriesAsked;
import io.leeway.link.evidence.SeriesTold;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.WireReader;
import io.leeway.relay.evidence.InstantReports;
import io.leeway.relay.evidence.SourceReport;
import java.net.InetSocketAddress;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The instants that a relay is collecting reports for: each beat, and whatever is polled. */
final class ReportCollectors implements ReportCollector.Requester {
  private static final int MAX_INSTANTS = 128;

  /** Requests that a relay may send beyond one a source a beat, so that a tiny zone can retry. */
  private static final int SPARE_ASKS = 50;

  /**
   * A source's readings keep their own edition of its dictionaries, and each report may begin a new
   * one.
   */
  private static final int MAX_BYTES_OF_NAMES = 2 * EncodedReadings.MAX_BYTES_OF_NAMES;

  private final Clock clock;
  private final BiFunction<Report, TimeFix, Begun> begun;
  private final LongSupplier roundTripUs;
  private final DatagramPort port;
  private final NavigableMap<Long, ReportCollector> byInstant = new TreeMap<>();

  private final SlowZone slowZone = new SlowZone();
  private @Nullable Session session;
  private Timetable timetable = Timetable.DEFAULT;
  private TokenBucket askBudget = new TokenBucket(0, 0, 0);
  private long beatUs = Long.MIN_VALUE;

  private long lagUs;

  /* When any coordinator was last heard, and when one was last heard after a long gap. */
  private long inTouchAtUs = Long.MAX_VALUE;
  private long backInTouchAtUs = Long.MIN_VALUE;

  /** Takes {@link ProvableTime#begun}, and the round trip to the zone's owner. */
  ReportCollectors(
      Clock clock,
      BiFunction<Report, TimeFix, Begun> begun,
      LongSupplier roundTripUs,
      DatagramPort port) {
    this.roundTripUs = roundTripUs;
    this.clock = clock;
    this.begun = begun;
    this.port = port;
  }

  /** Digests go to this session from now on, or nowhere. */
  void attach(@Nullable Session next) {
    session = next;
    byInstant.values().forEach(ReportCollector::detach);
    if (next == null) {
      return;
    }
    long nowUs = clock.monotonicUs();
    timetable = next.assignment().timetable();

    int perBeat = next.roster().size() + SPARE_ASKS;
    askBudget = new TokenBucket(2.0 * perBeat, perBeat * 1e6 / timetable.beatUs(), nowUs);
    // After a change of the lease the last beat may be none, and its digest would have no tallies.
    ReportCollector beat = timetable.isBeat(beatUs) ? byInstant.get(beatUs) : null;
    if (beat != null && nowUs < beat.atUs() + AnswerTimes.LOCAL_DUE_US) {
      beat.expectAll(next, lagUs, nowUs);
    }
  }

  /**
   * Returns false if the report's instant is not being collected: its agent's timing is wrong.
   *
   * @param now when the report arrived
   * @param stalledUs how long the report can have waited in the socket of a stalled relay
   */
  boolean onReport(SourceState source, SourceReport sourceReport, TimeFix now, long stalledUs) {
    Report report = sourceReport.report();
    long instantUs = report.instantUs();
    if (report.expressions() != null && report.expressions().hasNewNames()) {
      Readings.limit(readingsOf(source).toList(), MAX_BYTES_OF_NAMES);
    }
    if (session != null
        && source.position() >= 0
        && instantUs
            < now.at(clock.monotonicUs()).earliestUs()
                - session.slots().delayUs()
                - ReportTimes.GIVE_UP_US) {
      slowZone.onLateReport(source.position());
    }
    if (instantUs < now.time().earliestUs() - timetable.answerLifetimeUs()) {
      // No instant so old is collected, and arithmetic on an extreme one could overflow.
      return false;
    }
    // The source is sure that its instant has passed, perhaps before the relay is.
    openBeat(Math.min(instantUs, now.time().latestUs()), now);
    ReportCollector collector = byInstant.get(instantUs);
    if (collector == null) {
      return false;
    }
    boolean isLate = !source.renew(report, now, stalledUs, timetable);
    if (!collector.hasReportFrom(source) && source.mayCount(report, now, timetable)) {
      collector.onReadingsBegun(begun.apply(report, source.quickestArrival(report, now)));
      collector.onReport(source, sourceReport, isLate, clock.monotonicUs());
    }
    return true;
  }

  void onCoordinatorHeard(long nowUs) {
    backInTouchAtUs = isOutOfTouch(nowUs) ? nowUs : backInTouchAtUs;
    inTouchAtUs = nowUs;
  }

  private boolean isOutOfTouch(long nowUs) {
    return inTouchAtUs < nowUs - ReportTimes.OUT_OF_TOUCH_US;
  }

  /** Returns whether the relay may itself have been cut off since the beat before a moment. */
  private boolean mayHaveBeenCutOff(long atUs) {
    return isOutOfTouch(clock.monotonicUs()) || backInTouchAtUs > atUs - timetable.beatUs();
  }

  /** Returns what is kept of a source's series, the latest instant first. */
  Stream<Readings> readingsOf(SourceState source) {
    return byInstant.descendingMap().values().stream().map(one -> one.readingsOf(source));
  }

  /** Asks again for a report that was set aside for its time, unless another has counted. */
  void askToDateAgain(SourceState source, long instantUs) {
    ReportCollector collector = byInstant.get(instantUs);
    if (collector == null || collector.hasReportFrom(source)) {
      return;
    }
    long nowUs = clock.monotonicUs();
    collector.onReportSetAside(source, nowUs);
    if (source.limits().mayAskAgain(nowUs)) {
      ask(source, instantUs);
    }
  }

  void onPoll(Poll poll, TimeFix now) {
    if (session == null) {
      return;
    }
    WireReader.require(poll.sources().length() <= session.roster().size(), "an unknown source");
    openBeat(now.time().earliestUs(), now);
    if (byInstant.size() >= MAX_INSTANTS) {
      return;
    }
    ReportCollector collector = collectorFor(poll.instantUs(), now);
    long slotsEndAtUs = collector.atUs() + session.slots().delayUs() + ReportTimes.SPREAD_US;
    boolean leasesHaveEnded = now.monotonicUs() > slotsEndAtUs + Timetable.GRACE_US;
    if (timetable.isBeat(poll.instantUs()) && leasesHaveEnded) {
      collector.onLatePoll(session, poll, now.monotonicUs());
    } else {
      collector.onPoll(session, poll, now.monotonicUs(), this);
    }
  }

  void onPlan(Plan plan) {
    byInstant.values().forEach(collector -> collector.onPlan(plan, clock.monotonicUs()));
  }

  void onProbe(Probe probe, Consumer<Digest> uplink) {
    ReportCollector collector = byInstant.get(probe.instantUs());
    if (collector != null) {
      collector.onProbe(probe, clock.monotonicUs(), uplink);
    }
  }

  void onSeriesAsked(SeriesAsked asked, Consumer<SeriesTold> uplink) {
    ReportCollector collector = byInstant.get(asked.instantUs());
    InstantReports reports = collector == null ? null : collector.filed();
    if (reports != null && session != null) {
      Optional.ofNullable(SeriesTeller.tell(asked, reports, session)).ifPresent(uplink);
    }
  }

  long poll(TimeFix now, Consumer<Digest> uplink) {
    long nowUs = now.monotonicUs();
    openBeat(now.time().earliestUs(), now);

    long nextUs = now.monotonicAfter(timetable.beatAfter(now.time().earliestUs()));
    for (ReportCollector collector : byInstant.values()) {
      nextUs = Math.min(nextUs, collector.advance(nowUs, this, uplink));
    }
    byInstant
        .entrySet()
        .removeIf(entry -> Math.abs(nowUs - entry.getValue().atUs()) > keptUs(entry.getKey()));
    return nextUs;
  }

  @Override
  public void ask(SourceState source, long instantUs) {
    InetSocketAddress address = source.address();
    if (address != null) {
      port.send(address, new ReportRequest(source.id(), instantUs, source.incarnation() == null));
    }
  }

  @Override
  public void askAgain(SourceState source, long instantUs) {
    long nowUs = clock.monotonicUs();
    if (source.address() != null
        && source.limits().mayAskAgain(nowUs)
        && askBudget.tryTake(nowUs)) {
      ask(source, instantUs);
    }
  }

  /** Asks for a hello now, as well as the report. */
  void askToIntroduce(SourceState source, long instantUs) {
    InetSocketAddress address = source.address();
    if (address != null) {
      port.send(address, new ReportRequest(source.id(), instantUs, true));
    }
  }

  /** A beat's reports may be probed until the next beat's are in, and other instants' briefly. */
  private long keptUs(long instantUs) {
    return timetable.isBeat(instantUs) ? timetable.leaseUs() : AnswerTimes.EXTRA_INSTANT_US;
  }

  private void openBeat(long passedUs, TimeFix now) {
    long latestBeatUs = timetable.beatAtOrBefore(passedUs);
    boolean timeWasWrong = beatUs > now.time().latestUs() + timetable.beatUs();
    if (latestBeatUs > beatUs || timeWasWrong) {
      ReportCollector last = byInstant.get(beatUs);
      lagUs = last == null ? 0 : last.lagUs();
      beatUs = latestBeatUs;
      ReportCollector collector = collectorFor(beatUs, now);
      if (session != null && slowZone.openBeat(session.assignment().occupied().cardinality())) {
        collector.expectLateReports();
      }
      if (session != null && now.monotonicUs() < collector.atUs() + AnswerTimes.LOCAL_DUE_US) {
        collector.expectAll(session, lagUs, now.monotonicUs());
      }
    }
  }

  private ReportCollector collectorFor(long instantUs, TimeFix now) {
    return byInstant.computeIfAbsent(
        instantUs,
        at ->
            new ReportCollector(
                at,
                now.monotonicAfter(at),
                clock.monotonicUs(),
                roundTripUs,
                this::mayHaveBeenCutOff));
  }
}
