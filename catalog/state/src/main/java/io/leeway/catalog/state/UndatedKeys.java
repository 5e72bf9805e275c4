package io.leeway.catalog.state;

import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The key of every {@linkplain WriteKey#isUndated undated} write of the last day, at least. Once
 * such a write's outcome is forgotten, only this can tell a late try from a new write.
 *
 * <p>Each token has a Bloom filter, in which a key sets a few bits of one word. A filter never
 * misses a key. As it fills it also claims new ones: about 1 in 50,000 after 100,000 keys, and 3%
 * after a million. So there are two generations of filters, and the older is dropped daily.
 */
final class UndatedKeys {
  private static final int WORD_NUMBER_BITS = 17;
  private static final int BIT_NUMBER_BITS = 6;
  private static final int BITS_PER_KEY = 6;

  /** So few words cost little and claim next to no new keys, so they are kept at any age. */
  private static final int HARMLESS_WORDS = 50_000;

  static final Outcome TOO_OLD =
      Outcome.failed(
          Kind.CONFLICT,
          "this try changed nothing, since its Idempotency-Key may have been used too long ago to"
              + " check; if you still want the write, send it with a new key, or with"
              + " Leeway-After-Sequence");

  /** The words that are not zero, by a hash of the token and then the word's number. */
  private SortedMap<Long, Long> words = new TreeMap<>();

  private SortedMap<Long, Long> olderWords = new TreeMap<>();
  private long generationBeganUs;

  /** A beginning that lies far ahead came from a wrong clock, and must not be waited for. */
  void age(long stampUs) {
    if (words.size() + olderWords.size() > HARMLESS_WORDS
        && Math.abs(stampUs - generationBeganUs) >= CatalogTimes.KEY_GENERATION_US) {
      olderWords = words;
      words = new TreeMap<>();
      generationBeganUs = stampUs;
    }
  }

  void add(WriteKey key) {
    words.merge(wordOf(key), bitsOf(key), (old, added) -> old | added);
  }

  boolean mayHold(WriteKey key) {
    long bits = bitsOf(key);
    long word = wordOf(key);
    return (words.getOrDefault(word, 0L) & bits) == bits
        || (olderWords.getOrDefault(word, 0L) & bits) == bits;
  }

  private static long wordOf(WriteKey key) {
    return (WriteOrder.hashOf(key.writer()) << WORD_NUMBER_BITS)
        | (WriteOrder.hashOf(key.id()) >>> (Long.SIZE - WORD_NUMBER_BITS));
  }

  private static long bitsOf(WriteKey key) {
    long hash = WriteOrder.hashOf(key.id());
    long bits = 0;
    for (int i = 0; i < BITS_PER_KEY; i++) {
      bits |= 1L << ((hash >>> (i * BIT_NUMBER_BITS)) & (Long.SIZE - 1));
    }
    return bits;
  }

  void write(WireWriter out) {
    out.signed(generationBeganUs);
    for (SortedMap<Long, Long> generation : List.of(words, olderWords)) {
      out.list(
          generation.entrySet(), (word, o) -> o.fixed64(word.getKey()).fixed64(word.getValue()));
    }
  }

  void read(WireReader in) {
    generationBeganUs = in.signed();
    for (SortedMap<Long, Long> generation : List.of(words, olderWords)) {
      for (int left = in.length(); left > 0; left--) {
        generation.put(in.fixed64(), in.fixed64());
      }
    }
  }
}
