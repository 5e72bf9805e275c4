package io.leeway.server.http.request;

import static io.leeway.server.http.request.Authorizer.ANONYMOUS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.server.http.request.SharedLimit.Order;
import org.junit.jupiter.api.Test;

class SharedLimitTest {
  @Test
  void theClientThatHoldsMostLosesItsOldestConnection() {
    SharedLimit<String> limit = new SharedLimit<>(100, Order.OLDEST_FIRST);
    limit.set("bystander's", "bystander", 30);
    limit.set("first", "greedy", 20);
    limit.set("second", "greedy", 45);
    limit.set("newcomer", ANONYMOUS, 5);
    assertThat(limit.excess()).isNull();

    limit.set("first", "greedy", 25);
    assertThat(limit.excess()).isEqualTo("first");

    limit.set("first", "greedy", 0);
    assertThat(limit.excess()).isNull();
  }

  @Test
  void strangersGiveWayThoughATokenHoldsMore() {
    SharedLimit<String> limit = new SharedLimit<>(100, Order.LARGEST_FIRST);
    limit.set("watcher", "token", 80);
    limit.set("small", ANONYMOUS, 1);
    limit.set("large", ANONYMOUS, 20);

    assertThat(limit.excess()).isEqualTo("large");
  }
}
