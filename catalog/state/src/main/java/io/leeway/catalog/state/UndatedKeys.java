package io.leeway.catalog.state;

import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The key of every {@linkplain WriteKey#isUndated undated} write of the last day, at least. Once
 * such a write's outcome is forgotten, only this can tell a late try from a new write.
 *
 * <p>A key is kept as a hash of 64 bits. There are two generations of them, and the older is
 * dropped daily. A token that has filled its part of one is refused, so that no key need go early.
 */
final class UndatedKeys {
  static final int MAX_KEYS_PER_TOKEN = 1_000_000;

  /** So few keys cost little, so they are kept at any age. */
  private static final int HARMLESS_KEYS = 50_000;

  private static final Outcome TOO_OLD =
      Outcome.failed(
          Kind.CONFLICT,
          "this try changed nothing, since its Idempotency-Key was used too long ago to check; if"
              + " you still want the write, send it with a new key, or with Leeway-After-Sequence");

  private static final Outcome TOO_MANY =
      Outcome.failed(
          Kind.CONFLICT,
          "this token has made a million writes in a day with an Idempotency-Key alone, which is"
              + " the limit; send Leeway-After-Sequence too");

  /** By token. */
  private SortedMap<String, LongSet> keys = new TreeMap<>();

  private SortedMap<String, LongSet> olderKeys = new TreeMap<>();
  private long generationBeganUs;

  /** A beginning that lies far ahead came from a wrong clock, and must not be waited for. */
  void age(long stampUs) {
    if (Math.abs(stampUs - generationBeganUs) >= CatalogTimes.KEY_GENERATION_US
        && sizeOf(keys) + sizeOf(olderKeys) > HARMLESS_KEYS) {
      olderKeys = keys;
      keys = new TreeMap<>();
      generationBeganUs = stampUs;
    }
  }

  void add(WriteKey key) {
    keys.computeIfAbsent(key.writer(), writer -> new LongOpenHashSet())
        .add(WriteOrder.hashOf(key.id()));
  }

  boolean mayHold(WriteKey key) {
    long hash = WriteOrder.hashOf(key.id());
    return Stream.of(keys, olderKeys)
        .map(generation -> generation.get(key.writer()))
        .anyMatch(known -> known != null && known.contains(hash));
  }

  /** Why a write whose outcome is not kept must be refused, or null if it need not be. */
  @Nullable Outcome refusalOf(WriteKey key) {
    if (mayHold(key)) {
      return TOO_OLD;
    }
    LongSet own = keys.get(key.writer());
    return own != null && own.size() >= MAX_KEYS_PER_TOKEN ? TOO_MANY : null;
  }

  private static long sizeOf(SortedMap<String, LongSet> generation) {
    return generation.values().stream().mapToLong(LongSet::size).sum();
  }

  void write(WireWriter out) {
    out.signed(generationBeganUs);
    for (SortedMap<String, LongSet> generation : List.of(keys, olderKeys)) {
      out.list(generation.entrySet(), (own, o) -> write(own.getValue(), o.text(own.getKey())));
    }
  }

  /** They are sorted, so that replicas write the same bytes. */
  private static void write(LongSet hashes, WireWriter out) {
    out.unsigned(hashes.size());
    hashes.longStream().sorted().forEach(out::fixed64);
  }

  void read(WireReader in) {
    generationBeganUs = in.signed();
    for (SortedMap<String, LongSet> generation : List.of(keys, olderKeys)) {
      for (int left = in.length(); left > 0; left--) {
        generation.put(in.text(), readHashes(in));
      }
    }
  }

  private static LongSet readHashes(WireReader in) {
    LongSet hashes = new LongOpenHashSet();
    for (int left = in.length(); left > 0; left--) {
      hashes.add(in.fixed64());
    }
    return hashes;
  }
}
