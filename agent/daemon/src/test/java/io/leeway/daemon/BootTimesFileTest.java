package io.leeway.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.leeway.agent.series.BootTimes;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.daemon.config.ConfigFile;
import io.leeway.daemon.config.DaemonConfig;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BootTimesFileTest {
  private static final ServerExpression REBOOTED =
      SeriesProbe.eachAbove(
          WindowCall.of(
              WindowCall.Function.CHANGES,
              SeriesSelector.of(BootTimes.METRIC),
              Duration.ofSeconds(600)),
          new Constant(0));

  /** One boot of a host, whose monotonic clock starts at zero. */
  private static final class Boot extends SeriesProbe {
    final Feed feed = store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));
    final long wallStartUs;

    Boot(int wallStartS) {
      wallStartUs = wallStartS * 1_000_000L;
      want(REBOOTED);
    }

    @Override
    public long wallUs() {
      return wallStartUs + super.wallUs();
    }

    String show(int seconds, int bootTime) {
      return show(REBOOTED, BootTimes.METRIC, seconds, bootTime);
    }

    String show(ServerExpression rule, String metric, int seconds, int value) {
      want(rule);
      for (int second = 0; second < seconds; second++) {
        nowUs += 1_000_000;
        feed.publish(feed.newScrape().add(metric, Labels.NONE, value).build(), nowUs);
      }
      return read(rule);
    }
  }

  private final LastingFile file;

  BootTimesFileTest(@TempDir Path folder) throws IOException {
    file = LastingFile.ofBootTimes(folder);
    Boot first = new Boot(0);
    assertThat(first.show(700, 100)).isEmpty();
    file.save(first.store.bootTimes().save());
  }

  @Test
  void aDaemonWithNoStateDirKeepsTheFileInItsUsersFolder(@TempDir Path folder) throws IOException {
    Path text = folder.resolve("agent.toml");
    Files.writeString(text, "id = 'web-1'\nrelays = ['127.0.0.1:7402']\n[host]\n");
    DaemonConfig config = ConfigFile.read(text);
    Boot first = new Boot(0);
    first.show(700, 100);
    new Checkpointer(first.store, () -> config, folder.resolve("home")).close();

    Boot next = new Boot(760);
    Checkpointer.restore(next.store, config, folder.resolve("home"));

    assertThat(next.show(1, 200)).isEqualTo("1.0..600000.0");
  }

  @Test
  void theUsualRuleForARebootHoldsWhileItsWindowReachesTheEarlierBoot() throws IOException {
    Boot next = new Boot(760);
    file.restore(next.store.bootTimes()::restore);

    assertThat(next.show(1, 200)).isEqualTo("1.0..600000.0");
    assertThat(next.show(520, 200)).isEqualTo("1.0..600000.0");
    assertThat(next.show(19, 200)).isEqualTo("WINDOW_FILLING");
    assertThat(next.show(65, 200)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"705, 100", "1400, 200", "0, 200"})
  void aRestartALongAbsenceOrAClockThatWentBackShowsNoChange(int wallStartS, int bootTime)
      throws IOException {
    Boot next = new Boot(wallStartS);
    file.restore(next.store.bootTimes()::restore);

    assertThat(next.show(5, bootTime)).isEqualTo("WINDOW_FILLING");
  }

  @ParameterizedTest
  @CsvSource({
    "RESETS, system_uptime_seconds, 20, 1.0..600000.0",
    "RESETS, system_uptime_seconds, 900, WINDOW_FILLING",
    "CHANGES, windows_system_boot_time_timestamp, 900, 1.0..600000.0",
    "CHANGES, windows_system_boot_time_timestamp, 500, WINDOW_FILLING"
  })
  void soDoesAnyRuleAboutRebootsEvenInASum(
      WindowCall.Function function, String metric, int later, String expected) throws IOException {
    ServerExpression steps =
        Aggregation.of(
            Aggregation.Function.SUM,
            WindowCall.of(function, SeriesSelector.of(metric), Duration.ofSeconds(600)));
    Boot first = new Boot(0);
    first.show(steps, metric, 700, 500);
    file.save(first.store.bootTimes().save());
    Boot next = new Boot(760);
    file.restore(next.store.bootTimes()::restore);

    assertThat(next.show(steps, metric, 5, later)).isEqualTo(expected);
  }

  @Test
  void aFileThatIsCutShortIsRefused() throws IOException {
    byte[] whole = Files.readAllBytes(file.path());
    for (int length = 0; length < whole.length; length++) {
      Files.write(file.path(), Arrays.copyOf(whole, length));

      assertThatIOException()
          .isThrownBy(() -> file.restore(new Boot(760).store.bootTimes()::restore));
    }
  }
}
