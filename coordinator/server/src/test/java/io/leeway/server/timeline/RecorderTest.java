package io.leeway.server.timeline;

import static io.leeway.server.timeline.Answers.SECOND;
import static io.leeway.server.timeline.Answers.answer;
import static io.leeway.server.timeline.Answers.bounded;
import static io.leeway.server.timeline.Answers.site;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.server.series.Row;
import io.leeway.server.store.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is given up when the timeline's threads or its disk do not keep up. */
class RecorderTest {
  private final Troubles troubles = new Troubles(file -> {});

  @Test
  void aHistoryThatIsBehindGivesUpTheGroupsOfTheWidestAnswersAndSaysSo() {
    List<Runnable> waiting = new ArrayList<>();
    List<Row> rows = new ArrayList<>();
    Recorder recorder =
        new Recorder(
            "c1",
            () -> Timelines.HISTORY,
            waiting::add,
            (made, transitions, nowUs) ->
                made.forEach(row -> rows.add(RowCodec.decode(row, track -> true))),
            troubles);
    Answer.Group[] many =
        IntStream.range(0, 1_000)
            .mapToObj(n -> site("s" + n, bounded(1)))
            .toArray(Answer.Group[]::new);
    for (int n = 0; n < 1_000; n++) {
      recorder.onAnswers(List.of(answer("wide", n * SECOND, bounded(1), many)));
    }
    recorder.onAnswers(List.of(answer("q", 999 * SECOND, bounded(1), many[0], many[1])));
    waiting.forEach(Runnable::run);

    assertThat(rows).hasSize(1_001).allMatch(row -> row.isAbridged() == (row.tracks().size() == 1));
    assertThat(rows).filteredOn(row -> row.tracks().size() > 1_000).hasSizeBetween(1, 200);
    assertThat(rows.get(1_000).tracks()).hasSize(3);
    assertThat(troubles.current()).singleElement().asString().contains("no time");
  }

  @Test
  void everNewQueriesDoNotGrowWhatIsKeptInMemory() {
    Recorder recorder =
        new Recorder(
            "c1", () -> Timelines.HISTORY, Runnable::run, (rows, changes, nowUs) -> {}, troubles);
    for (int n = 0; n < 10_000; n++) {
      recorder.onAnswers(List.of(answer("q" + n, n * SECOND, bounded(1))));
      recorder.onDeleted("q" + n);
    }

    assertThat(recorder.recentQueries()).hasSizeLessThan(1_000).contains("q9999");
  }

  @Test
  void logsThatAreNotSealedTakeOnlySoMuchMemory(@TempDir Path folder) throws IOException {
    long heapBytes = 32 << 20;
    Archive archive =
        Archive.open(
            folder, Timeline.DEFAULT_MAX_BYTES, heapBytes, troubles, new Ledger(), hours -> {});
    List<Entry> batch = Collections.nCopies(1_000, new Entry("q", "", 0, 1, new byte[1]));
    // An entry takes 24 bytes of a log's index, and all may take a thirtieth of the heap.
    long mostBatches = heapBytes / 30 / 24 / batch.size();

    int taken = 0;
    while (taken <= mostBatches && archive.append(Kind.TRANSITIONS, batch)) {
      taken++;
    }

    assertThat((long) taken).isBetween(mostBatches / 2, mostBatches);
    assertThat(troubles.current()).singleElement().asString().contains("too slow");
    archive.tidy();
    assertThat(archive.append(Kind.TRANSITIONS, batch)).isTrue();
    archive.close();
  }

  /** Bug 6061. */
  @Test
  void aTransitionThatTheDiskRefusedIsWrittenOnceItHasRoom() {
    UnwrittenTransitions unwritten = new UnwrittenTransitions();
    List<Entry> written = new ArrayList<>();
    Entry fired = new Entry("q", "", 0, 1, new byte[1]);
    Entry ended = new Entry("q", "", 2, 3, new byte[1]);

    assertThat(unwritten.writeWith(List.of(fired), entries -> false)).isFalse();
    assertThat(unwritten.writeWith(List.of(ended), written::addAll)).isTrue();
    unwritten.writeWith(List.of(), written::addAll);

    assertThat(written).containsExactly(fired, ended);
  }

  @Test
  void aLogCanBeSealedInTheRoomThatIsLeftOnASmallDisk() {
    long diskBytes = 100 << 20;

    assertThat(Archive.maxLogBytes(Timeline.DEFAULT_MAX_BYTES, diskBytes))
        .isBetween(1L, diskBytes / 20);
    assertThat(Archive.sizeOn(diskBytes, Timeline.DEFAULT_MAX_BYTES))
        .isBetween(diskBytes / 2, diskBytes - diskBytes / 10);
  }

  @Test
  void largeRepliesToPeersAreSpacedOutAndHoldUpNoSmallOne() {
    ReplyPace pace = new ReplyPace();

    assertThat(IntStream.range(0, 6).mapToLong(n -> pace.waitUs(8 << 20, 0)))
        .containsExactly(0L, 500_000L, 1_000_000L, 1_500_000L, 2_000_000L, ReplyPace.REFUSED);
    assertThat(pace.waitUs(1_000, 0)).isZero();
    assertThat(pace.waitUs(8 << 20, 3 * SECOND)).isZero();
  }

  @Test
  void aDiskThatHangsHoldsUpNoCallerAndTakesOnlySoMuchMemory() {
    CompletableFuture<Void> isBack = new CompletableFuture<>();
    Disk disk =
        new Disk(
            () -> {
              isBack.join();
              throw new IOException("it is gone");
            },
            troubles);
    List<Entry> megabyte = Collections.nCopies(1, new Entry("q", "", 0, 1, new byte[1 << 20]));

    long queued =
        IntStream.range(0, 1_000)
            .filter(n -> !disk.append(Kind.BEATS, megabyte, 0).isDone())
            .count();

    assertThat(queued).isBetween(1L, 129L);
    assertThat(disk.append(Kind.TRANSITIONS, megabyte, 0)).isNotDone();
    assertThat(troubles.current()).singleElement().asString().contains("too slow");
    isBack.complete(null);
    disk.close();
  }
}
