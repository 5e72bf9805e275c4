package io.leeway.server.http.console;

import static io.vertx.core.http.HttpMethod.GET;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.roster.Zone;
import io.leeway.network.TrafficMeter;
import io.leeway.network.TrafficMeter.Counter;
import io.leeway.server.alerting.ActiveAlerts;
import io.leeway.server.alerting.AlertOnsets;
import io.leeway.server.alerting.AlertSnapshot;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.question.Asker;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.vertx.core.Future;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What the console needs beyond answers and status. All of it is one coordinator's view. */
public final class ConsoleEndpoints {
  private static final int DEFAULT_ALERTS = 100;
  private static final int MAX_ALERTS = 1_000;
  private static final int MAX_SEARCH_LENGTH = 200;

  record Unbounded(List<String> widened, List<String> unavailable) {
    static Unbounded among(List<Answer> answers) {
      return new Unbounded(idsOf(answers, Status.WIDENED), idsOf(answers, Status.UNAVAILABLE));
    }
  }

  /** The counters are running totals, and the zones and sources those that it owns now. */
  record Traffic(
      long nowUs, long beatUs, int zones, int sources, long messages, long reports, long bytes) {}

  private final CoordinatorGateway gateway;
  private final TrafficMeter meter;
  private final AlertOnsets onsets;
  private final Asker asker;

  public ConsoleEndpoints(
      CoordinatorGateway gateway, TrafficMeter meter, AlertOnsets onsets, Asker asker) {
    this.asker = asker;
    this.gateway = gateway;
    this.meter = meter;
    this.onsets = onsets;
  }

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/alerts", request -> alerts(request, routes));
    routes.add(GET, "/v1/groups", request -> groups(request, routes));
    routes.add(GET, "/v1/unbounded", request -> unbounded(request, routes));
    routes.add(
        GET, "/v1/traffic", request -> gateway.askCostly(request, this::traffic).map(Reply::json));
    routes.add(GET, "/v1/queries/:id/filters", this::filters);
  }

  private Future<Reply> alerts(ApiRequest request, Routes routes) {
    long limit =
        Math.min(
            request.allowing("limit", "query", "search", "skip").whole("limit", DEFAULT_ALERTS),
            MAX_ALERTS);
    long skipped = request.whole("skip", 0);
    String search = searchOf(request);
    String only = request.parameter("query");
    Predicate<String> isWanted = id -> only == null || only.equals(id);
    return gateway
        .confirmUnlessAny(query -> query.query().alert() != null)
        .compose(ready -> gateway.snapshotOfAlerts(request))
        .compose(answered -> gateway.askCostly(request, AlertSnapshot::take))
        .compose(
            snapshot -> {
              FaultSearch faults = new FaultSearch();
              Supplier<Future<Reply>> listing =
                  () ->
                      routes.offLoop(
                          request,
                          () ->
                              Reply.json(
                                  ActiveAlerts.of(
                                      snapshot,
                                      onsets,
                                      isWanted,
                                      search,
                                      faults::verdictOf,
                                      skipped,
                                      limit)));
              return listing
                  .get()
                  .compose(
                      first ->
                          faults.hasQuestions()
                              ? faults.ask(asker, request).compose(asked -> listing.get())
                              : Future.succeededFuture(first));
            });
  }

  private Future<Reply> groups(ApiRequest request, Routes routes) {
    String search = searchOf(request.allowing("search"));
    return fromAllAnswers(request, routes, answers -> GroupSearch.among(answers, search));
  }

  private Future<Reply> unbounded(ApiRequest request, Routes routes) {
    return fromAllAnswers(request, routes, Unbounded::among);
  }

  private Future<Reply> fromAllAnswers(
      ApiRequest request, Routes routes, Function<List<Answer>, Object> summary) {
    return gateway
        .confirmUnlessAny(query -> true)
        .compose(ready -> gateway.snapshot(Set.of()))
        .compose(all -> routes.offLoop(request, () -> Reply.json(summary.apply(all.answers()))));
  }

  private static String searchOf(ApiRequest request) {
    String search = Objects.requireNonNullElse(request.parameter("search"), "");
    if (search.length() > MAX_SEARCH_LENGTH) {
      throw ApiException.badRequest("a search may have " + MAX_SEARCH_LENGTH + " characters");
    }
    return search;
  }

  private static List<String> idsOf(List<Answer> answers, Status status) {
    return answers.stream().filter(answer -> answer.status() == status).map(Answer::query).toList();
  }

  private Traffic traffic(CoordinatorApi coordinatorApi) {
    Catalog catalog = coordinatorApi.catalog();
    List<Zone> owned =
        catalog.rosters().latest().zones().stream()
            .filter(zone -> catalog.placement().owns(coordinatorApi.id(), zone.number()))
            .toList();
    return new Traffic(
        coordinatorApi.nowUs(),
        catalog.settings().timetable().beatUs(),
        owned.size(),
        owned.stream().mapToInt(Zone::size).sum(),
        meter.total(Counter.COORDINATOR_MESSAGES),
        meter.total(Counter.COORDINATOR_REPORTS),
        meter.total(Counter.COORDINATOR_BYTES));
  }

  private Future<Reply> filters(ApiRequest request) {
    String id = request.id("query id");
    return gateway
        .confirmUnlessKnown(id)
        .compose(ready -> gateway.askCostly(request, api -> api.surveyFilters(id)))
        .map(survey -> Reply.json(survey.orElseThrow(() -> ApiException.noSuchQuery(id))));
  }
}
