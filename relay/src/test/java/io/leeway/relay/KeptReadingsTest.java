package io.leeway.relay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Assignment;
import io.leeway.link.Poll;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest.Begun;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.keyed.Decoded;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.keyed.ReadingsEncoder;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Versions;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.SourceReport;
import io.leeway.relay.expression.AgentExpressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A relay keeps a report's readings, and so their dictionaries, while its instant may be probed.
 */
class KeptReadingsTest {
  private static final int INSTANTS = 60;
  private static final TimeFix NOW = new TimeFix(1_000, new TimeInterval(1_000, 1_000));

  private final ReportCollectors collectors =
      new ReportCollectors(
          new Stopped(),
          (report, now) -> new Begun(0, 0, Begun.PROVED),
          () -> 0,
          (address, datagram) -> {});
  private final SourceTable sourceTable = new SourceTable();
  private final ReadingsEncoder encoder = new ReadingsEncoder();
  private final List<Readings> kept = new ArrayList<>();
  private AgentExpressions agent = new AgentExpressions(Versions.CURRENT);

  KeptReadingsTest() {
    Assignment assignment =
        new Assignment(
            1,
            true,
            Timetable.DEFAULT,
            ReportTimes.SPREAD_US,
            List.of(),
            List.of(new Assignment.Enrolled("s", Fingerprint.NONE, Limits.NONE)));
    sourceTable.assign(assignment.sources(), 0);
    ReportSchedule slots = ReportSchedule.of("z", 1, ReportTimes.SPREAD_US);
    collectors.attach(
        new Session(assignment, sourceTable.roster(), slots, new DigestChecker(assignment)));
  }

  @Test
  void aReportOutlastsTheNextHoweverManyCome() {
    IntStream.rangeClosed(1, INSTANTS).forEach(this::pollAndReport);

    assertThat(kept).allMatch(readings -> !Decoded.of(readings).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAgentCannotHaveAnEditionOfItsDictionariesKeptForEveryInstant(boolean restarts) {
    for (int instantUs = 1; instantUs <= INSTANTS; instantUs++) {
      agent = restarts ? new AgentExpressions(Versions.CURRENT) : agent;
      encoder.startAgain();
      pollAndReport(instantUs);
    }

    assertThat(kept)
        .filteredOn(readings -> !Decoded.of(readings).isEmpty())
        .hasSizeBetween(10, 20)
        .contains(kept.get(INSTANTS - 1));
  }

  private void pollAndReport(long instantUs) {
    collectors.onPoll(
        new Poll(BitSet.valueOf(new long[] {1}), new Probe(instantUs, List.of())), NOW);
    List<KeyedValue> values =
        IntStream.range(0, 15)
            .mapToObj(key -> KeyedValue.of(Key.of(key + "x".repeat(1_000)), 1, 1))
            .toList();
    EncodedReadings encoded = encoder.encode(Map.of(7L, ExpressionReading.of(values)));
    Report report = new Report("s", 1, instantUs, instantUs, 0, false, false, List.of(), encoded);
    Readings readings = requireNonNull(agent.accept(report));
    kept.add(readings);
    SourceReport said =
        new SourceReport(
            report, new Member("s", new TreeMap<>()), Fingerprint.NONE, List.of(), readings);
    assertThat(collectors.onReport(sourceTable.roster().get(0), said, NOW, 0)).isTrue();
  }

  private static final class Stopped implements Clock {
    @Override
    public long monotonicUs() {
      return NOW.monotonicUs();
    }

    @Override
    public long wallUs() {
      return NOW.time().earliestUs();
    }
  }
}
