package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.frame.Refresh;
import io.leeway.link.Poll;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A surge makes many queries too wide at once, and each poll costs its relay a digest. */
class GatheredPollsTest {
  private final ScenarioCluster cluster = new ScenarioCluster();
  private final Set<String> retried = new HashSet<>();
  private final List<Host> polled = new ArrayList<>();

  @Test
  void theRetriesOfOneTurnShareOnePoll() {
    List<String> queries = List.of("sum", "avg", "min");
    queries.forEach(how -> cluster.put(how, how + "(load{site=\"a\"}) within 1"));
    cluster.run(30 * BEAT_US);
    cluster.runPastBeat(BEAT_US - 100);

    // A value that jumps at the beat could have had either value then.
    cluster.set("a1", 1);
    cluster.set("a2", 500);
    // Another zone's retry begins the work on the instant, before this zone's are asked for.
    cluster.set("b1", 500);
    Runnable mend = cluster.impairUplink("a", Conditions.delayed(ClockTimes.RETRY_INSTANT_US, 0));
    cluster.run(ClockTimes.RETRY_INSTANT_US / 2);
    mend.run();
    cluster.run(ClockTimes.RETRY_INSTANT_US / 2 + 10_000);
    cluster.world.network().tap(new Counter());
    cluster.run(BEAT_US / 2);

    assertThat(retried).containsAll(queries);
    assertThat(polled).filteredOn(cluster.world.relaysOf("a")::contains).hasSize(1);
  }

  private final class Counter implements Wiretap {
    @Override
    public void onSent(Host from, Host to, MessageCodec.Message message) {
      if (message instanceof Refresh refresh) {
        retried.add(refresh.query());
      } else if (message instanceof Poll poll && !poll.wanted().requests().isEmpty()) {
        polled.add(to);
      }
    }
  }
}
