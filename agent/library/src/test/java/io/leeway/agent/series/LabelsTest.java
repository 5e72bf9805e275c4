package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.leeway.protocol.expression.SeriesSelector;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LabelsTest {
  private static final int SERIES = 1_000;
  private static final int SERVER_LABELS = 200;

  @Test
  void labelsMeanTheSameWhicheverOfThemCameFromTheOrigin() {
    Labels written = Labels.of("a", "1", "b", "2", "c", "3");

    for (Labels added :
        List.of(
            Labels.of("b", "2").from(Labels.of("a", "1", "c", "3")),
            Labels.of("c", "3").from(Labels.of("a", "1").from(Labels.of("b", "2"))),
            Labels.of("a", "1").from(Labels.of("b", "0", "c", "3")).with("b", "2"),
            Labels.NONE.from(written.with("d", "4")).keeping(name -> !name.equals("d")))) {
      assertThat(added).isEqualTo(written).hasSameHashCodeAs(written);
      assertThat(added.namesAndValues()).isEqualTo(written.namesAndValues());
      assertThat(added.get("c")).isEqualTo("3");
      assertThat(added.length()).isEqualTo(written.length());
    }
  }

  @Test
  void labelsWithEqualHashesDifferIfTheirOriginsDo() {
    Labels first = Labels.of("a", "1").from(Labels.of("job", "Aa"));
    Labels second = Labels.of("a", "1").from(Labels.of("job", "BB"));

    assertThat(first).hasSameHashCodeAs(second).isNotEqualTo(second);
  }

  @Test
  void theLabelsOfTheServerAreNotCopiedIntoEachSeries() {
    long withFew = bytesToSelect(0);
    long withMany = bytesToSelect(SERVER_LABELS);

    // A copy would take two references, of at least four bytes each, for every label.
    assertThat(withMany - withFew).isLessThan(2L * SERIES * SERVER_LABELS);
  }

  private static long bytesToSelect(int serverLabels) {
    Map<String, String> server = new HashMap<>();
    for (int i = 0; i < serverLabels; i++) {
      server.put("label" + i, "value");
    }
    SeriesStore store = new SeriesStore(new SeriesProbe(), "s1", server);
    Feed feed = store.addFeed(StoreFixture.EXPORTER.withLabels(Labels.of("job", "cache")));
    store.setExpressions(List.of(SeriesSelector.of("x")));
    Scrape.Builder page = new Scrape.Builder(metric -> true);
    for (int i = 0; i < SERIES; i++) {
      page.add("x", Labels.of("customer", "c" + i), i);
    }
    Scrape scrape = page.build();

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    feed.publish(scrape, 0);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
