package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks who gets into an ensemble: every sound member does, and no other. */
class MembershipTest {
  @TempDir Path dir;

  @Test
  void aMemberThatWasReplacedDoesNotVoteWhenItsHostReturns() throws Exception {
    try (LocalMembers before = new LocalMembers(dir, 3);
        LocalMembers after = new LocalMembers(dir, withAnotherThird(before))) {
      before.runEpoch("first");
      Path oldHost = before.copyFolder(3);
      before.wipe(3);
      after.start(1, 2, 3);
      after.assertAllHave("first");

      assertStaysOut(new MemberConfig(3, before.config(3).members(), oldHost, false));
    }
  }

  @Test
  void aMemberThatIsReplacedWhileItRunsStops() throws Exception {
    try (LocalMembers before = new LocalMembers(dir, 3);
        LocalMembers after = new LocalMembers(dir, withAnotherThird(before));
        LocalMembers newHost = new LocalMembers(dir.resolve("new"), after.config(3).members());
        CatalogMember replaced = startAsFollower(before)) {
      newHost.start(3);
      before.close();
      after.start(1, 2);
      after.assertAllHave("first");

      assertThatIOException()
          .isThrownBy(() -> assertTimeoutPreemptively(Client.PATIENCE, replaced::awaitStop))
          .withMessageContaining("replaced");
      newHost.assertAllHave("first");
    }
  }

  @Test
  void aMemberWhoseNameHasPassedToAnotherHostDoesNotVote() throws Exception {
    List<InetSocketAddress> addresses = new ArrayList<>(Ports.forMembers(3));
    addresses.set(2, InetSocketAddress.createUnresolved("localhost", addresses.get(2).getPort()));
    Path hosts = Files.writeString(dir.resolve("hosts"), "127.0.0.2 localhost\n");
    try (LocalMembers members = new LocalMembers(dir, addresses)) {
      members.runEpoch("first");
      MemberProcess oldHost =
          new MemberProcess(
              MemberMain.Kind.GUARDED,
              new MemberConfig(3, addresses, members.copyFolder(3), false));
      members.wipe(3);
      members.start(1, 2, 3);
      members.assertAllHave("first");

      oldHost.start(Map.of("JDK_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + hosts));
      try {
        assertTimeoutPreemptively(
            Client.PATIENCE,
            () -> {
              while (!oldHost.output().matches("(?s).*(is up to date|has been replaced).*")) {
                Thread.sleep(100);
              }
            });
        assertThat(oldHost.output()).contains("is not voting").doesNotContain("is up to date");
      } finally {
        oldHost.kill();
      }
    }
  }

  @Test
  void aLoneMemberDoesNotServeFromOneFolderOfThree() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("first");

      assertStaysOut(
          new MemberConfig(1, members.config(1).members().subList(0, 1), members.folder(1), true));
    }
  }

