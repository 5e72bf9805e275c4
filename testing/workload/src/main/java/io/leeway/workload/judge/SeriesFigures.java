package io.leeway.workload.judge;

import io.leeway.workload.record.AnswerDetails;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The figures that only a workload of series has.
 *
 * @param boundedShareUnaffected the bounded share while none of a query's members was silenced
 * @param reasons how many answers were not bounded, for each reason
 * @param newQueries how many queries were put after the warm-up
 */
public record SeriesFigures(
    @Nullable Double boundedShare,
    @Nullable Double boundedShareUnaffected,
    SortedMap<String, Double> boundedShareByKind,
    SortedMap<String, Long> reasons,
    long newQueries,
    long newQueriesNeverBounded) {

  static SeriesFigures of(History history) {
    List<QueryHistory> all = List.copyOf(history.queries.values());
    List<Span> measured = List.of(history.measured());
    Map<String, List<QueryHistory>> byKind =
        all.stream().collect(Collectors.groupingBy(it -> it.question.kind()));
    SortedMap<String, Double> shares = new TreeMap<>();
    byKind.forEach(
        (kind, some) ->
            shares.compute(kind, (k, none) -> HeldAnswers.boundedShare(some, measured)));
    List<QueryHistory> late =
        all.stream().filter(query -> query.puts.get(0).operation().step() > 0).toList();
    return new SeriesFigures(
        HeldAnswers.boundedShare(all, measured),
        AbsenceFigures.boundedShareUnaffected(all, history.measured()),
        shares,
        reasons(all, history.measured()),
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
