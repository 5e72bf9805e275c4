package io.leeway.agent;

import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The library on real threads and a real socket, as its relay sees it. */
class AgentTest {
  @Test
  void gaugesAndInstrumentsAreSeriesAlike() throws IOException {
    ServerExpression share =
        Binary.of(Operator.DIVIDE, SeriesSelector.of("failed_total"), SeriesSelector.of("size"));
    try (FakeRelay relay = new FakeRelay();
        Agent agent =
            Agent.start(SourceConfig.builder("s1").relay(relay.address()).gauges("size").build())) {
      agent.gauge("size").set(8);
      relay.awaitReading(SeriesSelector.of("failed_total"), "");

      agent.instruments().counter("failed_total").add(2);
      relay.awaitReading(share, "0.25");

      agent.gauge("size").clear();
      relay.awaitReading(share, "INPUT_FAILED");
    }
  }
}
