package io.leeway.catalog.state;

import io.leeway.catalog.state.OriginChange.BeginRestore;
import io.leeway.catalog.state.OriginChange.KeptSteps;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which cluster a catalog is of, and which backup it was restored from. A cluster is named by the
 * founding of its first catalog, and each backup carries that name to the next.
 *
 * <p>A restore adds to what is there, so two backups would leave a mixture that never was true. A
 * catalog therefore takes another backup only if the last one brought nothing that it lacked.
 */
public final class Origin {
  private final SortedMap<String, KeptSteps> keptSteps = new TreeMap<>();
  private long cluster;
  private @Nullable BeginRestore restore;
  private boolean hasBroughtAny;
  private long restoredAtUs;

  /** Returns whether a restore has named the cluster. */
  public boolean isNamed() {
    return cluster != 0;
  }

  /** Returns the cluster's name, given the history that this catalog is of. */
  public long clusterIn(HistoryId history) {
    return isNamed() ? cluster : history.foundedAtMs();
  }

  /** Returns whether a restore has begun and not finished, so that queries may be yet to come. */
  public boolean isRestoring() {
    return restore != null && !hasRestored();
  }

  /** Returns whether a restore has begun, whether or not it has finished. */
  public boolean hasBegunRestore() {
    return restore != null;
  }

  public boolean hasRestored() {
    return restoredAtUs != 0;
  }

  /** Returns when the restore finished, or 0 if none has. */
  public long restoredAtUs() {
    return restoredAtUs;
  }

  /** Returns when the restored backup was taken, or 0 if there is none or it does not say. */
  public long savedAtUs() {
    return restore == null ? 0 : restore.savedAtUs();
  }

  /** Returns why a restore may not begin, or null if it may. */
  public @Nullable String problemWith(BeginRestore next) {
    return restore == null || !hasBroughtAny || isOfSameBackup(restore, next)
        ? null
        : "another backup, of revision %d, has been restored here, and the two would be mixed; start again with an empty catalog"
            .formatted(restore.revision());
  }

  /** An operator may edit a file between two tries, so its contents do not name a backup. */
  private static boolean isOfSameBackup(BeginRestore one, BeginRestore other) {
    return one.cluster() == other.cluster() && one.revision() == other.revision();
  }

  /** Returns what the backup says of each hidden query, for as long as its restore lasts. */
  Map<String, KeptSteps> keptSteps() {
    return Collections.unmodifiableMap(keptSteps);
  }

  /** Notes that a restore has added something that another would not take away. */
  void onBrought() {
    hasBroughtAny = true;
  }

  Outcome apply(OriginChange change, long revision, long stampUs) {
    if (change instanceof BeginRestore begin) {
      String problem = problemWith(begin);
      if (problem != null) {
        return Outcome.failed(Kind.CONFLICT, problem);
      }
      begin(begin);
    } else if (change instanceof OriginChange.RestoreKeptSteps saved && isRestoring()) {
      saved.all().forEach(kept -> keptSteps.put(kept.source(), kept));
    } else if (change instanceof OriginChange.FinishRestore finish) {
      if (restore == null || !isOfSameBackup(restore, finish.begun())) {
        return Outcome.failed(Kind.CONFLICT, "the restore of another backup has begun since");
      }
      restoredAtUs = hasRestored() ? restoredAtUs : stampUs;
      keptSteps.clear();
    } else if (change instanceof OriginChange.NameCluster name && !isNamed()) {
      cluster = name.cluster();
    }
    return Outcome.done(revision);
  }

  private void begin(BeginRestore next) {
    if (restore == null || !isOfSameBackup(restore, next)) {
      restore = next;
      restoredAtUs = 0;
      keptSteps.clear();
      cluster = next.cluster() == 0 ? cluster : next.cluster();
    }
  }

  void write(WireWriter out) {
    out.signed(cluster).optional(restore, BeginRestore::write);
    out.flag(hasBroughtAny).signed(restoredAtUs);
    out.list(keptSteps.values(), KeptSteps::write);
  }

  void read(WireReader in) {
    cluster = in.signed();
    restore = in.optional(BeginRestore::read);
    hasBroughtAny = in.flag();
    restoredAtUs = in.signed();
    in.list(KeptSteps::read).forEach(kept -> keptSteps.put(kept.source(), kept));
  }
}
