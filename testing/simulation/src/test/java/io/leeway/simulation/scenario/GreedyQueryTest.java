package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Status;
import io.leeway.link.evidence.Digest;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A bound needs no budget of its own, since the tightest costs no more than sampling. */
class GreedyQueryTest implements Wiretap {
  private static final int BEATS = 20;
  private static final int SOURCES = 8;

  private int reports;
  private int passedOn;

  @Test
  void aBoundThatCannotBeMetCostsOneReportABeatAndWidensNoOtherAnswer() {
    ScenarioCluster scene = new ScenarioCluster();
    scene.put("greedy", "sum(load) within 1e-18");
    scene.run(BEAT_US);
    scene.world.network().tap(this);

    List<Told> told = scene.run(BEATS * BEAT_US);

    assertThat(reports).isEqualTo(BEATS * SOURCES);
    assertThat(passedOn).isBetween(1, BEATS * SOURCES);
    assertThat(told)
        .extracting(Told::answer)
        .anyMatch(answer -> answer.query().equals("greedy") && answer.status() != Status.BOUNDED)
        .anyMatch(answer -> answer.query().equals("all"))
        .allMatch(answer -> answer.query().equals("greedy") || answer.status() == Status.BOUNDED)
        .filteredOn(answer -> answer.query().equals("greedy"))
        .allMatch(
            answer ->
                (answer.status() == Status.BOUNDED)
                    == (requireNonNull(answer.range()).width() == 0));
  }

  @Override
  public void onSent(Host from, Host to, MessageCodec.Message message) {
    reports += message instanceof Report ? 1 : 0;
    passedOn += message instanceof Digest digest ? digest.reports() : 0;
  }
}
