package io.leeway.coordinator.keeper;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.keeper.StepDisk.Reading;
import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.StepKey;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Query;
import io.leeway.model.query.StepSource;
import io.leeway.protocol.number.Range;
import io.leeway.server.timeline.StepHost;
import io.leeway.server.timeline.Timelines;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a folder of steps that each version wrote. Never make one again.
 *
 * <p>Each has ten hours of one subquery's steps, of which the first half is on the brief shelf.
 * Every hundredth is a gap. The steps are found by a hash of the subquery's text as Leeway prints
 * it, so this also fails if that is printed in another way.
 */
class StoredStepsTest {
  static final long CLUSTER = 1_700_000_000_000L;
  static final long START_US = 1_800_000_000_000_000L;
  static final long MINUTE_US = 60_000_000;
  static final int STEPS = 600;

  private static final String QUERY =
      "avg_over_time(sum by (site) (rate(errors_total{code=~\"5..\"}[1m]))[30d:1m]) within 1% tolerate 5% missing";

  @ParameterizedTest
  @ValueSource(strings = "steps-1.zip")
  void everyVersionOpensWhole(String name, @TempDir Path folder) throws IOException {
    Timelines.unzip(name, folder.resolve("steps"));
    CompletableFuture<@Nullable Reading> done = new CompletableFuture<>();
    try (Timelines all = new Timelines(folder);
        StepHost host = all.start(Timelines.FIRST).newStepHost(folder.resolve("steps"))) {
      host.forKeeper().disk().read(sequenceId(), 0, Long.MAX_VALUE, done::complete);
      Reading reading = requireNonNull(done.join());

      assertThat(reading.markUs()).isEqualTo(START_US + STEPS * MINUTE_US);
      assertThat(reading.records()).hasSize(STEPS);
      for (StepRecord record : reading.records()) {
        assertThat(new StepCodec().decode(record.body()))
            .isEqualTo(stepOf((int) ((record.timeUs() - START_US) / MINUTE_US)));
      }
    }
  }

  static String sequenceId() {
    String source = StepSource.allOf(Query.parse(QUERY)).get(0).id();
    return new Sequence(new StepKey(source, MINUTE_US), CLUSTER).id;
  }

  static Step stepOf(int minute) {
    Range exact = Range.exactly(minute);
    Range wide = new Range(minute, Double.POSITIVE_INFINITY);
    Step.Value notANumber =
        new Step.Value(Truth.FALSE, Range.ALL, Truth.FALSE, Range.ALL, 3, 0, true, true);
    return minute % 100 == 0
        ? StepCodec.GAP
        : new Step(
            List.of(
                group(
                    "ams", new Step.Value(Truth.TRUE, exact, Truth.TRUE, exact, 9, 0, true, false)),
                group(
                    "lon",
                    new Step.Value(Truth.TRUE, wide, Truth.TRUE, exact, 300, 2, false, false)),
                group("sin", notANumber)),
            minute % 2 == 0 ? Step.Value.ABSENT : Step.Value.UNKNOWN);
  }

  private static Step.Group group(String site, Step.Value value) {
    return new Step.Group(new TreeMap<>(Map.of("site", site)), value);
  }
}
