package io.leeway.relay.expression;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts one source's reports together from their {@link Fragment fragments}. */
public final class Reassembler {
  /** The pieces of a report and of its repeats may arrive mixed. */
  private static final int REPORTS_KEPT = 3;

  private record Whole(long salt, long incarnation, long serial, int count) {}

  private final Map<Whole, SortedMap<Integer, Bytes>> unfinished = new LinkedHashMap<>();

  /**
   * Returns the report that this piece completes, if it does.
   *
   * @param salt that of the key that sealed it. Pieces of two keys never make one report
   */
  public @Nullable Report add(Fragment fragment, long salt) {
    Whole whole = new Whole(salt, fragment.incarnation(), fragment.serial(), fragment.count());
    SortedMap<Integer, Bytes> pieces = unfinished.computeIfAbsent(whole, first -> new TreeMap<>());
    pieces.put(fragment.index(), fragment.bytes());
    if (pieces.size() < whole.count()) {
      if (unfinished.size() > REPORTS_KEPT) {
        unfinished.remove(unfinished.keySet().iterator().next());
      }
      return null;
    }
    unfinished.remove(whole);
    // Only the fragments were authenticated, so the report may speak for no other source.
    return decode(pieces) instanceof Report report && report.source().equals(fragment.source())
        ? report.withDating(fragment.dating())
        : null;
  }

  /** Returns the bytes of the pieces that wait for others. */
  public int footprint() {
    return unfinished.values().stream()
        .flatMap(pieces -> pieces.values().stream())
        .mapToInt(Bytes::length)
        .sum();
  }

  /** Forgets the pieces that wait, as if they had been lost. */
  public void forget() {
    unfinished.clear();
  }

  private static @Nullable Datagram decode(SortedMap<Integer, Bytes> pieces) {
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    pieces.values().forEach(piece -> joined.writeBytes(piece.toArray()));
    try {
      return Datagram.WIRE.decode(ByteBuffer.wrap(joined.toByteArray()));
    } catch (MalformedMessageException e) {
      return null;
    }
  }
}
