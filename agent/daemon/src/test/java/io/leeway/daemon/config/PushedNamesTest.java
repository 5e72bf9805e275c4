package io.leeway.daemon.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.value.MetricNames;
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
  void anOtlpNameCoversItsMetricWhenAWordMovesToTheEnd() {
    List<String> sent = List.of("egress.total", "orders.total.value", "cpu_total", "hit.ratio.l1");

    assertThat(PushedNames.ofOtlp(sent))
        .accepts("egress_bytes_total", "orders_value_total", "cpu_seconds_total", "hit_l1_ratio")
        .accepts("egress_total", "orders_total_value")
        .rejects("egress", "orders_count", "cpus_total", "hit_count");
    assertThat(PushedNames.ofOtlp(MetricNames.ANY.patterns())).isEqualTo(MetricNames.ANY);
  }

  @Test
  void theDefaultStaysAsItIs() {
    assertThat(PushedNames.of(MetricNames.ANY.patterns())).isEqualTo(MetricNames.ANY);
  }
}
