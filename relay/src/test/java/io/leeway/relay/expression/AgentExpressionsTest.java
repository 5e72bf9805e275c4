package io.leeway.relay.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyPool;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReadingsEncoder;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AgentExpressionsTest {
  private static final long EXPRESSION = 7;
  private static final long LONG_LEASE_US = 60_000_000;
  private static final long POLL_EVERY_US = 200_000;

  private final AgentExpressions expressions = new AgentExpressions();
  private final ReadingsEncoder encoder = new ReadingsEncoder();
  private final KeyPool keys = new KeyPool();

  @Test
  void aReportOutlastsTheNextHoweverManyCameWithinALease() {
    report(0);
    for (long instantUs = 0; instantUs < LONG_LEASE_US; instantUs += POLL_EVERY_US) {
      report(instantUs + POLL_EVERY_US);

      assertThat(expressions.at(instantUs).decode()).containsKey(EXPRESSION);
    }
  }

  @Test
  void anAgentCannotHaveAnEditionOfItsDictionariesKeptForEveryInstant() {
    int reports = 60;
    for (long instantUs = 0; instantUs < reports; instantUs++) {
      List<KeyedValue> values =
          IntStream.range(0, 15)
              .mapToObj(key -> KeyedValue.of(Key.of(key + "x".repeat(1_000)), 1, 1))
              .toList();
      encoder.startAgain();
      report(instantUs, values);
    }

    assertThat(LongStream.range(0, reports).filter(at -> !expressions.at(at).decode().isEmpty()))
        .hasSizeBetween(10, 20)
        .contains(reports - 1L);
  }

  private void report(long instantUs) {
    report(instantUs, List.of());
  }

  private void report(long instantUs, List<KeyedValue> values) {
    EncodedReadings readings = encoder.encode(Map.of(EXPRESSION, ExpressionReading.of(values)));
    Report report = new Report("s1", 1, instantUs, instantUs, 0, false, false, List.of(), readings);
    assertThat(expressions.accept(report, LONG_LEASE_US, keys)).isTrue();
  }
}
