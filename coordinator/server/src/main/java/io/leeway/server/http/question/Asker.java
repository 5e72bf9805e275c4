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
      // A rule's id is its name, or that and a dash and a number, which sort before a full stop.
      for (StandingQuery query : api.catalog().queries().subMap(metric, metric + ".").values()) {
        if (query.metadata().isOfRuleFile()
            && query.metadata().labels().isEmpty()
            && api.catalog().rosters().latest().metricIndex(metric) < 0) {
          rules.putIfAbsent(metric, query.id());
        }
      }
    }
    return rules;
  }

  /**
   * A recorded name has no series, so a question of one would seem to find nothing. One with no
   * colon may also be an exporter's, which the servers are asked.
   */
  private Future<?> requireExported(ApiRequest request, String metric, String rule) {
    ApiException refusal =
        ApiException.badRequest(
            "%s is recorded by a rule, and only rule files can read its name. Ask its expression instead, or read the answer of the query %s"
                .formatted(metric, rule));
    if (metric.contains(":")) {
      return Future.failedFuture(refusal);
    }
    return askAsItIs(request, Query.parseQuestion(NameSeries.questionOf(List.of(metric))), true)
        .compose(
            names ->
                names.answer().groups().isEmpty()
                    ? Future.failedFuture(refusal)
                    : Future.succeededFuture());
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
