package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.question.QuestionResult;
import io.leeway.model.query.Query;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.QuestionTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How questions come, stay, go and give way, in a cluster of three coordinators. */
class QuestionLifeTest {
  private final ExporterFleet fleet = new ExporterFleet(3);
  private final CoordinatorHost asker = fleet.world.coordinators().get(1);

  @BeforeEach
  void startServers() {
    fleet.show(fleet.addServer("first", "a"), "bytes", "customer", Map.of("x", 1.0, "y", 2.0));
    fleet.show(fleet.addServer("second", "b"), "bytes", "customer", Map.of("x", 4.0));
    fleet.put("standing", "sum(bytes) within 1%");
    fleet.runBeats(2);
  }

  @Test
  void aNewWindowIsAnsweredAtTheNextBeatAndLeavesNothingBehind() {
    fleet.runBeats(40);
    List<QuestionResult> results = ask("sum(avg_over_time(bytes[1m]))");

    fleet.runBeats(1);

    assertHolds(results, 7);
    fleet.runBeats(1);
    assertThat(placed()).isEmpty();
  }

  @Test
  void aRepeatedQuestionIsAnsweredAtOnceUntilItExpires() {
    for (int time = 0; time < 2; time++) {
      ask("max(bytes)");
      fleet.runBeats(10);
    }

    assertHolds(ask("max(bytes)"), 4);
    fleet.runBeats((int) (QuestionTimes.KEEP_US / Timetable.DEFAULT.beatUs()) - 2);
    assertThat(placed()).hasSize(1);
    fleet.runBeats(4);
    assertThat(placed()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theQuestionsOfACoordinatorThatDiesAreDeleted(boolean restarts) {
    ask("max(bytes)");
    ask("max(bytes)");
    fleet.runBeats(3);
    assertThat(placed()).hasSize(1);

    asker.kill();
    if (restarts) {
      asker.start();
    }
    fleet.runBeats(5);

    assertThat(placed()).isEmpty();
  }

  @Test
  void moreQuestionsThanFitTakeTurnsAndCostAStandingQueryNoBeat() {
    List<List<QuestionResult>> results =
        IntStream.rangeClosed(1, 300)
            .mapToObj(n -> send("sum(bytes * %d)".formatted(n), true))
            .toList();

    assertThat(fleet.answers("standing", 10)).allMatch(answer -> answer.status() == Status.BOUNDED);

    for (int n = 1; n <= results.size(); n++) {
      assertHolds(results.get(n - 1), 7 * n);
    }
  }

  @Test
  void questionsGiveTheirRoomOnAServerToNewerStandingQueries() {
    IntStream.rangeClosed(1, 100).forEach(n -> send("sum(bytes * %d)".formatted(n), true));
    fleet.runBeats(3);
    assertThat(placed()).hasSize(100);

    for (int n = 1; n <= 250; n++) {
      assertThat(
              fleet.submit(
                  new Command.PutQuery(
                      "q" + n, Query.parse("sum(bytes + %d) within 1%%".formatted(n)))))
          .isTrue();
    }
    fleet.runBeats(4);

    assertThat(fleet.latest("q250").status()).isEqualTo(Status.BOUNDED);
  }

  /** The graph shares the alert's term, or only what each server works out for that. */
  @ParameterizedTest
  @CsvSource({"max(depth), false", "max(depth), true", "max by (instance) (depth), false"})
  void anAlertThatWasGraphedFirstIsNoQuestionToItsAgents(String graph, boolean areOrdersLost) {
    SourceHost proxy = fleet.addServer("proxy", "a");
    fleet.show(proxy, "depth", "backend", Map.of("x", 500.0));
    fleet.runBeats(4);
    Feed input =
        proxy.source().series().addFeed(FeedConfig.of(Duration.ZERO).withOnly(any -> false));
    send(graph, true);
    fleet.runBeats(3);
    assertThat(input.isOnlyAskedAbout("depth")).isTrue();

    Host relay = fleet.world.relaysOf("a").get(0);
    fleet
        .world
        .network()
        .corrupt(
            relay,
            sent -> areOrdersLost && sent instanceof ExpressionOrder ? List.of() : List.of(sent));
    fleet.put("alert", "max(depth) > 100");
    fleet.runBeats(2);
    fleet.world.network().corrupt(relay, sent -> List.of(sent));
    fleet.runBeats(2);

    assertThat(placed()).hasSize(1);
    assertThat(input.wants("depth")).isTrue();
    assertThat(input.isOnlyAskedAbout("depth")).isFalse();
  }

  private List<QuestionResult> ask(String text) {
    List<QuestionResult> results = send(text, false);
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 200_000);
    return results;
  }

  private List<QuestionResult> send(String text, boolean willRepeat) {
    List<QuestionResult> results = new ArrayList<>();
    asker.request(api -> api.ask(Query.parseQuestion(text), willRepeat, results::add));
    return results;
  }

  private Set<String> placed() {
    return fleet.world.coordinators().get(0).coordinatorApi().catalog().questions().keySet();
  }

  private static void assertHolds(List<QuestionResult> results, double truth) {
    assertThat(results).singleElement().isInstanceOf(QuestionResult.Answered.class);
    Answer answer = ((QuestionResult.Answered) results.get(0)).answer();
    assertThat(answer.status()).as("%s", answer).isEqualTo(Status.BOUNDED);
    assertThat(requireNonNull(answer.range()).contains(Range.exactly(truth))).isTrue();
  }

  @Test
  void idleQuestionsAtOneCoordinatorGiveWayToANewOneAtAnother() {
    IntStream.rangeClosed(2, 131).forEach(n -> send("sum(bytes * %d)".formatted(n), true));
    fleet.runBeats(8);
    assertThat(placed()).hasSize(128);

    List<QuestionResult> results = new ArrayList<>();
    fleet
        .world
        .coordinators()
        .get(2)
        .request(api -> api.ask(Query.parseQuestion("max(bytes)"), false, results::add));
    fleet.runBeats(4);

    assertHolds(results, 4);
    assertThat(placed()).hasSize(127);
  }

  @Test
  void aKeptQuestionNeverGoesBackFromOneCoordinatorToTheNext() {
    send("max(bytes)", true);
    fleet.runBeats(3);
    long beatUs = Timetable.DEFAULT.beatAfter(fleet.world.timeline().nowUs());
    fleet.world.timeline().runUntil(beatUs + 1_000);

    // From here on another coordinator, which is nearer to the zones, may have this beat's answer.
    List<QuestionResult> results = ask("max(bytes)");
    fleet.runBeats(1);

    assertThat(((QuestionResult.Answered) results.get(0)).answer().timestampUs()).isEqualTo(beatUs);
  }

  /** No two coordinators run at once, and each is paused for longer than a beat. */
  @Test
  @ExpectedToFail(
      value = "Bug 1630: coordinators that are all paused by turns give no usable answer",
      withExceptions = AssertionError.class)
  void coordinatorsThatAreAllOverloadedStillGiveSomeUsableAnswers() {
    List<CoordinatorHost> all = fleet.world.coordinators();
    List<Runnable> resumes = new ArrayList<>(all.stream().map(CoordinatorHost::pause).toList());
    int usable = 0;
    for (int turn = 0; turn < 60; turn++) {
      int working = turn % all.size();
      resumes.get(working).run();
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 1_000_000);
      usable += turn > 10 && fleet.latestAt(all.get(working), "standing").mayBeActedOn() ? 1 : 0;
      resumes.set(working, all.get(working).pause());
    }

    assertThat(usable).isPositive();
  }
}
