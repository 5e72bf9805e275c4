package io.leeway.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.graph.ExpressionReader;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CheckpointFileTest {
  /** The first release of the format wrote this, after {@link #runForAnHour}. Never replace it. */
  private static final String STORED = "checkpoint-1";

  /** Likewise, of a build that wrote the same file every 30 s and at a clean stop. */
  private static final String OF_AN_UNKNOWN_STOP = "checkpoint-0";

  private static final List<ServerExpression> EXPRESSIONS =
      List.of(
          sumOf(WindowCall.Function.RATE, 5, 0),
          sumOf(WindowCall.Function.RATE, 60, 0),
          sumOf(WindowCall.Function.AVG_OVER_TIME, 30, 20));

  @TempDir Path folder;
  private final SeriesProbe before = new SeriesProbe();
  private final SeriesProbe after = new SeriesProbe();
  private final Feed feedBefore = pageOf(before);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void windowsGoOnFromTheFileOfThisBuildAndOfTheFirst(boolean isStored) throws IOException {
    runForAnHour();
    if (isStored) {
      replaceWith(STORED);
    }
    new CheckpointFile(path(), "s1", "boot", after).restore(after.store);
    after.store.setExpressions(EXPRESSIONS);
    publish(after, pageOf(after), 3_730);
    publish(before, feedBefore, 3_730);

    assertThat(after.read(EXPRESSIONS.get(1))).isEqualTo("1.25");
    for (ServerExpression expression : EXPRESSIONS.subList(0, 2)) {
      assertThat(after.read(expression)).matches("[\\d.]+").isEqualTo(before.read(expression));
    }
    assertThat(after.read(EXPRESSIONS.get(2))).isEqualTo("WINDOW_FILLING");
    assertThat(path()).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"0, 1.2[45].*", "50, WINDOW_FILLING"})
  void windowsGoOnAcrossACleanRebootAsFarAsTheClustersTimeBearsOut(int wallErrorS, String expected)
      throws IOException {
    before.store.slips().onTime(fixAt(before, 0), List.of());
    runForAnHour();
    long lostUs = before.nowUs - 5_000_000;
    SeriesProbe rebooted =
        new SeriesProbe() {
          @Override
          public long wallUs() {
            return super.wallUs() + lostUs;
          }
        };
    rebooted.nowUs = 8_000_000;

    assertThat(new CheckpointFile(path(), "s1", "later", rebooted).restore(rebooted.store))
        .isTrue();
    ServerExpression rate = EXPRESSIONS.get(1);
    rebooted.store.setExpressions(List.of(rate));
    Feed page = pageOf(rebooted);
    rebooted.nowUs = 3_730_000_000L - lostUs;
    publishNow(rebooted, page, 3_730);
    rebooted.store.slips().onTime(fixAt(rebooted, lostUs + wallErrorS * 1_000_000L), List.of());

    ExpressionReader reader = rebooted.store.allowingForSlips(rate, rebooted.store.readerOf(rate));
    assertThat(SeriesProbe.text(reader.between(rebooted.nowUs + 1, rebooted.nowUs + 1)))
        .matches(expected);
  }

  private static TimeFix fixAt(SeriesProbe host, long aheadUs) {
    return new TimeFix(host.nowUs, new TimeInterval(host.nowUs + aheadUs, host.nowUs + aheadUs));
  }

  @Test
  void aCrashDoesNotTakeBackARiseThatWasReported() throws IOException {
    runForAnHour();
    new CheckpointFile(path(), "s1", "boot", before).saveNotes(before.store);
    before.nowUs += 10_000_000;
    feedBefore.publish(feedBefore.newScrape().add("x", Labels.NONE, 1e6).build(), before.nowUs);

    after.nowUs = before.nowUs;
    new CheckpointFile(path(), "s1", "boot", after).restore(after.store);
    after.store.setExpressions(EXPRESSIONS);
    Feed page = pageOf(after);
    for (int second = 3_730; second < 4_020; second += 10) {
      publish(after, page, second);
      assertThat(after.read(EXPRESSIONS.get(0))).isEqualTo("WINDOW_FILLING");
    }
    publish(after, page, 4_030);
    assertThat(after.read(EXPRESSIONS.get(0))).isEqualTo("1.25");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 2670: an old build's file does not say that its run stopped cleanly",
      withExceptions = AssertionError.class)
  void windowsGoOnAfterAnOldBuildsCleanStop() throws IOException {
    assertThat(rateAfterAnUpgrade()).isEqualTo("1.25");
  }

  @Test
  void anOldBuildsCrashDoesNotTakeBackARiseThatWasReported() throws IOException {
    String rate = rateAfterAnUpgrade();
    before.nowUs += 10_000_000;
    feedBefore.publish(feedBefore.newScrape().add("x", Labels.NONE, 1e6).build(), before.nowUs);
    publish(before, feedBefore, 3_730);

    assertThat(rate).isIn("WINDOW_FILLING", before.read(EXPRESSIONS.get(0)));
  }

  @Test
  void aFileThatIsTornOrDamagedAnywhereIsNotBelieved() throws IOException {
    runForAnHour();
    byte[] whole = Files.readAllBytes(path());
    for (int at = 0; at < whole.length; at += at < 60 || at > whole.length - 200 ? 1 : 97) {
      Files.write(path(), Arrays.copyOf(whole, at));
      assertRefused("s1", "boot", after, "cut short");
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x40;
      Files.write(path(), damaged);
      assertRefused("s1", "boot", after, "");
    }
  }

  @Test
  void norIsOneOfAnotherServerOrBootOrOfAnUnknownOrGreatAge() throws IOException {
    runForAnHour();
    assertRefused("s2", "boot", after, "another server's");
    assertRefused("s1", "later", after, "another boot");
    SeriesProbe slept =
        new SeriesProbe() {
          @Override
          public long wallUs() {
            return super.wallUs() + 1_000_001;
          }
        };
    slept.nowUs = after.nowUs;
    assertRefused("s1", "boot", slept, "age is unknown");
    after.nowUs--;
    assertRefused("s1", "boot", after, "age is unknown");
    after.nowUs += 900_000_002;
    assertRefused("s1", "boot", after, "15 minutes old");
  }

  @Test
  void aCopyThatIsPutBackIsNotBelieved() throws Exception {
    runForAnHour();
    byte[] copy = Files.readAllBytes(path());
    new CheckpointFile(path(), "s1", "boot", after).restore(new SeriesProbe().store);
    Thread.sleep(2_100);
    Files.write(path(), copy);

    assertRefused("s1", "boot", after, "copied");
  }

  private void assertRefused(String id, String boot, Clock clock, String reason) {
    assertThatIOException()
        .isThrownBy(() -> new CheckpointFile(path(), id, boot, clock).restore(after.store))
        .withMessageContaining(reason);
    assertThat(after.store.save()).hasSize(1);
  }

  private String rateAfterAnUpgrade() throws IOException {
    runForAnHour();
    replaceWith(OF_AN_UNKNOWN_STOP);
    try {
      new CheckpointFile(path(), "s1", "boot", after).restore(after.store);
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("clean stop");
    }
    after.store.setExpressions(EXPRESSIONS);
    publish(after, pageOf(after), 3_730);
    return after.read(EXPRESSIONS.get(0));
  }

  private void replaceWith(String resource) throws IOException {
    try (InputStream stored = Objects.requireNonNull(getClass().getResourceAsStream(resource))) {
      Files.write(path(), stored.readAllBytes());
    }
  }

  private void runForAnHour() throws IOException {
    before.store.setExpressions(EXPRESSIONS);
    for (int second = 10; second <= 3_700; second += 10) {
      publish(before, feedBefore, second);
    }
    new CheckpointFile(path(), "s1", "boot", before).save(before.store);
    after.nowUs = before.nowUs;
  }

  private Path path() {
    return folder.resolve("checkpoint");
  }

  private static Feed pageOf(SeriesProbe server) {
    Feed feed = server.store.addFeed(FeedConfig.of(Duration.ofSeconds(20)));
    feed.outlastRestartsAs("page");
    return feed;
  }

  private static void publish(SeriesProbe server, Feed feed, int second) {
    server.nowUs = second * 1_000_000L;
    publishNow(server, feed, second);
  }

  private static void publishNow(SeriesProbe server, Feed feed, int second) {
    Scrape.Builder scrape = new Scrape.Builder(feed::wants).add("x", Labels.NONE, second / 4.0);
    scrape.add("x", Labels.of("k", "stamped"), second).stampLast("x", server.wallUs());
    feed.publish(scrape.build(), server.nowUs);
  }

  private static ServerExpression sumOf(WindowCall.Function function, int minutes, int ago) {
    SeriesSelector selector = new SeriesSelector("x", List.of(), Duration.ofMinutes(ago));
    return Aggregation.of(
        Aggregation.Function.SUM, WindowCall.of(function, selector, Duration.ofMinutes(minutes)));
  }
}
