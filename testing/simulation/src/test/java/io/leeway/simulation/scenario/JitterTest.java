package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class JitterTest {
  private static final long JITTER_US = 40_000;

  @Test
  void aTightRateIsBoundedWhileMessagesAreDelayed() {
    assertIsBoundedWithReadsOf(0);
  }

  @Test
  @ExpectedToFail("Bug 1664: a slow read leaves the time of its sample in doubt")
  void aTightRateIsBoundedWhileReadsOfTheExporterAreDelayedToo() {
    assertIsBoundedWithReadsOf(2 * JITTER_US);
  }

  private static void assertIsBoundedWithReadsOf(long readUs) {
    ExporterFleet fleet = new ExporterFleet(3);
    List<SourceHost> servers =
        IntStream.range(0, 12).mapToObj(n -> fleet.addServer("s" + n, "z" + n % 3)).toList();
    fleet.readUs = readUs;
    fleet.put("tight", "sum by (code) (rate(requests_total[10s])) within 0.5%");
    fleet.world.network().impair((from, to) -> true, Conditions.delayed(0, JITTER_US));

    Random random = new Random(1);
    double[] totals = new double[servers.size()];
    List<Answer> answers = new ArrayList<>();
    for (int beat = 0; beat < 60; beat++) {
      for (int n = 0; n < totals.length; n++) {
        totals[n] += 1_000 + random.nextInt(200);
        fleet.show(servers.get(n), "requests_total", "code", Map.of("200", totals[n]));
      }
      answers.addAll(fleet.answers("tight", 1));
    }

    assertThat(answers.subList(30, 60)).extracting(Answer::status).containsOnly(Status.BOUNDED);
  }
}
