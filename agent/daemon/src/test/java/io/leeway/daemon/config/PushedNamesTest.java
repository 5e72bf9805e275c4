package io.leeway.daemon.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.MetricNames;
import java.util.List;
import org.junit.jupiter.api.Test;

class PushedNamesTest {
  @Test
  void aNameMayBeSpeltAsItIsSentAndCoversItsSuffixes() {
    assertThat(PushedNames.of(List.of("queue.depth", "req_duration_seconds", "jobs.do*")))
        .accepts(
            "queue_depth", "queue_depth_bytes", "req_duration_seconds_count", "jobs_done_total")
        .rejects("queue_depths", "req_duration", "node_load1");
  }

  @Test
  void theDefaultStaysAsItIs() {
    assertThat(PushedNames.of(MetricNames.ANY.patterns())).isEqualTo(MetricNames.ANY);
  }
}
