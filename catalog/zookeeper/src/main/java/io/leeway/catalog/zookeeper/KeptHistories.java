package io.leeway.catalog.zookeeper;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.leeway.protocol.seal.WholeFiles;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a member's files aside before it takes a history that may lack a write which it knows to
 * have been committed. So whichever history wins an election, no other is erased.
 *
 * <p>An ordinary election drops only what was never committed. To tell that apart, the last commit
 * is noted in a file. It is not synced, since one that is late only shows less.
 */
final class KeptHistories {
  private static final Logger LOG = LoggerFactory.getLogger(KeptHistories.class);

  private final MemberDisk disk;
  private final Path files;
  private final Path lastCommit;

  KeptHistories(MemberDisk disk) {
    this.disk = disk;
    this.files = disk.getSnapDir().toPath().toAbsolutePath();
    this.lastCommit = files.resolve("committed");
  }

  void onCommitted(long zxid) {
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(zxid).array();
    try {
      disk.perform(() -> Files.write(lastCommit, bytes, CREATE, WRITE));
    } catch (IOException e) {
      LOG.debug("The disk has reported this, and the member is stopping", e);
    }
  }

  /** Called while nothing is being logged. A history with no ancestry cannot be compared. */
  void keepUnlessHeld(MemberStatus own, MemberStatus leader) throws IOException {
    if (own.catalogId() == MemberStatus.NO_CATALOG || own.ancestry().equals(Ancestry.UNKNOWN)) {
      return;
    }
    disk.perform(
        () -> {
          long zxid = Math.min(committedZxid(), disk.durableZxid());
          Ancestry.Holding holding = leader.holding(own, zxid);
          if (holding != Ancestry.Holding.HAS) {
            long epochId = own.ancestry().epochOf(zxid).map(Ancestry.Epoch::id).orElse(0L);
            keepAs(files.resolveSibling("kept-%x-%x".formatted(zxid, epochId)), holding);
          }
        });
  }

  private long committedZxid() throws IOException {
    byte[] bytes = Files.exists(lastCommit) ? Files.readAllBytes(lastCommit) : new byte[0];
    long zxid = bytes.length == Long.BYTES ? ByteBuffer.wrap(bytes).getLong() : 0;
    return zxid > 0 ? zxid : Long.MAX_VALUE;
  }

  private void keepAs(Path folder, Ancestry.Holding holding) throws IOException {
    if (Files.exists(folder)) {
      return;
    }
    Path draft = folder.resolveSibling("." + folder.getFileName());
    Path copies = Files.createDirectories(draft.resolve(files.getFileName()));
    for (File file : Objects.requireNonNull(files.toFile().listFiles())) {
      try {
        WholeFiles.sync(
            Files.copy(file.toPath(), copies.resolve(file.getName()), REPLACE_EXISTING));
      } catch (NoSuchFileException e) {
        LOG.debug("{} was a draft, or a snapshot has just replaced it", file);
      }
    }
    WholeFiles.sync(copies);
    WholeFiles.sync(draft);
    Files.move(draft, folder);
    WholeFiles.sync(folder.resolveSibling(""));
    if (holding == Ancestry.Holding.UNKNOWN) {
      LOG.warn(
          "This member cannot compare its history with the leader's, and has kept a copy in {}."
              + " Delete that if the coordinators go on as usual.",
          folder);
      return;
    }
    LOG.error(
        "The leader lacks acknowledged writes that this member has. A copy of this member's"
            + " data is kept in {}. See \"If the catalog has lost writes\" in docs/operating.md",
        folder);
  }
}
