package io.leeway.server.http.prometheus;

import io.leeway.model.query.Tolerance;
import io.leeway.model.work.WorkMeter;
import io.leeway.server.alerting.AlertOnsets;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.gateway.TimelineGateway;
import io.leeway.server.http.prometheus.Envelope.Line;
import io.leeway.server.http.question.Asker;
import io.leeway.server.http.question.FleetNames;
import io.leeway.server.http.question.QuestionHistory;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.series.MetricFamily;
import io.leeway.server.series.PromSelector;
import io.leeway.server.series.Steps;
import io.leeway.server.timeline.Read;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * As much of Prometheus's HTTP API as Grafana, KEDA and promtool need. PromQL about the fleet is
 * asked as a question, and the answers of standing queries and recording rules are read from their
 * history.
 */
public final class PrometheusEndpoints {
  /** What Grafana asks when it tests a data source. */
  private static final String HEALTH_CHECK = "1+1";

  /** Grafana chooses its endpoints by the version, so this is the one whose API is followed. */
  private static final Map<String, String> BUILD =
      Map.of(
          "application",
          "Leeway",
          "version",
          "2.42.0",
          "revision",
          "",
          "branch",
          "",
          "buildUser",
          "",
          "buildDate",
          "",
          "goVersion",
          "");

  private final PrometheusRoutes routes;
  private final RecordedEndpoints recorded;
  private final QuestionHistory questions;
  private final Asker asker;
  private final ApiClock clock;

  public PrometheusEndpoints(
      CoordinatorGateway gateway,
      Routes routes,
      TimelineGateway timeline,
      QuestionHistory questions,
      ApiClock clock) {
    this.routes = new PrometheusRoutes(routes, gateway, timeline);
    this.questions = questions;
    this.asker = new Asker(gateway, routes);
    this.recorded = new RecordedEndpoints(this.routes, asker);
    this.clock = clock;
  }

  public void addRoutes(AlertOnsets onsets) {
    routes.addBothWays("/api/v1/query", this::instant);
    routes.addBothWays("/api/v1/query_range", this::range);
    routes.addBothWays("/api/v1/query_exemplars", (request, form) -> constant(List.of()));
    routes.addGet("/api/v1/metadata", (request, form) -> constant(metadata()));
    routes.addGet("/api/v1/status/buildinfo", (request, form) -> constant(BUILD));
    new NameEndpoints(
            routes,
            recorded,
            new FleetNames(asker, routes.routes(), clock),
            (request, text) -> ask(request, text, Tolerance.OF_QUESTIONS, false))
        .addRoutes();
    new RuleEndpoints(routes, onsets).addRoutes();
  }

  private Future<Reply> instant(ApiRequest request, PrometheusForm form) {
    long nowUs = clock.nowUs();
    Steps steps = form.instant(nowUs);
    String text = form.text("query");
    if (text.replace(" ", "").equals(HEALTH_CHECK)) {
      return routes
          .gateway()
          .confirmUnlessAny(query -> true)
          .compose(ready -> constant(Envelope.scalar(new PromSelector.Value(steps.startUs(), 2))));
    } else if (Topic.isAnswers(text)) {
      return select(request, text)
          .compose(
              selection ->
                  toleranceOf(selection)
                      .compose(
                          tolerance ->
                              routes.atInstant(
                                  request,
                                  Read.at(selection.queries(), selection.filter(), steps),
                                  nowUs,
                                  recall ->
                                      vectorOf(
                                          text,
                                          selection.evaluateAt(
                                              recall, steps.startUs(), tolerance)))));
    }
    // Programs act on instant queries and ignore warnings, so nobody may be missing unasked.
    return recorded
        .find(request, text)
        .compose(
            name ->
                name.isPresent()
                    ? recorded.instant(
                        request, name.get(), steps, nowUs, form.toleranceOr(Tolerance.NONE))
                    : ask(request, text, form.toleranceOr(Tolerance.NONE), false)
                        .compose(
                            series ->
                                routes.offLoop(
                                    request, () -> series.instant(steps, nowUs, questions))));
  }

  /** Gives the tolerance of the one query that is selected, or none if there is no such query. */
  private Future<Tolerance> toleranceOf(PromSelector selection) {
    Set<String> ids = selection.queries();
    return routes
        .gateway()
        .ask(
            api ->
                ids.stream()
                    .flatMap(id -> Stream.ofNullable(api.catalog().queries().get(id)))
                    .map(standing -> standing.query().tolerance())
                    .findAny()
                    .orElse(Tolerance.NONE));
  }

  private Future<Reply> range(ApiRequest request, PrometheusForm form) {
    Steps steps = form.range();
    String text = form.text("query");
    if (Topic.isAnswers(text)) {
      return select(request, text)
          .compose(
              selection ->
                  routes.overRange(
                      request,
                      Read.at(selection.queries(), selection.filter(), steps),
                      recall -> matrixOf(text, selection.evaluate(recall, steps))));
    }
    return recorded
        .find(request, text)
        .compose(
            name ->
                name.isPresent()
                    ? recorded.range(request, name.get(), steps)
                    : ask(request, text, form.toleranceOr(Tolerance.OF_QUESTIONS), true)
                        .compose(
                            series ->
                                routes.offLoop(request, () -> series.range(steps, questions))));
  }

  private static Reply vectorOf(String selector, PromSelector.Results results) {
    List<String> doubts = Topic.warningsOf(selector);
    return results.series().isEmpty() && !doubts.isEmpty()
        ? Envelope.refusal(422, "execution", doubts.get(0))
        : Envelope.of(Envelope.vector(linesOf(results.series())), warningsOf(selector, results));
  }

  private static Reply matrixOf(String selector, PromSelector.Results results) {
    return Envelope.of(Envelope.matrix(linesOf(results.series())), warningsOf(selector, results));
  }

  private static List<String> warningsOf(String selector, PromSelector.Results results) {
    return Stream.concat(Topic.warningsOf(selector).stream(), results.warnings().stream()).toList();
  }

  private Future<FleetSeries> ask(
      ApiRequest request, String text, Tolerance unlessGiven, boolean willRepeat) {
    return asker
        .ask(request, text, unlessGiven, willRepeat)
        .compose(
            answered ->
                asker
                    .rosterAt(answered.answer().timestampUs())
                    .map(roster -> new FleetSeries(answered, roster)));
  }

  private static Future<Reply> constant(Object data) {
    return Future.succeededFuture(Envelope.of(data, List.of()));
  }

  private Future<PromSelector> select(ApiRequest request, String text) {
    return routes.offLoop(
        request, () -> PromSelector.parse(text, new WorkMeter(PrometheusRoutes.MAX_STEPS)));
  }

  private static Stream<Line> linesOf(List<PromSelector.Result> results) {
    PromSelector.requireRoomFor(results.stream().map(PromSelector.Result::match));
    return results.stream().map(each -> new Line(each.match().labels(), each.values()));
  }

  private static Object metadata() {
    return MetricFamily.all().stream()
        .collect(
            Collectors.toMap(
                MetricFamily::metricName,
                series -> List.of(Map.of("type", "gauge", "help", series.help(), "unit", ""))));
  }
}
