package io.leeway.client;

import static io.leeway.client.RecentNotices.MAX_REMEMBERED;
import static io.leeway.client.RecentNotices.MEMORY_US;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentNoticesTest {
  private final RecentNotices recent = new RecentNotices();

  @Test
  void aNoticeIsForgottenOnceNoOtherStreamCanBringIt() {
    recent.add(notice(0), 0);

    recent.add(notice(1), MEMORY_US);
    assertThat(recent.add(notice(0), MEMORY_US)).isFalse();

    recent.add(notice(2), MEMORY_US + 1);
    assertThat(recent.add(notice(0), MEMORY_US + 1)).isTrue();
  }

  @Test
  void aFloodPushesOutTheOldest() {
    IntStream.rangeClosed(0, MAX_REMEMBERED).forEach(number -> recent.add(notice(number), 0));

    assertThat(recent.add(notice(1), 0)).isFalse();
    assertThat(recent.add(notice(0), 0)).isTrue();
  }

  private static Notice notice(int number) {
    return new Notice("q", "s" + number, 1, 2, 7.5, null, Map.of(), null, 1L);
  }
}
