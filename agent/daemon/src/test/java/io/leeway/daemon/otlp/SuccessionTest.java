package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.SeriesProbe;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One sender is at fault until it goes, at 600 s. Another of its job lacks its metric. */
class SuccessionTest extends OtlpFixture {
  private static final int GONE_S = 600;
  private static final int END_S = 1_500;
  private static final ServerExpression DEEP =
      SeriesProbe.eachAbove(SeriesSelector.of("depth"), new Constant(100));

  private record Run(int fromS, int untilS) {}

  @ParameterizedTest
  @ValueSource(ints = {200, 595, 605, 1_000})
  void aNewProcessEndsTheDoubtWheneverItStarts(int startS) throws IOException {
    assertThat(resultBeside(0, new Run(startS, END_S))).isEmpty();
  }

  @Test
  void aSuccessorEndsTheDoubtAboutAFaultThatBeganAsItTookOver() throws IOException {
    assertThat(resultBeside(580, new Run(560, END_S))).isEmpty();
  }

  @Test
  void aProcessThatWasAwayIsASuccessorWhenItReturns() throws IOException {
    assertThat(resultBeside(0, new Run(0, 400), new Run(590, END_S))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 605, 700})
  void aSiblingThatRestartsIsNoSuccessor(int restartS) throws IOException {
    assertThat(resultBeside(0, new Run(0, restartS - 5), new Run(restartS, END_S)))
        .endsWith(SeriesProbe.IN_DOUBT);
  }

  @Test
  void aProcessThatStartedLongBeforeTheFaultIsNoSuccessor() throws IOException {
    assertThat(resultBeside(500, new Run(100, END_S))).endsWith(SeriesProbe.IN_DOUBT);
  }

  @Test
  void aProcessThatWentFirstIsNoSuccessor() throws IOException {
    assertThat(resultBeside(0, new Run(100, 200))).endsWith(SeriesProbe.IN_DOUBT);
  }

  private String resultBeside(int faultS, Run... ofOther) throws IOException {
    probe.want(DEEP);
    for (int timeS = 0; timeS <= END_S; timeS += 5) {
      if (timeS <= GONE_S) {
        take(parse("old", gauge(100 + timeS, "x", timeS < faultS ? 1 : 200)), probe.nowUs);
      }
      for (Run run : ofOther) {
        if (timeS >= run.fromS() && timeS <= run.untilS()) {
          String hits = counter(CUMULATIVE, 100 + timeS, timeS - run.fromS());
          take(parse("other", startedAt(99 + run.fromS(), hits)), probe.nowUs + 1_000);
        }
      }
      publishAfter(5);
    }
    return probe.read(DEEP);
  }
}
