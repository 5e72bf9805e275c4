package io.leeway.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.metric.Range;
import io.leeway.model.metric.Threshold;
import io.leeway.model.query.Alert;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class AlertHistoryTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final Range HOLDS = new Range(6, 7);
  private static final Range FAILS = new Range(4, 5);
  private static final Range EITHER = new Range(5, 6);

  /** A coordinator that misses a beat is not even told of it. */
  @Property
  void itIsDecidedExactlyWhenTheBeatsSeenInItsWindowDecideIt(
      @ForAll Random random, @ForAll @IntRange(min = 1, max = 9_000) int forMs) {
    Alert alert = over5For(forMs * 1_000L);
    int beatsBack = (int) ((alert.forUs() + BEAT_US - 1) / BEAT_US);
    AlertHistory history = new AlertHistory();
    Map<Integer, Range> seen = new HashMap<>();
    for (int beat = 0; beat < 60; beat++) {
      int dice = random.nextInt(16);
      if (dice == 0) {
        continue;
      }
      Range range = dice == 1 ? FAILS : dice == 2 ? EITHER : HOLDS;
      seen.put(beat, range);
      List<Range> window =
          IntStream.rangeClosed(beat - beatsBack, beat)
              .mapToObj(past -> seen.getOrDefault(past, EITHER))
              .toList();
      AlertState expected =
          window.contains(FAILS)
              ? AlertState.CLEAR
              : window.contains(EITHER) ? AlertState.UNKNOWN : AlertState.FIRING;

      assertThat(history.observe(alert, range, beat * BEAT_US, Timetable.DEFAULT))
          .isEqualTo(expected);
    }
  }

  @Test
  void anInstantBetweenBeatsCountsOnlyForItself() {
    Alert alert = over5For(BEAT_US);
    AlertHistory history = new AlertHistory();
    history.observe(alert, HOLDS, 0, Timetable.DEFAULT);
    history.observe(alert, HOLDS, BEAT_US, Timetable.DEFAULT);

    assertThat(history.observe(alert, FAILS, BEAT_US + 1, Timetable.DEFAULT))
        .isEqualTo(AlertState.CLEAR);
    assertThat(history.observe(alert, HOLDS, BEAT_US + 2, Timetable.DEFAULT))
        .isEqualTo(AlertState.FIRING);
  }

  @Test
  void beatsOfAnotherLeaseProveNothing() {
    Alert alert = over5For(1_000_000);
    AlertHistory history = new AlertHistory();
    history.observe(alert, FAILS, BEAT_US, Timetable.DEFAULT);

    Timetable slower = new Timetable(3_800_000);
    assertThat(history.observe(alert, HOLDS, slower.beatUs(), slower))
        .isEqualTo(AlertState.UNKNOWN);
  }

  private static Alert over5For(long forUs) {
    return new Alert(new Threshold(Threshold.Operator.ABOVE, 5), forUs);
  }
}
