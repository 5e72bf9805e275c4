package io.leeway.workload.judge;

import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.series.SeriesQuestion;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The figures that only a workload of series has. A query whose histogram's buckets are too wide
 * for its bound cannot be bounded by anybody, so those are counted apart from all the others.
 *
 * @param boundedShare of the others
 * @param boundedShareUnaffected the same, while none of their members was silenced
 * @param reasons how many of the others' answers were not bounded, for each reason
 * @param reasonsWithBucketsTooWide the same for those apart
 * @param newQueries of the others, those that were put after the warm-up
 */
public record SeriesFigures(
    long histogramQueries,
    int withBucketsTooWide,
    @Nullable Double boundedShare,
    @Nullable Double boundedShareUnaffected,
    SortedMap<String, Double> boundedShareByKind,
    SortedMap<String, Long> reasons,
    SortedMap<String, Long> reasonsWithBucketsTooWide,
    long newQueries,
    long newQueriesNeverBounded) {

  static SeriesFigures of(History history, Set<QueryHistory> tooWide) {
    Collection<QueryHistory> all = history.queries.values();
    List<QueryHistory> others = all.stream().filter(query -> !tooWide.contains(query)).toList();
    List<Span> measured = List.of(history.measured());
    Map<String, List<QueryHistory>> byKind =
        others.stream()
            .collect(Collectors.groupingBy(it -> it.question.getClass().getSimpleName()));
    SortedMap<String, Double> shares = new TreeMap<>();
    byKind.forEach(
        (kind, some) ->
            shares.compute(kind, (k, none) -> HeldAnswers.boundedShare(some, measured)));
    List<QueryHistory> late =
        others.stream().filter(query -> query.puts.get(0).operation().step() > 0).toList();
    return new SeriesFigures(
        all.stream().filter(query -> query.question instanceof SeriesQuestion.Latency).count(),
        tooWide.size(),
        HeldAnswers.boundedShare(others, measured),
        AbsenceFigures.boundedShareUnaffected(others, history.measured()),
        shares,
        reasons(others, history.measured()),
        reasons(tooWide, history.measured()),
        late.size(),
        late.stream().filter(query -> query.answers().noneMatch(ReceivedAnswer::bounded)).count());
  }

  private static SortedMap<String, Long> reasons(Collection<QueryHistory> queries, Span measured) {
    SortedMap<String, Long> counts = new TreeMap<>();
    for (QueryHistory query : queries) {
      Span owed = measured.within(new Span(HeldAnswers.settledUs(query), Span.NEVER));
      for (ReceivedAnswer answer : query.answers().toList()) {
        AnswerDetails details = answer.row().details();
        if (details != null && details.reason() != null && owed.holds(answer.receivedUs())) {
          counts.merge(details.reason(), 1L, Long::sum);
        }
      }
    }
    return counts;
  }
}
