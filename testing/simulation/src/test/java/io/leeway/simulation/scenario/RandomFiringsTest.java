package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A server pages in a cut or an outage and dies, and random snapshots, edits and restarts follow.
 * Its page must last while it is dead, and must end once it is well, beside a server that has been
 * dead all along. The property {@code seeds} asks for more trials.
 */
class RandomFiringsTest {
  private static final String ALERT = "Hot";
  private static final List<String> CONDITIONS =
      List.of(
          "max(load) > 500",
          "max(load) by (site) > 500",
          "load > 500",
          "max(load{site=\"a\"}) > 500");
  private static final List<String> WAITS = List.of("", "for 2s", "for 0s keep_firing_for 4s");

  private final PinnedSites sites = new PinnedSites();
  private final ScenarioCluster scene = sites.scene;
  private final List<CoordinatorHost> hosts = List.copyOf(scene.world.coordinators());
  private final List<String> story = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPageLastsUntilItsServerIsWell(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String condition = pick(CONDITIONS, random);
    List.of("dead", "earlier", "culprit").forEach(id -> sites.addServer(id, "a"));
    scene.run(4 * BEAT_US);
    scene.source("dead").kill();
    scene.run(4 * BEAT_US);
    put(condition, random);
    scene.run(12 * BEAT_US);
    boolean isRelapse = random.nextBoolean();
    if (isRelapse) {
      scene.set("earlier", 900);
      scene.run(5 * BEAT_US);
      scene.set("earlier", 100);
      scene.run(random.nextLong(4 * BEAT_US));
    }

    CoordinatorHost local = pick(hosts, random);
    boolean isCut = random.nextBoolean();
    story.add((isCut ? "a cut with " + local : "an outage") + (isRelapse ? " after a page" : ""));
    Runnable heal =
        isCut ? sites.cutOff(local) : scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(8 * SECOND_US + random.nextLong(BEAT_US));
    scene.set("culprit", 900);
    scene.run(6 * BEAT_US);
    assertThat(hasPage(local.coordinatorApi())).as("a page after %s", story).isTrue();
    scene.source("culprit").kill();

    for (int left = random.nextInt(4); left > 0; left--) {
      scene.run(random.nextLong(4 * BEAT_US));
      disturb(condition, isCut, local, random);
    }
    heal.run();
    for (int step = 0; step < 100; step++) {
      scene.run(BEAT_US / 4);
      CoordinatorApi api = local.coordinatorApi();
      assertThat(api.catalog().revision() == 0 || hasPage(api)).as("after %s", story).isTrue();
    }
    assertThat(hosts).allMatch(host -> host.coordinatorApi().pagesToSave().isEmpty());

    scene.source("culprit").start();
    scene.set("culprit", 100);
    scene.run(20 * BEAT_US);
    assertThat(hosts).as("after %s", story).noneMatch(host -> hasPage(host.coordinatorApi()));
    if (!condition.startsWith("load")) {
      assertThat(scene.read(local, ALERT).result().alert()).isEqualTo(AlertState.CLEAR);
    }
  }

  private void disturb(
      String condition, boolean isCut, CoordinatorHost local, SplittableRandom random) {
    List<CoordinatorHost> others = hosts.stream().filter(host -> host != local).toList();
    int choice = random.nextInt(3);
    if (choice == 0 && isCut) {
      put(condition, random);
    } else if (choice == 1 && isCut) {
      story.add("a snapshot");
      scene.put("other" + story.size(), "sum(load{site=\"c\"}) within 1%");
      scene.world.log().compact(scene.catalog().toSnapshot());
      restart(others);
      scene.run(4 * BEAT_US);
    } else {
      restart(isCut || choice == 2 ? List.of(local) : choice == 1 ? others : hosts);
    }
  }

  private void restart(List<CoordinatorHost> some) {
    story.add("a restart of " + some);
    some.forEach(Host::kill);
    some.forEach(Host::start);
  }

  private void put(String condition, SplittableRandom random) {
    String text = "%s %s tolerate 6 missing".formatted(condition, pick(WAITS, random));
    story.add(text);
    scene.put(ALERT, text);
  }

  /** Returns whether a sender there would post a page that the culprit may be behind. */
  private static boolean hasPage(CoordinatorApi api) {
    List<Page> pages = new ArrayList<>(api.catalog().pages().of(ALERT).values());
    pages.addAll(api.rowlessPagesOf(ALERT));
    return pages.stream()
        .anyMatch(page -> page.isSent() && !page.labels().get("instance").equals("earlier"));
  }

  private static <T> T pick(List<T> all, SplittableRandom random) {
    return all.get(random.nextInt(all.size()));
  }
}
