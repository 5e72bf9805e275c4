package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.membership.RunId;
import io.leeway.protocol.wire.WireReader;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunNumbersTest {
  @Test
  void aSnapshotHasNoChangeThatCameAfterItWasBegun() {
    RunNumbers numbers = new RunNumbers();
    numbers.put(new RunId("a", 1));
    numbers.put(new RunId("b", 2));
    SnapshotDraft draft = new SnapshotDraft();
    numbers.write(draft);
    numbers.put(new RunId("a", 3));
    numbers.put(RunId.anyOf("b"));
    numbers.put(new RunId("c", 4));

    RunNumbers read = new RunNumbers();
    read.read(WireReader.ofTrusted(draft.finish()));

    assertThat(Stream.of("a", "b", "c").map(read::of))
        .containsExactly(new RunId("a", 1), new RunId("b", 2), RunId.anyOf("c"));
    assertThat(Stream.of("a", "b", "c").map(numbers::of))
        .containsExactly(new RunId("a", 3), RunId.anyOf("b"), new RunId("c", 4));
  }
}
