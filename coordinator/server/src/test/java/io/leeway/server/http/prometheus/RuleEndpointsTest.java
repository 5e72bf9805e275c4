package io.leeway.server.http.prometheus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RuleEndpointsTest {
  @Test
  void aLabelThatARuleHasReplacedIsGivenOnce() {
    Map<String, String> ofRule = Map.of("severity", "page", "exported_severity", "low");

    assertThat(RuleEndpoints.labelsOf("Hot", ofRule, Map.of("severity", "low", "site", "ams")))
        .containsOnlyKeys("alertname", "severity", "exported_severity", "site")
        .containsAllEntriesOf(ofRule);
  }
}
