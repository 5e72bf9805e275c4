package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.frame.Feedback;
import io.leeway.link.evidence.Plan;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.Wiretap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the survivors must do when they take over the zones of a coordinator that has died. */
class TakeoverTest {
  private static final double USUAL = 500;

  private final LoadedCluster loaded = new LoadedCluster();
  private final ScenarioCluster cluster = loaded.cluster;
  private final List<String> sites = IntStream.range(0, 12).mapToObj(n -> "noisy" + n).toList();

  /** By zone, the widest slack in the first plan of its last session. */
  private final Map<String, Double> firstSlacks = new HashMap<>();

  private int resultsTold;

  @Test
  void aZoneIsFilteredFromItsNewOwnersFirstPlan() {
    addNoisySites();
    loaded.run(30);
    CoordinatorHost victim = cluster.ownerOf(sites.get(0));
    List<String> orphans = sites.stream().filter(site -> cluster.ownerOf(site) == victim).toList();
    cluster.world.network().tap(new Tap());

    victim.kill();
    loaded.run(2);

    assertThat(orphans).allSatisfy(site -> assertThat(firstSlacks.get(site)).isPositive());
    assertThat(loaded.run(15)).allMatch(beat -> beat.usable().contains("all"));
  }

  @Test
  void theHeirsAreNotToldAgainOfTermsThatTheyPlanAlready() {
    addNoisySites();
    loaded.putSums("sum", "team", 600);
    loaded.run(8);
    cluster.world.network().tap(new Tap());
    // The sums have one turn, and are told of in four beats before it.
    while (resultsTold < 600) {
      loaded.run(1);
    }
    loaded.run(3);
    resultsTold = 0;

    cluster.ownerOf(sites.get(0)).kill();
    assertThat(loaded.run(2).get(1).usable("sum")).isEqualTo(600);

    // Only the sums whose home has died have news.
    assertThat(resultsTold).isBetween(100, 300);
  }

  private void addNoisySites() {
    sites.forEach(site -> cluster.world.addRelay(site, OptionalLong.empty()).start());
    sites.forEach(site -> cluster.startRun(site, site, 1, USUAL));
    Random random = new Random(1);
    Runnable move = () -> sites.forEach(site -> cluster.set(site, USUAL + random.nextGaussian()));
    cluster.world.timeline().every(BEAT_US, move);
    loaded.run(10);
  }

  private final class Tap implements Wiretap {
    @Override
    public void onSent(Host from, Host to, MessageCodec.Message message) {
      if (message instanceof Plan plan && to instanceof RelayHost relay) {
        if (!plan.added().isEmpty()) {
          firstSlacks.put(
              relay.zone(),
              plan.rules().stream().mapToDouble(rule -> rule.stretch().at(USUAL)).max().orElse(0));
        }
      } else if (message instanceof Feedback feedback) {
        resultsTold += feedback.fits().size();
      }
    }
  }
}
