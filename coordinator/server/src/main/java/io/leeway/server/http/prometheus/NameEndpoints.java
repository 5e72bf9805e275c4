package io.leeway.server.http.prometheus;

import io.leeway.model.work.WorkMeter;
import io.leeway.server.http.question.FleetNames;
import io.leeway.server.http.question.Words;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.series.ExportedLabels;
import io.leeway.server.series.PromSelector;
import io.leeway.server.series.PromSelector.Match;
import io.leeway.server.series.Recall;
import io.leeway.server.series.RecordedSelection;
import io.leeway.server.series.Steps;
import io.leeway.server.series.TrackFilter;
import io.leeway.server.timeline.Read;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Lists series, the names of their labels, and those labels' values. */
record NameEndpoints(
    PrometheusRoutes routes,
    RecordedEndpoints recorded,
    FleetNames fleet,
    BiFunction<ApiRequest, String, Future<FleetSeries>> asker) {
  /** Each is run over all the present answers, or is a question. */
  private static final int MAX_SELECTORS = 32;

  void addRoutes() {
    routes.addBothWays("/api/v1/series", this::series);
    routes.addBothWays("/api/v1/labels", this::labelNames);
    routes.addGet("/api/v1/label/:id/values", this::labelValues);
  }

  /** The labels of some series, and what that list may lack. */
  private record Listed(Supplier<Stream<Map<String, String>>> series, List<String> warnings) {
    Words words(Function<Map<String, String>, Stream<String>> ofSeries) {
      return Words.of(series.get().flatMap(ofSeries), warnings.toArray(String[]::new));
    }
  }

  private Future<Reply> series(ApiRequest request, PrometheusForm form) {
    return askEach(form, selector -> list(request, selector))
        .compose(
            found ->
                finish(
                    request,
                    form,
                    PromSelector::matches,
                    matches -> seriesReply(form, matches.distinct(), found)));
  }

  /** The labels are made one series at a time, as they are written. */
  private Reply seriesReply(PrometheusForm form, Stream<Match> matching, List<Listed> found) {
    List<Match> matches = matching.limit(form.limit()).toList();
    PromSelector.requireRoomFor(matches.stream());
    Stream<Map<String, String>> ofFleet =
        found.stream().flatMap(listed -> listed.series().get()).distinct();
    return Envelope.of(
        Stream.concat(matches.stream().map(Match::labels), ofFleet).limit(form.limit()).iterator(),
        withWarningsOf(form, found.stream().flatMap(listed -> listed.warnings().stream())));
  }

  private Future<Listed> list(ApiRequest request, String selector) {
    return recorded
        .find(request, selector)
        .compose(name -> name.isPresent() ? list(request, name.get()) : ask(request, selector));
  }

  private Future<Listed> list(ApiRequest request, RecordedSelection name) {
    return recorded.series(request, name).map(series -> new Listed(series::stream, List.of()));
  }

  private Future<Listed> ask(ApiRequest request, String selector) {
    return asker
        .apply(request, selector)
        .map(series -> new Listed(series::listed, List.of(FleetNames.doubtsOf(series.latest()))));
  }

  private Future<Reply> labelNames(ApiRequest request, PrometheusForm form) {
    Function<Map<String, String>, Stream<String>> names = labels -> labels.keySet().stream();
    Future<List<Words>> ofFleet =
        form.all("match[]").isEmpty()
            ? fleet.labels(request).map(List::of)
            : askEach(form, selector -> list(request, selector).map(found -> found.words(names)));
    return words(request, form, ofFleet, match -> names.apply(match.labels()));
  }

  private Future<Reply> labelValues(ApiRequest request, PrometheusForm form) {
    String written = request.id("label name");
    String label = ExportedLabels.unescape(written);
    Future<List<Words>> ofFleet =
        form.all("match[]").isEmpty()
            ? valuesOf(request, label, !form.all("recorded").contains("false"))
            : askEach(form, selector -> valuesOf(request, label, selector));
    // The answers of registered queries have their labels' names escaped.
    return words(
        request,
        form,
        ofFleet,
        match ->
            Stream.ofNullable(match.labels().getOrDefault(written, match.labels().get(label))));
  }

  private Future<List<Words>> valuesOf(ApiRequest request, String label, boolean withRecorded) {
    return fleet
        .valuesOf(request, label)
        .compose(
            values ->
                withRecorded && label.equals(FleetNames.NAME_LABEL)
                    ? recorded.asker().recordedNames(request).map(names -> List.of(values, names))
                    : Future.succeededFuture(List.of(values)));
  }

  private Future<Words> valuesOf(ApiRequest request, String label, String selector) {
    Function<Listed, Words> values =
        found -> found.words(labels -> Stream.ofNullable(labels.get(label)));
    return recorded
        .find(request, selector)
        .compose(
            name -> {
              if (name.isPresent()) {
                return list(request, name.get()).map(values);
              }
              return label.equals(FleetNames.NAME_LABEL)
                  ? ask(request, selector).map(values)
                  : fleet.valuesOf(request, label, selector);
            });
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
                PromSelector::examples,
                matches -> {
                  Words all = found.stream().reduce(Words.of(matches.flatMap(ofMatch)), Words::and);
                  return Envelope.of(
                      all.names().stream().limit(form.limit()).toList(),
                      withWarningsOf(form, all.warnings().stream()));
                }));
  }

  /** Gives the work the series of the present answers that the selectors match. */
  private Future<Reply> finish(
      ApiRequest request,
      PrometheusForm form,
      BiFunction<PromSelector, Recall, List<Match>> select,
      Function<Stream<Match>, Reply> work) {
    List<String> selectors = selectorsOf(form).stream().filter(Topic::isAnswers).toList();
    if (selectors.isEmpty()) {
      return routes.offLoop(request, () -> work.apply(Stream.empty()));
    }
    long nowUs = routes.gateway().nowUs();
    WorkMeter meter = new WorkMeter(PrometheusRoutes.MAX_STEPS);
    return routes.atInstant(
        request,
        Read.at(Set.of(), TrackFilter.ALL, Steps.only(nowUs)),
        nowUs,
        recall ->
            work.apply(
                selectors.stream()
                    .flatMap(
                        selector ->
                            select.apply(PromSelector.parse(selector, meter), recall).stream())));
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
}
