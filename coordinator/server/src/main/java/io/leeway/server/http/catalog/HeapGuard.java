package io.leeway.server.http.catalog;

import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiException.Code;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongSupplier;

/**
 * Stops the reading of a backup whose contents the heap has no room for. A file's size does not
 * tell that, since the catalog keeps once what the file repeats.
 */
final class HeapGuard extends FilterInputStream {
  /** The contents need room again in the catalog, and in its snapshots. */
  private static final double MOST_OF_HEAP = 0.4;

  /** When a restore is repeated, the catalog may have all of them already. */
  private static final double MOST_IF_REPEATED = 0.7;

  /** A file of this part of the heap always fits, so its reading pauses nothing for a check. */
  private static final int PART_UNCHECKED = 16;

  private static final int PART_BETWEEN_CHECKS = 64;

  private final long heapBytes;
  private final double mostOfHeap;
  private final LongSupplier usedBytes;
  private final Runnable collector;
  private long bytesUntilCheck;

  HeapGuard(
      InputStream text,
      long heapBytes,
      double mostOfHeap,
      LongSupplier usedBytes,
      Runnable collector) {
    super(text);
    this.heapBytes = heapBytes;
    this.mostOfHeap = mostOfHeap;
    this.usedBytes = usedBytes;
    this.collector = collector;
    this.bytesUntilCheck = heapBytes / PART_UNCHECKED;
  }

  static HeapGuard of(InputStream text, boolean isRepeated) {
    Runtime jvm = Runtime.getRuntime();
    return new HeapGuard(
        text,
        jvm.maxMemory(),
        isRepeated ? MOST_IF_REPEATED : MOST_OF_HEAP,
        () -> jvm.totalMemory() - jvm.freeMemory(),
        jvm::gc);
  }

  @Override
  public int read(byte[] into, int from, int length) throws IOException {
    int count = super.read(into, from, length);
    bytesUntilCheck -= count;
    if (bytesUntilCheck < 0) {
      bytesUntilCheck = heapBytes / PART_BETWEEN_CHECKS;
      requireRoom();
    }
    return count;
  }

  private void requireRoom() {
    if (usedBytes.getAsLong() > mostOfHeap * heapBytes) {
      collector.run();
    }
    if (usedBytes.getAsLong() > mostOfHeap * heapBytes) {
      throw new ApiException(
          Code.TOO_LARGE,
          "the backup does not fit in a heap of %d MiB; give the coordinators the heap that they had when it was taken"
              .formatted(heapBytes >> 20));
    }
  }
}
