package io.leeway.catalog.state;

import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Tells apart the entries that two histories of a log have at one index. Each entry has a random
 * ticket, so two copies that have the same entry at an index have read the same history so far.
 */
public final class Fingerprints {
  /** No entry has this fingerprint. */
  public static final long UNKNOWN = 0;

  private Fingerprints() {}

  public static long of(byte[] entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry);
    return ((long) Arrays.hashCode(entry) << 33) | (checksum.getValue() << 1) | 1;
  }
}
