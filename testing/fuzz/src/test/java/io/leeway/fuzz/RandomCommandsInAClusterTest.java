package io.leeway.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.RandomCommands;
import io.leeway.catalog.state.Settings;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real coordinators follow whatever users write, and real relays take every assignment. */
class RandomCommandsInAClusterTest {
  private static final int BEATS = 40;
  private static final int COMMANDS_PER_BEAT = 5;

  /** Long enough for a change from the longest lease to complete. */
  private static final int BEATS_TO_RECOVER = 80;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aBystandersQueryIsAnsweredAfterwards(long seed) {
    SmallCluster cluster = new SmallCluster(List.of());
    cluster.runBeats(SmallCluster.BEATS_TO_SETTLE);
    RandomCommands commands = new RandomCommands(seed, cluster::nowUs);

    for (int beat = 0; beat < BEATS; beat++) {
      for (int count = 0; count < COMMANDS_PER_BEAT; count++) {
        Command command = commands.ofUsers();
        // Only a selector could take the bystander's server out.
        if (!(command instanceof FleetChange.StartMaintenance start && start.selector() != null)) {
          cluster.submit(command);
        }
      }
      cluster.runBeats(1);
    }
    cluster.submit(new Command.Configure(Settings.DEFAULT));
    cluster.runBeats(BEATS_TO_RECOVER);

    assertThat(cluster.honestZoneIsAnswered()).isTrue();
  }
}
