package io.leeway.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of a stopped member are changed, and the member is started again. */
class BadDisksTest {
  private static final int LOG_HEADER_BYTES = 16;

  /** A record is a checksum of 8 bytes, a length of 4, the transaction, and 1 that ends it. */
  private static final int RECORD_FRAME_BYTES = 13;

  @TempDir Path dir;

  /** A member that has caught up by a snapshot goes on writing to the log file that it had. */
  @Test
  void aLeaderWithAGapInItsLogPassesOnTheWritesOfTheGap() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("early");
      Path old = members.copyFolder(1);
      members.runEpoch("in the gap");
      saveSnapshot(members.folder(3));
      List<Path> coveredLogs = members.logs(3);
      members.runEpoch("late");
      ByteArrayOutputStream gapped = new ByteArrayOutputStream();
      gapped.write(Files.readAllBytes(coveredLogs.get(0)), 0, LOG_HEADER_BYTES);
      for (Path log : members.logs(3)) {
        byte[] bytes = Files.readAllBytes(log);
        if (!new String(bytes, ISO_8859_1).contains("in the gap")) {
          gapped.write(bytes, LOG_HEADER_BYTES, endOfRecords(bytes) - LOG_HEADER_BYTES);
        }
        Files.delete(log);
      }
      Files.write(coveredLogs.get(0), gapped.toByteArray());
      members.replaceFolder(1, old);
      members.wipe(2);

      members.start(1, 2, 3);

