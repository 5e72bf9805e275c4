package io.leeway.workload.judge;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Expression;
import io.leeway.workload.Fault;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Works out {@link Figures.WhileMissing}. */
final class AbsenceFigures {
  /** A sum over at least this share of the fleet is a large one. */
  private static final double LARGE_SHARE = 0.04;

  /** How long after its silence a source may take to count again. */
  private static final long RETURN_US = 2_500_000;

  private record Absence(String source, long instantUs) {}

  private AbsenceFigures() {}

  static Figures.WhileMissing of(History history) {
    Collection<QueryHistory> queries = history.queries.values();
    List<QueryHistory> largeSums =
        queries.stream()
            .filter(
                query -> query.question instanceof Expression it && it.aggregate() == Aggregate.SUM)
            .filter(query -> query.members.length >= LARGE_SHARE * history.workload.fleet().size())
            .toList();
    Span measured = history.measured();
    return new Figures.WhileMissing(
        HeldAnswers.share(Quality.IN_BOUND, queries, query -> List.of(measured)),
        HeldAnswers.share(Quality.USABLE, queries, query -> List.of(measured)),
        HeldAnswers.share(Quality.IN_BOUND, largeSums, query -> List.of(measured)),
        boundedShareUnaffected(queries, measured),
        missingWithoutCause(history));
  }

  static @Nullable Double boundedShareUnaffected(Collection<QueryHistory> queries, Span measured) {
    return HeldAnswers.share(
        Quality.BOUNDED,
        queries,
        query ->
            measured.without(
                query.silences.stream().map(fault -> withReturn(fault, query)).toList()));
  }

  /** Of the sources that were named as missing at each instant, the share that was not silenced. */
  private static @Nullable Double missingWithoutCause(History history) {
    Map<Absence, Boolean> hasCause = new HashMap<>();
    for (QueryHistory query : history.queries.values()) {
      for (ReceivedAnswer answer :
          query.answers().filter(a -> history.measured().holds(a.receivedUs())).toList()) {
        for (String id : answer.missing()) {
          hasCause.computeIfAbsent(
              new Absence(id, answer.timestampUs()),
              absence -> wasSilenced(query, history.indexOf(id), answer));
        }
      }
    }
    long withoutCause = hasCause.values().stream().filter(cause -> !cause).count();
    return hasCause.isEmpty() ? null : (double) withoutCause / hasCause.size();
  }

  private static boolean wasSilenced(QueryHistory query, int source, ReceivedAnswer answer) {
    return source >= 0
        && query.silences.stream()
            .filter(fault -> fault.sources().get(source))
            .map(fault -> withReturn(fault, query))
            .anyMatch(
                span ->
                    span.fromUs() <= answer.receivedUs() && answer.timestampUs() <= span.untilUs());
  }

  /** An agent that has restarted must also fill the query's window again. */
  private static Span withReturn(RecordedFault fault, QueryHistory query) {
    long refillUs = fault.kind() == Fault.Kind.RESTART_SOURCES ? query.question.windowUs() : 0;
    return new Span(fault.span().fromUs(), fault.span().untilUs() + RETURN_US + refillUs);
  }
}
