package io.leeway.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Frame;
import io.leeway.link.Link;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UplinkTest {
  private static final class Unanswered implements Link {
    @Override
    public void send(Frame frame) {}

    @Override
    public void close() {}
  }

  private final Uplink uplink =
      new Uplink(
          new RelayConfig("zone", "relay", List.of("c1:7410", "c2:7410"), OptionalLong.empty()),
          address -> new Unanswered(),
          new SplittableRandom(1));
  private long nowUs;

  @Test
  void growsPatientWithCoordinatorsThatAreAllSlowUntilItIsAssigned() {
    assertThat(Stream.generate(this::dialInVainMs).limit(8))
        .containsExactly(700L, 700L, 700L, 700L, 1_400L, 2_800L, 5_600L, 5_600L);

    nowUs = uplink.deadlineUs();
    uplink.maybeDial(nowUs, false);
    uplink.onAssigned();
    uplink.drop(nowUs);

    assertThat(dialInVainMs()).isEqualTo(700);
  }

  @Test
  void pausesBetweenQuickFailuresButNotAfterSlowOnes() {
    for (int refusal = 0; refusal < 20; refusal++) {
      nowUs = Math.max(nowUs, uplink.deadlineUs());
      uplink.maybeDial(nowUs, false);
      uplink.drop(nowUs);
    }
    assertThat(nowUs).isGreaterThan(1_000_000);

    for (int timeout = 0; timeout < 5; timeout++) {
      dialInVainMs();
      assertThat(uplink.deadlineUs() - nowUs).isLessThan(10_000);
    }
  }

  private long dialInVainMs() {
    long dialledAtUs = Math.max(nowUs, uplink.deadlineUs());
    assertThat(uplink.maybeDial(dialledAtUs, false)).isTrue();
    nowUs = uplink.deadlineUs();
    uplink.drop(nowUs);
    return (nowUs - dialledAtUs) / 1_000;
  }
}
