package io.leeway.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.query.Metadata;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetadataCostTest {
  @Test
  void textThatTakesThriceTheRoomInTheCatalogCostsThriceAsMuch() {
    assertThat(costOf("漢".repeat(1_000))).isEqualTo(costOf("a".repeat(3_000)));
  }

  private static long costOf(String runbook) {
    return new Cost(0, Map.of(), 0, 0, 1)
        .with(Metadata.of(Map.of(), Map.of("runbook", runbook)))
        .aloneBytes();
  }
}
