package io.leeway.server.http;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.leeway.core.catalog.Catalog;
import io.leeway.core.catalog.Command;
import io.leeway.core.catalog.Settings;
import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.metric.Metric;
import io.leeway.core.query.Query;
import io.leeway.core.roster.LabelWarnings;
import io.leeway.protocol.time.Rhythm;
import io.leeway.server.http.Routes.Reply;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;

/** Reads and writes what users register: queries, metrics and settings. All are linearizable. */
final class CatalogEndpoints {
  record QueryJson(
      String id,
      String query,
      long revision,
      @JsonInclude(Include.NON_EMPTY) List<String> warnings) {
    static QueryJson of(StandingQuery standing, List<String> warnings) {
      return new QueryJson(
          standing.id(), standing.query().toString(), standing.revision(), warnings);
    }
  }

  record Deletion(String id, long revision) {}

  record SettingsJson(long leaseMs, long retireAfterMs) {
    static SettingsJson of(Settings settings) {
      return new SettingsJson(
          MICROSECONDS.toMillis(settings.rhythm().leaseUs()),
          MICROSECONDS.toMillis(settings.retireAfterUs()));
    }

    Settings toSettings() {
      return new Settings(
          new Rhythm(MILLISECONDS.toMicros(leaseMs)), MILLISECONDS.toMicros(retireAfterMs));
    }
  }

  private final Gateway gateway;
  private final QueryWarnings warnings;

  CatalogEndpoints(Gateway gateway, QueryWarnings warnings) {
    this.gateway = gateway;
    this.warnings = warnings;
  }

  void addTo(Routes routes) {
    routes.add(GET, "/v1/queries", call -> listQueries(routes));
    routes.add(GET, "/v1/queries/:id", this::getQuery);
    routes.add(PUT, "/v1/queries/:id", this::putQuery);
    routes.add(DELETE, "/v1/queries/:id", this::deleteQuery);
    routes.add(GET, "/v1/metrics", call -> listMetrics());
    routes.add(PUT, "/v1/metrics/:id", this::putMetric);
    routes.add(GET, "/v1/settings", call -> getSettings());
    routes.add(PUT, "/v1/settings", this::putSettings);
  }

  private Future<Reply> listQueries(Routes routes) {
    return gateway
        .read(catalog -> List.copyOf(catalog.queries().values()))
        .compose(
            queries ->
                warnings.check().compose(check -> routes.offLoop(() -> listing(queries, check))));
  }

  private static Reply listing(List<StandingQuery> queries, LabelWarnings.Check check) {
    List<QueryJson> listed =
        queries.stream()
            .map(standing -> QueryJson.of(standing, check.of(standing.query().expression())))
            .toList();
    return Reply.json(Map.of("queries", listed));
  }

  private Future<Reply> getQuery(Call call) {
    return gateway
        .requireQuery(call.id("query id"))
        .compose(
            standing ->
                warnings
                    .of(standing.query())
                    .map(found -> Reply.json(QueryJson.of(standing, found))));
  }

  private Future<Reply> putQuery(Call call) {
    String id = call.id("query id");
    return call.body("query")
        .map(body -> Query.parse(body.text("query")))
        .compose(
            query ->
                gateway
                    .write(call, new Command.PutQuery(id, query, call.owner()))
                    .compose(done -> acknowledge(id, query, done.revision())));
  }

  private Future<Reply> acknowledge(String id, Query query, long revision) {
    return warnings
        .of(query)
        .map(found -> Reply.json(new QueryJson(id, query.toString(), revision, found)));
  }

  private Future<Reply> deleteQuery(Call call) {
    String id = call.id("query id");
    return gateway
        .write(call, new Command.DeleteQuery(id))
        .map(done -> Reply.json(new Deletion(id, done.revision())));
  }

  private Future<Reply> listMetrics() {
    return gateway
        .read(catalog -> catalog.rosters().latest().metrics())
        .map(metrics -> Reply.json(Map.of("metrics", metrics)));
  }

  private Future<Reply> putMetric(Call call) {
    String name = call.id("metric name");
    return call.body("unit", "min", "max", "resolution")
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
                gateway.write(call, new Command.DeclareMetric(metric)).map(Reply.json(metric)));
  }

  private Future<Reply> getSettings() {
    return gateway.read(Catalog::settings).map(settings -> Reply.json(SettingsJson.of(settings)));
  }

  private Future<Reply> putSettings(Call call) {
    return call.body("lease_ms", "retire_after_ms")
        .map(
            body ->
                new SettingsJson(body.whole("lease_ms"), body.whole("retire_after_ms"))
                    .toSettings())
        .compose(
            settings ->
                gateway
                    .write(call, new Command.Configure(settings))
                    .map(Reply.json(SettingsJson.of(settings))));
  }
}
