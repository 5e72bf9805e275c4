package io.leeway.simulation.script;

import static java.lang.Double.parseDouble;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.simulation.truth.Page;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The commands of a script, each carried out on a simulated cluster. */
final class Script {
  private static final Pattern SERIES = Pattern.compile("([^{=]+)(?:\\{([^=]+)=(.*)})?=(.+)");

  private static final long REST_US = 60_000_000;

  private final Installation cluster = new Installation();
  private String refusal = "";

  void obey(String line) {
    String[] words = line.split("\\s+", -1);
    String rest = line.substring(words[0].length()).strip();
    List<String> arguments = List.of(words).subList(1, words.length);
    switch (words[0]) {
      case "metric" ->
          cluster.declare(
              new Metric(
                  words[1],
                  "",
                  parseDouble(words[2]),
                  parseDouble(words[3]),
                  parseDouble(words[4])));
      case "source" -> cluster.enrol(words[1], pairs(arguments.subList(1, arguments.size())));
      case "page" ->
          cluster.setPage(words[1], arguments.stream().skip(1).map(Script::seriesOf).toList());
      case "query" -> assertThat(put(words[1], rest.substring(words[1].length()))).isEmpty();
      case "set" ->
          pairs(arguments.subList(1, arguments.size()))
              .forEach((id, value) -> cluster.set(id, words[1], parseDouble(value)));
      case "spike" ->
          pairs(arguments.subList(1, arguments.size()))
              .forEach((id, value) -> cluster.spike(id, words[1], parseDouble(value)));
      case "cut" -> arguments.forEach(cluster::cut);
      case "fail" -> arguments.forEach(cluster::failExporter);
      case "rest" ->
          cluster.submit(new FleetChange.StartMaintenance("rest", arguments, null, REST_US, ""));
      case "rest-long" ->
          cluster.submit(
              new FleetChange.StartMaintenance("rest", arguments, null, 60 * REST_US, ""));
      case "mend" -> arguments.forEach(cluster::mend);
      case "restore" -> arguments.forEach(cluster::restore);
      case "converted" -> arguments.forEach(cluster::convertPage);
      case "retire" -> cluster.retire(arguments);
      case "pages" ->
          assertThat(cluster.paged()).isEqualTo(rest.equals("none") ? List.of() : arguments);
      case "restart" -> cluster.restartCoordinators();
      case "restart-relays" -> cluster.restartRelays();
      case "beat" -> cluster.runBeats(arguments.isEmpty() ? 1 : Integer.parseInt(words[1]));
      case "expect" -> expect(rest);
      case "notices" ->
          assertThat(cluster.takeNotices())
              .containsExactlyInAnyOrderElementsOf(
                  rest.equals("none") ? List.of() : List.of(rest.split("; ", -1)));
      case "refuse" -> refusal = put("refused", rest);
      case "because" -> assertThat(refusal).contains(rest);
      default -> throw new IllegalArgumentException("there is no such command");
    }
  }

  /** Returns why it was refused, or nothing. */
  private String put(String id, String text) {
    try {
      return cluster.submit(new Command.PutQuery(id, Query.parse(text))).problem();
    } catch (QuerySyntaxException e) {
      return String.valueOf(e.getMessage());
    }
  }

  /** Of every coordinator: "ID [LABEL=VALUE ...]: FACT, FACT ...". */
  private void expect(String expectation) {
    String[] halves = expectation.split(":", 2);
    List<String> subject = List.of(halves[0].split(" ", -1));
    Map<String, String> labels = pairs(subject.subList(1, subject.size()));
    for (Answer answer : cluster.answers(subject.get(0))) {
      for (String fact : halves[1].split(",", -1)) {
        new Facts(answer, labels).check(fact.strip());
      }
    }
  }

  /** "METRIC=X" or "METRIC{LABEL=VALUE}=X". */
  private static Page.Line seriesOf(String word) {
    Matcher parts = SERIES.matcher(word);
    assertThat(parts.matches()).as("%s is a series", word).isTrue();
    return new Page.Line(
        parts.group(1),
        Objects.requireNonNullElse(parts.group(2), "none"),
        Objects.requireNonNullElse(parts.group(3), ""),
        parseDouble(parts.group(4)));
  }

  private static Map<String, String> pairs(List<String> words) {
    Map<String, String> pairs = new LinkedHashMap<>();
    words.stream().map(word -> word.split("=", 2)).forEach(pair -> pairs.put(pair[0], pair[1]));
    return pairs;
  }
}
