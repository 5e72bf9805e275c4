package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Most disks lose acknowledged writes, and someone who has seen those writes is left. */
class RollbackTest {
  private static final Duration WATCH = Duration.ofSeconds(1);

  @TempDir Path dir;

  /** The loss is accepted at the first member or the last, of which at most one leads. */
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "3, 3"})
  void aReaderThatRestartsWithOldDisksStopsEveryReaderUntilTheLossIsAccepted(
      int size, int accepting) throws Exception {
    try (LocalMembers members = new LocalMembers(dir, size)) {
      List<Path> old = foundAndCopy(members);
      try (Client witness = witnessOf(members)) {
        witness.write("acknowledged");
      }
      restartOn(old, members);

      try (Client witness = witnessOf(members)) {
        awaitMark(members);
        try (Client newcomer = new Client(members.config(1).connectString())) {
          assertThat(newcomer.tryConfirm(WATCH)).isFalse();
          assertThat(witness.delivered()).isEmpty();

          Files.createFile(members.folder(accepting).resolve(VoteGuard.ACCEPT_LOSS_FILE));

          newcomer.write("after");
          assertThat(witness.read()).containsOnly("first", "after");
        }
      }
    }
  }

  /** The date cannot tell two losses of one day apart (bug 3201). */
  @ParameterizedTest
  @CsvSource({"1", "3"})
  void disksThatAreOlderThanTodaysLossServeOnceOneMoreIsAccepted(int size) throws Exception {
    try (LocalMembers members = new LocalMembers(dir, size)) {
      List<Path> oldest = foundAndCopy(members);
      members.close();
      for (List<Path> old : List.of(foundAndCopy(members), oldest)) {
        try (Client witness = witnessOf(members)) {
          witness.write("acknowledged");
        }
        restartOn(old, members);

        try (Client witness = witnessOf(members)) {
          awaitMark(members);
          Files.createFile(members.folder(1).resolve(VoteGuard.ACCEPT_LOSS_FILE));

          assertThat(witness.read()).containsOnly("first");
        }
      }
    }
  }

  @Test
  void aReaderThatWasQuickerThanTheWitnessGivesUpThoughItHasFilledTheGap() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      List<Path> old = foundAndCopy(members);
      int lastIndex;
      try (Client witness = witnessOf(members)) {
        witness.write("acknowledged");
        lastIndex = witness.read().size();
      }
      restartOn(old, members);

      try (Client newcomer = members.clientOf(1)) {
        IntStream.range(0, lastIndex).forEach(i -> newcomer.write("other" + i));
        try (Client witness = witnessOf(members)) {
          assertThat(newcomer.log().abandoned()).succeedsWithin(Client.PATIENCE);
          assertThat(witness.delivered()).isEmpty();
        }
      }
    }
  }

  @Test
  void aRunningReaderIsAWitnessAndTheRightFolderEndsTheMatter() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 1);
        Client running = members.clientOf(1)) {
      List<Path> old = foundAndCopy(members);
      running.write("acknowledged");
      members.close();
      Path right = Files.move(members.folder(1), dir.resolve("right"));
      Files.move(old.get(0), members.folder(1));
      members.start(1);
      assertThat(running.log().abandoned()).succeedsWithin(Client.PATIENCE);

      try (Client restarted = members.clientOf(1)) {
        assertThat(restarted.tryConfirm(WATCH)).isFalse();

        restartOn(List.of(right), members);

        assertThat(restarted.read()).containsOnly("first", "acknowledged");
      }
    }
  }

  /** These are the manual's steps for putting back the newer folders (bug 2435). */
  @Test
  void theNewerFoldersServeOnceTheWritesToTheOldOnesAreGivenUp() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      List<Path> old = foundAndCopy(members);
      members.close();
      members.runEpoch("acknowledged");
      List<Path> newer = List.of(members.copyFolder(1), members.copyFolder(2));
      restartOn(old, members);
      try (Client unaware = witnessOf(members)) {
        unaware.write("on the old disks");
      }

      restartOn(newer, members);
      members.wipe(3);
      members.start(3);

      try (Client unaware = witnessOf(members)) {
        awaitMark(members);
        assertThat(unaware.delivered()).isEmpty();

        Files.createFile(members.folder(1).resolve(VoteGuard.ACCEPT_LOSS_FILE));

        assertThat(unaware.read()).containsOnly("first", "acknowledged");
        members.assertAllHave("first", "acknowledged");
      }
    }
  }

  @Test
  void whatWasReadDoesNotStandInTheWayOfARestartOrOfANewCatalog() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      members.start(1);
      for (String entry : List.of("first", "second", "third")) {
        try (Client witness = witnessOf(members)) {
          witness.write(entry);
        }
      }
      members.close();
      members.wipe(1);
      members.start(1);

      try (Client witness = witnessOf(members)) {
        assertThat(witness.read()).isEmpty();
      }
    }
  }

  @Test
  void aWitnessRemembersWhenItsListOfMembersIsSpeltOtherwise() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      List<Path> old = foundAndCopy(members);
      try (Client witness = witnessOf(members)) {
        witness.write("acknowledged");
      }
      restartOn(old, members);

      try (SlowLink proxy = new SlowLink(members.config(1).members().get(0), Duration.ZERO);
          Client witness = new Client(proxy.address(), null, dir.resolve("witness"))) {
        awaitMark(members);
        assertThat(witness.delivered()).isEmpty();
      }
    }
  }

  @Test
  void aWitnessRemembersAfterItHasReadAnotherCatalog() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      List<Path> old = foundAndCopy(members);
      try (Client witness = witnessOf(members)) {
        witness.write("acknowledged");
      }
      members.close();
      members.wipe(1);
      members.start(1);
      try (Client witness = witnessOf(members)) {
        witness.write("in another catalog");
      }
      restartOn(old, members);

      try (Client witness = witnessOf(members)) {
        awaitMark(members);
        assertThat(witness.delivered()).isEmpty();
      }
    }
  }

  /** Nothing tells an old disk at a new address from a copy that was made on purpose (bug 5457). */
  @Test
  void anOldDiskAtAnotherAddressServesOnlyOnceTheLossIsAccepted() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 1);
        LocalMembers moved = new LocalMembers(Files.createDirectory(dir.resolve("moved")), 1)) {
      Files.move(foundAndCopy(members).get(0), moved.folder(1));
      try (Client witness = witnessOf(members)) {
        witness.write("acknowledged");
      }
      moved.start(1);

      try (Client witness = witnessOf(moved)) {
        awaitMark(moved);
        assertThat(witness.delivered()).isEmpty();

        Files.createFile(moved.folder(1).resolve(VoteGuard.ACCEPT_LOSS_FILE));

        assertThat(witness.read()).containsOnly("first");
      }
    }
  }

  /** Bug 5454. */
  @Test
  void disksFromBeforeARestoreServeOnlyOnceTheLossIsAccepted() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      List<Path> former = foundAndCopy(members);
      members.close();
      members.wipe(1);
      members.start(1);
      String position;
      try (Client witness = witnessOf(members)) {
        witness.write("after the restore");
        position = witness.log().position();
      }
      restartOn(former, members);
      try (Client unaware = members.clientOf(1)) {
        unaware.read();
        assertThat(unaware.log().findLost(Set.of(position))).containsOnly(position);
      }

      try (Client witness = witnessOf(members)) {
        awaitMark(members);
        assertThat(witness.delivered()).isEmpty();

        Files.createFile(members.folder(1).resolve(VoteGuard.ACCEPT_LOSS_FILE));

        assertThat(witness.read()).containsOnly("first");
        assertThat(witness.log().findLost(Set.of(position))).isEmpty();
      }
    }
  }

  @Test
  void whatWasReadFromAnotherClustersCatalogDoesNotStopThisOne() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 1);
        LocalMembers other = new LocalMembers(Files.createDirectory(dir.resolve("other")), 1)) {
      foundAndCopy(members);
      other.start(1);
      try (Client witness = witnessOf(other)) {
        witness.write("elsewhere");
      }

      try (Client witness = witnessOf(members)) {
        assertThat(witness.read()).containsOnly("first");
      }
    }
  }

  /** Bug 5459. */
  @Test
  void aLossIsFoundThoughTheOldCatalogHasSinceDroppedTheEntryAtItsIndex() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      List<Path> old = foundAndCopy(members);
      String kept;
      String lost;
      try (Client witness = witnessOf(members)) {
        witness.read();
        kept = witness.log().position();
        witness.write("acknowledged");
        lost = witness.log().position();
      }
      restartOn(old, members);
      try (Client unaware = members.clientOf(1)) {
        IntStream.range(0, 2 * Outline.MOST_SPANS).forEach(i -> unaware.write("other" + i));
        unaware.compact();
        awaitNode(members, Nodes.entry(Snapshots.SPARE_ENTRIES), false);

        assertThat(unaware.log().findLost(Set.of(kept, lost))).containsOnly(lost);
      }

      try (Client witness = witnessOf(members)) {
        awaitMark(members);
        assertThat(witness.delivered()).isEmpty();
      }
    }
  }

  /** Bug 5461. */
  @Test
  void whatWasCopiedFromAPeerIsDemandedOfTheCatalog() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      List<Path> old = foundAndCopy(members);
      String ofPeer;
      try (Client peer = members.clientOf(1)) {
        peer.write("acknowledged");
        ofPeer = peer.log().position();
      }
      restartOn(old, members);

      try (Client copier = members.clientOf(1)) {
        copier.read();
        copier.log().onCopied(ofPeer);
        members.stop(1);
        members.start(1);

        assertThat(copier.log().abandoned()).succeedsWithin(Client.PATIENCE);
      }
    }
  }

  @Test
  void aMemberThatIsOutvotedKeepsItsWritesInAFolderFromWhichTheCatalogStarts() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("first");
      List<Path> old = List.of(members.copyFolder(1), members.copyFolder(2));
      members.runEpoch("acknowledged");
      restartOn(old, members);
      Files.createFile(members.folder(1).resolve(VoteGuard.ACCEPT_LOSS_FILE));
      Files.createFile(members.folder(2).resolve(VoteGuard.ACCEPT_LOSS_FILE));
      members.assertAllHave("first");
      members.start(3);
      members.awaitCaughtUp(3);
      members.close();

      assertThat(keptBy(3, members)).hasSize(1);
      members.replaceFolder(1, keptBy(3, members).get(0));
      members.replaceFolder(2, members.copyFolder(1));
      members.replaceFolder(3, members.copyFolder(1));
      members.start(1, 2, 3);
      members.assertAllHave("first", "acknowledged");
    }
  }

  @Test
  void membersThatRestartInTurnKeepNoCopies() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3);
        Client writer = witnessOf(members)) {
      members.start(1, 2, 3);
      for (int id = 3; id >= 1; id--) {
        writer.write("before " + id);
        members.assertAllHave("before " + id);
        members.stop(id);
        writer.write("without " + id);
        members.start(id);
      }
      members.assertAllHave("without 1");

      for (int id = 1; id <= 3; id++) {
        assertThat(keptBy(id, members)).isEmpty();
      }
    }
  }

  private Client witnessOf(LocalMembers members) {
    return new Client(members.config(1).connectString(), null, dir.resolve("witness"));
  }

  /** Leaves the members running, and returns copies of their folders that hold one entry. */
  private static List<Path> foundAndCopy(LocalMembers members) throws IOException {
    members.runEpoch("first");
    List<Path> copies = new ArrayList<>();
    for (int id = 1; id <= members.config(1).members().size(); id++) {
      copies.add(members.copyFolder(id));
      members.start(id);
    }
    return copies;
  }

  private static void restartOn(List<Path> folders, LocalMembers members) throws IOException {
    members.close();
    for (int id = 1; id <= folders.size(); id++) {
      members.replaceFolder(id, folders.get(id - 1));
      members.start(id);
    }
  }

  private static void awaitMark(LocalMembers members) {
    awaitNode(members, Nodes.ROLLED_BACK, true);
  }

  static void awaitNode(LocalMembers members, String path, boolean exists) {
    assertTimeoutPreemptively(
        Client.PATIENCE,
        () -> {
          while (!isSeen(members, path, exists)) {
            Thread.sleep(100);
          }
        });
  }

  private static boolean isSeen(LocalMembers members, String path, boolean exists)
      throws Exception {
    try (ZooKeeper session = new ZooKeeper(members.config(1).connectString(), 30_000, any -> {})) {
      return exists == (session.exists(path, false) != null);
    } catch (KeeperException.ConnectionLossException e) {
      return false;
    }
  }

  private static List<Path> keptBy(int id, LocalMembers members) throws IOException {
    try (Stream<Path> files = Files.list(members.folder(id))) {
      return files.filter(file -> file.getFileName().toString().startsWith("kept-")).toList();
    }
  }
}
