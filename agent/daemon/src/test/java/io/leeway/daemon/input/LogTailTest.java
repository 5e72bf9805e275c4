package io.leeway.daemon.input;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogTailTest {
  @TempDir Path folder;
  private Path log;
  private LogTail tail;

  @BeforeEach
  void skipWhatIsAlreadyThere() throws IOException {
    log = folder.resolve("access.log");
    append(log, "from long ago\n");
    tail = new LogTail(log);
    assertThat(read(tail)).isEmpty();
  }

  @AfterEach
  void close() {
    tail.close();
  }

  @Test
  void waitsForTheEndOfALine() throws IOException {
    append(log, "one\ntw");
    assertThat(read(tail)).containsExactly("one");
    append(log, "o\n");
    assertThat(read(tail)).containsExactly("two");
  }

  @Test
  void aRenamedLogIsStillFollowedAndItsSuccessorBeginsWithAGap() throws IOException {
    Path old = Files.move(log, folder.resolve("access.log.1"));
    append(old, "before there is a new file\n");
    assertThat(read(tail)).containsExactly("before there is a new file");

    append(log, "first in the new file\n");
    assertThat(read(tail)).isEmpty();
    assertThat(tail.gaps()).isOne();

    append(old, "from a worker that has not reopened\n");
    append(log, "second\n");
    assertThat(read(tail)).containsExactly("from a worker that has not reopened", "second");
  }

  @Test
  void startsAgainWhenTheLogIsTruncated() throws IOException {
    Files.writeString(log, "new\n");
    assertThat(read(tail)).isEmpty();
    assertThat(tail.gaps()).isOne();
    append(log, "next\n");
    assertThat(read(tail)).containsExactly("next");
    assertThat(tail.gaps()).isOne();
  }

  @Test
  void anEndlessLineIsCutAndSpoilsNoOther() throws IOException {
    append(log, "x".repeat(1_000_000) + "\nnext\n");
    assertThat(read(tail)).extracting(String::length).containsExactly(65_537, 4);
  }

  @Test
  void aLogThatNeverExistedIsAnError() {
    assertThatIOException()
        .isThrownBy(() -> read(new LogTail(folder.resolve("typo.log"))))
        .withMessageContaining("typo.log does not exist");
  }

  @Test
  void aTruncationDuringAReadIsAGap() throws IOException {
    append(log, "one\n");
    tail.read(
        0,
        line ->
            assertThatCode(() -> Files.writeString(log, "x".repeat(50)))
                .doesNotThrowAnyException());
    assertThat(tail.gaps()).isOne();
  }

  private static List<String> read(LogTail tail) throws IOException {
    List<String> lines = new ArrayList<>();
    tail.read(0, lines::add);
    return lines;
  }

  private static void append(Path file, String text) throws IOException {
    Files.writeString(file, text, CREATE, APPEND);
  }
}
