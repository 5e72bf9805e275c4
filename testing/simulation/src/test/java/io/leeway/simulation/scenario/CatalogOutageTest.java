package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.TimeChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Query;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedLog.Way;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog has no majority, and the coordinators go on by agreeing among themselves. */
class CatalogOutageTest {
  private final ScenarioCluster scene = new ScenarioCluster();
  private final List<CoordinatorHost> hosts = List.copyOf(scene.world.coordinators());

  @ParameterizedTest
  @ValueSource(longs = {0, 400_000, 799_000, 801_000, 1_300_000})
  void everyBeatIsBoundedFromTheStartOfAnOutageUntilAfterItsEnd(long beginsAfterUs) {
    List<Told> told = new ArrayList<>(scene.run(beginsAfterUs));
    Runnable restore = cutTheCatalog();
    for (int tenth = 0; tenth < 180; tenth++) {
      told.addAll(scene.run(SECOND_US / 10));
      assertThat(hosts).allMatch(CoordinatorHost::isHealthy);
    }
    restore.run();
    told.addAll(scene.run(5 * BEAT_US - beginsAfterUs));

    assertBoundedAtEveryBeat(told, 15, 8);
    assertThat(hosts).allMatch(host -> host.coordinatorApi().mayWrite());
  }

  @Test
  void aServerThatDiesIsNamedWithinThreeSeconds() {
    cutTheCatalog();
    scene.run(3 * BEAT_US);
    scene.runPastBeat(60_000);
    scene.source("a1").kill();

    assertThat(answersTo("all", scene.run(3 * SECOND_US)))
        .hasSize(hosts.size())
        .allMatch(answer -> answer.missingSources().equals(List.of("a1")))
        .allMatch(answer -> !requireNonNull(answer.range()).isOpen());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRelayThatFallsSilentIsReplaced(int relay) {
    cutTheCatalog();
    scene.run(3 * BEAT_US);
    scene.world.relaysOf("a").get(relay).pause();
    scene.run(2 * BEAT_US);

    assertBoundedAtEveryBeat(scene.run(2 * BEAT_US), 2, 8);
  }

  @Test
  void eachWindowOfMaintenanceEndsAtItsBeat() {
    scene.submit(new FleetChange.StartMaintenance("short", List.of("a1"), null, 4 * BEAT_US, ""));
    scene.submit(new FleetChange.StartMaintenance("long", List.of("a2"), null, 7 * BEAT_US, ""));
    scene.run(2 * BEAT_US);
    long shortEndUs = endOf("short");
    long longEndUs = endOf("long");
    Runnable restore = cutTheCatalog();
    List<Told> told = new ArrayList<>(scene.run(10 * BEAT_US));
    restore.run();
    told.addAll(scene.run(4 * BEAT_US));

    assertThat(answersTo("all", told))
        .hasSize(14 * hosts.size())
        .allMatch(answer -> answer.status() == Status.BOUNDED)
        .allMatch(
            answer ->
                answer.members()
                    == (answer.timestampUs() < shortEndUs
                        ? 6
                        : answer.timestampUs() < longEndUs ? 7 : 8));
  }

  @Test
  void aChangeThatOnlyOneCoordinatorHadReadIsCopiedToTheOthers() {
    scene.world.log().impair((host, way) -> host != hosts.get(0), Conditions.CUT);
    Command tighten = new Command.PutQuery("all", Query.parse("sum(load) within 0.1%"));
    List<Outcome> outcomes = submitAt(hosts.get(0), tighten);
    scene.run(SECOND_US / 10);
    cutTheCatalog();

    assertThat(outcomes).extracting(Outcome::kind).containsExactly(Outcome.Kind.DONE);
    List<Told> told = scene.run(3 * BEAT_US);
    assertBoundedAtEveryBeat(told, 3, 8);
    assertThat(answersTo("all", told))
        .allMatch(answer -> answer.revision() == outcomes.get(0).revision());
  }

  @Test
  void theCatalogCanBeReadAndNotWritten() {
    cutTheCatalog();
    scene.run(2 * BEAT_US);
    List<Boolean> reads = new ArrayList<>();
    hosts.get(0).request(api -> api.whenCurrent(reads::add));
    List<Outcome> writes = submitAt(hosts.get(0), new Command.DeleteQuery("a"));

    scene.run(SECOND_US / 10);
    assertThat(reads).containsExactly(true);
    scene.run(3 * SECOND_US);
    assertThat(writes).extracting(Outcome::kind).containsExactly(Outcome.Kind.UNCERTAIN);
  }

  @Test
  void aSpikeIsStillNoticed() {
    cutTheCatalog();
    scene.run(3 * BEAT_US);
    scene.set("a1", 900);
    scene.run(SECOND_US / 2);

    assertThat(scene.notices()).anyMatch(notice -> notice.value() == 900);
  }

  /** Its settling was committed in time, but nobody could read that until after the outage. */
  @Test
  void theReplyToAChangeNamesABeatAfterAllThatWereAnsweredWithoutIt() {
    List<Runnable> restore = new ArrayList<>();
    scene
        .catalogHistory()
        .follow(
            command -> {
              if (command instanceof TimeChange.SettleRoster && restore.isEmpty()) {
                restore.add(cutTheCatalog());
              }
            });
    Command rest = new FleetChange.StartMaintenance("w", List.of("a1"), null, 99 * BEAT_US, "");
    submitAt(hosts.get(0), rest);
    List<Told> during = scene.run(5 * BEAT_US);
    assertBoundedAtEveryBeat(during, 5, 8);

    restore.get(0).run();
    List<Outcome> outcomes = submitAt(hosts.get(1), rest);
    List<Told> after = scene.run(3 * BEAT_US);
    assertThat(outcomes).hasSize(1);
    long effectiveUs = outcomes.get(0).effectiveUs();
    assertThat(during).allMatch(one -> one.answer().timestampUs() < effectiveUs);
    assertThat(answersTo("all", after))
        .filteredOn(answer -> answer.timestampUs() >= effectiveUs)
        .isNotEmpty()
        .allMatch(answer -> answer.members() == 7);
  }

  @Test
  void aNewCoordinatorWritesOnlyOnceTheEarlierOnesAreForgotten() {
    hosts.forEach(Host::kill);
    CoordinatorHost newcomer = scene.addCoordinator();
    scene.run(15 * SECOND_US);
    List<Outcome> refused = submitAt(newcomer, new Command.DeleteQuery("a"));
    scene.run(3 * SECOND_US);
    assertThat(refused).singleElement().extracting(Outcome::problem).asString().contains("forget");
    assertThat(scene.catalog().queries()).containsKey("a");

    hosts.forEach(host -> submitAt(newcomer, new Command.Forget(host.config().id())));
    List<Outcome> taken = submitAt(newcomer, new Command.DeleteQuery("a"));
    scene.run(SECOND_US);
    assertThat(taken).extracting(Outcome::kind).containsExactly(Outcome.Kind.DONE);
  }

  @Test
  void answersDoNotWaitForASlowQuorum() {
    scene.world.log().impair((host, way) -> way == Way.WRITING, Conditions.delayed(800_000, 0));

    assertThat(scene.run(3 * BEAT_US))
        .isNotEmpty()
        .allMatch(one -> one.atUs() - one.answer().timestampUs() < 100_000);
  }

  private void assertBoundedAtEveryBeat(List<Told> told, int beats, int members) {
    assertThat(answersTo("all", told))
        .hasSize(beats * hosts.size())
        .extracting(Answer::status, Answer::members)
        .containsOnly(tuple(Status.BOUNDED, members));
  }

  private long endOf(String window) {
    return requireNonNull(scene.catalog().fleet().maintenance().windows().get(window)).untilUs();
  }

  private static List<Outcome> submitAt(CoordinatorHost host, Command command) {
    List<Outcome> outcomes = new ArrayList<>();
    host.request(api -> api.submit(command.toString(), command, outcomes::add));
    return outcomes;
  }

  private Runnable cutTheCatalog() {
    return scene.world.log().impair((host, way) -> true, Conditions.CUT);
  }
}
