package io.leeway.server.timeline;

import static io.leeway.server.timeline.Answers.SECOND;
import static io.leeway.server.timeline.Answers.START;
import static io.leeway.server.timeline.Answers.answer;
import static io.leeway.server.timeline.Answers.bounded;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.work.WorkMeter;
import io.leeway.server.http.question.ServerLabels;
import io.leeway.server.series.PromSelector;
import io.leeway.server.series.Recall;
import io.leeway.server.series.RecordedSelection;
import io.leeway.server.series.RecordedSelection.Rule;
import io.leeway.server.series.Steps;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Prometheus's API reads a recorded name from the history of its rule. */
class RecordedNamesTest {
  private static final Tolerance ONE = Tolerance.parse("1");

  private final Timelines all;
  private final Map<String, String> sites =
      new HashMap<>(Map.of("s0", "ams", "s1", "lon", "s2", "lon"));
  private boolean isPerServer = true;

  RecordedNamesTest(@TempDir Path folder) {
    all = new Timelines(folder);
    all.start("c1");
  }

  @AfterEach
  void stop() {
    all.close();
  }

  /** Bug 5251. */
  @Test
  void aServersSeriesHasItsLabels() {
    give(bounded(1), "s0", "s1", "s2");

    assertThat(instant("r{site='lon'}", Tolerance.NONE))
        .containsExactly(seriesOf("s1", "lon"), seriesOf("s2", "lon"));
    assertThat(instant("r{site!='lon'}", Tolerance.NONE)).containsExactly(seriesOf("s0", "ams"));
  }

  @Test
  @ExpectedToFail("Bug 6350: the history has no labels of servers, so the present ones are given")
  void aServersPastValuesHaveTheLabelsThatItHadThen() {
    give(bounded(1), "s0");
    sites.put("s0", "fra");

    assertThat(instant("r{instance='s0'}", Tolerance.NONE)).containsExactly(seriesOf("s0", "ams"));
  }

  /** Bug 5258. */
  @Test
  void aMissingServersSeriesIsNoEmptySuccess() {
    give(Answers.lackingOne(1), "s0", "s1");

    for (String selector : List.of("r{instance='s2'}", "r{site='lon'}", "r")) {
      assertThatThrownBy(() -> instant(selector, Tolerance.NONE)).hasMessageContaining("tolerate");
    }
    assertThatThrownBy(() -> instant("r{instance='s2'}", ONE)).hasMessageContaining("tolerate");
    assertThat(instant("r{site='lon'}", ONE)).containsExactly(seriesOf("s1", "lon"));
    assertThat(instant("r{site='ams'}", Tolerance.NONE)).containsExactly(seriesOf("s0", "ams"));
  }

  @Test
  void aSumLacksNoServerUnlessTheRequestToleratesThat() {
    isPerServer = false;
    give(Answers.lackingOne(1));

    assertThatThrownBy(() -> instant("r", Tolerance.NONE)).hasMessageContaining("tolerate");
    assertThat(instant("r", ONE)).hasSize(1);
  }

  /** Bug 5411. */
  @Test
  void aRecentInstantIsReadFromMemoryAlone() {
    give(bounded(1), "s0");
    Timeline timeline = all.get("c1");
    RecordedSelection name = select("r");

    assertThat(timeline.readIfInMemory(readOf(name, START + SECOND)).join()).isPresent();
    assertThat(timeline.readIfInMemory(readOf(name, START - SECOND)).join()).isEmpty();
  }

  private void give(Result whole, String... heard) {
    Answer.Group[] series =
        Stream.of(heard)
            .map(id -> new Answer.Group(new TreeMap<>(Map.of("instance", id)), bounded(1)))
            .toArray(Answer.Group[]::new);
    all.give("c1", List.of(answer("r", START, whole, series)));
    all.settle();
  }

  private Set<Map<String, String>> instant(String selector, Tolerance tolerance) {
    RecordedSelection name = select(selector);
    Recall recall = all.read("c1", readOf(name, START));
    return name.evaluateAt(recall, START, tolerance).bySeries().keySet();
  }

  private RecordedSelection select(String selector) {
    List<Member> members =
        sites.keySet().stream()
            .map(id -> new Member(id, new TreeMap<>(Map.of("site", sites.get(id)))))
            .toList();
    return new RecordedSelection(
        PromSelector.parse(selector, WorkMeter.unlimited()),
        Map.of("r", new Rule(Map.of(), 0, label -> isPerServer)),
        new ServerLabels(Roster.EMPTY.withZone(1, 0, "z", members)));
  }

  private static Read readOf(RecordedSelection name, long instantUs) {
    return Read.at(name.queries(), name.filter(), Steps.only(instantUs));
  }

  private static Map<String, String> seriesOf(String server, String site) {
    return Map.of("__name__", "r", "instance", server, "site", site);
  }
}
