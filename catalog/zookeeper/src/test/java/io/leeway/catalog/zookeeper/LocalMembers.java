package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The members of one catalog inside this process, and their folders. */
final class LocalMembers implements AutoCloseable {
  private final Path dir;
  private final List<InetSocketAddress> addresses;
  private final Map<Integer, CatalogMember> running = new HashMap<>();

  LocalMembers(Path dir, int size) {
    this(dir, Ports.forMembers(size));
  }

  LocalMembers(Path dir, List<InetSocketAddress> addresses) {
    this.dir = dir;
    this.addresses = addresses;
  }

  MemberConfig config(int id) {
    return new MemberConfig(id, addresses, folder(id), true);
  }

  Path folder(int id) {
    return dir.resolve("member" + id);
  }

  /** The folder in which ZooKeeper keeps the member's logs and snapshots. */
  Path files(int id) {
    return folder(id).resolve("version-2");
  }

  /** The member's transaction logs, the oldest first. */
  List<Path> logs(int id) throws IOException {
    return filesOfKind(id, "log.");
  }

  /** The member's snapshots, the oldest first. */
  List<Path> snapshots(int id) throws IOException {
    return filesOfKind(id, "snapshot.");
  }

  private List<Path> filesOfKind(int id, String prefix) throws IOException {
    try (Stream<Path> files = Files.list(files(id))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    }
  }

  void start(int... ids) throws IOException {
    for (int id : ids) {
      running.put(id, CatalogMember.start(config(id)));
    }
  }

  /** Unlike a client's session, this writes nothing to the catalog. */
  void awaitCaughtUp(int... ids) {
    for (int id : ids) {
      CatalogMember member = Objects.requireNonNull(running.get(id));
      assertThat(assertTimeoutPreemptively(Client.PATIENCE, member::awaitCaughtUp)).isTrue();
    }
  }

  void stop(int... ids) {
    for (int id : ids) {
      Objects.requireNonNull(running.remove(id)).close();
    }
  }

  Client clientOf(int id) {
    return new Client(Addresses.format(addresses.get(id - 1)));
  }

  /** Starts all members, has each of them take the entries, and stops them. That is one epoch. */
  void runEpoch(String... entries) throws IOException {
    for (int id = 1; id <= addresses.size(); id++) {
      start(id);
    }
    assertAllHave();
    try (Client writer = clientOf(1)) {
      Stream.of(entries).forEach(writer::write);
    }
    assertAllHave(entries);
    close();
  }

  /** Checks the copy of each member that runs. */
  void assertAllHave(String... entries) {
    running.keySet().forEach(id -> assertHas(id, entries));
  }

  void assertHas(int id, String... entries) {
    try (Client reader = clientOf(id)) {
      assertThat(reader.read()).as("the copy of member " + id).containsAll(List.of(entries));
    }
  }

  void wipe(int id) throws IOException {
    try (Stream<Path> files = Files.walk(folder(id))) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  void replaceFolder(int id, Path other) throws IOException {
    wipe(id);
    Files.move(other, folder(id));
  }

  Path copyFolder(int id) throws IOException {
    Path copy = Files.createTempDirectory(dir, "copy").resolve("member" + id);
    try (Stream<Path> files = Files.walk(folder(id))) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(folder(id).relativize(file)));
      }
    }
    return copy;
  }

  /** Stops all at once, or those that are left would hold another election. */
  @Override
  public void close() {
    running.values().stream()
        .map(member -> CompletableFuture.runAsync(member::close, task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
    running.clear();
  }
}
