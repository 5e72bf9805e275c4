package io.leeway.server.http.prometheus;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.ResultForm;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Roster;
import io.leeway.model.work.WorkMeter;
import io.leeway.server.http.prometheus.Envelope.Line;
import io.leeway.server.http.question.Asker;
import io.leeway.server.http.question.ServerLabels;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Json;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.series.PromSelector;
import io.leeway.server.series.RecordedSelection;
import io.leeway.server.series.RecordedSelection.Rule;
import io.leeway.server.series.RecordedSelection.Values;
import io.leeway.server.series.Steps;
import io.leeway.server.timeline.Read;
import io.vertx.core.Future;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads a plain selector of a name that rules record from those rules' history. */
record RecordedEndpoints(PrometheusRoutes routes, Asker asker) {
  /** The source that {@code leeway apply} gives a rule which its file no longer has. */
  private static final String DROPPED = "dropped";

  /** Gives nothing unless the text is such a selector. */
  Future<Optional<RecordedSelection>> find(ApiRequest request, String text) {
    return routes
        .offLoop(request, () -> parse(text))
        .compose(
            selector ->
                selector.isEmpty()
                    ? Future.succeededFuture(Optional.empty())
                    : asker
                        .rulesRecording(request, String.valueOf(selector.get().name()))
                        .compose(rules -> bind(request, selector.get(), rules)));
  }

  Future<Reply> instant(
      ApiRequest request, RecordedSelection selection, Steps at, long nowUs, Tolerance tolerance) {
    return routes.atInstant(
        request,
        Read.at(selection.queries(), selection.filter(), at),
        nowUs,
        recall -> {
          Values values = selection.evaluateAt(recall, at.startUs(), tolerance);
          return Envelope.of(Envelope.vector(linesOf(values)), values.warnings());
        });
  }

  Future<Reply> range(ApiRequest request, RecordedSelection selection, Steps steps) {
    return routes.overRange(
        request,
        Read.at(selection.queries(), selection.filter(), steps),
        recall -> {
          Values values = selection.evaluate(recall, steps);
          return Envelope.of(Envelope.matrix(linesOf(values)), values.warnings());
        });
  }

  /** Gives the labels of the series that it selects now, usable or not. */
  Future<List<Map<String, String>>> series(ApiRequest request, RecordedSelection selection) {
    long nowUs = routes.gateway().nowUs();
    return routes.atInstant(
        request,
        Read.at(selection.queries(), selection.filter(), Steps.only(nowUs)),
        nowUs,
        selection::series);
  }

  private Future<Optional<RecordedSelection>> bind(
      ApiRequest request, PromSelector selector, List<StandingQuery> all) {
    List<StandingQuery> rules =
        all.stream()
            .filter(
                rule -> !DROPPED.equals(rule.metadata().annotations().get(Metadata.RULE_SOURCE)))
            .toList();
    return rules.isEmpty()
        ? Future.succeededFuture(Optional.empty())
        : asker
            .rosterAt(routes.gateway().nowUs())
            .compose(
                roster ->
                    routes.offLoop(request, () -> Optional.of(select(selector, rules, roster))));
  }

  private static RecordedSelection select(
      PromSelector selector, List<StandingQuery> rules, Roster roster) {
    Map<String, Rule> byId = new TreeMap<>();
    for (StandingQuery rule : rules) {
      Map<String, Boolean> isKept = new HashMap<>();
      Predicate<String> keeps =
          label ->
              isKept.computeIfAbsent(
                  label, first -> ResultForm.keepsServerLabel(rule.query().expression(), label));
      byId.put(rule.id(), new Rule(labelsOf(rule), rule.sinceUs(), keeps));
    }
    return new RecordedSelection(selector, byId, new ServerLabels(roster));
  }

  /** Any other text is a question, whose parser says best what is wrong with it. */
  private static Optional<PromSelector> parse(String text) {
    try {
      return Optional.of(PromSelector.parse(text, new WorkMeter(PrometheusRoutes.MAX_STEPS)))
          .filter(selector -> selector.name() != null);
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  /** Returns the labels that a rule gives its series, which {@code leeway apply} has noted. */
  private static Map<String, String> labelsOf(StandingQuery rule) {
    Map<String, String> labels = new TreeMap<>();
    try {
      JsonNode source =
          Json.read(rule.metadata().annotations().getOrDefault(Metadata.RULE_SOURCE, "{}"));
      source.path("labels").forEachEntry((name, value) -> labels.put(name, value.asText()));
    } catch (ApiException notJson) {
      labels.clear();
    }
    return labels;
  }

  private static Stream<Line> linesOf(Values values) {
    return values.bySeries().entrySet().stream().map(one -> new Line(one.getKey(), one.getValue()));
  }
}
