package io.leeway.catalog.zookeeper;

import static io.leeway.catalog.zookeeper.StatusSurvey.EPOCHS_SKIPPED_AFTER_LOSS;
import static java.util.stream.Collectors.joining;

import io.leeway.catalog.zookeeper.Losses.Loss;
import io.leeway.protocol.seal.WholeFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;

/**
 * Keeps a member's {@link Losses} beside its log, as one line of an epoch and an id for each. A
 * catalog that has had no loss has no such file. Any thread may call.
 */
final class LossFile {
  private final MemberDisk disk;
  private final Path file;
  private volatile Losses stored = Losses.UNKNOWN;

  LossFile(MemberDisk disk) throws IOException {
    this.disk = disk;
    this.file = disk.getSnapDir().toPath().resolve("losses");
    if (Files.exists(file)) {
      Losses read = Losses.NONE;
      for (String line : Files.readAllLines(file)) {
        String[] fields = line.split(" ", 2);
        read = read.then(new Loss(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
      }
      stored = read;
    }
  }

  /** Returns the list, for a history that has reached this epoch. */
  Losses at(long epoch) {
    Losses losses = stored;
    return losses.isKnown() || epoch >= EPOCHS_SKIPPED_AFTER_LOSS ? losses : Losses.NONE;
  }

  /**
   * Notes that this member will lead a new epoch. Only a loss makes epochs skip, so even a leader
   * that has taken no survey knows of it. Its history may be some epochs past the skip's start.
   */
  void onLeading(long historyEpoch, long newEpoch) throws IOException {
    Losses losses = at(historyEpoch).upTo(historyEpoch);
    if (newEpoch - historyEpoch >= EPOCHS_SKIPPED_AFTER_LOSS / 2) {
      replace(losses.then(new Loss(newEpoch, new SecureRandom().nextLong())));
    } else if (stored.isKnown()) {
      replace(losses);
    }
  }

  synchronized void replace(Losses losses) throws IOException {
    if (losses.isKnown() && !losses.equals(stored)) {
      String text =
          losses.all().stream().map(one -> one.epoch() + " " + one.id() + "\n").collect(joining());
      disk.perform(() -> WholeFiles.writeDurably(file, text));
      stored = losses;
    }
  }
}
