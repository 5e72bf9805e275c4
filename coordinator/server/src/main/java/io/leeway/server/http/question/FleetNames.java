package io.leeway.server.http.question;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.expression.NameSeries;
import io.leeway.protocol.expression.Texts;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.vertx.core.Future;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the names of the fleet's metrics and labels, and the labels' values. What the roster does
 * not have is asked of a {@link ServerSample}. Use it on the API's loop.
 */
public final class FleetNames {
  public static final String NAME_LABEL = "__name__";
  private static final String INSTANCE = "instance";
  private static final long KEEP_US = 30_000_000;
  private static final int MAX_KEPT = 32;
  private static final Pattern SPECIAL = Pattern.compile("[\\\\.+*?()|\\[\\]{}^$]");

  private record Kept(long untilUs, Future<Words> words) {}

  private final Asker asker;
  private final Routes routes;
  private final ApiClock clock;
  private final Map<String, Kept> byMetric = new HashMap<>();

  public FleetNames(Asker asker, Routes routes, ApiClock clock) {
    this.asker = asker;
    this.routes = routes;
    this.clock = clock;
  }

  public Future<Words> labels(ApiRequest request) {
    return find(
        request,
        NameSeries.LABELS,
        roster -> Stream.concat(Stream.of(NAME_LABEL, INSTANCE), roster.labelNames().stream()));
  }

  public Future<Words> valuesOf(ApiRequest request, String label) {
    if (label.equals(NAME_LABEL)) {
      return find(
          request,
          NameSeries.METRICS,
          roster -> roster.declaredMetrics().stream().map(Metric::name));
    }
    return find(
        request,
        NameSeries.VALUES_OF + label,
        roster -> membersOf(roster).map(member -> member.label(label)));
  }

  /** Asks every selected server. If they have too many values, those of the roster are given. */
  public Future<Words> valuesOf(ApiRequest request, String label, String series) {
    return new ValuesInParts(
            label, series, text -> asker.ask(request, text, false).map(it -> it.answer()))
        .ask()
        .recover(failure -> valuesInRoster(request, label, series, failure));
  }

  /** Returns why an answer may lack some series. That there are none at all is no such reason. */
  public static String[] doubtsOf(Answer answer) {
    boolean hasAll =
        answer.missing() == 0
            && (answer.reason() == null || answer.reason().compareTo(Reason.TOO_MANY_GROUPS) < 0);
    return hasAll ? new String[0] : Shortcomings.of(answer).toArray(String[]::new);
  }

  private Future<Words> valuesInRoster(
      ApiRequest request, String label, String series, Throwable failure) {
    if (!(failure instanceof ApiException refusal)
        || refusal.code() != ApiException.Code.BAD_REQUEST) {
      return Future.failedFuture(failure);
    }
    return withRoster(
        request,
        roster -> {
          Term term = Query.parseQuestion(series).expression().terms().get(0);
          return Words.of(
              membersOf(roster)
                  .filter(member -> isNamedBy(term, member))
                  .map(member -> member.label(label)),
              "these are the servers' own values, whether or not they have such series, since "
                  + failure.getMessage());
        });
  }

  /** Patterns are not tried, since nothing has limited what they cost. */
  private static boolean isNamedBy(Term term, Member member) {
    return term.selector().matchers().stream()
        .allMatch(test -> test.instructions() > 0 || member.passes(test));
  }

  private Future<Words> find(
      ApiRequest request, String metric, Function<Roster, Stream<String>> inRoster) {
    long nowUs = clock.nowUs();
    byMetric.values().removeIf(kept -> kept.untilUs() <= nowUs || kept.words().failed());
    Kept kept = byMetric.get(metric);
    if (kept == null) {
      kept =
          new Kept(
              nowUs + KEEP_US,
              withRoster(request, ServerSample::of)
                  .compose(ids -> askSample(request, metric, ids)));
      if (byMetric.size() < MAX_KEPT) {
        byMetric.put(metric, kept);
      }
    }
    return kept.words()
        .otherwise(
            failure ->
                Words.of(Stream.empty(), "the servers could not be asked: " + failure.getMessage()))
        .compose(
            asked -> withRoster(request, roster -> asked.and(Words.of(inRoster.apply(roster)))));
  }

  private Future<Words> askSample(ApiRequest request, String metric, Set<String> ids) {
    if (ids.isEmpty() || metric.equals(NameSeries.VALUES_OF + INSTANCE)) {
      return Future.succeededFuture(Words.NONE);
    }
    Words caveat =
        ids.size() < ServerSample.SIZE
            ? Words.NONE
            : Words.of(
                Stream.empty(),
                "only %d servers were asked about their series".formatted(ids.size()));
    Matcher servers =
        anyOf(INSTANCE, ids.stream().map(id -> SPECIAL.matcher(id).replaceAll("\\\\$0")));
    return askInParts(request, metric, servers, 0, NameSeries.PARTS).map(caveat::and);
  }

  /** A list that does not fit in a report is asked for in halves, one after the other. */
  private Future<Words> askInParts(
      ApiRequest request, String metric, Matcher servers, int from, int until) {
    Matcher parts =
        anyOf(NameSeries.PART, IntStream.range(from, until).mapToObj(Integer::toString));
    String text =
        "group by (%s) (%s)"
            .formatted(
                NameSeries.WORD, Texts.selector(metric, "{%s, %s}".formatted(servers, parts)));
    int middle = (from + until) / 2;
    return asker
        .ask(request, text, false)
        .compose(
            answered ->
                middle > from && isTooLong(answered.answer())
                    ? askInParts(request, metric, servers, from, middle)
                        .compose(
                            first ->
                                askInParts(request, metric, servers, middle, until).map(first::and))
                    : Future.succeededFuture(wordsOf(answered.answer(), NameSeries.WORD)));
  }

  private <T> Future<T> withRoster(ApiRequest request, Function<Roster, T> work) {
    return asker.roster().compose(roster -> routes.offLoop(request, () -> work.apply(roster)));
  }

  private static boolean isTooLong(Answer answer) {
    return answer.reason() == Reason.TOO_MANY_GROUPS || hasAServerOverALimit(answer);
  }

  static boolean hasAServerOverALimit(Answer answer) {
    return answer.result().coverage().missing().parts().stream()
        .anyMatch(part -> part.reason() == Reason.OVER_LIMIT);
  }

  static Words wordsOf(Answer answer, String label) {
    return Words.of(
        answer.groups().stream()
            .filter(group -> group.result().reason() != Reason.NO_SERIES)
            .map(group -> group.labels().getOrDefault(label, "")),
        doubtsOf(answer));
  }

  private static Matcher anyOf(String label, Stream<String> patterns) {
    return new Matcher(label, Matcher.Operator.MATCHES, patterns.collect(Collectors.joining("|")));
  }

  private static Stream<Member> membersOf(Roster roster) {
    return roster.zones().stream().flatMap(zone -> zone.members().stream());
  }
}
