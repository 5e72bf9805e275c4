package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FeedJobsTest extends StoreFixture {
  @Test
  void theProfileFollowsEachChangeOfSeriesThoughNoNameChanges() {
    scrape("x k a 1", "y 1");
    assertThat(valuesOfK(this)).containsOnly("a");
    scrape("x k a 2", "y 1");
    assertThat(valuesOfK(this)).containsOnly("a");
    scrape("x k a 2", "x k b 1", "y 1");
    scrape("x k a 2", "x k b 2", "y 1");
    assertThat(valuesOfK(this)).containsOnly("a", "b");
    scrape("x 1", "x k b 2", "y 1");
    assertThat(valuesOfK(this)).containsOnly("", "b");
  }

  @Test
  void equalSeriesAreListedByEachServersOwnLabels() {
    StoreFixture other = new StoreFixture() {};
    other.store.relabel(Map.of("k", "own"));
    scrape("x k a 1");
    other.scrape("x k a 1");
    assertThat(valuesOfK(this)).containsOnly("a");
    assertThat(valuesOfK(other)).isEmpty();
    assertThat(other.store.profile().jobs().get(0).valuesOf("x", "exported_k")).containsOnly("a");
  }

  @Test
  void listsOfValuesThatReadAlikeAreKeptApart() {
    Scrape.Builder page = new Scrape.Builder(metric -> true);
    page.add("x", Labels.of("k", "a, b"), 1);
    page.add("y", Labels.of("k", "a"), 1).add("y", Labels.of("k", "b"), 1);
    feed.publish(page.build(), nowUs);
    assertThat(valuesOfK(this)).containsOnly("a, b");
    assertThat(store.profile().jobs().get(0).valuesOf("y", "k")).containsOnly("a", "b");
  }

  private static @Nullable Set<String> valuesOfK(StoreFixture server) {
    return server.store.profile().jobs().get(0).valuesOf("x", "k");
  }
}
