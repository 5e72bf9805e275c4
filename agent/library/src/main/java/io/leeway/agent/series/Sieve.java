package io.leeway.agent.series;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.expression.Unknown;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what each selector finds in a metric that is too large to be held whole. Each selector
 * stands or falls alone, so one that takes too much costs no other its series.
 */
final class Sieve {
  /** The selectors of one metric share so many steps in a scrape, and each has at least a part. */
  private static final long STEPS = 50_000_000;

  private static final int MOST_PARTS = 50;

  /** One selector, and what it has found. */
  private final class Share {
    final SeriesTests tests;
    final boolean isStanding;
    final List<Predicate<String>> passes = new ArrayList<>();
    Gathered found = new Gathered(false);
    @Nullable Unknown problem;
    long steps;

    Share(SeriesTests tests, boolean isStanding) {
      this.tests = tests;
      this.isStanding = isStanding;
      tests.matchers().forEach(test -> passes.add(test.compile(count -> steps += count)));
    }

    void offer(Labels labels, double value) {
      if (problem != null) {
        return;
      } else if (++steps > stepsOfEach) {
        giveUp(Unknown.TOO_MUCH_WORK);
      } else if (!selects(labels)) {
        return;
      } else if (!labels.areWellFormed()) {
        giveUp(Unknown.MALFORMED);
      } else if (labels.areTooLong()) {
        giveUp(Unknown.KEY_TOO_LARGE);
      } else {
        found.add(labels, value);
        bytes += labels.bytes();
        tookLast.add(this);
      }
    }

    private boolean selects(Labels own) {
      Labels normal = own.withNormalNumbers();
      Labels labels = tests.origin().size() == 0 ? normal : normal.from(tests.origin());
      for (int i = 0; i < passes.size(); i++) {
        if (!passes.get(i).test(labels.get(tests.matchers().get(i).label()))) {
          return false;
        }
      }
      return true;
    }

    void giveUp(Unknown reason) {
      problem = reason;
      bytes -= found.bytes;
      found = new Gathered(false);
      tookLast.remove(this);
    }
  }

  private final List<Share> shares = new ArrayList<>();

  /** A share that requires a value of a label is offered only the series that have it. */
  private final Map<String, Map<String, List<Share>>> byRequiredValue = new HashMap<>();

  private final List<Share> offeredAll = new ArrayList<>();
  private final List<Share> tookLast = new ArrayList<>();
  private final long stepsOfEach;
  private long bytes;

  /**
   * Goes on from the series that have been gathered so far.
   *
   * @param selectors whether a standing query needs each
   */
  Sieve(Map<SeriesTests, Boolean> selectors, Gathered whole) {
    this.stepsOfEach = STEPS / Math.max(1, Math.min(MOST_PARTS, selectors.size()));
    selectors.forEach((tests, isStanding) -> index(new Share(tests, isStanding)));
    for (int i = 0; i < whole.series.size(); i++) {
      add(whole.series.get(i), whole.values[i]);
      Long stampUs = whole.stampsUs.get(i);
      if (stampUs != null) {
        stampLast(stampUs);
      }
    }
  }

  void add(Labels labels, double value) {
    tookLast.clear();
    for (Share share : offeredAll) {
      share.offer(labels, value);
    }
    for (Map.Entry<String, Map<String, List<Share>>> label : byRequiredValue.entrySet()) {
      for (Share share : label.getValue().getOrDefault(labels.get(label.getKey()), List.of())) {
        share.offer(labels, value);
      }
    }
  }

  void stampLast(long sampledAtUs) {
    tookLast.forEach(share -> share.found.stampLast(sampledAtUs));
  }

  boolean holdsLast() {
    return !tookLast.isEmpty();
  }

  /** Returns the memory that its series take, counted once for each selector. */
  long bytes() {
    return bytes;
  }

  boolean holdsAnyForQuestions() {
    return shares.stream().anyMatch(share -> !share.isStanding && share.found.bytes > 0);
  }

  /** Gives up the selector that holds most, among those of questions if they hold any. */
  void giveUpLargest() {
    Collections.max(
            shares,
            Comparator.comparing((Share it) -> !it.isStanding && it.found.bytes > 0)
                .thenComparingLong(it -> it.found.bytes))
        .giveUp(Unknown.TOO_MANY_SERIES);
  }

  Map<SeriesTests, Family> toFamilies() {
    Map<SeriesTests, Family> families = new HashMap<>();
    shares.forEach(
        it ->
            families.put(
                it.tests, it.problem == null ? it.found.toFamily() : Family.unknown(it.problem)));
    return families;
  }

  private void index(Share share) {
    shares.add(share);
    share.tests.matchers().stream()
        .filter(test -> test.kind() == LabelMatcher.Kind.EQUAL && share.tests.origin().size() == 0)
        .filter(test -> !NumericLabels.NAMES.contains(test.label()))
        .findFirst()
        .map(
            test ->
                byRequiredValue
                    .computeIfAbsent(test.label(), first -> new HashMap<>())
                    .computeIfAbsent(test.value(), first -> new ArrayList<>()))
        .orElse(offeredAll)
        .add(share);
  }
}
