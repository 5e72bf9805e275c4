package io.leeway.agent.series;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.value.Origins;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * What some consecutive scrapes said of one metric, compressed. It can be read without any other.
 * Each scrape is an octet of flags, any change in the list of series, the values, and any notes.
 *
 * @param first the number of its first scrape
 * @param labels those of each series, in the order in which they appear
 * @param weight the bytes that it keeps in memory, with the labels of the series that have gone
 */
@SuppressWarnings("ArrayRecordComponent") // Chunks are never compared, and never changed.
record Chunk(long first, List<Labels> labels, byte[] bytes, long weight) {
  private static final int WITHHELD = 1;
  private static final int REARRANGED = 2;
  private static final int MAY_BE_OLD = 4;
  private static final int HAS_NOTES = 8;

  private static final int OVERHEAD_BYTES = 100;

  /** A series takes a last value, its places, and a reference in each of two lists. */
  private static final int BYTES_PER_OPEN_SERIES = 17;

  static Chunk read(WireReader in, Iterator<byte[]> parts) {
    return new Chunk(
        in.unsigned(),
        in.list(one -> one.shared(Labels.class, Labels::read)),
        parts.next(),
        in.unsigned());
  }

  /** Adds the samples to the parts as they are, so that saving copies none. */
  void write(WireWriter out, List<byte[]> parts) {
    out.unsigned(first).list(labels, (one, to) -> to.shared(one, Labels::write));
    out.unsigned(weight);
    parts.add(bytes);
  }

  /** Makes a chunk, one scrape at a time. */
  static final class Writer {
    private final long first;
    private final WireWriter out;
    private final SampleCodec codec = new SampleCodec();
    private final List<Labels> labels = new ArrayList<>(0);
    private List<Labels> series = List.of();

    /** The same series, as the very objects that this chunk or the one before holds. */
    private List<Labels> held = List.of();

    private long bytesOfGone;

    /** The size of the largest earlier chunk that was made in the same memory. */
    private int mostBytes;

    Writer(long first) {
      this(first, new WireWriter());
    }

    private Writer(long first, WireWriter out) {
      this.first = first;
      this.out = out;
    }

    /** Begins the next chunk, in the same memory unless that has become far too large. */
    Writer next(long number) {
      int largest = Math.max(mostBytes, out.size());
      boolean fits = largest <= out.size() * 3 / 2;
      Writer next = new Writer(number, fits ? out.clear() : new WireWriter());
      next.mostBytes = fits ? largest : 0;
      next.held = held;
      return next;
    }

    long prefetch() {
      return out.lastOctet() + codec.prefetch();
    }

    void add(Family family, boolean mayBeOld) {
      if (family.isWithheld()) {
        out.octet(WITHHELD);
        held = series.isEmpty() ? series : held;
        return;
      }
      boolean isSame = family.series().equals(series);
      boolean hasNotes =
          !family.stampsUs().isEmpty()
              || !family.residuals().isEmpty()
              || !family.falls().isEmpty();
      out.octet(
          (isSame ? 0 : REARRANGED) | (mayBeOld ? MAY_BE_OLD : 0) | (hasNotes ? HAS_NOTES : 0));
      if (!isSame) {
        rearrange(List.copyOf(family.series()));
      }
      codec.write(family.values(), out);
      if (hasNotes) {
        writeNotes(family);
      }
    }

    /** Returns the series of the last scrape that gave them. */
    List<Labels> series() {
      return series;
    }

    long weight() {
      return closedWeight() + out.size() / 2 + (long) BYTES_PER_OPEN_SERIES * series.size();
    }

    Chunk toChunk() {
      return new Chunk(first, List.copyOf(labels), out.toBytes(), closedWeight());
    }

    /** Charges the chunk for the labels that it alone will hold, given the series that follow. */
    int[] chargeForGone(List<Labels> next) {
      int[] origins = Origins.of(next, series);
      boolean[] stays = new boolean[series.size()];
      for (int origin : origins) {
        if (origin >= 0) {
          stays[origin] = true;
        }
      }
      for (int i = 0; i < stays.length; i++) {
        bytesOfGone += stays[i] ? 0 : series.get(i).bytes();
      }
      return origins;
    }

