package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.Summaries;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever should count and does not is named as missing, with the true reason, and nobody else. */
class UncountedServersTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  /** One owner's partials cover its zones, and have no summaries. */
  @Test
  void theMembersOfAZoneWithoutASummaryAreNamedAndCountedOnce() {
    scene.put("ratio", "sum(load{site=~\"a|b\"}) / sum(load) within 1% tolerate 6 missing");
    scene.run(3 * BEAT_US);
    CoordinatorHost owner = scene.ownerOf("a");
    scene
        .world
        .network()
        .corrupt(
            owner,
            sent ->
                List.of(
                    sent instanceof Partial partial
                        ? new Partial(
                            partial.instantUs(),
                            partial.rosterVersion(),
                            partial.first(),
                            partial.zones(),
                            new Summaries())
                        : sent));
    List<String> itsSources =
        Stream.of("a", "b", "c", "d")
            .filter(site -> scene.ownerOf(site) == owner)
            .flatMap(site -> Stream.of(site + 1, site + 2))
            .toList();
    scene.run(BEAT_US);

    List<Told> byOthers =
        scene.run(3 * BEAT_US).stream().filter(told -> told.by() != owner).toList();
    assertThat(answersTo("ratio", byOthers))
        .isNotEmpty()
        .allSatisfy(
            answer -> {
              assertThat(answer.missing()).isEqualTo(itsSources.size());
              assertThat(answer.missingSources()).containsExactlyInAnyOrderElementsOf(itsSources);
            });
  }

  @ParameterizedTest
  @ValueSource(longs = {50_000, 500_000, 1_500_000})
  void aServerWhoseEnrolmentIsPendingIsNotLeftOutOfABoundedAnswer(long beforeBeatUs) {
    scene.runPastBeat(BEAT_US - beforeBeatUs);
    scene.startRun("a3", "a", 1);

    assertThat(answersTo("all", scene.run(4 * BEAT_US)))
        .isNotEmpty()
        .noneMatch(answer -> answer.status() == Status.BOUNDED && answer.members() < 9);
  }

  @Test
  void aPendingServerWidensOnlyTheQueriesThatSelectItUntilItCounts() {
    scene.put("tolerant", "avg(load) within 1% tolerate 1 missing");
    scene.put("each", "sum by (id) (load) within 1%");
    scene.run(3 * BEAT_US);
    scene.runPastBeat(BEAT_US - SECOND_US / 2);
    scene.startRun("a3", "a", 1);

    List<Told> told = scene.run(BEAT_US);
    for (String query : List.of("all", "a", "tolerant", "each")) {
      assertThat(answersTo(query, told))
          .isNotEmpty()
          .allSatisfy(
              answer -> {
                assertThat(answer.reason()).isEqualTo(Reason.NOT_ENROLLED);
                assertThat(answer.missingSources()).containsExactly("a3");
              });
    }
    assertThat(answersTo("tolerant", told)).allMatch(answer -> answer.result().actOn() != null);
    assertThat(answersTo("each", told).get(0).groups())
        .extracting(group -> group.labels().get("id"), group -> group.result().missing())
        .startsWith(tuple("a1", 0), tuple("a2", 0), tuple("a3", 1), tuple("b1", 0));
    assertThat(answersTo("b", told)).extracting(Answer::status).containsOnly(Status.BOUNDED);

    assertThat(answersTo("all", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 9);
  }

  @Test
  void aServerThatOnlyItsRelayHasHeardNeverSaysThatItIsReady() {
    scene.world.coordinators().forEach(Host::kill);
    SourceHost source = scene.startRun("a3", "a", 1);
    List<Boolean> readiness = new ArrayList<>();
    scene.world.timeline().every(10_000, () -> readiness.add(source.source().isReady()));
    scene.run(4 * BEAT_US);
    Runnable mend = scene.world.network().impair((from, to) -> from == source, Conditions.CUT);
    scene.world.relays().forEach(Host::kill);
    scene.world.relays().forEach(Host::start);
    scene.world.coordinators().forEach(Host::start);

    scene.run(10 * BEAT_US);
    assertThat(readiness).containsOnly(false);

    mend.run();
    scene.run(6 * BEAT_US);
    assertThat(source.source().isReady()).isTrue();
    assertThat(scene.read(scene.ownerOf("a"), "all").members()).isEqualTo(9);
  }

  @Test
  void aServerThatStartsAfterAnInstantIsNoMemberAtIt() {
    assertThat(countsFromBeforeAServerStarted())
        .hasSize(3)
        .allMatch(answer -> answer.members() == 8 && answer.status() == Status.BOUNDED)
        .map(Answer::range)
        .allMatch(range -> range != null && range.lo() <= 8 && 8 <= range.hi());
  }

  /** One coordinator is paused at the beat, and reads the application before it answers. */
  private List<Answer> countsFromBeforeAServerStarted() {
    scene.put("count", "count(load < 5000) within 1");
    scene.run(3 * BEAT_US);
    CoordinatorHost late =
        scene.world.coordinators().stream()
            .filter(host -> host != scene.ownerOf("a"))
            .findFirst()
            .orElseThrow();
    scene.runPastBeat(BEAT_US - 10_000);
    Runnable resume = late.pause();
    scene.run(60_000);
    long startUs = scene.nowUs();
    scene.startRun("a3", "a", 1);
    scene.run(400_000);
    resume.run();
    return answersTo("count", scene.run(BEAT_US)).stream()
        .filter(answer -> answer.timestampUs() < startUs)
        .toList();
  }

  @Test
  void aRelabelledServerDoesNotCountUnderItsOldLabelsBetweenBeats() {
    ExporterFleet fleet = new ExporterFleet(1);
    SourceHost before = fleet.addServer("s", "a", config -> config.label("pool", "old"));
    fleet.show(before, "x", "disk", Map.of("sda", 1.0));
    fleet.submit(new Command.Configure(new Settings(new Timetable(20 * SECOND_US), 0)));
    fleet.runBeats(30);
    fleet.put("old", "sum(x{pool=\"old\"}) within 1% every 1s");
    fleet.runBeats(30);
    before.kill();
    SourceHost after = fleet.addServer("s", "a", config -> config.label("pool", "new"));
    fleet.show(after, "x", "disk", Map.of("sda", 1.0));
    fleet.runBeats(2);

    assertThat(fleet.answers("old", 20))
        .noneMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 1);

    fleet.put("new", "sum(x{pool=\"new\"}) within 1% every 1s");
    fleet.runBeats(30);
    assertThat(fleet.latest("new").status()).isEqualTo(Status.BOUNDED);
  }

  /** The retirement takes effect at the next beat, and the relay hears of it before then. */
  @Test
  void aRetiredServerThatReturnsWithoutItsGaugeIsMissingUntilTheNextBeat() {
    scene.startWithoutGauge("bare", "b");
    scene.submit(new Command.Configure(new Settings(new Timetable(20 * SECOND_US), 0)));
    scene.run(30 * BEAT_US);
    scene.put("often", "sum(load) within 10% every 1s");
    scene.run(30 * BEAT_US);
    Timetable timetable = scene.catalog().settings().timetable();
    scene.run(timetable.beatAfter(scene.nowUs()) + 3 * SECOND_US - scene.nowUs());
    long nextBeatUs = timetable.beatAfter(scene.nowUs());

    scene.source("a1").kill();
    scene.submit(new Command.Retire(List.of("a1")));
    scene.run(SECOND_US);
    scene.startWithoutGauge("a1", "a");

    List<Answer> answers = answersTo("often", scene.run(3 * timetable.beatUs()));
    assertThat(answers)
        .filteredOn(answer -> answer.timestampUs() < nextBeatUs)
        .isNotEmpty()
        .noneMatch(answer -> answer.status() == Status.BOUNDED);
    assertThat(answers.get(answers.size() - 1).status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void aServerIsNotCalledSilentBecauseItsRelayReadItsReportLate() {
    scene.runPastBeat(BEAT_US - 10_000);
    List<Runnable> resumes = scene.world.relaysOf("a").stream().map(Host::pause).toList();
    scene.run(270_000);
    resumes.forEach(Runnable::run);

    assertThat(answersTo("a", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .noneMatch(answer -> answer.reason() == Reason.SOURCE_SILENT);
  }
}
