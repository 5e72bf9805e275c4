package io.leeway.agent;

import io.leeway.agent.History.Hull;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.time.Clock;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the expressions that only aggregate a gauge, over the values that it held at a report's
 * instant. A query such as {@code max(load)} then means the same whether it was read as one of
 * gauges or of series, where a sample would miss any value that was set after it.
 */
final class GaugesAtInstant {
  private static final Set<Operator> ORDERINGS =
      Set.of(Operator.LESS, Operator.LESS_OR_EQUAL, Operator.GREATER, Operator.GREATER_OR_EQUAL);

  private final SourceConfig config;
  private final List<Gauge> gauges;
  private final StepClock clock = new StepClock();
  private final SeriesStore store;
  private final Feed feed;

  GaugesAtInstant(SourceConfig config, List<Gauge> gauges) {
    this.config = config;
    this.gauges = gauges;
    this.store = new SeriesStore(clock, config.id(), config.labels());
    this.feed = store.addFeedOfGauges(FeedConfig.of(InstrumentSampler.MAX_AGE));
  }

  /**
   * The gauge of an expression that this class evaluates, or null for any other. Such an expression
   * is monotone, so the least and the greatest of the gauge's values bound it.
   */
  @Nullable String gaugeOf(ServerExpression expression) {
    if (expression instanceof Aggregation aggregation) {
      return gaugeOf(aggregation.operand());
    } else if (expression instanceof Binary test
        && ORDERINGS.contains(test.operator())
        && test.left() instanceof SeriesSelector
        && test.right() instanceof Constant) {
      return gaugeOf(test.left());
    }
    return expression instanceof SeriesSelector selector
            && selector.offset().isZero()
            && config.gauges().contains(selector.metric())
        ? selector.metric()
        : null;
  }

  /** Takes all the source's expressions, and keeps those that have a {@link #gaugeOf gauge}. */
  void setExpressions(Collection<ServerExpression> expressions) {
    store.setExpressions(expressions.stream().filter(one -> gaugeOf(one) != null).toList());
  }

  /** Evaluates them all for an instant between two readings of the monotonic clock. */
  void evaluate(long fromUs, long untilUs) {
    if (!store.hasExpressions()) {
      return;
    }
    Map<String, @Nullable Hull> hulls = new HashMap<>();
    for (int i = 0; i < gauges.size(); i++) {
      hulls.put(
          config.gauges().get(i),
          gauges.get(i).history().between(fromUs, untilUs, config.maxAgeUs()));
    }
    publish(hulls, Hull::lo);
    publish(hulls, Hull::hi);
  }

  /** The hull of the two results of the last evaluation. */
  ExpressionReading read(ServerExpression expression) {
    return store.read(expression, clock.nowUs, clock.nowUs);
  }

  private void publish(Map<String, @Nullable Hull> hulls, ToDoubleFunction<Hull> end) {
    Scrape.Builder scrape = new Scrape.Builder(feed::wants);
    hulls.forEach(
        (name, hull) -> {
          if (hull == null) {
            scrape.unknown(name, Unknown.INPUT_FAILED);
          } else {
            scrape.add(name, Labels.NONE, end.applyAsDouble(hull));
          }
        });
    clock.nowUs += StepClock.STEP_US;
    feed.publish(scrape.build(), clock.nowUs);
  }

  /** The store's own time, which passes only when something is published. */
  private static final class StepClock implements Clock {
    static final long STEP_US = 1_000_000;

    long nowUs;

    @Override
    public long monotonicUs() {
      return nowUs;
    }

    @Override
    public long wallUs() {
      return nowUs;
    }
  }
}
