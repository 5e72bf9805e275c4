package io.leeway.server.http.catalog;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Edit;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.Settings;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.roster.LabelWarnings;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.Timetable;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Body;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes what users register: queries, metrics and settings. All are linearizable, but
 * for a list that is asked for as stale.
 */
public final class CatalogEndpoints {
  private static final int SHORT_BODY_BYTES = 300;

  record QueryJson(
      String id,
      String query,
      long revision,
      @JsonInclude(Include.NON_EMPTY) String changedBy,
      @JsonInclude(Include.NON_EMPTY) Map<String, String> labels,
      @JsonInclude(Include.NON_EMPTY) Map<String, String> annotations,
      @JsonInclude(Include.NON_EMPTY) List<String> warnings,
      @JsonInclude(Include.NON_DEFAULT) boolean pending) {
    static QueryJson of(StandingQuery standing, List<String> warnings, Set<String> pending) {
      return new QueryJson(
          standing.id(),
          standing.query().toString(),
          standing.revision(),
          standing.changedBy(),
          standing.metadata().labels(),
          standing.metadata().annotations(),
          warnings,
          pending.contains(Edit.ofQuery(standing.id())));
    }
  }

  record PendingJson(List<Write> writes, List<String> coordinators) {
    record Write(String kind, String name) {
      static Write of(String thing) {
        String[] words = thing.split(" ", 2);
        return new Write(words[0], words.length > 1 ? words[1] : "");
      }
    }

    static PendingJson of(CoordinatorApi api, Set<String> among) {
      List<Write> writes =
          api.pendingThings().stream().filter(among::contains).map(Write::of).toList();
      return new PendingJson(writes, writes.isEmpty() ? List.of() : api.laggards());
    }
  }

  /** The queries, and the things that had a pending write at the same moment. */
  private record Listing(List<StandingQuery> queries, Set<String> pending) {
    static Listing of(CoordinatorApi api) {
      return new Listing(List.copyOf(api.queries(Set.of())), pendingOf(api));
    }
  }

  record Deletion(String id, long revision) {}

  record SettingsJson(
      long leaseMs,
      long retireAfterMs,
      double estimateBudget,
      List<String> passingLabels,
      List<String> controllerTokens) {
    private static final List<String> FIELDS =
        List.of(
            "lease_ms",
            "retire_after_ms",
            "estimate_budget",
            "passing_labels",
            "controller_tokens");

    /** The budget and the lists may be left out, as they are by older clients and backups. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static SettingsJson read(JsonNode json) {
      return of(new Body(json.toString(), FIELDS), Settings.DEFAULT);
    }

    static boolean hasAll(Body body) {
      return FIELDS.stream().allMatch(body::has);
    }

    /** Takes what the body leaves out from other settings. */
    static SettingsJson of(Body body, Settings rest) {
      double budget =
          body.has("estimate_budget") ? body.number("estimate_budget") : rest.estimateBudget();
      List<String> passing =
          body.has("passing_labels") ? body.texts("passing_labels") : rest.passingLabels();
      List<String> controllers =
          body.has("controller_tokens") ? body.texts("controller_tokens") : rest.controllerTokens();
      return new SettingsJson(
          body.whole("lease_ms"), body.whole("retire_after_ms"), budget, passing, controllers);
    }

    static SettingsJson of(Settings settings) {
      return new SettingsJson(
          MICROSECONDS.toMillis(settings.timetable().leaseUs()),
          MICROSECONDS.toMillis(settings.retireAfterUs()),
          settings.estimateBudget(),
          settings.passingLabels(),
          settings.controllerTokens());
    }

    Settings toSettings() {
      return new Settings(
          new Timetable(MILLISECONDS.toMicros(leaseMs)),
          MILLISECONDS.toMicros(retireAfterMs),
          estimateBudget,
          passingLabels,
          controllerTokens);
    }
  }

  private final CoordinatorGateway gateway;
  private final QueryWarnings warnings;

