package io.leeway.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.invariant.InvariantChecker;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.truth.Values;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.World;
import io.leeway.simulation.world.Writes;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockDoubtsTest {
  private static final long SECOND_US = 1_000_000;

  private final World world = new World(1);
  private final Truth truth = Truth.of(world);

  /** A gauge jumps from 10 to 20 some time after an instant, and is reported as both. */
  @ParameterizedTest
  @CsvSource({
    "sum(load), 50, 30, true",
    "sum(load), 50, 110, false",
    "sum(load), 1, 5, true",
    "sum(load), 1, 30, false",
    "sum(load), 1, -20, true",
    "sum(load), 1, -30, false",
    "count(load > 15), 1, 5, true",
    "count(load > 25), 1, 5, false"
  })
  void aJumpExcusesWidthOnlyInsideItsOwnClocksDoubt(
      String expression, int clockErrorMs, int jumpAfterMs, boolean isExcused) {
    assertThat(excusedWidth(expression, clockErrorMs, jumpAfterMs) > 0).isEqualTo(isExcused);
  }

  /** The ratio may be anywhere from 10/20 to 20/10, and rounding adds a little. */
  @ParameterizedTest
  @CsvSource({"5, 1.5", "30, 0"})
  void aJumpExcusesOnlyTheWidthThatItGivesARatio(int jumpAfterMs, double width) {
    assertThat(excusedWidth("sum(load) / sum(load{id=\"s1\"})", 1, jumpAfterMs))
        .isBetween(width, 1.05 * width);
  }

  private double excusedWidth(String expression, int clockErrorMs, int jumpAfterMs) {
    world.addCoordinator(1_000, Allocator.PRICED, it -> new InvariantChecker(truth, it)).start();
    RelayHost relay = world.addRelay("a", OptionalLong.empty());
    relay.start();
    SourceConfig.Builder config = SourceConfig.builder("s1").relay(relay.address()).gauges("load");
    SourceHost source =
        world.addSource("s1", config.clockError(Duration.ofMillis(clockErrorMs)).build());
    source.start();
    Values.Series values = truth.values().open("s1", world.timeline().nowUs());
    values.add("load", world.timeline().nowUs(), 10);
    new Writes(world).submit(new Command.DeclareMetric(new Metric("load", "", 0, 99, 1)), it -> {});
    long instantUs = world.timeline().nowUs() + 20 * SECOND_US;
    world.timeline().runUntil(instantUs + SECOND_US);
    values.add("load", instantUs + jumpAfterMs * 1_000L, 20);
    ClockDoubts doubts = new ClockDoubts(world);

    List<Reading> both = List.of(new Reading(10, 20, 20, 10));
    doubts.onReceived(source, relay, new Report("s1", 1, 0, instantUs, 0, false, false, both));

    MemberValues moment = truth.moments(Query.parse(expression + " within 1"), instantUs).get(0);
    return doubts.widthOf(truth, moment, new Range(10, 20), 1, instantUs);
  }
}
