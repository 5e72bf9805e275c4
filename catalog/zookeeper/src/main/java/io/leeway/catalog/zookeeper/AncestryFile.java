package io.leeway.catalog.zookeeper;

import static java.util.stream.Collectors.joining;

import io.leeway.catalog.zookeeper.Ancestry.Epoch;
import io.leeway.protocol.seal.WholeFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.stream.Stream;

/**
 * Keeps a member's {@link Ancestry} beside its log, as a checksum and then a line for each epoch. A
 * file that is missing, late or damaged only shows less, so no election waits for it. Any thread
 * may call.
 */
final class AncestryFile {
  private final MemberDisk disk;
  private final Path file;
  private final SecureRandom ids = new SecureRandom();
  private volatile Ancestry known;
  private boolean isClosed;

  AncestryFile(MemberDisk disk) throws IOException {
    this.disk = disk;
    this.file = disk.getSnapDir().toPath().resolve("ancestry");
    this.known =
        new Ancestry(Checksummed.read(file).orElse("").lines().map(AncestryFile::parse).toList());
  }

  Ancestry get() {
    return known;
  }

  /** Notes, in memory only, that this member will lead a new epoch. */
  void onLeading(long epoch, long fromZxid) {
    known = known.then(new Epoch(epoch, ids.nextLong(), fromZxid));
  }

  /** Takes, in memory only, the list of the leader whose history this member has. */
  void onFollowing(Ancestry ofLeader) {
    known = ofLeader;
  }

  synchronized void save() throws IOException {
    String lines =
        known.epochs().stream()
            .map(one -> one.number() + " " + one.id() + " " + one.fromZxid() + "\n")
            .collect(joining());
    if (!isClosed) {
      disk.perform(() -> WholeFiles.writeDurably(file, Checksummed.text(lines)));
    }
  }

  /** Returns once nothing more will be written to the folder. */
  synchronized void close() {
    isClosed = true;
  }

  private static Epoch parse(String line) {
    long[] fields = Stream.of(line.split(" ", 3)).mapToLong(Long::parseLong).toArray();
    return new Epoch(fields[0], fields[1], fields[2]);
  }
}