  public CatalogEndpoints(CoordinatorGateway gateway, QueryWarnings warnings) {
    this.gateway = gateway;
    this.warnings = warnings;
  }

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/queries", request -> listQueries(request, routes));
    routes.add(GET, "/v1/queries/:id", this::getQuery);
    routes.add(PUT, "/v1/queries/:id", request -> putQuery(request, routes));
    routes.add(DELETE, "/v1/queries/:id", this::deleteQuery);
    routes.add(POST, "/v1/queries/:id/check", request -> checkQuery(request, routes));
    routes.add(GET, "/v1/pages", this::countPages);
    routes.add(GET, "/v1/pending", this::listPending);
    routes.add(PUT, "/v1/plan", this::beginPlan);
    routes.add(GET, "/v1/metrics", this::listMetrics);
    routes.add(PUT, "/v1/metrics/:id", this::putMetric);
    routes.add(DELETE, "/v1/metrics/:id", this::deleteMetric);
    routes.add(GET, "/v1/settings", request -> getSettings());
    routes.add(PUT, "/v1/settings", this::putSettings);
  }

  private Future<Reply> listQueries(ApiRequest request, Routes routes) {
    return confirmUnlessStale(request)
        .compose(ready -> gateway.askCostly(request, Listing::of))
        .compose(
            queries ->
                warnings
                    .check()
                    .compose(check -> routes.offLoop(request, () -> listing(queries, check))));
  }

  private static Reply listing(Listing all, LabelWarnings.Check check) {
    List<QueryJson> listed =
        all.queries().stream()
            .map(
                standing ->
                    QueryJson.of(standing, check.of(standing.query().expression()), all.pending()))
            .toList();
    return Reply.json(Map.of("queries", listed));
  }

  private Future<Reply> getQuery(ApiRequest request) {
    return gateway
        .requireQuery(request.id("query id"))
        .compose(
            standing ->
                warnings
                    .of(request, standing.query())
                    .compose(
                        found ->
                            gateway
                                .ask(CatalogEndpoints::pendingOf)
                                .map(
                                    pending ->
                                        Reply.json(QueryJson.of(standing, found, pending)))));
  }

  private static Set<String> pendingOf(CoordinatorApi api) {
    return Set.copyOf(api.pendingThings());
  }

  /** Any write is pending for a moment, so it first waits as long as a write's reply would. */
  private Future<Reply> listPending(ApiRequest request) {
    return gateway
        .read(Catalog::revision)
        .compose(current -> gateway.askCostly(request, CatalogEndpoints::pendingOf))
        .compose(
            things ->
                gateway
                    .requireAcknowledged(things)
                    .transform(
                        any -> gateway.askCostly(request, api -> PendingJson.of(api, things))))
        .map(Reply::json);
  }

  private Future<Reply> putQuery(ApiRequest request, Routes routes) {
    String id = request.id("query id");
    return request
        .body("query", "labels", "annotations")
        .compose(
            body ->
                isShortAndTrusted(request)
                    ? Future.succeededFuture(putOf(id, body, request.owner()))
                    : routes.offLoop(request, () -> putOf(id, body, request.owner())))
        .compose(put -> requireUnreserved(id).map(put))
        .compose(put -> awaitTurn(request, put))
        .compose(
            put ->
                gateway
                    .write(request, put)
                    .compose(done -> acknowledge(request, put, done.revision())));
  }

  /** Refuses what a put of the same body would, and changes nothing. */
  private Future<Reply> checkQuery(ApiRequest request, Routes routes) {
    String id = request.id("query id");
    return request
        .body("query", "labels", "annotations")
        .compose(body -> routes.offLoop(request, () -> putOf(id, body, request.owner())))
        .compose(put -> requireUnreserved(id).map(put))
        .compose(put -> gateway.read(Catalog::revision).map(put))
        .compose(put -> gateway.askCostly(request, api -> refusalOf(put, request.mayPut(), api)))
        .compose(
            refusal ->
                refusal.isEmpty()
                    ? Future.succeededFuture(Reply.json(Map.of("id", id)))
                    : Future.failedFuture(ApiException.badRequest(refusal.get())));
  }

  /** No put could use the unspent shares of a token that only reads, so they decide nothing. */
  private static Optional<String> refusalOf(
      Command.PutQuery put, boolean mayPut, CoordinatorApi api) {
    String refusal = api.refusalOf(put);
    return Optional.ofNullable(
        refusal != null || mayPut
            ? refusal
            : api.refusalOf(new Command.PutQuery(put.id(), put.query(), "", put.metadata())));
  }

  /** A user's query from before the prefix was reserved can still be changed. */
  private Future<?> requireUnreserved(String id) {
    if (StandingQuery.isIdOfQuestion(id)) {
      throw ApiException.badRequest("ids of that form are reserved for questions; choose another");
    }
    if (!id.startsWith(StandingQuery.RANKING_PREFIX)) {
      return Future.succeededFuture();
    }
    return gateway
        .read(catalog -> Optional.ofNullable(catalog.queries().get(id)))
        .map(
            old ->
                old.filter(query -> !query.isAlertRanking())
                    .orElseThrow(
                        () ->
                            ApiException.badRequest(
                                "ids that begin with %s are reserved for the rankings of alerts; choose another"
                                    .formatted(StandingQuery.RANKING_PREFIX))));
  }

  private static Command.PutQuery putOf(String id, Body body, String owner) {
    Metadata metadata = Metadata.of(body.textsByName("labels"), body.textsByName("annotations"));
    return new Command.PutQuery(id, Query.parse(body.text("query")), owner, metadata);
  }

  private Future<Reply> acknowledge(ApiRequest request, Command.PutQuery put, long revision) {
    StandingQuery asPut =
        new StandingQuery(
            put.id(), put.query(), revision, 0, put.owner(), put.metadata(), request.token());
    // The write is made, so the reply must not fail, though the query may have changed again.
    return gateway
        .ask(api -> api.catalog().queries().getOrDefault(put.id(), asPut))
        .otherwise(asPut)
        .compose(
            stored -> {
              StandingQuery standing = stored.revision() == revision ? stored : asPut;
              return warnings
                  .of(request, stored.query())
                  .map(found -> Reply.json(QueryJson.of(standing, found, Set.of())));
            });
  }

  /**
   * Every coordinator stops to read a new query, and to find its members and groups. So that is
   * first tried as a costly question, which spaces puts out by what they cost. Deletes take no
   * turn.
   */
  private Future<Command.PutQuery> awaitTurn(ApiRequest request, Command.PutQuery put) {
    if (isShortAndTrusted(request) && isPlain(put.query().expression())) {
      return Future.succeededFuture(put);
    }
    return gateway.rehearse(request, put).map(put);
  }

  /** Administrators register tens of thousands of these, which turns would slow down. */
  private static boolean isShortAndTrusted(ApiRequest request) {
    return request.owner().isEmpty() && request.bodyBytes() <= SHORT_BODY_BYTES;
  }

  private static boolean isPlain(Expression expression) {
    return !expression.isGrouped()
        && expression.terms().stream()
            .flatMap(term -> term.selector().matchers().stream())
            .allMatch(matcher -> matcher.instructions() == 0);
  }

  private Future<Reply> countPages(ApiRequest request) {
    return gateway
        .read(Catalog::revision)
        .compose(current -> gateway.askCostly(request, CatalogEndpoints::openPagesOf))
        .map(open -> Reply.json(Map.of("open", open)));
  }

  private static Map<String, Long> openPagesOf(CoordinatorApi api) {
    Catalog catalog = api.catalog();
    Map<String, Long> open = new TreeMap<>();
    for (StandingQuery alert : catalog.alertsAndRankings()) {
      catalog.pages().of(alert.id()).values().stream()
          .filter(row -> row.phase() == Page.Phase.OPEN)
          .forEach(row -> open.merge(alert.id(), 1L, Long::sum));
      api.rowlessPagesOf(alert.id()).stream()
          .filter(
              page -> catalog.pages().rowOf(alert.id(), page.group()).phase() != Page.Phase.OPEN)
          .forEach(page -> open.merge(alert.id(), 1L, Long::sum));
    }
    return open;
  }

  private Future<Reply> beginPlan(ApiRequest request) {
    return gateway
        .write(request, new Command.BeginWrite(Command.BeginWrite.Scope.PLAN))
        .map(done -> Reply.json(Map.of("sequence", done.revision())));
  }

  private Future<Reply> deleteQuery(ApiRequest request) {
    String id = request.id("query id");
    return gateway
        .write(request, new Command.DeleteQuery(id))
        .map(done -> Reply.json(new Deletion(id, done.revision())));
  }

  /** A list that may be stale is of this coordinator's copy, and so needs no quorum. */
  private Future<?> confirmUnlessStale(ApiRequest request) {
    // stale is off by default because such a list may lack acknowledged writes. Turn it on to look
    // around while the catalog is down; there is no figure for that gain. See
    // journal/missing-members.md.
    if (!request.allowing("stale").flag("stale")) {
      return gateway.read(Catalog::revision);
    }
    // A copy that has not been loaded yet would pass for an empty catalog.
    return gateway
        .ask(api -> api.catalog().revision())
        .compose(
            revision ->
                revision > 0 ? Future.succeededFuture(revision) : gateway.read(Catalog::revision));
  }

  private Future<Reply> listMetrics(ApiRequest request) {
    return confirmUnlessStale(request)
        .compose(ready -> gateway.ask(api -> api.catalog().rosters().latest().declaredMetrics()))
        .map(metrics -> Reply.json(Map.of("metrics", metrics)));
  }

  private Future<Reply> putMetric(ApiRequest request) {
    String name = request.id("metric name");
    return request
        .body("unit", "min", "max", "resolution")
        .map(
            body ->
                new Metric(
                    name,
                    body.has("unit") ? body.text("unit") : "",
                    body.number("min"),
                    body.number("max"),
                    body.number("resolution")))
        .compose(
            metric ->
                gateway
                    .ask(api -> changedByDeclaring(name, api.catalog()))
                    .compose(
                        changed ->
                            changed.isEmpty()
                                ? gateway
                                    .write(request, new Command.DeclareMetric(metric))
                                    .compose(done -> awaitWiderRange(metric))
                                    .map(Reply.json(metric))
                                : Future.failedFuture(
                                    ApiException.badRequest(
                                        "declaring %s would make the label id mean the server in the queries %s; leave it undeclared, or write instance there if they mean the server"
                                            .formatted(name, changed)))));
  }

  /**
   * Waits until answers assume no narrower range than a metric's. A new metric or a narrower range
   * makes no earlier answer false, so those are not held up. A retry finds what is left to wait.
   */
  private Future<Void> awaitWiderRange(Metric metric) {
    return gateway
        .ask(api -> assumesLessThan(metric, api.catalog().rosters().inForceAt(api.nowUs())))
        .compose(isNarrower -> isNarrower ? gateway.awaitLatestRoster() : Future.succeededFuture());
  }

  private static boolean assumesLessThan(Metric metric, @Nullable Roster roster) {
    return roster == null
        || roster.declaredMetrics().stream()
            .anyMatch(
                old -> old.name().equals(metric.name()) && !old.range().contains(metric.range()));
  }

  /**
   * Returns the first few queries that name the label id, which only a declaration makes the
   * server's.
   */
  private static List<String> changedByDeclaring(String metric, Catalog catalog) {
    List<String> declared =
        catalog.rosters().latest().declaredMetrics().stream().map(Metric::name).toList();
    return catalog.queries().values().stream()
        .filter(
            standing -> {
              Expression expression = standing.query().expression();
              return expression.metrics().stream()
                      .filter(name -> !declared.contains(name))
                      .toList()
                      .equals(List.of(metric))
                  && expression.namesId();
            })
        .map(StandingQuery::id)
        .limit(10)
        .toList();
  }

  private Future<Reply> deleteMetric(ApiRequest request) {
    String name = request.id("metric name");
    return gateway
        .write(request, new Command.DeleteMetric(name))
        .map(done -> Reply.json(new Deletion(name, done.revision())));
  }

  private Future<Reply> getSettings() {
    return gateway.read(Catalog::settings).map(settings -> Reply.json(SettingsJson.of(settings)));
  }

  private Future<Reply> putSettings(ApiRequest request) {
    return request
        .body(SettingsJson.FIELDS.toArray(String[]::new))
        .compose(body -> settingsIn(body).compose(settings -> configure(request, body, settings)));
  }

  private Future<Reply> configure(ApiRequest request, Body body, Settings settings) {
    Command asked = new Command.Configure(SettingsJson.of(body, Settings.DEFAULT).toSettings());
    return gateway
        .writeCompleted(request, asked, new Command.Configure(settings))
        .map(Reply.json(SettingsJson.of(settings)));
  }

  /**
   * A field that is left out keeps its value, since an older client does not know it. The write is
   * stale if the settings have changed since its client's sequence, which this read follows.
   */
  private Future<Settings> settingsIn(Body body) {
    Future<Settings> present =
        SettingsJson.hasAll(body)
            ? Future.succeededFuture(Settings.DEFAULT)
            : gateway.read(Catalog::settings);
    return present.map(rest -> SettingsJson.of(body, rest).toSettings());
  }
}
