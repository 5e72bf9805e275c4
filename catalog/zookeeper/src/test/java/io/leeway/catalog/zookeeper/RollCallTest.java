package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whom a member that has just started waits for. */
class RollCallTest {
  @TempDir Path dir;
  private final List<AutoCloseable> opened = new ArrayList<>();

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable one : opened) {
      one.close();
    }
  }

  @Test
  void anAcceptedLossCoversOnlyTheMembersThatWereLostThen() throws Exception {
    MemberConfig config = new MemberConfig(1, Ports.forMembers(5), dir, false);
    MemberStatus status = new MemberStatus(7, 1, 0);
    answerFor(2, config, () -> status);
    answerFor(3, config, () -> status);
    MemberStatusServer fourth = answerFor(4, config, () -> status);
    VoteGuard guard =
        new VoteGuard(config, MemberRun.UNKNOWN, () -> status, new MemberDistances(5));
    Files.createFile(dir.resolve(VoteGuard.ACCEPT_LOSS_FILE));
    assertThat(guard.approve(2)).isPresent();
    assertThat(guard.approve(2)).isPresent();

    fourth.close();

    assertThat(guard.approve(2)).isEmpty();
  }

  @Test
  void aMemberThatReturnsAfterItsLossWasAcceptedUndoesNoLaterWrite() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("before");
      Path old = members.copyFolder(1);
      members.runEpoch("lost");
      members.runEpoch("lost too");
      members.replaceFolder(1, old);
      members.wipe(2);
      members.start(1, 2);
      Files.createFile(members.folder(1).resolve(VoteGuard.ACCEPT_LOSS_FILE));
      Files.createFile(members.folder(2).resolve(VoteGuard.ACCEPT_LOSS_FILE));
      try (Client writer = members.clientOf(1)) {
        writer.write("after");
      }
      members.stop(1, 2);

      members.start(3, 2, 1);

      members.assertAllHave("before", "after");
    }
  }

  /** Both losses are accepted on the same old disks, so the second knows nothing of the first. */
  @Test
  void aMemberThatReturnsAfterASecondLossOnOlderDisksUndoesNoLaterWrite() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("before");
      List<Path> old = List.of(members.copyFolder(1), members.copyFolder(2));
      goOnWithoutTheThird(members, "lost");
      members.runEpoch("lost too");
      // Each election since the first loss has used up two seconds' worth of epochs.
      long usedEpoch = Long.parseLong(Files.readString(members.files(3).resolve("acceptedEpoch")));
      long deadlineNs = System.nanoTime() + Client.PATIENCE.toNanos();
      while (LossEpochs.at(Instant.now()) <= usedEpoch && System.nanoTime() < deadlineNs) {
        Thread.sleep(100);
      }

      assertASecondLossOutlastsTheThird(members, old);
      members.close();
      members.runEpoch("later");
    }
  }

  @Test
  void thatHoldsEvenIfTheFirstLossWasDatedByAClockThatWasAhead() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("before");
      List<Path> old = List.of(members.copyFolder(1), members.copyFolder(2));
      long aheadEpoch = LossEpochs.at(Instant.now().plus(Duration.ofHours(1)));
      Files.writeString(members.files(1).resolve("acceptedEpoch"), Long.toString(aheadEpoch));
      members.runEpoch("lost");
      members.replaceFolder(1, old.get(0));
      members.replaceFolder(2, old.get(1));
      goOnWithoutTheThird(members, "after");

      members.start(3, 2, 1);

      members.assertHas(1, "before", "after");
      members.assertHas(2, "before", "after");
      try (Client client = members.clientOf(3)) {
        assertThat(client.tryConfirm(Duration.ofSeconds(1))).isFalse();
      }
      members.stop(3);
      members.wipe(3);
      members.start(3);
      members.assertAllHave("before", "after");
      members.close();
      members.runEpoch("later");
    }
  }

  /** The lost member has had more elections than the survivor knows of, and the date is no help. */
  @Test
  void aSecondLossSkipsAheadThoughOneDiskIsFromBeforeTheFirst() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("before");
      Path beforeTheFirst = members.copyFolder(1);
      long aheadEpoch = LossEpochs.at(Instant.now().plus(Duration.ofHours(1)));
      Files.writeString(members.files(1).resolve("acceptedEpoch"), Long.toString(aheadEpoch));
      members.runEpoch("kept");
      Path afterTheFirst = members.copyFolder(2);
      members.runEpoch("lost");
      members.runEpoch("lost too");
      members.replaceFolder(1, beforeTheFirst);
      members.replaceFolder(2, afterTheFirst);
      goOnWithoutTheThird(members, "after");

      members.start(3, 2, 1);

      members.assertAllHave("before", "kept", "after");
    }
  }

  /** A member that has not restarted takes no roll call, so only this question protects it. */
  @Test
  void aMemberTakesNoHistoryFromALeaderThatMissedItsLoss() throws Exception {
    MemberConfig config = new MemberConfig(1, Ports.forMembers(3), dir, false);
    MemberStatus survivor = afterLossAt(200_000);
    answerFor(2, config, () -> survivor);
    answerFor(3, config, () -> afterLossAt(300_000));
    VoteGuard guard =
        new VoteGuard(config, MemberRun.UNKNOWN, () -> survivor, new MemberDistances(3));

    assertThat(guard.lossesOfLeader(2)).isEqualTo(survivor.losses());
    assertThatIOException().isThrownBy(() -> guard.lossesOfLeader(3));
  }

  /** The second member stands for one that ran on, cut off, through a loss of the day before. */
  @Test
  void aLossIsDatedThoughItsLeaderNeverRestarted() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("before");
      List<Path> old = List.of(members.copyFolder(1), members.copyFolder(2));
      long earlierEpoch = LossEpochs.at(Instant.now().minus(Duration.ofDays(1)));
      Files.writeString(members.files(1).resolve("acceptedEpoch"), Long.toString(earlierEpoch));
      members.runEpoch("lost");
      Path lost = members.copyFolder(3);
      members.replaceFolder(1, old.get(0));
      members.replaceFolder(2, old.get(1));
      members.wipe(3);
      members.start(1, 2, 3);
      members.assertAllHave("before");

      members.stop(3, 1);
      members.wipe(1);
      members.start(1);
      Files.createFile(members.folder(1).resolve(VoteGuard.ACCEPT_LOSS_FILE));
      try (Client writer = members.clientOf(1)) {
        writer.write("after");
      }
      members.close();
      members.replaceFolder(3, lost);
      members.start(3, 2, 1);

      members.assertAllHave("before", "after");
    }
  }

  @Test
  void aReaderThatIsCutOffGivesUpOnceAnotherHasReadOnAfterALoss() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.start(1, 2, 3);
      members.assertAllHave();
      try (Client cutOff = members.clientOf(3);
          Client other = members.clientOf(1)) {
        cutOff.write("before");
        other.read();
        members.stop(1, 2, 3);
        members.start(1, 2);
        Files.createFile(members.folder(1).resolve(VoteGuard.ACCEPT_LOSS_FILE));
        Files.createFile(members.folder(2).resolve(VoteGuard.ACCEPT_LOSS_FILE));
        other.write("after");
        assertThat(other.history().supersedes(cutOff.history())).isTrue();

        other.log().onLaterHistory(other.history());
        cutOff.log().onLaterHistory(other.history());

        assertThat(cutOff.log().abandoned()).succeedsWithin(Client.PATIENCE);
        assertThat(other.read()).contains("before", "after");
      }
    }
  }

  /** The second member leads. It is given another address for the third, which answers late. */
  @Test
  void aFollowerWaitsForALeaderWhoseRollCallTakesLonger() throws IOException {
    List<InetSocketAddress> ports = Ports.forMembers(4);
    MemberConfig first = new MemberConfig(1, ports.subList(0, 3), dir.resolve("1"), true);
    MemberConfig second =
        new MemberConfig(
            2, List.of(ports.get(0), ports.get(1), ports.get(3)), dir.resolve("2"), true);
    MemberStatus empty = new MemberStatus(0, 0, 0);
    answerFor(3, first, () -> empty);
    answerFor(
        3,
        second,
        () -> {
          Thread.sleep(700);
          return empty;
        });

    opened.add(CatalogMember.start(first));
    opened.add(CatalogMember.start(second));

    try (Client client = new Client(Addresses.format(ports.get(0)))) {
      assertThat(client.tryConfirm(Client.PATIENCE)).isTrue();
    }
  }

  @Test
  void membersRejoinInTurnWhileOneOfFiveIsDeadButNotTwoAtOnce() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 5)) {
      members.start(1, 2, 3, 4, 5);
      members.assertAllHave();
      try (Client writer = members.clientOf(2)) {
        writer.write("before");
      }
      members.stop(1);

      for (int id : new int[] {5, 4}) {
        members.stop(id);
        members.wipe(id);
        members.start(id);
        members.assertHas(id, "before");
      }

      members.stop(2, 3);
      members.start(2, 3);
      try (Client client = members.clientOf(2)) {
        assertThat(client.tryConfirm(Duration.ofSeconds(1))).isFalse();
      }
    }
  }

  @Test
  void membersGoOnWithoutALostOneWhoseNameIsGone() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("before");
      List<InetSocketAddress> addresses = new ArrayList<>(members.config(1).members());
      addresses.set(2, InetSocketAddress.createUnresolved("gone.invalid", 7430));

      for (int id = 1; id <= 2; id++) {
        opened.add(CatalogMember.start(new MemberConfig(id, addresses, members.folder(id), false)));
        Files.createFile(members.folder(id).resolve(VoteGuard.ACCEPT_LOSS_FILE));
      }

      members.assertHas(1, "before");
    }
  }

  private static MemberStatus afterLossAt(long epoch) {
    Losses losses = Losses.NONE.then(new Losses.Loss(epoch, 1));
    return new MemberStatus(
        ZxidUtils.makeZxid(epoch, 1), epoch, 0, 1, MemberStatus.Stage.CAUGHT_UP, true, losses);
  }

  private static void assertASecondLossOutlastsTheThird(LocalMembers members, List<Path> old)
      throws IOException {
    members.replaceFolder(1, old.get(0));
    members.replaceFolder(2, old.get(1));
    goOnWithoutTheThird(members, "after");
    members.start(3, 2, 1);
    members.assertAllHave("before", "after");
  }

  private static void goOnWithoutTheThird(LocalMembers members, String entry) throws IOException {
    members.start(1, 2);
    Files.createFile(members.folder(1).resolve(VoteGuard.ACCEPT_LOSS_FILE));
    Files.createFile(members.folder(2).resolve(VoteGuard.ACCEPT_LOSS_FILE));
    try (Client writer = members.clientOf(1)) {
      writer.write(entry);
    }
    members.close();
  }

  private MemberStatusServer answerFor(int id, MemberConfig asker, MemberStatusServer.Source source)
      throws IOException {
    MemberStatusServer server = new MemberStatusServer(id, asker.statusAddress(id), null);
    opened.add(server);
    server.serve(source);
    return server;
  }
}
