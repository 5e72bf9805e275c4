package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.old.OldCatalog;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.wire.Versions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one coordinator through a log that an earlier version began.
 *
 * <p>The first entry of today's version is the <em>cut</em>. Each coordinator replays what comes
 * before it into an {@link OldCatalog}, and converts that when it reads the cut. Nothing is
 * rewritten, so a crash at any moment loses nothing, and coordinators that convert at once agree.
 * An old coordinator cannot read the cut and stops. So no old entry after the cut was ever
 * confirmed, and all of them are ignored.
 */
final class Conversion {
  private static final Logger LOG = LoggerFactory.getLogger(Conversion.class);

  private final RosterScanner scanner;
  private @Nullable OldCatalog old;
  private boolean isPastCut;

  Conversion(RosterScanner scanner) {
    this.scanner = scanner;
  }

  /** Returns whether all that has been read so far is of earlier versions. */
  boolean isPending() {
    return old != null;
  }

  static boolean isOld(byte[] snapshot) {
    return snapshot.length > 0 && Byte.toUnsignedInt(snapshot[0]) < Versions.OLDEST_UNCONVERTED;
  }

  void takeOldSnapshot(byte[] snapshot) {
    old = OldCatalog.fromSnapshot(snapshot);
    isPastCut = false;
  }

  void onCurrentSnapshot() {
    old = null;
    isPastCut = true;
  }

  /** Takes an entry and returns true, unless the entry is for today's catalog. */
  boolean takeEntry(byte[] entry) {
    int version = LogEntry.versionOf(entry);
    if (version >= Versions.OLDEST_UNCONVERTED) {
      isPastCut = true;
      return false;
    } else if (isPastCut) {
      LOG.warn("Ignored a write by a coordinator of protocol version {}; upgrade it", version);
    } else {
      old = old == null ? new OldCatalog() : old;
      old.apply(entry);
    }
    return true;
  }

  /** Converts and drops the result. If this throws before the cut, the old release can go on. */
  void rehearse(long stampUs) {
    Converter.convert(requireNonNull(old), stampUs, scanner);
  }

  /** Returns the catalog to which the cut, which has this stamp, is applied. */
  Catalog finish(long stampUs) {
    Catalog catalog = Converter.convert(requireNonNull(old), stampUs, scanner);
    old = null;
    LOG.info(
        "Converted the catalog to protocol version {}, with {} queries and {} sources",
        Versions.STORED,
        catalog.queries().size(),
        catalog.rosters().sources());
    return catalog;
  }
}
