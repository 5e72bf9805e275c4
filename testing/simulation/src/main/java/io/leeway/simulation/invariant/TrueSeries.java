package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.Page;
import io.leeway.simulation.truth.SeriesQuestion;
import io.leeway.simulation.truth.Truth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An answer about labelled series is true to its members' pages. Each interval holds the true
 * value, whoever is missing. A bounded answer has every group, is narrow enough, and has heard from
 * every member, none of which has a failed input for such series.
 */
final class TrueSeries {
  /** The truth here is worked out in floating point too, in another order. */
  private static final double ROUNDING = 1e-9;

  private final Truth truth;

  TrueSeries(Truth truth) {
    this.truth = truth;
  }

  void check(Answer answer, Query query, List<Roster> rosters) {
    SeriesQuestion question = truth.pages().questionOf(query.expression().toString());
    if (question == null) {
      return;
    }
    List<String> complaints = new ArrayList<>();
    for (Roster roster : rosters) {
      for (List<Page> pages : question.accounts(roster, truth.pages(), answer.timestampUs())) {
        Optional<String> complaint = complaints(answer, query, question, pages).findFirst();
        if (complaint.isEmpty()) {
          return;
        }
        complaints.add(complaint.get() + " where the truth is " + question.valueOver(pages));
      }
    }
    if (!complaints.isEmpty()) {
      throw new Violation(this, query + ": " + complaints + "\n  answer: " + answer);
    }
  }

  private Stream<String> complaints(
      Answer answer, Query query, SeriesQuestion question, List<Page> pages) {
    Map<Map<String, String>, Result> results = new HashMap<>();
    answer.groups().forEach(group -> results.put(group.labels(), group.result()));
    if (results.isEmpty()) {
      results.put(Map.of(), answer.result());
    }
    Map<Map<String, String>, Double> overAll = question.valueOver(pages);
    Map<List<String>, Map<Map<String, String>, Double>> byMissing = new HashMap<>();
    byMissing.put(List.of(), overAll);
    Map<Map<String, String>, Range> buckets = question.bucketsOver(pages);
    List<String> complaints = new ArrayList<>();
    results.forEach(
        (labels, result) -> {
          if (!holds(result, labels, overAll, Result::range, Ranked::range)) {
            complaints.add("the interval of " + labels + " misses");
          }
          if (result.status() == Status.BOUNDED && !isNarrow(result, query)) {
            complaints.add("the interval of " + labels + " is too wide");
          }
          if (!hasBucket(result, buckets.get(labels))) {
            complaints.add("the bucket of " + labels + " is not " + buckets.get(labels));
          }
          if (namesAllMissing(result)) {
            Map<Map<String, String>, Double> overReported =
                byMissing.computeIfAbsent(
                    result.missingSources(),
                    missing -> question.valueOver(without(pages, missing)));
            if (!holds(result, labels, overReported, Result::reported, Ranked::reported)) {
              complaints.add("the interval over those that reported of " + labels + " misses");
            }
          }
        });
    if (answer.status() == Status.BOUNDED) {
      if (!query.expression().isRanking() && !results.keySet().containsAll(overAll.keySet())) {
        complaints.add("a group is left out");
      }
      pages.stream()
          .filter(
              page ->
                  (!page.readable() && !question.valueOver(List.of(page)).isEmpty())
                      || !truth.hearing().heardSince(page.server(), answer.timestampUs()))
          .forEach(page -> complaints.add("it vouches for " + page.server()));
    }
    if (answer.reason() == Reason.NO_SERIES && answer.missing() == 0 && !overAll.isEmpty()) {
      complaints.add("it denies that there are such series");
    }
    return complaints.stream();
  }

  /** Only a result that is not bounded may leave its bucket out. */
  private static boolean hasBucket(Result result, @Nullable Range actual) {
    Range claimed = result.bucket();
    return actual == null
        || (claimed == null
            ? result.status() != Status.BOUNDED
            : claimed.hull(actual).equals(claimed));
  }

  private static List<Page> without(List<Page> pages, List<String> servers) {
    return pages.stream().filter(page -> !servers.contains(page.server())).toList();
  }

  private static boolean namesAllMissing(Result result) {
    return result.missingSources().size() == result.missing();
  }

  private static boolean holds(
      Result result,
      Map<String, String> labels,
      Map<Map<String, String>, Double> values,
      Function<Result, @Nullable Range> ofResult,
      Function<Ranked, @Nullable Range> ofLeader) {
    if (result.ranking().isEmpty()) {
      return holds(ofResult.apply(result), values.get(labels));
    }
    Double kth =
        values.values().stream()
            .sorted(Comparator.reverseOrder())
            .limit(SeriesQuestion.K)
            .reduce((higher, lower) -> lower)
            .orElse(null);
    return holds(ofResult.apply(result), kth)
        && result.ranking().stream()
            .allMatch(leader -> holds(ofLeader.apply(leader), valueOf(leader, values)));
  }

  /** A server's own labels may be shown beside those that name its series. */
  private static @Nullable Double valueOf(Ranked leader, Map<Map<String, String>, Double> values) {
    return values.entrySet().stream()
        .filter(group -> leader.labels().entrySet().containsAll(group.getKey().entrySet()))
        .map(Map.Entry::getValue)
        .findAny()
        .orElse(null);
  }

  /** Where there is no value, only a count may be given, as zero. */
  private static boolean holds(@Nullable Range range, @Nullable Double value) {
    double actual = value == null ? 0 : value;
    double slack = ROUNDING * Math.abs(actual);
    return range == null || (range.lo() <= actual + slack && actual - slack <= range.hi());
  }

  private static boolean isNarrow(Result result, Query query) {
    return Stream.concat(
            Stream.ofNullable(result.range()), result.ranking().stream().map(Ranked::range))
        .allMatch(range -> range.hi() - range.lo() <= Width.allowed(query.bound(), range));
  }
}
