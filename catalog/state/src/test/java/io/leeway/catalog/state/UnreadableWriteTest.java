package io.leeway.catalog.state;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.FleetChange.StartMaintenance;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.query.Selector;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnreadableWriteTest {
  /** The selector is stored with a space after each comma, which makes it too long to parse. */
  @Test
  void aWriteThatCouldNotBeReadBackNeverReachesTheLog() {
    String selector =
        IntStream.range(0, 11)
            .mapToObj(index -> "%c='%s'".formatted('a' + index, "x".repeat(9_085)))
            .collect(joining(",", "{", "}"));
    LoneReplica lone = new LoneReplica(Clock.SYSTEM);
    List<Outcome> outcomes = new ArrayList<>();

    lone.replica.submit(
        "key",
        new StartMaintenance("w", List.of(), Selector.parse(selector), 1_000_000, "deploy"),
        outcomes::add);
    lone.replica.poll(0);

    assertThat(lone.appended).isEmpty();
    assertThat(outcomes).extracting(Outcome::kind).containsExactly(Kind.INVALID);
  }
}
