package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.Probe;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A value that jumps at the very beat is reported as both values, and no probe can narrow that. */
class FutileProbesTest {
  private final ScenarioCluster cluster = new ScenarioCluster();
  private final List<Probe> probes = new ArrayList<>();

  @Test
  void aSumThatOneReadingKeepsTooWideIsNotProbed() {
    assertIsNotProbedAfterAJump("all");
  }

  @Test
  void aRatioThatOneReadingKeepsTooWideIsNotProbed() {
    cluster.put("ratio", "sum(load) / sum(load{site=\"b\"}) within 5%");
    cluster.run(8 * BEAT_US);

    assertIsNotProbedAfterAJump("ratio");
  }

  @Test
  void aFunctionThatOneReadingKeepsTooWideIsNotProbed() {
    cluster.put("root", "sqrt(sum(load)) within 2%");
    cluster.run(8 * BEAT_US);
    assertIsNotProbedAfterAJump("root");
  }

  @Test
  void aSpreadThatOneReadingKeepsTooWideIsNotProbed() {
    cluster.put("spread", "max(load) - min(load) within 2");
    cluster.run(8 * BEAT_US);
    assertIsNotProbedAfterAJump("spread");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "max(load) / avg(load) within 2%",
        "exp(sum(load) / 1000) within 2%",
        "abs(sum(load{site=\"a\"}) - 2 * sum(load{site=\"b\"})) within 20",
        "round(max(load) / 10) within 2",
        "clamp_min(avg(load), 1) within 2%"
      })
  void norIsAnyOtherFormula(String query) {
    cluster.put("q", query);
    cluster.run(8 * BEAT_US);
    assertIsNotProbedAfterAJump("q");
  }

  @Test
  void norIsASumThatToleratesAMissingServer() {
    cluster.submit(new Command.DeleteQuery("all"));
    cluster.put("q", "sum(load) within 1% tolerate 25% missing");
    cluster.source("d1").kill();
    cluster.run(12 * BEAT_US);
    assertIsNotProbedAfterAJump("q");
  }

  @Test
  @ExpectedToFail("Bug 606: a summary gives no least width of a value that has a key")
  void norIsARanking() {
    cluster.put("q", "topk(2, load) within 2");
    cluster.run(8 * BEAT_US);
    assertIsNotProbedAfterAJump("q");
  }

  @Test
  void aMaxThatOneReadingKeepsTooWideIsNotProbed() {
    cluster.put("most", "max(load) within 2%");
    cluster.run(8 * BEAT_US);
    assertIsNotProbedAfterAJump("most");
  }

  @Test
  void aQuantileThatOneReadingKeepsTooWideInsideItsWindowIsProbedOnce() {
    List.of("all", "a", "b", "c", "d").forEach(id -> cluster.submit(new Command.DeleteQuery(id)));
    cluster.put("top", "quantile(0.999, load{site=\"a\"}) within 20");
    for (int beat = 0; beat < 12; beat++) {
      cluster.runPastBeat(BEAT_US / 2);
      cluster.set("a1", beat % 2 == 0 ? 900 : 800);
    }

    assertThat(answersAtAJump("top")).extracting(Answer::status).doesNotContain(Status.BOUNDED);
    assertThat(probes).filteredOn(probe -> probe.instantUs() % BEAT_US == 0).hasSize(1);
  }

  @Test
  void aLooserQueryOfTheSameSumIsStillBounded() {
    cluster.put("loose", "sum(load) within 420");
    cluster.run(8 * BEAT_US);

    assertThat(answersAtAJump("loose")).extracting(Answer::status).containsOnly(Status.BOUNDED);
  }

  @Test
  void aFurtherLossThatIsNotToleratedWaitsForNoProbe() {
    cluster.put("q", "sum(load) within 5000");
    cluster.submit(new Command.DeleteQuery("all"));
    cluster.source("a1").kill();
    cluster.run(12 * BEAT_US);
    for (Host host : cluster.world.coordinators()) {
      cluster
          .world
          .network()
          .corrupt(host, message -> message instanceof Probe ? List.of() : List.of(message));
    }
    cluster.runPastBeat(BEAT_US - 20_000);
    cluster.put("q", "sum(load) within 1000.5");
    cluster.source("b1").kill();

    assertThat(
            ScenarioCluster.answersTo("q", cluster.runPastBeat(AnswerTimes.LOCAL_DUE_US + 50_000)))
        .extracting(Answer::missing)
        .contains(2);
  }

  private void assertIsNotProbedAfterAJump(String query) {
    assertThat(answersAtAJump(query)).extracting(Answer::status).doesNotContain(Status.BOUNDED);
    assertThat(probes).isEmpty();
  }

  private List<Answer> answersAtAJump(String query) {
    cluster.world.network().tap(new ProbeRecorder());
    cluster.runPastBeat(0);
    long beatUs = cluster.nowUs();

    cluster.set("a1", 900);
    return ScenarioCluster.answersTo(query, cluster.run(BEAT_US)).stream()
        .filter(answer -> answer.timestampUs() == beatUs)
        .toList();
  }

  private final class ProbeRecorder implements Wiretap {
    @Override
    public void onSent(Host from, Host to, Message message) {
      if (message instanceof Probe probe) {
        probes.add(probe);
      }
    }
  }
}