      members.assertAllHave("early", "in the gap", "late");
    }
  }

  @Test
  void aMemberWithAHoleInAnEarlierLogSaysWhatToDoAndTheOthersLoseNothing() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("first", "second", "third");
      members.runEpoch("later");
      zeroRecordOf("second", logWith("second", members.logs(3)));
      // A leader saves a snapshot when it is elected, which would cover the hole.
      for (Path snapshot : members.snapshots(3).stream().skip(1).toList()) {
        Files.delete(snapshot);
      }

      assertThatIOException().isThrownBy(() -> members.start(3)).withMessageContaining("empty it");

      members.wipe(3);
      members.start(1, 2, 3);
      members.assertAllHave("first", "second", "third", "later");
    }
  }

  /** The other catalog has had more elections, so its history seems the longest. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theFolderOfAnotherCatalogNeitherLeadsNorServes(boolean hasEntries) throws IOException {
    try (LocalMembers members = new LocalMembers(dir.resolve("ours"), 3);
        LocalMembers other = new LocalMembers(dir.resolve("other"), 1)) {
      members.runEpoch("ours");
      other.runEpoch(hasEntries ? new String[] {"theirs"} : new String[0]);
      Files.writeString(other.files(1).resolve("acceptedEpoch"), "50");
      other.runEpoch();
      members.replaceFolder(3, other.folder(1));

      members.start(3, 2, 1);

      members.assertHas(1, "ours");
      members.assertHas(2, "ours");
      try (Client ofStranger = members.clientOf(3)) {
        assertThat(ofStranger.tryConfirm(Duration.ofMillis(500))).isFalse();
      }
      members.stop(3);
      members.wipe(3);
      members.start(3);
      members.assertHas(3, "ours");
    }
  }

  @Test
  void aSingleMemberStartsAfterANewLogWasLeftAsZeros() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      members.runEpoch("kept");
      Files.write(members.files(1).resolve("log.10000ffff"), new byte[8192]);

      members.runEpoch("later");

      members.start(1);
      members.assertAllHave("kept", "later");
    }
  }

  @Test
  void aSingleMemberStartsAfterItsLastRecordWasTorn() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      members.runEpoch("kept");
      Path log = members.logs(1).get(0);
      byte[] bytes = Files.readAllBytes(log);
      int end = endOfRecords(bytes);
      int length = recordAfter(LOG_HEADER_BYTES, bytes) - LOG_HEADER_BYTES;
      System.arraycopy(bytes, LOG_HEADER_BYTES, bytes, end, length);
      Arrays.fill(bytes, end + length - 12, end + length - 2, (byte) 0x55);
      Files.write(log, bytes);

      members.runEpoch("later");

      members.start(1);
      members.assertAllHave("kept", "later");
    }
  }

  @Test
  void aSingleMemberDoesNotTakeAHoleForTheEndOfItsLog() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      members.runEpoch("first", "second", "third");
      zeroRecordOf("second", members.logs(1).get(0));

      assertThatIOException().isThrownBy(() -> members.start(1)).withMessageContaining("backup");
    }
  }

  @Test
  void oneOfThreeCatchesUpAfterAHoleInItsLastLog() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("first", "second", "third");
      Path log = logWith("second", members.logs(3));
      byte[] bytes = Files.readAllBytes(log);
      bytes[new String(bytes, ISO_8859_1).indexOf("second")] = 0;
      Files.write(log, bytes);

      members.start(1, 2, 3);

      members.assertAllHave("first", "second", "third");
    }
  }

  /** A member that has copied from a leader has no log until the next write. */
  @Test
  void membersThatHoldTheCatalogOnlyInASnapshotKeepIt() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("kept");
      for (int id = 1; id <= 3; id++) {
        saveSnapshot(members.folder(id));
        for (Path log : members.logs(id)) {
          Files.delete(log);
        }
      }

      members.start(1, 2, 3);

      members.assertAllHave("kept");
    }
  }

  /** The first two hold as much as ever, and the third was alone in joining a later epoch. */
  @Test
  void aMemberThatHasLostItsLastLogDoesNotLeadOnTheStrengthOfItsEpoch() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("early");
      Path old = members.copyFolder(3);
      members.runEpoch("late");
      members.replaceFolder(3, old);
      Files.writeString(members.files(3).resolve("currentEpoch"), "9");

      members.start(1, 2, 3);

      members.assertAllHave("early", "late");
    }
  }

  /** A leader saves a snapshot when it is elected, with whatever it had logged. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriteThatTheOthersDroppedLeavesNoTraceInAMemberThatHadIt(boolean inASnapshot)
      throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("kept");
      List<Path> old = List.of(members.copyFolder(1), members.copyFolder(2));
      members.runEpoch("dropped");
      if (inASnapshot) {
        saveSnapshot(members.folder(3));
      }
      members.replaceFolder(1, old.get(0));
      members.replaceFolder(2, old.get(1));
      try (MemberStatusServer third =
          new MemberStatusServer(3, members.config(3).statusAddress(3), null)) {
        third.serve(() -> new MemberStatus(1, 9, 0));
        members.start(1, 2);
        members.awaitCaughtUp(1, 2);
      }

      members.start(3);
      members.awaitCaughtUp(3);

      try (Client client = members.clientOf(3)) {
        client.write("after");
        assertThat(client.read()).containsOnly("kept", "after");
      }
    }
  }

  @Test
  void aTruncationKeepsNothingBeyondATransactionThatOnlyASnapshotHolds() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      members.runEpoch("kept");
      saveSnapshot(members.folder(1));
      long zxid = lastZxidIn(members.folder(1));
      for (Path log : members.logs(1)) {
        Files.delete(log);
      }
      members.runEpoch("dropped");

      truncate(members.folder(1), zxid);

      assertThat(lastZxidIn(members.folder(1))).isEqualTo(zxid);
      assertThatExceptionOfType(ShortHistoryException.class)
          .isThrownBy(() -> truncate(members.folder(1), zxid - 1));
    }
  }

  /** Its zxids are among the leader's, so it is sent only the writes that follow them. */
  @Test
  void aMemberWhoseCopyDiffersServesNobody() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("ours");
      // A member that had logged one transaction more would be sent a snapshot, and be cured.
      members.replaceFolder(2, members.copyFolder(1));
      members.replaceFolder(3, members.copyFolder(1));
      saveSnapshot(members.folder(3), tree -> tree.setData(Nodes.entry(1), new byte[1], 0, 0, 0));
      Files.createFile(members.folder(3).resolve("catching-up"));
      members.start(1, 2);
      try (MemberStatusServer third =
          new MemberStatusServer(3, members.config(3).statusAddress(3), null)) {
        third.serve(() -> new MemberStatus(1, 1, 0));
        members.assertAllHave("ours");
      }

      members.start(3);
      members.awaitCaughtUp(3);

      try (Client client = members.clientOf(3)) {
        assertThat(client.tryConfirm(Duration.ofSeconds(1))).isFalse();
        assertThat(client.delivered()).isEmpty();
      }
    }
  }

  /** The JVM's flight recorder shows what was synced, and in which order. */
  @Test
  void aMemberSyncsItsFolderAfterEachNewFile() throws IOException {
    Path events = dir.resolve("events.jfr");
    try (LocalMembers members = new LocalMembers(dir, 1);
        Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withStackTrace();
      recording.start();
      members.runEpoch("kept");
      recording.dump(events);

      assertThat(RecordingFile.readAllEvents(events))
          .filteredOn(sync -> members.files(1).toString().equals(sync.getString("path")))
          .flatMap(sync -> sync.getStackTrace().getFrames())
          .map(frame -> frame.getMethod().getName())
          .contains("append", "save", "setCurrentEpoch", "setAcceptedEpoch");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped", "zeroed", "cut", "deleted"})
  void aSingleMemberDoesNotServeWithoutAnAcknowledgedWrite(String damage) throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      members.runEpoch("first");
      members.runEpoch("last");
      Path log = logWith("last", members.logs(1));
      byte[] bytes = Files.readAllBytes(log);
      int end = endOfRecords(bytes);
      switch (damage) {
        case "flipped" -> bytes[end - 2] ^= 1;
        case "zeroed" -> Arrays.fill(bytes, recordAfter(LOG_HEADER_BYTES, bytes), end, (byte) 0);
        default -> bytes = Arrays.copyOf(bytes, end - 5);
      }
      Files.write(log, bytes);
      if (damage.equals("deleted")) {
        Files.delete(log);
      }

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatIOException()
            .isThrownBy(() -> members.start(1))
            .withMessageContaining("acknowledged writes");
      }

      Files.delete(members.folder(1).resolve("acknowledged"));
      members.start(1);
      members.assertAllHave("first");
    }
  }

  @Test
  void aCopyThatHasRunByItselfErasesNothing() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("first");
      Path copy = members.copyFolder(3);
      MemberConfig alone = new MemberConfig(1, Ports.forMembers(1), copy, false);
      Files.delete(FolderOwner.fileOf(alone));
      for (int epoch = 0; epoch < 4; epoch++) {
        try (CatalogMember clone = CatalogMember.start(alone);
            Client client = new Client(alone.connectString())) {
          assertThat(clone.awaitCaughtUp()).isTrue();
          client.write("only in the copy " + epoch);
        }
      }
      members.runEpoch("acknowledged");
      members.replaceFolder(3, copy);

      members.start(3, 2, 1);

      members.assertHas(1, "first", "acknowledged");
      members.assertHas(2, "first", "acknowledged");
    }
  }

  @Test
  void anEnsembleMovesToOtherAddressesAtTheOperatorsWord() throws IOException {
    try (LocalMembers before = new LocalMembers(dir, 3);
        LocalMembers after = new LocalMembers(dir, 3)) {
      before.runEpoch("kept");
      for (int id = 1; id <= 3; id++) {
        Files.delete(after.files(id).resolve("members"));
      }

      after.start(1, 2, 3);

      after.assertAllHave("kept");
    }
  }

  @Test
  void twoMembersCannotShareAFolder() throws IOException {
    try (LocalMembers first = new LocalMembers(dir, 1);
        LocalMembers second = new LocalMembers(dir, 1)) {
      first.start(1);
      first.awaitCaughtUp(1);

      assertThatIOException()
          .isThrownBy(() -> second.start(1))
          .withMessageContaining("another catalog member");
    }
  }

  private static void saveSnapshot(Path folder) throws IOException {
    saveSnapshot(folder, tree -> {});
  }

  private static void saveSnapshot(Path folder, ThrowingConsumer<DataTree> change)
      throws IOException {
    FileTxnSnapLog files = new FileTxnSnapLog(folder.toFile(), folder.toFile());
    ZKDatabase database = new ZKDatabase(files);
    database.loadDataBase();
    change.accept(database.getDataTree());
    files.save(database.getDataTree(), database.getSessionWithTimeOuts(), false);
    database.close();
  }

  private static long lastZxidIn(Path folder) throws IOException {
    return new ZKDatabase(new FileTxnSnapLog(folder.toFile(), folder.toFile())).loadDataBase();
  }

  private static void truncate(Path folder, long zxid) throws IOException {
    new MemberDatabase(new MemberDisk(folder, failure -> {}), folder).truncateLog(zxid);
  }

  private static Path logWith(String entry, List<Path> logs) throws IOException {
    for (Path log : logs) {
      if (Files.readString(log, ISO_8859_1).contains(entry)) {
        return log;
      }
    }
    throw new AssertionError("no log has " + entry);
  }

  private static void zeroRecordOf(String entry, Path log) throws IOException {
    byte[] bytes = Files.readAllBytes(log);
    int inside = new String(bytes, ISO_8859_1).indexOf(entry);
    int start = LOG_HEADER_BYTES;
    while (recordAfter(start, bytes) <= inside) {
      start = recordAfter(start, bytes);
    }
    Arrays.fill(bytes, start, recordAfter(start, bytes), (byte) 0);
    Files.write(log, bytes);
  }

  /** Zeros follow the records, unless the log has been truncated. */
  private static int endOfRecords(byte[] log) {
    int start = LOG_HEADER_BYTES;
    while (start < log.length && recordAfter(start, log) > start + RECORD_FRAME_BYTES) {
      start = recordAfter(start, log);
    }
    return start;
  }

  private static int recordAfter(int start, byte[] log) {
    return start + RECORD_FRAME_BYTES + ByteBuffer.wrap(log).getInt(start + Long.BYTES);
  }
}
