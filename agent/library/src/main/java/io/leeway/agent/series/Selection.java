package io.leeway.agent.series;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What a leaf takes from each feed, and what it does with it.
 *
 * @param expression the selector itself, or a function of its window
 */
record Selection(ServerExpression expression, SeriesSelector selector, Labels server) {
  String metric() {
    return selector.metric();
  }

  /** False if the feed's labels or the server's rule out every series that it could have. */
  boolean mayFindAnyIn(FeedConfig feed) {
    if (!feed.mayHave().test(metric())) {
      return false;
    }
    Labels fixed = feed.labels().from(server);
    return selector.matchers().stream()
        .filter(matcher -> !fixed.get(matcher.label()).isEmpty())
        .allMatch(matcher -> matcher.compile().test(fixed.get(matcher.label())));
  }

  /** The labels of the series that match, each with its index among those offered. */
  Map<Labels, Integer> select(List<Labels> offered, FeedConfig feed) {
    Predicate<Labels> matches = labels -> true;
    for (LabelMatcher matcher : selector.matchers()) {
      Predicate<String> test = matcher.compile();
      Map<String, Boolean> outcomes = new HashMap<>();
      matches =
          matches.and(it -> outcomes.computeIfAbsent(it.get(matcher.label(), server), test::test));
    }
    Map<Labels, Integer> selected = new LinkedHashMap<>();
    for (int i = 0; i < offered.size(); i++) {
      Labels labels = offered.get(i).from(feed.labels()).apartFrom(server);
      if (matches.test(labels)) {
        selected.putIfAbsent(labels, i);
      }
    }
    return selected;
  }

  /** The window and then the offset, as far as there are any, with nothing in them yet. */
  Stage[] newStages(FeedConfig feed) {
    List<Stage> stages = new ArrayList<>();
    if (expression instanceof WindowCall call) {
      stages.add(Windows.stageOf(call, feed.newCounters()));
    }
    if (!selector.offset().isZero()) {
      stages.add(new Delay(MICROSECONDS.convert(selector.offset())));
    }
    return stages.toArray(Stage[]::new);
  }

  /** How far back it looks. */
  long reachUs() {
    long windowUs = expression instanceof WindowCall call ? MICROSECONDS.convert(call.window()) : 0;
    return windowUs + MICROSECONDS.convert(selector.offset());
  }
}
