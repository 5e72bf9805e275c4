package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Streak;
import io.leeway.protocol.datagram.StreakRequest;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.time.Timetable;
import org.junit.jupiter.api.Test;

class StreaksTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();

  private final Streaks streaks = new Streaks();

  /** Bug 5204. */
  @Test
  void aReadingThatIsTooWideToDecideBreaksTheWait() {
    read(1, /* surely= */ 1);
    read(2, /* surely= */ 0);
    read(3, /* surely= */ 1);

    assertThat(replyAt(3).failedAtUs()).isEqualTo(2 * BEAT_US);
  }

  @Test
  void aBeatWithNoSampleBreaksNothing() {
    read(1, /* surely= */ 1);
    read(3, /* surely= */ 1);

    assertThat(replyAt(3).failedAtUs()).isNegative();
  }

  private void read(int beat, int surely) {
    Rows rows = new Rows(new KeyTable());
    rows.add(rows.keys().numberOf(Key.NONE), 81, 95, surely, 1);
    rows.close(0);
    streaks.note(rows, 0, beat * BEAT_US, Timetable.DEFAULT);
  }

  private Streak replyAt(int beat) {
    return streaks.replyTo(
        new StreakRequest("server", "c1", 0, 1, StreakRequest.idOf(Key.NONE), beat * BEAT_US), 1);
  }
}
