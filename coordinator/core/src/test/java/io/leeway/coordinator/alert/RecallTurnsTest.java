package io.leeway.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecallTurnsTest {
  private final RecallTurns turns = new RecallTurns();

  @Test
  void queriesThatLackFewServersNeverWait() {
    assertThat(servedAt(1, 10)).hasSize(5);
    assertThat(servedAt(2, 10)).hasSize(5);
  }

  @Test
  void queriesThatLackManyServersTakeTurnsAndEachGetsAllOfItsValues() {
    assertThat(servedAt(1, 230)).containsExactly("a", "b");
    assertThat(servedAt(2, 230)).containsExactly("c", "d");
    assertThat(servedAt(3, 230)).containsExactly("e");
    assertThat(servedAt(4, 230)).containsExactly("a", "b");
  }

  private List<String> servedAt(long instantUs, int servers) {
    return Stream.of("a", "b", "c", "d", "e")
        .filter(
            query -> IntStream.range(0, servers).allMatch(server -> turns.mayAsk(query, instantUs)))
        .toList();
  }
}
