package io.leeway.server.http.question;

import io.leeway.catalog.state.RosterHistory;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.question.QuestionResult;
import io.leeway.coordinator.question.QuestionResult.Answered;
import io.leeway.model.query.Query;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.expression.NameSeries;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts clients' questions to the coordinator. Use it on the API's loop. */
public final class Asker {
  /** A question's result, or else the rules that record some of its metrics. */
  private record Visit(@Nullable QuestionResult result, Map<String, String> rules) {}

  private final CoordinatorGateway gateway;
  private final Routes routes;

  public Asker(CoordinatorGateway gateway, Routes routes) {
    this.gateway = gateway;
    this.routes = routes;
  }

  public Future<Answered> ask(ApiRequest request, String text, boolean willRepeat) {
    return ask(request, text, Tolerance.OF_QUESTIONS, willRepeat);
  }

  /** Questions take turns by what they cost the coordinator's thread, as puts of queries do. */
  public Future<Answered> ask(
      ApiRequest request, String text, Tolerance unlessGiven, boolean willRepeat) {
    return routes
        .offLoop(request, () -> Query.parseQuestion(text, unlessGiven))
        .compose(query -> askUnlessRecorded(request, query, willRepeat));
  }

  private Future<Answered> askUnlessRecorded(ApiRequest request, Query query, boolean willRepeat) {
    return gateway
        .<Visit>visitCostly(
            request,
            (api, reply) -> {
              Map<String, String> rules = rulesBehind(api, query);
              if (rules.isEmpty()) {
                api.ask(query, willRepeat, result -> reply.accept(new Visit(result, rules)));
              } else {
                reply.accept(new Visit(null, rules));
              }
            })
        .compose(
            visit ->
                visit.result() != null
                    ? Future.succeededFuture(requireAnswer(visit.result()))
                    : Future.all(
                            visit.rules().entrySet().stream()
                                .map(
                                    rule ->
                                        requireExported(request, rule.getKey(), rule.getValue()))
                                .toList())
                        .compose(exported -> askAsItIs(request, query, willRepeat)));
  }

  public Future<Roster> roster() {
    return gateway.ask(api -> api.catalog().rosters().latest());
  }

  private Future<Answered> askAsItIs(ApiRequest request, Query question, boolean willRepeat) {
    return gateway
        .<QuestionResult>visitCostly(request, (api, reply) -> api.ask(question, willRepeat, reply))
        .map(Asker::requireAnswer);
  }

  /** Returns the id of a rule for each undeclared metric of a question that rules record. */
  private static Map<String, String> rulesBehind(CoordinatorApi api, Query question) {
    Map<String, String> rules = new TreeMap<>();
    for (String metric : question.expression().metrics()) {
      rulesRecording(api, metric).findFirst().ifPresent(rule -> rules.put(metric, rule.id()));
    }
    return rules;
  }

  /** Gives the rules that record a name, or none if it is declared or servers have it too. */
  public Future<List<StandingQuery>> rulesRecording(ApiRequest request, String metric) {
    return gateway
        .ask(api -> rulesRecording(api, metric).toList())
        .compose(
            rules ->
                rules.isEmpty()
                    ? Future.succeededFuture(rules)
                    : isExported(request, metric).map(is -> is ? List.of() : rules));
  }

  /** Gives every name that rules record. */
  public Future<Words> recordedNames(ApiRequest request) {
    return gateway
        .askCostly(
            request,
            api -> api.catalog().queries().values().stream().filter(Asker::isRecording).toList())
        .map(rules -> Words.of(rules.stream().map(Asker::nameRecordedBy)));
  }

  private static Stream<StandingQuery> rulesRecording(CoordinatorApi api, String metric) {
    // A rule's id is its name, or that and a dash and a number, which sort before a full stop.
    return api.catalog().queries().subMap(metric, metric + ".").values().stream()
        .filter(query -> isRecording(query) && nameRecordedBy(query).equals(metric))
        .filter(rule -> api.catalog().rosters().latest().metricIndex(metric) < 0);
  }

  private static boolean isRecording(StandingQuery query) {
    return query.metadata().isOfRuleFile() && query.metadata().labels().isEmpty();
  }

  private static String nameRecordedBy(StandingQuery rule) {
    int dash = rule.id().indexOf('-');
    return dash < 0 ? rule.id() : rule.id().substring(0, dash);
  }

  /** A name with no colon may also be an exporter's, which the servers are asked. */
  private Future<Boolean> isExported(ApiRequest request, String metric) {
    return metric.contains(":")
        ? Future.succeededFuture(false)
        : askAsItIs(request, Query.parseQuestion(NameSeries.questionOf(List.of(metric))), true)
            .map(names -> !names.answer().groups().isEmpty());
  }

  /** A recorded name has no series on the servers, so a question of one would find nothing. */
  private Future<?> requireExported(ApiRequest request, String metric, String rule) {
    ApiException refusal =
        ApiException.badRequest(
            "%s is recorded by a rule. Only rule files can calculate with its name, and Prometheus's API can select it alone. Ask its expression instead, or read the answer of the query %s"
                .formatted(metric, rule));
    return isExported(request, metric)
        .compose(is -> is ? Future.succeededFuture() : Future.failedFuture(refusal));
  }

  public Future<Roster> rosterAt(long instantUs) {
    return gateway.ask(api -> rosterAt(api, instantUs));
  }

  /** For a recent instant. Use it on the coordinator's thread. */
  public static Roster rosterAt(CoordinatorApi api, long instantUs) {
    RosterHistory rosters = api.catalog().rosters();
    return Objects.requireNonNullElse(rosters.at(instantUs), rosters.latest());
  }

  private static Answered requireAnswer(QuestionResult result) {
    if (result instanceof QuestionResult.Refused refused) {
      throw ApiException.badRequest(refused.problem());
    } else if (result instanceof QuestionResult.Failed failed) {
      throw ApiException.unavailable(failed.problem());
    } else if (result instanceof QuestionResult.Busy busy) {
      throw ApiException.busy(busy.problem(), busy.retryAfterUs());
    }
    return (Answered) result;
  }
}