    private long closedWeight() {
      return OVERHEAD_BYTES + bytesOfGone + out.size() + (long) Integer.BYTES * labels.size();
    }

    /** Writes runs of series that are all new, or that were neighbours before. */
    private void rearrange(List<Labels> next) {
      int[] origins = chargeForGone(next);
      held = withHeldLabels(next);
      out.unsigned(origins.length);
      int start = 0;
      for (int i = 0; i < origins.length; i++) {
        if (origins[i] < 0) {
          labels.add(held.get(i));
        }
        if (i + 1 == origins.length || origins[i + 1] != (origins[i] < 0 ? -1 : origins[i] + 1)) {
          out.signed(origins[start]).unsigned(i + 1L - start);
          start = i + 1;
        }
      }
      series = next;
      codec.rearrange(origins);
    }

    /** An input may make equal labels anew, and chunks are charged as if they shared them. */
    @SuppressWarnings("ReferenceEquality")
    private List<Labels> withHeldLabels(List<Labels> next) {
      int[] origins = Origins.of(next, held);
      Labels[] shared = new Labels[origins.length];
      boolean isSame = true;
      for (int i = 0; i < origins.length; i++) {
        shared[i] = origins[i] < 0 ? next.get(i) : held.get(origins[i]);
        isSame &= shared[i] == next.get(i);
      }
      return isSame ? next : List.of(shared);
    }

    private void writeNotes(Family family) {
      out.unsigned(family.stampsUs().size());
      long lastUs = 0;
      for (Map.Entry<Integer, Long> stamp : family.stampsUs().entrySet()) {
        out.unsigned(stamp.getKey()).signed(stamp.getValue() - lastUs);
        lastUs = stamp.getValue();
      }
      out.list(
          family.residuals().entrySet(), (it, to) -> to.unsigned(it.getKey()).range(it.getValue()));
      out.unsigned(family.falls().size());
      Arrays.stream(Origins.of(family.falls(), series)).forEach(out::unsigned);
    }
  }

  /** Gives a chunk's scrapes back, one at a time. */
  static final class Reader {
    private final WireReader in;
    private final Iterator<Labels> labels;
    private final SampleCodec codec = new SampleCodec();
    private List<Labels> series = List.of();
    private int flags;

    Reader(Chunk chunk) {
      this.in = WireReader.ofTrusted(chunk.bytes());
      this.labels = chunk.labels().iterator();
    }

    /** Returns the next scrape's series, whose values the next call overwrites. */
    Family next() {
      flags = in.octet();
      if (flags == WITHHELD) {
        return Family.WITHHELD;
      } else if ((flags & REARRANGED) != 0) {
        rearrange();
      }
      double[] values = codec.read(in);
      return (flags & HAS_NOTES) == 0 ? Family.of(series, values) : withNotes(values);
    }

    /** Returns whether a series that has just appeared may have been counting all along. */
    boolean mayBeOld() {
      return (flags & MAY_BE_OLD) != 0;
    }

    private void rearrange() {
      int[] origins = new int[in.index()];
      Labels[] next = new Labels[origins.length];
      for (int at = 0; at < origins.length; ) {
        int origin = (int) in.signed();
        for (int left = in.index(); left > 0; left--, at++) {
          next[at] = origin < 0 ? labels.next() : series.get(origin);
          origins[at] = origin < 0 ? -1 : origin++;
        }
      }
      series = List.of(next);
      codec.rearrange(origins);
    }

    private Family withNotes(double[] values) {
      Map<Integer, Long> stampsUs = new HashMap<>();
      long lastUs = 0;
      for (int left = in.index(); left > 0; left--) {
        int index = in.index();
        lastUs += in.signed();
        stampsUs.put(index, lastUs);
      }
      Map<Integer, Range> residuals = new HashMap<>();
      for (int left = in.index(); left > 0; left--) {
        residuals.put(in.index(), new Range(in.float64(), in.float64()));
      }
      List<Labels> falls = in.list(one -> one.oneOf(series));
      return new Family(series, values, values, residuals, falls, stampsUs, null);
    }
  }
}
