package io.leeway.server.http.prometheus;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.leeway.model.work.WorkMeter;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.series.History;
import io.leeway.server.series.MetricFamily;
import io.leeway.server.series.Selection;
import io.leeway.server.series.Selection.Match;
import io.leeway.server.series.Selection.Result;
import io.leeway.server.series.Selection.Value;
import io.leeway.server.series.Steps;
import io.vertx.core.Future;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * As much of Prometheus's HTTP API as Grafana's data source and promtool need, in its own style.
 */
public final class PrometheusEndpoints {
  private static final int MAX_BODY_BYTES = 64 << 10;

  /** Each is run over the whole history. */
  private static final int MAX_SELECTORS = 32;

  /** About two seconds of a worker, in which a request can test every series of a full history. */
  private static final long MAX_STEPS = 20_000_000;

  /** What Grafana asks when it tests a data source. */
  private static final String HEALTH_CHECK = "1+1";

  private final CoordinatorGateway gateway;
  private final History history;
  private final ApiClock clock;

  public PrometheusEndpoints(CoordinatorGateway gateway, History history, ApiClock clock) {
    this.gateway = gateway;
    this.history = history;
    this.clock = clock;
  }

  public void addTo(Routes routes) {
    addBothWays(routes, "/api/v1/query", this::instant);
    addBothWays(routes, "/api/v1/query_range", this::range);
    addBothWays(routes, "/api/v1/series", this::series);
    addBothWays(routes, "/api/v1/labels", this::labelNames);
    routes.add(GET, "/api/v1/label/:id/values", request -> labelValues(request, routes));
    routes.add(GET, "/api/v1/metadata", request -> serve(request, routes, form -> metadata()));
  }

  private void addBothWays(Routes routes, String path, Function<PrometheusForm, Object> endpoint) {
    routes.add(GET, path, request -> serve(request, routes, endpoint));
    routes.add(POST, path, request -> serve(request, routes, endpoint));
  }

  private Future<Reply> serve(
      ApiRequest request, Routes routes, Function<PrometheusForm, Object> endpoint) {
    // The history has only the queries that are answered here.
    gateway.keepAnsweringAll();
    String inUrl = request.encodedParameters();
    return request
        .text(MAX_BODY_BYTES)
        .compose(
            body ->
                gateway
                    .confirmUnlessAny(query -> true)
                    .compose(
                        ready ->
                            routes.offLoop(request, () -> envelop(body + "&" + inUrl, endpoint)),
                        failure ->
                            Future.succeededFuture(
                                refusal(
                                    503, "unavailable", String.valueOf(failure.getMessage())))));
  }

  private static Reply envelop(String form, Function<PrometheusForm, Object> endpoint) {
    try {
      Object data = endpoint.apply(new PrometheusForm(form));
      return Reply.json(Map.of("status", "success", "data", data));
    } catch (IllegalArgumentException e) {
      return refusal(400, "bad_data", String.valueOf(e.getMessage()));
    } catch (Selection.NoUsableInterval e) {
      return refusal(422, "execution", String.valueOf(e.getMessage()));
    } catch (WorkMeter.Overrun e) {
      return refusal(
          422, "execution", "that takes too long; name a query, or use simpler patterns");
    }
  }

  private static Reply refusal(int status, String type, String error) {
    return Reply.json(status, Map.of("status", "error", "errorType", type, "error", error));
  }

  private Object instant(PrometheusForm form) {
    Steps steps = form.instant(clock.nowUs());
    if (form.text("query").replace(" ", "").equals(HEALTH_CHECK)) {
      return Map.of("resultType", "scalar", "result", pair(new Value(steps.startUs(), 2)));
    }
    List<Result> results = selectionOf(form).evaluateAt(history, steps.startUs());
    return reply("vector", results, "value", values -> pair(values.get(0)));
  }

  private Object range(PrometheusForm form) {
    Steps steps = form.range();
    return reply(
        "matrix",
        selectionOf(form).evaluate(history, steps),
        "values",
        values -> values.stream().map(PrometheusEndpoints::pair).toList());
  }

  private static Selection selectionOf(PrometheusForm form) {
    return Selection.parse(form.text("query"), new WorkMeter(MAX_STEPS));
  }

  private static Object reply(
      String type, List<Result> results, String field, Function<List<Value>, Object> format) {
    Selection.requireRoomFor(results.stream().map(Result::match));
    // Made one at a time as they are written, since all at once they would be ten times as large.
    Iterable<Object> items =
        () ->
            results.stream()
                .<Object>map(
                    each ->
                        Map.of("metric", each.match().labels(), field, format.apply(each.values())))
                .iterator();
    return Map.of("resultType", type, "result", items);
  }

  /** The labels are made one series at a time, as they are written. */
  private Iterable<SortedMap<String, String>> series(PrometheusForm form) {
    List<Match> matches = matching(form).limit(form.limit()).toList();
    Selection.requireRoomFor(matches.stream());
    return () -> matches.stream().map(Match::labels).iterator();
  }

  private Stream<Match> matching(PrometheusForm form) {
    List<String> selectors = form.all("match[]").isEmpty() ? List.of("{}") : form.all("match[]");
    if (selectors.size() > MAX_SELECTORS) {
      throw new IllegalArgumentException("give match[] at most " + MAX_SELECTORS + " times");
    }
    WorkMeter meter = new WorkMeter(MAX_STEPS);
    return selectors.stream()
        .flatMap(selector -> Selection.parse(selector, meter).matches(history).stream())
        .distinct();
  }

  private Object labelNames(PrometheusForm form) {
    return matching(form)
        .flatMap(match -> match.labels().keySet().stream())
        .distinct()
        .sorted()
        .limit(form.limit())
        .toList();
  }

  private Future<Reply> labelValues(ApiRequest request, Routes routes) {
    String name = request.id("label name");
    return serve(
        request,
        routes,
        form ->
            matching(form)
                .map(match -> match.labels().get(name))
                .filter(Objects::nonNull)
                .distinct()
                .sorted()
                .limit(form.limit())
                .toList());
  }

  private static Object metadata() {
    return MetricFamily.all().stream()
        .collect(
            Collectors.toMap(
                MetricFamily::metricName,
                series -> List.of(Map.of("type", "gauge", "help", series.help(), "unit", ""))));
  }

  private static List<Object> pair(Value value) {
    BigDecimal seconds = BigDecimal.valueOf(value.instantUs() / 1_000, 3);
    return List.of(seconds, spell(value.value()));
  }

  private static String spell(double number) {
    if (Double.isInfinite(number)) {
      return number > 0 ? "+Inf" : "-Inf";
    }
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
