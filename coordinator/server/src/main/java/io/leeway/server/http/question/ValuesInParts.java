package io.leeway.server.http.question;

import io.leeway.coordinator.answer.Answer;
import io.leeway.model.query.Matcher;
import io.leeway.protocol.expression.NameSeries;
import io.leeway.protocol.expression.Texts;
import io.vertx.core.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Asks for the values of one label among some series. If a server has more than one report holds,
 * they are asked for a quarter at a time, and a quarter may be divided again.
 */
final class ValuesInParts {
  private static final int WAYS = 4;

  private final String label;
  private final String series;
  private final Function<String, Future<Answer>> asker;

  /** Once the smallest part has been over a limit, no further question is worth its time. */
  private boolean isHopeless;

  ValuesInParts(String label, String series, Function<String, Future<Answer>> asker) {
    this.label = label;
    this.series = series.strip();
    this.asker = asker;
  }

  Future<Words> ask() {
    return ask(0, NameSeries.PARTS);
  }

  private Future<Words> ask(int first, int count) {
    String selector = count == NameSeries.PARTS ? series : onlyParts(first, count);
    return asker
        .apply("group by (%s) (%s)".formatted(Texts.name(label), selector))
        .compose(
            answer -> {
              Words found = FleetNames.wordsOf(answer, label);
              if (!FleetNames.hasAServerOverALimit(answer)) {
                return Future.succeededFuture(found);
              }
              isHopeless = count == 1;
              return isHopeless
                  ? Future.succeededFuture(found)
                  : askEachOf(first, count).map(parts -> isHopeless ? found.and(parts) : parts);
            });
  }

  private Future<Words> askEachOf(int first, int count) {
    Future<Words> all = Future.succeededFuture(Words.NONE);
    for (int next = first; next < first + count; next += count / WAYS) {
      int from = next;
      all =
          all.compose(
              known ->
                  isHopeless
                      ? Future.succeededFuture(known)
                      : ask(from, count / WAYS).map(known::and));
    }
    return all;
  }

  /** The test rules the other parts out, so an agent that does not know it gives every series. */
  private String onlyParts(int first, int count) {
    String others =
        IntStream.range(0, NameSeries.PARTS)
            .filter(part -> part < first || part >= first + count)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining("|"));
    String test =
        new Matcher(NameSeries.PART_OF + label, Matcher.Operator.MISMATCHES, others).toString();
    String open =
        series.endsWith("}") ? series.substring(0, series.length() - 1).strip() : series + "{";
    return open + (open.endsWith("{") || open.endsWith(",") ? "" : ", ") + test + "}";
  }
}
