package io.leeway.relay.expression;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Puts one source's reports together from their {@link Fragment fragments}. */
public final class Reassembler {
  /** The pieces of a report and of its repeats may arrive mixed. */
  private static final int REPORTS_KEPT = 3;

  /** The pieces of one report, which are null until they have come. */
  private static final class Whole {
    final long salt;
    final Fragment first;
    final @Nullable Bytes[] pieces;

    Whole(Fragment first, long salt) {
      this.salt = salt;
      this.first = first;
      this.pieces = new Bytes[first.count()];
    }

    boolean has(Fragment other, long otherSalt) {
      return salt == otherSalt
          && first.incarnation() == other.incarnation()
          && first.serial() == other.serial()
          && first.count() == other.count();
    }
  }

  private final List<Whole> unfinished = new ArrayList<>();

  /**
   * Returns the report that this piece completes, if it does.
   *
   * @param salt that of the key that sealed it. Pieces of two keys never make one report
   */
  public @Nullable Report add(Fragment fragment, long salt) {
    Whole whole = wholeOf(fragment, salt);
    whole.pieces[fragment.index()] = fragment.bytes();
    List<Bytes> pieces = Arrays.asList(whole.pieces);
    if (pieces.contains(null)) {
      if (unfinished.size() > REPORTS_KEPT) {
        unfinished.remove(0);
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
    return unfinished.stream()
        .flatMap(whole -> Arrays.stream(whole.pieces))
        .filter(Objects::nonNull)
        .mapToInt(Bytes::length)
        .sum();
  }

  /** Forgets the pieces that wait, as if they had been lost. */
  public void forget() {
    unfinished.clear();
  }

  private Whole wholeOf(Fragment fragment, long salt) {
    for (Whole whole : unfinished) {
      if (whole.has(fragment, salt)) {
        return whole;
      }
    }
    unfinished.add(new Whole(fragment, salt));
    return unfinished.get(unfinished.size() - 1);
  }

  private static @Nullable Datagram decode(List<Bytes> pieces) {
    try {
      return Datagram.WIRE.decode(Bytes.join(pieces));
    } catch (MalformedMessageException e) {
      return null;
    }
  }
}
