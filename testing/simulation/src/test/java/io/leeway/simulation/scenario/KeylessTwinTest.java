package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.join.StatedMetrics;
import io.leeway.protocol.join.Verdict;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A second machine has a running server's id, and only a join token. */
class KeylessTwinTest {
  @ParameterizedTest
  @EnumSource(names = {"ID_IN_USE", "TOKEN_EXPIRED", "LABELS_REFUSED", "STANDBY"})
  void itIsMissingBesideThatServerForAsLongAsItAsks(Verdict verdict) {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.show(fleet.addServer("a", "ams"), "requests", "code", Map.of("200", 1.0));
    fleet.put("q", "sum(requests) within 1");
    fleet.runBeats(2);

    for (int beat = 0; beat < 6; beat++) {
      fleet
          .world
          .relaysOf("ams")
          .get(0)
          .relay()
          .onKeyRequest("a", new TreeMap<>(Map.of("site", "ams")), StatedMetrics.UNKNOWN, verdict);
      fleet.runBeats(1);
      assertThat(fleet.latest("q").reason()).isEqualTo(Reason.DUPLICATE_SOURCE);
      assertThat(fleet.latest("q").missingSources()).containsExactly("a");
    }
    fleet.runBeats(3);
    assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);
  }
}
