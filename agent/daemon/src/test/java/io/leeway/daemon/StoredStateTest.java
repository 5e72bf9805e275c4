package io.leeway.daemon;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.InputNotes;
import io.leeway.agent.series.KnownSenders;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the state folder that each release's daemon left at a clean stop. Never make one again.
 *
 * <p>testing/upgrade/store_state.py makes one. Its counter rose by 100 for each second of the
 * monotonic clock.
 */
class StoredStateTest {
  private static final String FEED_OF_THE_PAGE = "page e8b6babb-23fc-3877-9788-88c1d3b2f993";
  private static final String NAMES_OF_THE_PAGE = "names 082b4eeb-7ea3-3417-9877-23e746949b1a";

  /** The next run of the stored daemon, whose clocks go on from those of its checkpoint. */
  private static final class NextRun extends SeriesProbe {
    final String boot;
    private final long wallAheadUs;

    NextRun(byte[] checkpoint) throws IOException {
      DataInputStream in = new DataInputStream(new ByteArrayInputStream(checkpoint));
      in.skipNBytes(2 * Integer.BYTES);
      assertThat(in.readUTF()).isEqualTo("a1");
      boot = in.readUTF();
      nowUs = in.readLong();
      wallAheadUs = in.readLong() - nowUs;
    }

    @Override
    public long wallUs() {
      return nowUs + wallAheadUs;
    }
  }

  @TempDir Path folder;

  static List<String> releases() {
    return List.of("fb4b3ceaa", "3247eeff8");
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aRateGoesOnFromItsCheckpoint(String release) throws IOException {
    byte[] stored = read(release, "checkpoint");
    NextRun next = new NextRun(stored);
    Path path = writeWithNewSeal(stored);
    ServerExpression rate =
        Aggregation.of(
            Aggregation.Function.SUM,
            WindowCall.of(
                WindowCall.Function.RATE,
                SeriesSelector.of("requests_total"),
                Duration.ofSeconds(30)));

    assertThat(new CheckpointFile(path, "a1", next.boot, next).restore(next.store)).isTrue();

    next.want(rate);
    Feed page = next.store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));
    page.outlastRestartsAs(FEED_OF_THE_PAGE);
    page.publish(
        page.newScrape().add("requests_total", Labels.NONE, next.nowUs / 1e4).build(), next.nowUs);
    assertThat(next.read(rate).split("\\.\\."))
        .allSatisfy(end -> assertThat(Double.parseDouble(end)).isBetween(90.0, 110.0));
  }

  @ParameterizedTest
  @MethodSource("releases")
  void itsBootTimesAndSendersAreKeptWhole(String release) throws IOException {
    NextRun next = new NextRun(read(release, "checkpoint"));

    assertKept(
        release, "boot-times", next.store.bootTimes()::restore, next.store.bootTimes()::save);
    assertKept(
        release, "senders", next.store.knownSenders()::restore, next.store.knownSenders()::save);
  }

  /** A build before fb4b3ceaa left only its checkpoint (bug 5157). */
  @Test
  void aMetricOfARunThatRecordedNoSendersIsAwaitedUntilItIsGiven() {
    SeriesProbe earlier = new SeriesProbe();
    give(earlier, "backlog");
    SeriesProbe next = new SeriesProbe();
    next.nowUs = earlier.nowUs + 1_000_000;

    next.store.noteUnrecordedSenders();
    next.store.restore(earlier.store.save());

    KnownSenders senders = next.store.knownSenders();
    assertThat(senders.unheardOf(List.of("backlog"), 0).isNone()).isFalse();
    assertThat(senders.unheardOf(List.of("other"), 0).isNone()).isTrue();
    give(next, "backlog");
    assertThat(senders.unheardOf(List.of("backlog"), 0).isNone()).isTrue();
  }

  private static void give(SeriesProbe agent, String metric) {
    Feed feed = agent.store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));
    feed.publish(feed.newScrape().add(metric, Labels.NONE, 900).build(), agent.nowUs);
  }

  @ParameterizedTest
  @MethodSource("releases")
  void itsPageIsKnownByItsMetrics(String release) throws IOException {
    SeriesProbe next = new SeriesProbe();
    List<String> names = new ArrayList<>();
    copy(release, "pages");

    LastingFile.ofPages(folder).restore(next.store.lastingNotes()::restore);
    next.store
        .lastingNotes()
        .add(
            NAMES_OF_THE_PAGE,
            new InputNotes.Keeper() {
              @Override
              public void writeNotes(WireWriter out) {}

              @Override
              public void readNotes(WireReader in) {
                names.addAll(in.list(WireReader::text));
              }
            });

    assertThat(names)
        .containsExactlyInAnyOrder("node_load1", "requests_total", "node_boot_time_seconds");
  }

  /** What is saved again may be in another order, as it comes from hash tables. */
  private void assertKept(
      String release, String name, Consumer<byte[]> reader, Supplier<byte[]> writer)
      throws IOException {
    List<byte[]> stored = new ArrayList<>();

    new LastingFile(copy(release, name)).restore(reader.andThen(stored::add));

    assertThat(writer.get()).hasSizeGreaterThan(30).containsExactlyInAnyOrder(stored.get(0));
  }

  /**
   * A daemon believes no copy of a checkpoint, so this gives the copy a seal of its own. It writes
   * again if the machine has stalled between the seal and the write.
   */
  private Path writeWithNewSeal(byte[] stored) throws IOException {
    Path path = Files.write(folder.resolve("checkpoint"), stored);
    int checksumAt = stored.length - Long.BYTES;
    long sealMs;
    do {
      sealMs = Files.getLastModifiedTime(path).toMillis();
      ByteBuffer bytes = ByteBuffer.wrap(stored.clone()).putLong(checksumAt - Long.BYTES, sealMs);
      CRC32C checksum = new CRC32C();
      checksum.update(bytes.array(), 0, checksumAt);
      Files.write(path, bytes.putLong(checksumAt, checksum.getValue()).array());
    } while (Files.getLastModifiedTime(path).toMillis() - sealMs > 1_000);
    return path;
  }

  private Path copy(String release, String name) throws IOException {
    return Files.write(folder.resolve(name), read(release, name));
  }

  private static byte[] read(String release, String name) throws IOException {
    String resource = "state-" + release + "/" + name;
    try (InputStream in = requireNonNull(StoredStateTest.class.getResourceAsStream(resource))) {
      return in.readAllBytes();
    }
  }
}
