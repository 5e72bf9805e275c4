package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A snapshot that is begun on the catalog's thread, and can be finished on any other. The small
 * parts are encoded at once. The large ones are immutable values or copies, and are encoded later.
 */
final class SnapshotDraft {
  private static final int MOST_BYTES_KEPT = 64 << 20;

  private final List<Consumer<WireWriter>> parts = new ArrayList<>();

  /** Returns the writer of the next part. */
  WireWriter now() {
    WireWriter part = new WireWriter();
    parts.add(out -> out.append(part));
    return part;
  }

  /** Adds a part, which must read nothing that can still change. */
  void later(Consumer<WireWriter> part) {
    parts.add(part);
  }

  /** Adds a list of immutable items. */
  <T> void listLater(Collection<T> items, BiConsumer<T, WireWriter> write) {
    List<T> copy = new ArrayList<>(items);
    later(out -> out.list(copy, write));
  }

  /** A very large one is encoded twice, first only for its length, so that it is held only once. */
  byte[] finish() {
    Consumer<WireWriter> all = out -> parts.forEach(part -> part.accept(out));
    List<byte[]> kept = new ArrayList<>();
    int[] length = {0};
    WireWriter.inPieces(
        all,
        piece -> {
          length[0] = Math.addExact(length[0], piece.length);
          kept.add(piece);
          if (length[0] > MOST_BYTES_KEPT) {
            kept.clear();
          }
        });
    ByteBuffer whole = ByteBuffer.allocate(length[0]);
    if (length[0] > MOST_BYTES_KEPT) {
      WireWriter.inPieces(all, whole::put);
    } else {
      kept.forEach(whole::put);
    }
    return whole.array();
  }
}
