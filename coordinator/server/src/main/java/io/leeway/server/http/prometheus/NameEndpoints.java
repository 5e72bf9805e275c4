package io.leeway.server.http.prometheus;

import io.leeway.model.work.WorkMeter;
import io.leeway.server.http.question.FleetNames;
import io.leeway.server.http.question.Words;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.series.ExportedLabels;
import io.leeway.server.series.History;
import io.leeway.server.series.Selection;
import io.leeway.server.series.Selection.Match;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Lists series, the names of their labels, and those labels' values. */
record NameEndpoints(
    PrometheusRoutes routes,
    History history,
    FleetNames fleet,
    BiFunction<ApiRequest, String, Future<FleetSeries>> asker) {
  /** Each is run over the whole history, or is a question. */
  private static final int MAX_SELECTORS = 32;

  void addRoutes() {
    routes.addBothWays("/api/v1/series", this::series);
    routes.addBothWays("/api/v1/labels", this::labelNames);
    routes.addGet("/api/v1/label/:id/values", this::labelValues);
  }

  private Future<Reply> series(ApiRequest request, PrometheusForm form) {
    return askEach(form, selector -> asker.apply(request, selector))
        .compose(found -> finish(request, form, () -> seriesReply(form, found)));
  }

  /** The labels are made one series at a time, as they are written. */
  private Reply seriesReply(PrometheusForm form, List<FleetSeries> found) {
    List<Match> matches = matching(form).limit(form.limit()).toList();
    Selection.requireRoomFor(matches.stream());
    Stream<Map<String, String>> ofFleet = found.stream().flatMap(FleetSeries::listed).distinct();
    return Envelope.of(
        Stream.concat(matches.stream().map(Match::labels), ofFleet).limit(form.limit()).iterator(),
        withWarningsOf(
            form,
            found.stream().flatMap(series -> Stream.of(FleetNames.doubtsOf(series.latest())))));
  }

  private Future<Reply> labelNames(ApiRequest request, PrometheusForm form) {
    Future<List<Words>> ofFleet =
        form.all("match[]").isEmpty()
            ? fleet.labels(request).map(List::of)
            : askEach(
                form, selector -> asker.apply(request, selector).map(NameEndpoints::labelsOf));
    return words(request, form, ofFleet, match -> match.labels().keySet().stream());
  }

  private Future<Reply> labelValues(ApiRequest request, PrometheusForm form) {
    String written = request.id("label name");
    String label = ExportedLabels.unescape(written);
    Future<List<Words>> ofFleet =
        form.all("match[]").isEmpty()
            ? fleet.valuesOf(request, label).map(List::of)
            : askEach(form, selector -> valuesOf(request, label, selector));
    // The answers of registered queries have their labels' names escaped.
    return words(
        request,
        form,
        ofFleet,
        match ->
            Stream.ofNullable(match.labels().getOrDefault(written, match.labels().get(label))));
  }

  private Future<Words> valuesOf(ApiRequest request, String label, String selector) {
    if (!label.equals(FleetNames.NAME_LABEL)) {
      return fleet.valuesOf(request, label, selector);
    }
    return asker
        .apply(request, selector)
        .map(series -> Words.of(series.listed().map(labels -> labels.getOrDefault(label, ""))));
  }

  private Future<Reply> words(
      ApiRequest request,
      PrometheusForm form,
      Future<List<Words>> ofFleet,
      Function<Match, Stream<String>> ofMatch) {
    return ofFleet.compose(
        found ->
            finish(
                request,
                form,
                () -> {
                  Words all =
                      found.stream().reduce(Words.of(matching(form).flatMap(ofMatch)), Words::and);
                  return Envelope.of(
                      all.names().stream().limit(form.limit()).toList(),
                      withWarningsOf(form, all.warnings().stream()));
                }));
  }

  private Future<Reply> finish(ApiRequest request, PrometheusForm form, Callable<Reply> work) {
    return selectorsOf(form).stream().anyMatch(Topic::isAnswers)
        ? routes.fromHistory(request, work)
        : routes.offLoop(request, work);
  }

  private Stream<Match> matching(PrometheusForm form) {
    WorkMeter meter = new WorkMeter(PrometheusRoutes.MAX_STEPS);
    return selectorsOf(form).stream()
        .filter(Topic::isAnswers)
        .flatMap(selector -> Selection.parse(selector, meter).matches(history).stream())
        .distinct();
  }

  private static <T> Future<List<T>> askEach(
      PrometheusForm form, Function<String, Future<T>> question) {
    List<Future<T>> asked =
        selectorsOf(form).stream()
            .filter(selector -> !Topic.isAnswers(selector))
            .map(question)
            .toList();
    return Future.all(asked).map(all -> all.<T>list());
  }

  private static List<String> withWarningsOf(PrometheusForm form, Stream<String> others) {
    Stream<String> ofSelectors =
        form.all("match[]").stream().flatMap(selector -> Topic.warningsOf(selector).stream());
    return Stream.concat(others, ofSelectors).distinct().toList();
  }

  private static List<String> selectorsOf(PrometheusForm form) {
    if (form.all("match[]").size() > MAX_SELECTORS) {
      throw new IllegalArgumentException("give match[] at most " + MAX_SELECTORS + " times");
    }
    return form.all("match[]").isEmpty() ? List.of("{}") : form.all("match[]");
  }

  private static Words labelsOf(FleetSeries series) {
    return Words.of(
        series.listed().flatMap(labels -> labels.keySet().stream()),
        FleetNames.doubtsOf(series.latest()));
  }
}