  @Test
  void aLongerListMakesNoSecondQuorumBesideTheShorter() throws Exception {
    List<InetSocketAddress> five = Ports.forMembers(5);
    try (LocalMembers before = new LocalMembers(dir, five.subList(0, 3));
        LocalMembers after = new LocalMembers(dir, five)) {
      startAsFollower(before).close();
      Files.delete(before.files(3).resolve("members"));
      after.start(4, 5);

      assertStaysOut(after.config(3));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aCopyThatHasRunAtTheSameAddressesErasesNothing(int epochs) throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3);
        LocalMembers clone = new LocalMembers(dir.resolve("clone"), members.config(1).members())) {
      members.runEpoch("first");
      Files.createDirectory(dir.resolve("clone"));
      for (int id = 1; id <= 3; id++) {
        Files.move(members.copyFolder(id), clone.folder(id));
      }
      for (int epoch = 0; epoch < epochs; epoch++) {
        clone.runEpoch("a", "b", "c", "d", "e");
      }
      members.runEpoch("acknowledged");
      members.replaceFolder(3, clone.folder(3));

      members.start(3, 2, 1);

      members.assertHas(1, "first", "acknowledged");
      members.assertHas(2, "first", "acknowledged");
    }
  }

  @Test
  void aCopyThatAcceptedALossElsewhereErasesNothing() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3);
        LocalMembers clone = new LocalMembers(dir.resolve("clone"), members.config(1).members())) {
      members.runEpoch("first");
      Files.createDirectory(dir.resolve("clone"));
      Files.move(members.copyFolder(2), clone.folder(2));
      Files.move(members.copyFolder(3), clone.folder(3));
      clone.start(2, 3);
      Files.createFile(clone.folder(2).resolve(VoteGuard.ACCEPT_LOSS_FILE));
      Files.createFile(clone.folder(3).resolve(VoteGuard.ACCEPT_LOSS_FILE));
      clone.assertAllHave("first");
      clone.close();
      members.runEpoch("acknowledged");
      members.replaceFolder(3, clone.folder(3));

      members.start(3, 2, 1);

      members.assertHas(1, "first", "acknowledged");
    }
  }

  @Test
  void aMemberThatPromisedMoreThanItsLeaderStillJoins() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("first");
      members.start(1, 2, 3);
      members.assertAllHave();
      members.stop(1);
      members.assertAllHave();
      Files.writeString(members.files(1).resolve("acceptedEpoch"), "200000");

      members.start(1);

      members.awaitCaughtUp(1);
      members.assertAllHave("first");
    }
  }

  @Test
  void membersThatWereKilledWhileFoundingGoOn() throws IOException {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.start(1, 2, 3);
      members.awaitCaughtUp(1, 2, 3);
      members.close();
      for (int id = 1; id <= 2; id++) {
        Files.writeString(members.files(id).resolve("currentEpoch"), "0");
        Files.deleteIfExists(members.files(id).resolve("snapshot.100000000"));
      }

      members.start(1, 2, 3);

      members.awaitCaughtUp(1, 2, 3);
    }
  }

  @Test
  void aPositionThatWasKeptElsewhereShowsALoneMembersOldFolder() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 1)) {
      members.runEpoch("first");
      Path old = members.copyFolder(1);
      members.start(1);
      String kept = positionAfterWriting(members);
      members.close();
      members.replaceFolder(1, old);
      members.start(1);

      assertNobodyReadsOnceShown(kept, members);
    }
  }

  @Test
  void aPositionThatWasKeptElsewhereShowsThatMostFoldersAreOld() throws Exception {
    try (LocalMembers members = new LocalMembers(dir, 3)) {
      members.runEpoch("first");
      List<Path> old = List.of(members.copyFolder(1), members.copyFolder(2));
      members.start(1, 2, 3);
      members.assertAllHave();
      members.stop(3);
      String kept = positionAfterWriting(members);
      members.close();
      members.replaceFolder(1, old.get(0));
      members.replaceFolder(2, old.get(1));
      members.start(1, 2, 3);

      assertNobodyReadsOnceShown(kept, members);
    }
  }

  private static String positionAfterWriting(LocalMembers members) throws Exception {
    try (Client client = new Client(members.config(1).connectString())) {
      client.write("acknowledged");
      String position = client.log().position();
      assertThat(client.log().findLost(Set.of(position, "", "1 2 3"))).isEmpty();
      return position;
    }
  }

  /** The reader has filled the gap by then, and remembers nothing itself. */
  private static void assertNobodyReadsOnceShown(String kept, LocalMembers members)
      throws Exception {
    try (Client reader = new Client(members.config(1).connectString())) {
      reader.read();
      assertThat(reader.log().findLost(Set.of(kept))).containsExactly(kept);
      List.of("a", "b", "c").forEach(reader::write);
      assertThat(reader.log().findLost(Set.of(kept))).containsExactly(kept);

      reader.log().demand(kept);

      assertThat(reader.log().abandoned()).succeedsWithin(Client.PATIENCE);
    }
    try (Client later = new Client(members.config(1).connectString())) {
      assertThat(later.tryConfirm(Duration.ofSeconds(2))).isFalse();
    }
  }

  /** Starts all three members, and returns the third, which joins the others when they serve. */
  private static CatalogMember startAsFollower(LocalMembers members) throws Exception {
    members.runEpoch("first");
    members.start(1, 2, 3);
    members.assertAllHave();
    members.stop(3);
    members.assertAllHave();
    CatalogMember third = CatalogMember.start(members.config(3));
    assertThat(third.awaitCaughtUp()).isTrue();
    return third;
  }

  private static List<InetSocketAddress> withAnotherThird(LocalMembers members) {
    List<InetSocketAddress> addresses = new ArrayList<>(members.config(1).members());
    addresses.set(2, Ports.forMembers(1).get(0));
    return addresses;
  }

  private static void assertStaysOut(MemberConfig config) throws IOException {
    Duration watched = Duration.ofSeconds(6);
    try (CatalogMember member = CatalogMember.start(config)) {
      FutureTask<Boolean> caughtUp = new FutureTask<>(member::awaitCaughtUp);
      Threads.daemon("joining", caughtUp).start();
      assertThat(caughtUp).failsWithin(watched).withThrowableOfType(TimeoutException.class);
    }
  }
}
