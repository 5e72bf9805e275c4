package io.leeway.daemon.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatsdTotalsTest {
  private static final long SILENCE_US = 10_000_000;

  private final StatsdTotals totals = new StatsdTotals(List.of("depth", "hits"), SILENCE_US);

  @Test
  void aGaugeIsSetOrChanged() {
    send("depth:10|g|#queue:a", "depth:+5|g|#queue:a", "depth:-3|g|#queue:a");
    assertThat(totals.gauge("depth", 0)).isEqualTo(12);
  }

  @Test
  void aChangeToAnUnknownGaugeLeavesItUnknown() {
    send("depth:+5|g");
    assertThat(totals.gauge("depth", 0)).isNaN();
  }

  @Test
  void aCounterAllowsForSampling() {
    send("hits:1|c", "hits:2|c|@0.5", "hits:1:2|c|#code:200");
    assertThat(totals.counter("hits", 0)).isEqualTo(8);
  }

  @Test
  void silenceMakesBothUnknown() {
    send("depth:10|g", "hits:1|c");
    assertThat(totals.gauge("depth", SILENCE_US)).isEqualTo(10);
    assertThat(totals.gauge("depth", SILENCE_US + 1)).isNaN();
    assertThat(totals.counter("hits", SILENCE_US + 1)).isNaN();
  }

  @Test
  void linesThatAreNotOfACounterDoNotSpoilIt() {
    send("hits:1|c", ":", "hits:9|ms", "other:1|c");
    assertThat(totals.counter("hits", 0)).isEqualTo(1);
    assertThat(totals.counter("other", 0)).isNaN();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hits:1|c|@0", "hits:NaN|c", "hits", "hits:|", "hits:1|c:1|s"})
  void aRiseThatCannotBeCountedLeavesItsCounterUnknown(String nonsense) {
    send("hits:1|c", nonsense, "hits:1|c");
    assertThat(totals.counter("hits", 0)).isNaN();
  }

  @Test
  void aTotalThatHasGrownTooLargeToShowItsRisesStartsAgain() {
    send("hits:1e15|c", "hits:0.01|c");
    assertThat(totals.counter("hits", 0)).isNaN();

    totals.onLine(StatsdLine.parse("hits:0.01|c").get(0), SILENCE_US + 1);
    assertThat(totals.counter("hits", SILENCE_US + 1)).isEqualTo(0.01);
  }

  @Test
  void aGaugeThatIsSentWithDifferentTagsIsNoOneOfThem() {
    send("depth:500|g|#queue:a", "depth:10|g|#queue:b", "depth:10|g|#queue:b");
    assertThat(totals.gauge("depth", 0)).isNaN();

    StatsdLine alone = StatsdLine.parse("depth:10|g|#queue:b").get(0);
    totals.onLine(alone, SILENCE_US + 1);
    assertThat(totals.gauge("depth", SILENCE_US + 1)).isEqualTo(10);
  }

  @Test
  void aFallIsNotTakenOffACountersRises() {
    send("hits:5|c", "hits:-1|c");
    assertThat(totals.counter("hits", 0)).isNaN();
  }

  @Test
  void aSampleOfAGaugesChangesDoesNotGiveItsLevel() {
    send("depth:10|g", "depth:+1|g|@0.1");
    assertThat(totals.gauge("depth", 0)).isNaN();
    send("depth:20|g|@0.1");
    assertThat(totals.gauge("depth", 0)).isEqualTo(20);
  }

  @Test
  void aGaugeIsUnknownWhileTwoContainersSendIt() {
    send("depth:5000|g|c:a");
    assertThat(totals.gauge("depth", 0)).isEqualTo(5000);
    send("depth:3|g|c:b");
    assertThat(totals.gauge("depth", 0)).isNaN();
  }

  private void send(String... lines) {
    for (String line : lines) {
      StatsdLine.parse(line).forEach(parsed -> totals.onLine(parsed, 0));
    }
  }
}
