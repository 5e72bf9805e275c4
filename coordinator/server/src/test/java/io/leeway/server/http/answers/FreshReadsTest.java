package io.leeway.server.http.answers;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.protocol.time.Timetable;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreshReadsTest {
  /** Its beats are so long that no read runs out of time on a busy machine. */
  private static final Timetable TIMETABLE = new Timetable(60_000_000);

  private static final long TENTH_US = TIMETABLE.beatUs() / 10;

  private final Vertx vertx = Vertx.vertx();

  @AfterEach
  void close() {
    vertx.close();
  }

  /** Bug 5059. The instants are in tenths of a beat, and the read comes at the seventh. */
  @ParameterizedTest
  @CsvSource({"6 8 9 10, 10", "6 8 9 11, 9", "6 11 12 19 21, 19", "11 20, 20"})
  void aReadThatNobodyRecordsGetsNoInstantAfterTheLastBeat(String answered, long given) {
    FreshReads reads = new FreshReads(vertx);
    Future<Answer> read = reads.upToNextBeat("q", 7 * TENTH_US, TIMETABLE);

    for (String tenths : answered.split(" ", -1)) {
      assertThat(read.isComplete()).isFalse();
      long instantUs = Long.parseLong(tenths) * TENTH_US;
      Result none = Result.unavailable(Reason.NO_MEMBERS);
      reads.onAnswers(List.of(new Answer("q", 1, instantUs, Long.MAX_VALUE, none, List.of())));
    }

    assertThat(read.result().timestampUs()).isEqualTo(given * TENTH_US);
  }
}
