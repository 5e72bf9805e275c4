package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot that fails stops its member, and not the process. Without that, this JVM exits. */
class MemberDiskTest {
  private final List<IOException> failures = new ArrayList<>();

  /** ZooKeeper reads its settings as its classes load, and the other tests share this JVM. */
  @BeforeAll
  static void applySettings() {
    PeerSettings.applyToProcess();
  }

  @Test
  void aSnapshotThatCannotBeWrittenDoesNotEndTheProcess(@TempDir Path dir) throws IOException {
    MemberDisk disk = new MemberDisk(dir, failures::add);
    ZooKeeperServer server = serverOn(disk);
    Files.delete(disk.getSnapDir().toPath());

    assertThatThrownBy(server::takeSnapshot).isInstanceOf(UncheckedIOException.class);

    assertThat(failures).hasSize(1);
    assertThatThrownBy(disk::commit).hasMessage("an earlier write failed");
  }

  /** A member that is closed interrupts its threads, whatever they are doing. */
  @Test
  void aSnapshotThatIsInterruptedDoesNotEndTheProcess(@TempDir Path dir) throws IOException {
    ZooKeeperServer server = serverOn(new MemberDisk(dir, failures::add));

    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(server::takeSnapshot).isInstanceOf(UncheckedIOException.class);
    } finally {
      Thread.interrupted();
    }
  }

  private static ZooKeeperServer serverOn(MemberDisk disk) throws IOException {
    ZooKeeperServer server = new ZooKeeperServer(disk);
    server.setZKDatabase(new ZKDatabase(disk));
    return server;
  }
}
