package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A server's labels change while a window over its series is full. */
class RelabellingTest extends StoreFixture {
  private static final ServerExpression LOWEST = over(WindowCall.Function.MIN_OVER_TIME, 10);

  @Test
  void aKeyHasTheServersLabelsThatItsExpressionDoesNotAlwaysKeep() {
    ServerExpression set = new LabelReplace(X, "env", "prod", "env", ".*");
    ServerExpression either = new Binary(Operator.OR, X, sum(Y, "site"), Matching.DEFAULT);
    store.relabel(Map.of("env", "prod", "site", "ams"));
    want(X, set, either);
    scrape("x 9");

    assertThat(valueOf(X).key()).isEqualTo(Key.NONE);
    assertThat(valueOf(set).key()).isEqualTo(new Key(List.of("env", "prod")));
    assertThat(valueOf(either).key()).isEqualTo(new Key(List.of("env", "prod")));
  }

  @Test
  void aWindowKeepsItsSamplesUnderTheNewLabels() {
    ServerExpression byPool = sum(LOWEST, "pool");
    store.relabel(Map.of("pool", "old"));
    want(byPool);
    fill("x disk a 9", "x disk b 20");
    scrape("x disk a 3");

    store.relabel(Map.of("pool", "new", "rack", "7"));
    scrape("x disk a 9");

    assertThat(valueOf(byPool)).isEqualTo(KeyedValue.of(new Key(List.of("new")), 23, 23));
  }

  @Test
  void aWindowIsFilledAgainIfTheNewLabelsSelectOtherSeries() {
    SeriesSelector notTest =
        SeriesSelector.of("x", new LabelMatcher("env", LabelMatcher.Kind.NOT_EQUAL, "test"));
    ServerExpression lowest =
        sum(WindowCall.of(WindowCall.Function.MIN_OVER_TIME, notTest, Duration.ofSeconds(10)));
    store.relabel(Map.of());
    want(lowest);
    fill("x env test 5", "x env prod 7");
    assertIsCloseTo(lowest, 7, 0);

    store.relabel(Map.of("env", "prod"));
    scrape("x env test 5", "x env prod 7");

    assertIsCloseTo(lowest, 12, 0);
  }

  @Test
  void aSeriesGetsItsOwnLabelBackWhenTheServerLosesOneOfThatName() {
    ServerExpression byEnv = sum(LOWEST, "env");
    store.relabel(Map.of("env", "prod"));
    want(byEnv);
    fill("x env test 5");

    store.relabel(Map.of());
    scrape("x env test 5");

    assertThat(valueOf(byEnv)).isEqualTo(KeyedValue.of(new Key(List.of("test")), 5, 5));
  }

  @Test
  void anAddedExpressionIsFilledFromTheRecordingBeforeTheNextReading() {
    ServerExpression highest = sum(over(WindowCall.Function.MAX_OVER_TIME, 10));
    want(sum(LOWEST));
    fill("x 9");
    store.relabel(Map.of("pool", "new"));
    scrape("x 3");
    store.addExpressions(List.of(highest));

    assertThat(store.tryToEvaluateAdded()).isTrue();

    assertIsCloseTo(highest, 9, 0);
    assertIsCloseTo(sum(LOWEST), 3, 0);
  }

  @Test
  void anAddedExpressionWaitsForTheNextReadingIfTheOthersDo() {
    want(LOWEST);
    fill("x 9");
    store.relabel(Map.of("pool", "new"));
    store.addExpressions(List.of(X));

    assertThat(store.tryToEvaluateAdded()).isTrue();

    assertThat(List.of(LOWEST, X))
        .allMatch(it -> store.read(it, nowUs + 1, nowUs + 1).values().isEmpty());
  }

  private void fill(String... lines) {
    for (int second = 0; second < 12; second++) {
      scrape(lines);
    }
  }
}
