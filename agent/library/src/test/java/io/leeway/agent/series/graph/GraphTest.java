package io.leeway.agent.series.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Values;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.time.Clock;
import org.junit.jupiter.api.Test;

class GraphTest {
  private final Graph graph = new Graph(Clock.SYSTEM, Labels.of("site", "ams"), new WorkBudget(0));

  @Test
  void onlyAPatternThatCostsLittleIsTriedBeforeAnyBudgetIsCharged() {
    Node plain = nodeOf(SeriesSelector.of("x"));

    assertThat(nodeOf(ofSite("ams|fra.*"))).isSameAs(plain);
    assertThat(nodeOf(ofSite("(?:.*){190}Q|.*"))).isNotSameAs(plain);
  }

  @Test
  void expressionsShareOneCopyOfAValueAndEachRecentCopyIsCharged() {
    Node node = graph.nodesOf(Plan.of(new Constant(1))).get(0);
    node.update();
    Values first = node.sharedCopy(0);

    assertThat(node.sharedCopy(0)).isSameAs(first);
    assertThat(node.update()).isEqualTo(Values.CELLS);
    assertThat(node.sharedCopy(1)).isNotSameAs(first);
    assertThat(node.update()).isEqualTo(Values.CELLS);
    node.sharedCopy(2 * ResultLog.HORIZON_US);
    assertThat(node.update()).isEqualTo(-Values.CELLS);
  }

  private Node nodeOf(SeriesSelector selector) {
    return graph.nodesOf(Plan.of(selector)).get(0);
  }

  private static SeriesSelector ofSite(String pattern) {
    return SeriesSelector.of("x", new LabelMatcher("site", LabelMatcher.Kind.MATCHES, pattern));
  }
}
