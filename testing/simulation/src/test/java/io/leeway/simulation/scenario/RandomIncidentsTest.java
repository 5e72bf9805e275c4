package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Servers heat, cool, fall silent, return and join at random, and the coordinator restarts. The
 * model knows only what each server showed, and when its link was cut.
 */
class RandomIncidentsTest {
  private static final int TOLERATED = 2;
  private static final int MOST_SERVERS = 7;
  private static final int BEATS = 250;

  /** A page that is due to end has so many beats to do so. */
  private static final int SLACK_BEATS = 6;

  private static final class Server {
    final SourceHost host;
    boolean isHot;
    @Nullable Runnable mend;

    /** Whether it was hot at the last beat at which it had a link. */
    boolean wasLastHot;

    boolean isHeardInThisPage;
    int beatsHeardInThisSession;
    int linkedBeats;

    Server(SourceHost host) {
      this.host = host;
    }
  }

  private final ExporterFleet fleet = new ExporterFleet(1);
  private final List<Server> servers = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPageLastsJustAsLongAsSomeServerWasLastHeardAtFault(int seed) {
    Random random = new Random(seed);
    int forBeats = List.of(0, 3, 14).get(seed % 3);
    int keepBeats = seed / 3 % 2 * 3;
    fleet.show(
        fleet.addServer("labelled", "ams", config -> config.label("app", "web")),
        "temp",
        "part",
        Map.of("cpu", 50.0));
    IntStream.range(0, 3).forEach(unused -> join());
    fleet.put(
        "q",
        "%s > 80 for %dms %s tolerate %d missing"
            .formatted(
                seed / 6 % 2 == 0 ? "max(temp)" : "max by (app) (temp)",
                forBeats * 1_800,
                keepBeats == 0 ? "" : "keep_firing_for " + keepBeats * 1_800 + "ms",
                TOLERATED));
    fleet.runBeats(4);

    int wellAtBeat = 0;
    int surelyWellBeats = 0;
    int stillUntilBeat = 0;
    for (int beat = 0; beat < BEATS; beat++) {
      boolean hadPage = hasPage();
      if (beat >= stillUntilBeat) {
        stillUntilBeat = beat + act(random);
      }
      fleet.runBeats(1);
      servers.forEach(server -> hear(server, hadPage));

      if (servers.stream().noneMatch(server -> server.isHeardInThisPage && server.wasLastHot)) {
        wellAtBeat = beat;
      }
      if (hadPage && !hasPage()) {
        // A dip ends a page even if the trouble is then seen again, unless the page is kept.
        boolean isSeenAgain =
            keepBeats == 0
                && servers.stream().anyMatch(server -> server.mend == null && server.isHot);
        assertThat(beat - wellAtBeat)
            .as("beats in trouble before the end at beat %d", beat)
            .isLessThanOrEqualTo(isSeenAgain ? forBeats : 0);
      }
      surelyWellBeats =
          servers.stream()
                  .allMatch(
                      server -> !server.wasLastHot && server.beatsHeardInThisSession >= SLACK_BEATS)
              ? surelyWellBeats + 1
              : 0;
      assertThat(hasPage() && surelyWellBeats > keepBeats + SLACK_BEATS)
          .as("a page outlasts its trouble at beat %d", beat)
          .isFalse();
      boolean isDue =
          servers.stream()
              .anyMatch(server -> server.isHot && server.linkedBeats > forBeats + 2 * SLACK_BEATS);
      assertThat(isDue && !hasPage()).as("a page is lacking at beat %d", beat).isFalse();
    }
  }

  /** Does one thing, and returns for how many beats nothing else is to happen. */
  private int act(Random random) {
    Server server = servers.get(random.nextInt(servers.size()));
    int dice = random.nextInt(30);
    if (dice == 0) {
      fleet.world.coordinators().forEach(Host::kill);
      fleet.world.coordinators().forEach(Host::start);
      for (Server each : servers) {
        each.beatsHeardInThisSession = 0;
        each.linkedBeats = 0;
      }
      return SLACK_BEATS;
    } else if (dice == 1 && servers.size() < MOST_SERVERS) {
      join();
      return SLACK_BEATS;
    } else if (dice < 8) {
      setHot(server, true);
    } else if (dice < 16) {
      servers.stream().filter(one -> one.isHot).findFirst().ifPresent(one -> setHot(one, false));
    } else if (server.mend != null) {
      server.mend.run();
      server.mend = null;
    } else if (servers.stream().filter(one -> one.mend != null).count() < TOLERATED) {
      server.mend = fleet.world.network().impair((from, to) -> from == server.host, Conditions.CUT);
    }
    return random.nextInt(5) == 0 ? 12 : 1 + random.nextInt(2);
  }

  private static void hear(Server server, boolean hadPage) {
    server.isHeardInThisPage &= hadPage;
    server.linkedBeats = server.mend == null ? server.linkedBeats + 1 : 0;
    if (server.mend == null) {
      server.wasLastHot = server.isHot;
      server.isHeardInThisPage = true;
      server.beatsHeardInThisSession++;
    }
  }

  private void join() {
    Server server = new Server(fleet.addServer("s" + servers.size(), "ams"));
    servers.add(server);
    setHot(server, false);
  }

  private void setHot(Server server, boolean isHot) {
    server.linkedBeats = server.isHot == isHot ? server.linkedBeats : 0;
    server.isHot = isHot;
    fleet.show(server.host, "temp", "app", Map.of("web", isHot ? 95.0 : 50.0));
  }

  private boolean hasPage() {
    return !fleet.activePages("q").isEmpty();
  }
}
