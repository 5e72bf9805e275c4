package io.leeway.daemon.fuzz;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A server whose agent has faults, and the record of its series in true time, seen or not. */
final class TroubledServer {
  enum Input {
    PAGE,
    GAUGES,
    PUSHED
  }

  /** What the series were at a time. The read that began then took so many further seconds. */
  record Moment(long atUs, int slowS, int level, long total) {}

  static final long SECOND_US = 1_000_000;

  final List<Moment> truth = new ArrayList<>();

  /** Those that were read or pushed. A rate takes one step from each to the next. */
  final List<Moment> sampled = new ArrayList<>();

  long trueUs;

  private final Random random;
  private final Input input;
  private final List<ServerExpression> expressions;
  private SeriesProbe agent = new SeriesProbe();
  private Feed feed;
  private long total;

  TroubledServer(Random random, Input input, List<ServerExpression> expressions) {
    this.random = random;
    this.input = input;
    this.expressions = expressions;
    feed = newFeed();
  }

  /** Has a fault now and then, and reads the input. */
  void step() {
    int seconds = 1 + random.nextInt(random.nextBoolean() ? 4 : 25);
    switch (random.nextInt(2_500)) {
      case 0 -> restartAfter(seconds, next -> next.store.restoreNotes(agent.store.saveNotes()));
      case 1 -> {
        List<byte[]> saved = agent.store.save();
        restartAfter(seconds, next -> next.store.restore(saved));
      }
      case 2 -> replaceTheInputAfter(seconds);
      case 3 -> sleep(seconds);
      case 4 -> agent.store.relabel(Map.of("rack", "r" + seconds));
      case 5, 6, 7, 8, 9, 10, 11, 12 -> fail(seconds);
      default -> {}
    }
    read(input == Input.PAGE && random.nextInt(200) == 0 ? 1 + random.nextInt(4) : 0);
  }

  /** Returns what the agent would report, or null if that is unknown. */
  @Nullable ExpressionReading reportOf(ServerExpression expression) {
    ExpressionReading reading =
        agent
            .store
            .allowingForSlips(expression, agent.store.readerOf(expression))
            .between(agent.nowUs + 1, agent.nowUs + 1);
    return reading.reason() == null ? reading : null;
  }

  private void read(int slowS) {
    Moment moment = live(slowS);
    sampled.add(moment);
    long beganAtUs = agent.nowUs;
    pass(slowS);
    Scrape.Builder scrape = feed.newScrape().add("level", Labels.NONE, moment.level());
    scrape.add("count", Labels.NONE, (double) total).add("alone", Labels.NONE, (double) total);
    feed.publishRead(scrape.build(), beganAtUs, slowS == 0 ? 0 : slowS * SECOND_US + 1);
    agent
        .store
        .slips()
        .onTime(new TimeFix(agent.nowUs, new TimeInterval(trueUs, trueUs)), List.of());
  }

  /** A page or a gauge that fails has no samples, but what is pushed meanwhile is lost. */
  private void fail(int seconds) {
    for (int second = 0; second < seconds; second++) {
      if (input == Input.PUSHED) {
        sampled.add(live(0));
        feed.forgetHistory();
      } else if (input == Input.PAGE && seconds % 2 == 0) {
        pass(1);
        feed.fail();
      } else {
        withhold();
      }
    }
  }

  private void withhold() {
    pass(1);
    Scrape.Builder scrape = feed.newScrape().withhold("level").withhold("count").withhold("alone");
    feed.publish(scrape.build(), agent.nowUs);
  }

  private void sleep(int seconds) {
    liveUnseen(seconds);
    agent.nowUs -= seconds * SECOND_US;
  }

  private void replaceTheInputAfter(int seconds) {
    feed.close();
    liveUnseen(seconds);
    feed = newFeed();
  }

  private void restartAfter(int seconds, Consumer<SeriesProbe> restore) {
    liveUnseen(seconds);
    SeriesProbe next = new SeriesProbe();
    next.nowUs = agent.nowUs;
    restore.accept(next);
    agent = next;
    feed = newFeed();
    if (input != Input.PUSHED && random.nextBoolean()) {
      withhold();
    }
  }

  private Feed newFeed() {
    FeedConfig config = FeedConfig.of(Duration.ofSeconds(2));
    Feed next =
        input == Input.GAUGES ? agent.store.addFeedOfGauges(config) : agent.store.addFeed(config);
    next.readEvery(Duration.ofSeconds(1));
    if (input != Input.PUSHED) {
      next.outlastRestartsAs("input");
    }
    agent.store.setExpressions(expressions);
    return next;
  }

  private void liveUnseen(int seconds) {
    for (int second = 0; second < seconds; second++) {
      live(0);
    }
  }

  private Moment live(int slowS) {
    pass(1);
    int level = random.nextInt(random.nextInt(20) == 0 ? 10_000 : 4);
    total += random.nextInt(100);
    Moment moment = new Moment(trueUs, slowS, level, total);
    truth.add(moment);
    return moment;
  }

  private void pass(int seconds) {
    trueUs += seconds * SECOND_US;
    agent.nowUs += seconds * SECOND_US;
  }
}
