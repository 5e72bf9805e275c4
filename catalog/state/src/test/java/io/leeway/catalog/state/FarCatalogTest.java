package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.protocol.time.ManualClock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A coordinator's waits when a write to the catalog takes a third of a second. */
class FarCatalogTest {
  private static final long WRITE_US = 340_000;

  private final List<Long> tokens = new ArrayList<>();
  private final ManualClock clock = new ManualClock();
  private final LoneReplica log =
      new LoneReplica(clock) {
        @Override
        public void confirm(long token) {
          tokens.add(token);
        }
      };

  @Test
  void anEntryIsNotAppendedAgainWhileItCanStillBeOnItsWayBack() {
    confirmAfter(WRITE_US);

    log.replica.propose(new DeleteQuery("q"));
    pass(2 * WRITE_US);
    assertThat(log.appended).hasSize(1);

    pass(2 * WRITE_US);
    assertThat(log.appended).hasSize(2);
  }

  @Test
  void aNearCatalogIsAskedAgainSooner() {
    confirmAfter(5_000);

    log.replica.propose(new DeleteQuery("q"));
    pass(WRITE_US);

    assertThat(log.appended).hasSize(2);
  }

  @Test
  void aBeatsConfirmationDoesNotQueueBehindAnEarlierOne() {
    List<String> confirmed = new ArrayList<>();
    log.replica.whenCurrent(current -> confirmed.add("earlier"));
    pass(50_000);

    log.replica.whenCurrent(current -> confirmed.add("beat"));
    pass(1_000);
    assertThat(tokens).containsExactly(1L, 2L);

    log.replica.onCurrent(1);
    assertThat(confirmed).containsExactly("earlier");
    log.replica.onCurrent(2);
    assertThat(confirmed).containsExactly("earlier", "beat");
  }

  private void confirmAfter(long delayUs) {
    log.replica.whenCurrent(current -> {});
    pass(delayUs);
    log.replica.onCurrent(tokens.get(0));
  }

  private void pass(long lengthUs) {
    long endUs = clock.monotonicUs + lengthUs;
    for (; clock.monotonicUs < endUs; clock.pass(1_000)) {
      log.replica.poll(clock.monotonicUs);
    }
  }
}
