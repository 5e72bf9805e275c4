package io.leeway.coordinator.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.load.ShedOrder.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShedOrderTest {
  private final List<Entry> entries = new ArrayList<>();

  @Test
  void ranksAreShedFromTheLeastImportant() {
    for (Rank rank : Rank.values()) {
      add(rank, "team", 100, 1);
    }
    ShedOrder order = new ShedOrder(entries);

    assertThat(order.shedAt(400)).isEmpty();
    assertThat(order.shedAt(300)).extracting(Entry::rank).containsOnly(Rank.QUESTION);
    assertThat(order.shedAt(200)).extracting(Entry::rank).doesNotContain(Rank.WATCHED);
    assertThat(order.shedAt(order.criticalWeight()))
        .hasSize(300)
        .noneMatch(entry -> entry.rank() == Rank.CRITICAL);
  }

  @Test
  void tokensKeepEqualWeightsAndEachKeepsItsLightestQueries() {
    add(Rank.WATCHED, "heavy", 100, 10);
    add(Rank.WATCHED, "heavy", 10, 1);
    add(Rank.WATCHED, "light", 100, 1);

    assertThat(new ShedOrder(entries).shedAt(200))
        .hasSize(91)
        .allMatch(entry -> entry.owner().equals("heavy") && entry.weight() == 10);
  }

  @Test
  void aFewQueriesAreNeverShed() {
    add(Rank.UNWATCHED, "team", ShedOrder.UNSHEDDABLE + 1, 1_000);

    assertThat(new ShedOrder(entries).shedAt(0)).hasSize(1);
  }

  @Test
  void theOrderInWhichQueriesWereLearntMakesNoDifference() {
    add(Rank.UNWATCHED, "one", 100, 3);
    add(Rank.UNWATCHED, "other", 100, 3);
    List<Entry> shed = new ShedOrder(entries).shedAt(303);

    Collections.shuffle(entries, new Random(1));

    assertThat(new ShedOrder(entries).shedAt(303)).isNotEmpty().isEqualTo(shed);
  }

  private void add(Rank rank, String owner, int count, long weight) {
    int first = entries.size();
    IntStream.range(first, first + count)
        .forEach(n -> entries.add(new Entry(n, "q" + n, owner, rank, weight, n % 7)));
  }
}
