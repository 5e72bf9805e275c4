package io.leeway.agent;

import io.leeway.agent.History.Hull;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.graph.GaugeValues;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.time.Clock;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the expressions that read only the present values of gauges, over the values that those
 * held at a report's instant. A query such as {@code max(load)} then means the same whether it was
 * read as one of gauges or of series, where a sample would miss any value that was set after it.
 */
final class GaugesAtInstant implements GaugeValues {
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

  /** Whether this class evaluates the expression. It cannot look back, or tell the time. */
  boolean evaluates(ServerExpression expression) {
    return !gauges.isEmpty()
        && readsOnlyPresentGauges(expression)
        && !expression.metrics().isEmpty();
  }

  /** Takes all the source's expressions, and keeps those that it evaluates. */
  void setExpressions(
      Collection<ServerExpression> expressions, Collection<ServerExpression> questions) {
    store.setExpressions(evaluatedAmong(expressions), evaluatedAmong(questions));
  }

  void addExpressions(
      Collection<ServerExpression> expressions, Collection<ServerExpression> questions) {
    if (!gauges.isEmpty()) {
      store.addExpressions(evaluatedAmong(expressions), evaluatedAmong(questions));
    }
  }

  void charge(ServerExpression expression, int token) {
    store.charge(expression, token);
  }

  private List<ServerExpression> evaluatedAmong(Collection<ServerExpression> some) {
    return some.stream().filter(this::evaluates).toList();
  }

  /** Evaluates them all for an instant between two readings of the monotonic clock. */
  void evaluate(long fromUs, long untilUs) {
    if (!store.hasExpressions()) {
      return;
    }
    Map<String, Family> metrics = new HashMap<>();
    config.gauges().forEach(gauge -> metrics.put(gauge, between(gauge, fromUs, untilUs)));
    clock.nowUs += StepClock.STEP_US;
    feed.publish(new Scrape(metrics), clock.nowUs);
  }

  /** A gauge that a reload has removed is unknown. */
  @Override
  public Family between(String gauge, long fromUs, long untilUs) {
    int index = config.gauges().indexOf(gauge);
    Hull hull =
        index < 0 ? null : gauges.get(index).history().between(fromUs, untilUs, config.maxAgeUs());
    return hull == null
        ? Family.unknown(Unknown.INPUT_FAILED)
        : Family.within(Gauge.valueOf(hull.lo()), Gauge.valueOf(hull.hi()));
  }

  /** Adds the result of the last evaluation to a row, or returns why it is unknown. */
  @Nullable Unknown read(ServerExpression expression, Rows into) {
    return store.readerOf(expression).read(clock.nowUs + 1, clock.nowUs + 1, into);
  }

  /** It is asked of every expression, so it stops at the first part that fails. */
  private boolean readsOnlyPresentGauges(ServerExpression part) {
    if (dependsOnTime(part)) {
      return false;
    }
    for (ServerExpression operand : part.operands()) {
      if (!readsOnlyPresentGauges(operand)) {
        return false;
      }
    }
    return !(part instanceof SeriesSelector selector)
        || config.gauges().contains(selector.metric());
  }

  private static boolean dependsOnTime(ServerExpression part) {
    return part instanceof WindowCall
        || (part instanceof SeriesSelector selector && !selector.offset().isZero())
        || (part instanceof Call call && call.function() == Call.Function.TIME);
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
