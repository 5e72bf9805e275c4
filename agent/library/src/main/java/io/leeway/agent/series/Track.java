package io.leeway.agent.series;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.value.Origins;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Recording} that is about one metric. It knows every scrape from some number
 * on, and in those before its first chunk the metric had no series.
 */
@SuppressWarnings("ReferenceEquality") // A list of series is replaced only when it may differ.
final class Track {
  private static final int OVERHEAD_BYTES = 200;

  /** So many samples can be skimmed in the time that a window needs to take one. */
  private static final int SKIMMED_PER_SAMPLE = 4;

  private final String metric;
  private final List<Chunk> chunks = new ArrayList<>(0);
  private Chunk.@Nullable Writer open;
  private long knownFrom;

  /** The number of the last scrape in which the metric had series, or may have had. */
  private long lastUsed;

  // Only scrapes from the first of these to the last lack a series that the one before had.
  private long firstLoss = Long.MAX_VALUE;
  private long lastLoss = -1;

  /** An earlier run recorded series until this scrape, and its losses are not noted. */
  private long restoredUntil = -1;

  private long closedWeight;
  private volatile List<Labels> series = List.of();

  Track(String metric, long knownFrom) {
    this.metric = metric;
    this.knownFrom = knownFrom;
    this.closedWeight = OVERHEAD_BYTES + (long) metric.length();
  }

  static Track read(WireReader in, Iterator<byte[]> parts) {
    Track track = new Track(in.text(), in.unsigned());
    track.lastUsed = in.unsigned();
    track.restoredUntil = track.lastUsed;
    in.list(one -> Chunk.read(one, parts)).forEach(track::keep);
    return track;
  }

  void write(WireWriter out, List<byte[]> parts) {
    out.text(metric).unsigned(knownFrom).unsigned(lastUsed);
    out.list(allChunks(), (chunk, to) -> chunk.write(to, parts));
  }

  String metric() {
    return metric;
  }

  /** Returns the metric's present series. Any thread may call. */
  List<Labels> series() {
    return series;
  }

  long knownFrom() {
    return knownFrom;
  }

  /** Returns about how many bytes it keeps in memory. */
  long weight() {
    return closedWeight + (open == null ? 0 : open.weight());
  }

  long prefetch() {
    return open == null ? 0 : open.prefetch();
  }

  /**
   * Adds a scrape. One that would start the metric's windows again ends all that came before. It
   * returns whether the metric has come to have other series, unless it has none for being unknown.
   */
  boolean add(long number, Family family, boolean mayBeOld) {
    if (family.problem() != null || !family.series().isEmpty()) {
      lastUsed = number;
    }
    if (family.problem() == null ? family.upperValues() != family.values() : !family.isWithheld()) {
      forgetAllBefore(number + 1);
      series = List.of();
      return false;
    }
    // Each metric ends its chunks at other scrapes, so that no one scrape pays for all.
    if (open != null && (number + metric.hashCode()) % Timeline.SCRAPES_PER_CHUNK == 0) {
      open.chargeForGone(family.series());
      keep(open.toChunk());
      open = open.next(number);
    } else if (open == null) {
      open = new Chunk.Writer(number);
    }
    open.add(family, mayBeOld);
    if (family.isWithheld() || (series != open.series() && lacksAny(open.series()))) {
      firstLoss = Math.min(firstLoss, number);
      lastLoss = number;
    }
    boolean hasOtherSeries = !family.isWithheld() && series != open.series();
    if (hasOtherSeries) {
      series = open.series();
    }
    return hasOtherSeries;
  }

  private boolean lacksAny(List<Labels> next) {
    return !series.isEmpty()
        && Arrays.stream(Origins.of(series, next)).anyMatch(place -> place < 0);
  }

  /**
   * Moves a window's first scrape back to the last sample of each series that was away then, or
   * further. One that comes back would otherwise pass for a new one.
   */
  long startBeforeAbsences(long earliest, long start, WorkBudget budget) {
    if (restoredUntil < earliest) {
      return lastLoss <= earliest ? start : Math.min(start, Math.max(earliest, firstLoss - 1));
    }
    budget.spendOnFilling((start - earliest) * series.size() / SKIMMED_PER_SAMPLE);
    Cursor cursor = new Cursor();
    Map<Labels, Long> lastSeen = new HashMap<>();
    List<Labels> before = List.of();
    for (long number = earliest; number <= start; number++) {
      List<Labels> present = cursor.read(number).series();
      if (present != before) {
        Long previous = number - 1;
        before.forEach(labels -> lastSeen.put(labels, previous));
        present.forEach(lastSeen::remove);
      }
      before = present;
    }
    return lastSeen.values().stream().min(Long::compare).orElse(start);
  }

  /** Frees the chunks that end before a scrape, and returns whether nothing of use is left. */
  boolean expire(long number) {
    while (chunks.size() > 1 && chunks.get(1).first() <= number) {
      dropOldestChunk();
    }
    firstLoss = lastLoss < number ? Long.MAX_VALUE : firstLoss;
    return lastUsed < number;
  }

  /** Frees its oldest samples, and returns false if it has none. */
  boolean shorten(long nextNumber) {
    int count = chunks.size() + (open == null ? 0 : 1);
    if (count > 1) {
      dropOldestChunk();
    } else if (count == 1) {
      forgetAllBefore(nextNumber);
    }
    return count > 0;
  }

  private void dropOldestChunk() {
    closedWeight -= chunks.remove(0).weight();
    knownFrom = (chunks.isEmpty() ? allChunks() : chunks).get(0).first();
  }

  private void forgetAllBefore(long number) {
    chunks.forEach(chunk -> closedWeight -= chunk.weight());
    chunks.clear();
    open = null;
    knownFrom = number;
  }

  private void keep(Chunk chunk) {
    chunks.add(chunk);
    closedWeight += chunk.weight();
  }

  private List<Chunk> allChunks() {
    List<Chunk> all = new ArrayList<>(chunks);
    if (open != null) {
      all.add(open.toChunk());
    }
    return all;
  }

  /** Reads the scrapes that the track has now, in their order. */
  final class Cursor {
    private final List<Chunk> all = allChunks();
    private int index = -1;
    private Chunk.@Nullable Reader reader;
    private long next;

    /** Returns what a scrape said, which must be later than the last one asked for. */
    Family read(long number) {
      for (; index + 1 < all.size() && all.get(index + 1).first() <= number; index++) {
        reader = null;
      }
      if (index < 0) {
        return Family.NONE;
      } else if (reader == null) {
        reader = new Chunk.Reader(all.get(index));
        next = all.get(index).first();
      }
      while (next++ < number) {
        reader.next();
      }
      return reader.next();
    }

    boolean mayBeOld() {
      return reader != null && reader.mayBeOld();
    }
  }
}
