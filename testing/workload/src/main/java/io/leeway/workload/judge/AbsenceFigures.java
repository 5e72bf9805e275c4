package io.leeway.workload.judge;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Expression;
import io.leeway.workload.Fault;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Works out {@link Figures.WhileMissing}. */
final class AbsenceFigures {
  /** A sum over at least this share of the fleet is a large one. */
  private static final double LARGE_SHARE = 0.04;

  /** How long after its silence a source may take to count again. */
  private static final long RETURN_US = 2_500_000;

  private static final int WORST_SECONDS = 10;

  private record Absence(String source, long instantUs) {}

  private record Windowed(Cohort members, long windowUs) {}

  private AbsenceFigures() {}

  static Figures.WhileMissing of(History history, List<Span> calm) {
    Collection<QueryHistory> queries = history.queries.values();
    List<QueryHistory> largeSums =
        queries.stream()
            .filter(
                query -> query.question instanceof Expression it && it.aggregate() == Aggregate.SUM)
            .filter(
                query ->
                    query.members.sources(run -> run.run() == 0).count()
                        >= LARGE_SHARE * history.workload.fleet().size())
            .toList();
    List<QueryHistory> fleetWide =
        queries.stream().filter(query -> query.question.selector().where().isEmpty()).toList();
    Span measured = history.measured();
    TimeShares usable = new TimeShares(measured);
    SortedMap<String, Double> usableByKind = new TreeMap<>();
    queries.stream()
        .collect(Collectors.groupingBy(query -> query.question.kind()))
        .forEach(
            (kind, some) -> {
              TimeShares own = bySecond(Quality.USABLE, some, measured);
              usable.add(own);
              usableByKind.compute(kind, (same, none) -> own.whole());
            });
    return new Figures.WhileMissing(
        HeldAnswers.share(Quality.IN_BOUND, queries, query -> List.of(measured)),
        usable.whole(),
        usableShare(queries, calm),
        usableShare(fleetWide, calm),
        usableByKind,
        usable.worst(WORST_SECONDS),
        bySecond(Quality.USABLE_WHERE_REPORTED, queries, measured).whole(),
        HeldAnswers.share(Quality.IN_BOUND, largeSums, query -> List.of(measured)),
        boundedShareUnaffected(queries, measured),
        missingWithoutCause(history));
  }

  static @Nullable Double boundedShareUnaffected(Collection<QueryHistory> queries, Span measured) {
    Map<Windowed, List<Span>> settled = new HashMap<>();
    return HeldAnswers.share(
        Quality.BOUNDED,
        queries,
        query -> {
          List<Span> silences =
              query.silences.stream().map(fault -> withReturn(fault, query)).toList();
          return settled
              .computeIfAbsent(
                  new Windowed(query.members, query.question.windowUs()),
                  first -> measured.without(unsettled(query)))
              .stream()
              .flatMap(span -> span.without(silences).stream())
              .toList();
        });
  }

  static @Nullable Double usableShare(Collection<QueryHistory> queries, List<Span> windows) {
    return TimeShares.together(
        windows.stream().map(window -> bySecond(Quality.USABLE, queries, window)).toList());
  }

  private static TimeShares bySecond(
      Quality quality, Collection<QueryHistory> queries, Span window) {
    TimeShares all = new TimeShares(window);
    queries.forEach(query -> all.add(HeldAnswers.bySecond(quality, query, window)));
    return all;
  }

  /**
   * Of the sources that were named as missing at each instant, the share that was neither silenced
   * nor changing.
   */
  private static @Nullable Double missingWithoutCause(History history) {
    Map<Absence, Boolean> hasCause = new HashMap<>();
    for (QueryHistory query : history.queries.values()) {
      for (ReceivedAnswer answer :
          query.answers().filter(a -> history.measured().holds(a.receivedUs())).toList()) {
        for (String id : answer.missing()) {
          int source = history.membership.indexOf(id);
          hasCause.merge(
              new Absence(id, answer.timestampUs()),
              wasSilenced(query, source, answer) || wasChanging(query, source, answer),
              Boolean::logicalOr);
        }
      }
    }
    long withoutCause = hasCause.values().stream().filter(cause -> !cause).count();
    return hasCause.isEmpty() ? null : (double) withoutCause / hasCause.size();
  }

  private static boolean wasChanging(QueryHistory query, int source, ReceivedAnswer answer) {
    Span span = new Span(answer.timestampUs(), answer.receivedUs());
    return query.members.changing.getOrDefault(source, List.of()).stream()
        .flatMap(run -> unsettled(run, query).stream())
        .anyMatch(time -> time.within(span).lengthUs() > 0);
  }

  /**
   * A run is settled once it is ready and has filled the query's window, and until it stops or is
   * ended.
   */
  private static List<Span> unsettled(Tenure run, QueryHistory query) {
    Span settled =
        new Span(
            run.readyUs() + RETURN_US + query.question.windowUs(),
            Math.min(run.listed().untilUs(), run.crashed().fromUs()));
    return run.possible().without(settled.lengthUs() == 0 ? List.of() : List.of(settled));
  }

  private static List<Span> unsettled(QueryHistory query) {
    return query.members.tenures().flatMap(run -> unsettled(run, query).stream()).toList();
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
