package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.graph.ExpressionReader;
import io.leeway.agent.series.graph.GaugeValues;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.ServerExpression;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** To read a gauge at a report's instant must not take work for which nobody is charged. */
class DeepExpressionsTest extends StoreFixture {
  private static final int SHALLOW = 10;
  private static final int DEEP = 400;
  private static final GaugeValues SET_SINCE = (gauge, fromUs, untilUs) -> Family.within(2, 2);

  private final Feed gauges = store.addFeedOfGauges(EXPORTER);

  /** Both have about as many parts in all, and the shallow ones have more reports to pay for. */
  @Test
  void aPartCostsNoMoreForBeingDeepInItsExpression() {
    long shallowNs = Long.MAX_VALUE;
    long deepNs = Long.MAX_VALUE;
    for (int round = 0; round < 30; round++) {
      shallowNs = Math.min(shallowNs, processorNsFor(SHALLOW, 10 * DEEP / SHALLOW));
      deepNs = Math.min(deepNs, processorNsFor(DEEP, 10));
    }

    assertThat(deepNs).isLessThan(2 * shallowNs);
  }

  @Test
  void patternsThatAReportCompilesAgainAreCharged() {
    List<ServerExpression> costly =
        IntStream.range(0, 128).mapToObj(DeepExpressionsTest::failsAtOnce).toList();
    store.setExpressions(costly);
    sample();
    store.beginReport();

    List<String> readings = costly.stream().map(this::readAtInstant).toList();

    assertThat(readings).startsWith("2.0").endsWith("TOO_MUCH_WORK");
  }

  /** Its patterns are large, but no label starts as they do, so they take few steps to match. */
  private static ServerExpression failsAtOnce(int number) {
    ServerExpression expression = Binary.of(Operator.MULTIPLY, X, Y);
    for (int depth = 0; depth < 15; depth++) {
      expression = new LabelReplace(expression, "k", "" + number, "k", "Q(?:.*){300}");
    }
    return expression;
  }

  private long processorNsFor(int depth, int reports) {
    ServerExpression expression = Binary.of(Operator.MULTIPLY, X, Y);
    for (int i = 0; i < depth; i++) {
      expression = Call.of(Call.Function.ABS, expression);
    }
    want(expression);
    sample();
    ExpressionReader reader = store.readerOf(expression, SET_SINCE);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNs = threads.getCurrentThreadCpuTime();
    for (int i = 0; i < reports; i++) {
      sample();
      store.beginReport();
      assertThat(text(reader.between(nowUs + 1, nowUs + 1))).isEqualTo("2.0");
    }
    return threads.getCurrentThreadCpuTime() - startNs;
  }

  private String readAtInstant(ServerExpression expression) {
    return text(store.readerOf(expression, SET_SINCE).between(nowUs + 1, nowUs + 1));
  }

  private void sample() {
    scrape("y 1");
    gauges.publish(scrapeOf("x 1"), nowUs);
  }
}
