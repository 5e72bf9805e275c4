package io.leeway.server.http.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.time.ManualClock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestRatesTest {
  private final ManualClock clock = new ManualClock();
  private final RequestRates rates = new RequestRates(clock);

  @Test
  void aFloodDelaysOnlyItsOwnTokenUntilItHasRested() {
    assertThat(delayAfter("greedy", 400)).isZero();
    assertThat(delayAfter("greedy", 4_100)).isBetween(1_990_000L, 2_010_000L);
    assertThat(rates.delayUs("another")).isZero();

    clock.pass(2_100_000);
    assertThat(rates.delayUs("greedy")).isZero();
  }

  @Test
  void theBacklogOfATokenHasALimit() {
    assertThatThrownBy(() -> delayAfter("greedy", 50_000)).isInstanceOf(ApiException.class);
  }

  @Test
  void neitherAdministratorsNorHealthChecksWait() {
    assertThat(delayAfter("", 50_000)).isZero();
    assertThat(delayAfter(Authorizer.ANONYMOUS, 50_000)).isZero();
  }

  private long delayAfter(String owner, int requests) {
    IntStream.range(0, requests).forEach(n -> rates.delayUs(owner));
    return rates.delayUs(owner);
  }
}
