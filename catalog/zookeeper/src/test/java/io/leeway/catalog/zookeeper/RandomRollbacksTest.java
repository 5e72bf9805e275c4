package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws writes, compactions, restarts, new foundings, moves and rollbacks. A reader that keeps its
 * folder is served all that it has acknowledged, or nothing until the loss is accepted. It is never
 * stopped without a rollback. Run more seeds with {@code -Dseeds=N}.
 */
class RandomRollbacksTest {
  private static final int STEPS = 10;

  private final Path dir;
  private final Set<String> acknowledged = new HashSet<>();

  /** The oldest comes first. */
  private final List<Path> copies = new ArrayList<>();

  /** So many of the copies are of earlier foundings. */
  private int earlierCopies;

  private LocalMembers members;
  private int writes;

  RandomRollbacksTest(@TempDir Path dir) {
    this.dir = dir;
    members = new LocalMembers(dir, 1);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 2));
  }

  @AfterEach
  void stop() {
    members.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noAcknowledgedWriteIsLostUnnoticed(int seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    members.start(1);
    readAndWrite(false);
    for (int step = 0; step < STEPS; step++) {
      members.close();
      boolean rollsBack = !copies.isEmpty() && random.nextInt(2) == 0;
      if (rollsBack) {
        rollBack(random);
      } else if (random.nextInt(5) == 0) {
        members.wipe(1);
        acknowledged.clear();
        earlierCopies = copies.size();
      } else {
        copies.add(members.copyFolder(1));
      }
      members.start(1);
      if (random.nextInt(2) == 0) {
        compactUnawares();
      }
      readAndWrite(rollsBack);
    }
  }

  /** Disks from before a founding at wholly new addresses pass for another cluster's. */
  private void rollBack(SplittableRandom random) throws IOException {
    int chosen = random.nextInt(copies.size());
    Path old = copies.get(chosen);
    copies.subList(chosen, copies.size()).clear();
    if (chosen >= earlierCopies && random.nextBoolean()) {
      members = new LocalMembers(Files.createTempDirectory(dir, "moved"), 1);
      Files.move(old, members.folder(1));
      copies.subList(0, earlierCopies).clear();
      earlierCopies = 0;
    } else {
      members.replaceFolder(1, old);
      earlierCopies = Math.min(earlierCopies, copies.size());
    }
  }

  /** Another reader, which remembers nothing, writes until all earlier entries can be dropped. */
  private void compactUnawares() {
    try (Client unaware = members.clientOf(1)) {
      int lastIndex = unaware.read().size() + Snapshots.SPARE_ENTRIES + 10;
      while (unaware.lastIndex() < lastIndex) {
        unaware.write("unaware " + writes++);
      }
      unaware.compact();
      RollbackTest.awaitNode(members, Nodes.entry(lastIndex - Snapshots.SPARE_ENTRIES), false);
    }
  }

  private void readAndWrite(boolean mayBeStopped) throws Exception {
    try (Client witness =
        new Client(members.config(1).connectString(), null, dir.resolve("witness"))) {
      long deadlineNs = System.nanoTime() + Client.PATIENCE.toNanos();
      while (!witness.tryConfirm(Duration.ofMillis(100))) {
        assertThat(System.nanoTime()).as("time to be served or stopped").isLessThan(deadlineNs);
        if (witness.log().checkMembers().get().get(0).hasLostWrites()) {
          assertThat(mayBeStopped).as("there was a rollback").isTrue();
          Files.createFile(members.folder(1).resolve(VoteGuard.ACCEPT_LOSS_FILE));
          acknowledged.retainAll(witness.read());
        }
      }
      assertThat(acknowledged).isSubsetOf(witness.delivered());
      String entry = "acknowledged " + writes++;
      witness.write(entry);
      acknowledged.add(entry);
    }
  }
}
