package io.leeway.coordinator;

import static io.leeway.coordinator.CoordinatorFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A coordinator whose clock's error is measured, and not promised. */
class ClockErrorTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();

  @Test
  void itStandsDownWhileTheErrorIsUnknown() {
    fixture.clockErrorUs = OptionalLong.empty();
    fixture.answers.clear();
    fixture.run(4_000 * MS);

    assertThat(fixture.answers).isEmpty();
    assertThat(fixture.toPeer.saysHealthy).isFalse();
    assertThat(fixture.coordinator.coordinatorApi().problem()).contains("chronyd");

    fixture.clockErrorUs = OptionalLong.of(40 * MS);
    fixture.run(4_000 * MS);

    assertThat(fixture.answers).isNotEmpty();
    assertThat(fixture.toPeer.saysHealthy).isTrue();
  }
}
