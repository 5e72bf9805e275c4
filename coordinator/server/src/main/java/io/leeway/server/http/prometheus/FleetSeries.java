package io.leeway.server.http.prometheus;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.question.QuestionResult.Answered;
import io.leeway.model.query.Expression;
import io.leeway.model.query.ResultForm;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Roster;
import io.leeway.server.http.prometheus.Envelope.Line;
import io.leeway.server.http.question.FleetNames;
import io.leeway.server.http.question.Midpoints;
import io.leeway.server.http.question.QuestionHistory;
import io.leeway.server.http.question.ServerLabels;
import io.leeway.server.http.question.Shortcomings;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.series.PromSelector.Value;
import io.leeway.server.series.Steps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The answers to one question, as the series that Prometheus would give. */
final class FleetSeries {
  /** A client's "now" may be this far back, by a slow clock or a slow request. */
  private static final long PRESENT_US = 30_000_000;

  private static final int MAX_VALUES = 250_000;

  private static final String HOW_TO_TOLERATE =
      "to do without them, end the query with a clause such as \"tolerate 5% missing\", or give the parameter tolerate";

  private final Answer latest;
  private final Tolerance tolerance;
  private final Expression expression;
  private final @Nullable String metric;
  private final ServerLabels servers;
  private final IdentityHashMap<Map<String, String>, Map<String, String>> keptLabels =
      new IdentityHashMap<>();

  /** Takes the roster of the answer's instant. */
  FleetSeries(Answered answered, Roster roster) {
    this.latest = answered.answer();
    this.tolerance = answered.query().tolerance();
    this.expression = answered.query().expression();
    this.metric = ResultForm.nameOf(expression.syntax());
    this.servers = new ServerLabels(roster);
  }

  Answer latest() {
    return latest;
  }

  /**
   * A question that is new has no answer for the moment at which it was sent, so gives its first.
   */
  Reply instant(Steps asked, long receivedUs, QuestionHistory history) {
    SortedMap<Long, Midpoints> answers = new TreeMap<>(history.at(asked, latest));
    if (asked.startUs() >= receivedUs - PRESENT_US
        && (answers.isEmpty() || latest.timestampUs() > receivedUs)) {
      answers = new TreeMap<>(Map.of(latest.timestampUs(), new Midpoints(latest)));
    }
    if (answers.isEmpty()) {
      return Envelope.refusal(
          422,
          "execution",
          "nobody was asking this at that time; to look back up to 15 minutes, use offset");
    }
    Midpoints only = requireNonNull(answers.get(answers.firstKey()));
    List<String> warnings =
        only.timestampUs() == latest.timestampUs()
            ? Shortcomings.of(latest)
            : warningsOfEarlier(answers.values());
    if (only.lacksMoreThan(tolerance)
        || (tolerance.isNone() && only.missing() > 0 && !only.isWhole())) {
      return unusable(Stream.concat(warnings.stream(), Stream.of(HOW_TO_TOLERATE)).toList());
    } else if (!only.isUsable()) {
      return unusable(warnings);
    }
    List<Line> lines = linesOf(answers);
    boolean isScalar = ResultForm.isScalar(expression.syntax()) && lines.size() == 1;
    return Envelope.of(
        isScalar ? Envelope.scalar(lines.get(0).values().get(0)) : Envelope.vector(lines.stream()),
        warnings);
  }

  Reply range(Steps steps, QuestionHistory history) {
    SortedMap<Long, Midpoints> answers = history.at(steps, latest);
    List<String> warnings = new ArrayList<>(Shortcomings.of(latest));
    if (answers.values().stream().noneMatch(Midpoints::isUsable)) {
      if (!new Midpoints(latest).isUsable()) {
        return unusable(warnings);
      }
      warnings.add(
          "a question has values from when it was first asked, and this one has none for those times");
    } else if (LongStream.of(steps.between(steps.startUs(), latest.timestampUs()))
        .anyMatch(atUs -> !answers.containsKey(atUs))) {
      warnings.add(
          "some steps have no answer: the question was not yet asked, or this coordinator was not serving");
    }
    warnings.addAll(
        warningsOfEarlier(
            answers.values().stream()
                .filter(one -> one.timestampUs() != latest.timestampUs())
                .toList()));
    return Envelope.of(Envelope.matrix(linesOf(answers).stream()), warnings);
  }

  /** Returns the labels of every series that the latest answer lists, usable or not. */
  Stream<Map<String, String>> listed() {
    return latest.groups().stream()
        .map(
            group ->
                inFull(new Named(group.labels(), keptOf(servers.of(serverOf(group.labels()))))));
  }

  private List<Line> linesOf(SortedMap<Long, Midpoints> answers) {
    if (answers.values().stream().mapToLong(Midpoints::size).sum() > MAX_VALUES) {
      throw new IllegalArgumentException(
          "that is over " + MAX_VALUES + " values; select fewer series, or give a longer step");
    }
    Map<Named, List<Value>> bySeries = new LinkedHashMap<>();
    answers.forEach(
        (atUs, answer) ->
            answer.forEach(
                (labels, value) ->
                    bySeries
                        .computeIfAbsent(nameAt(answer, labels), first -> new ArrayList<>())
                        .add(new Value(atUs, value))));
    int order = ResultForm.sortOrderOf(expression.syntax());
    return bySeries.entrySet().stream()
        .map(one -> new Line(inFull(one.getKey()), one.getValue()))
        .sorted(
            (one, other) ->
                order * Double.compare(one.values().get(0).value(), other.values().get(0).value()))
        .toList();
  }

  /** A series' labels in an answer, and those that its server had then. */
  private record Named(Map<String, String> answered, Map<String, String> ofServer) {}

  private Named nameAt(Midpoints answer, Map<String, String> answered) {
    String server = serverOf(answered);
    return new Named(answered, keptOf(answer.labelsOf(server).orElseGet(() -> servers.of(server))));
  }

  private static String serverOf(Map<String, String> answered) {
    return answered.getOrDefault("instance", "");
  }

  private Map<String, String> inFull(Named series) {
    Map<String, String> labels = new TreeMap<>(series.ofServer());
    labels.putAll(series.answered());
    labels.values().removeIf(String::isEmpty);
    if (metric != null) {
      labels.put(FleetNames.NAME_LABEL, metric);
    }
    return labels;
  }

  private Map<String, String> keptOf(Map<String, String> ofServer) {
    return keptLabels.computeIfAbsent(
        ofServer,
        all -> {
          Map<String, String> kept = new TreeMap<>(all);
          kept.keySet().removeIf(label -> !ResultForm.keepsServerLabel(expression, label));
          return kept;
        });
  }

  private static Reply unusable(List<String> reasons) {
    return Envelope.refusal(
        422, "execution", "there is no usable answer: " + String.join("; ", reasons));
  }

  private static List<String> warningsOfEarlier(Collection<Midpoints> answers) {
    List<String> warnings = new ArrayList<>();
    if (!answers.stream().allMatch(Midpoints::isWhole)) {
      warnings.add("values that had no usable interval are left out");
    }
    int missing = answers.stream().mapToInt(Midpoints::missing).max().orElse(0);
    if (missing > 0) {
      warnings.add("up to %d servers were missing".formatted(missing));
    }
    return warnings;
  }
}
