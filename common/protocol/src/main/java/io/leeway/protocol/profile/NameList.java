package io.leeway.protocol.profile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of metric names, of which it keeps only a 32-bit hash each. It never leaves a
 * name out. A list of 4,000 includes about one in a million of the names that it was not given.
 */
public final class NameList {
  /** Most servers have the same few lists, so a process keeps one copy of each. */
  private static final Map<NameList, WeakReference<NameList>> COPIES = new WeakHashMap<>();

  private final int[] hashes;
  private final List<String> prefixes;
  private final int hashCode;

  /** Takes an array that it may sort and keep. */
  private NameList(int[] hashes, Collection<String> prefixes) {
    Arrays.sort(hashes);
    int count = 0;
    for (int hash : hashes) {
      if (count == 0 || hashes[count - 1] != hash) {
        hashes[count++] = hash;
      }
    }
    this.hashes = count == hashes.length ? hashes : Arrays.copyOf(hashes, count);
    this.prefixes = prefixes.isEmpty() ? List.of() : List.copyOf(new TreeSet<>(prefixes));
    this.hashCode = 31 * Arrays.hashCode(this.hashes) + this.prefixes.hashCode();
  }

  public static NameList of(Collection<String> names) {
    return of(names, List.of());
  }

  /** Returns a list that also includes every name with one of these prefixes. */
  public static NameList of(Collection<String> names, Collection<String> prefixes) {
    int[] hashes = new int[names.size()];
    int count = 0;
    for (String name : names) {
      hashes[count++] = hashOf(name);
    }
    return shared(hashes, prefixes);
  }

  /** Takes four bytes for each name. */
  public static NameList ofHashes(ByteBuffer hashes) {
    return shared(unpack(hashes), List.of());
  }

  public boolean includes(String name) {
    return has(hashOf(name)) || prefixes.stream().anyMatch(name::startsWith);
  }

  public boolean includesAll(NameList other) {
    return this == other
        || (prefixes.containsAll(other.prefixes) && IntStream.of(other.hashes).allMatch(this::has));
  }

  /** Returns those of its whole names that another list lacks. */
  NameList without(NameList other) {
    int[] lacked = new int[hashes.length];
    int count = 0;
    for (int hash : hashes) {
      if (!other.has(hash)) {
        lacked[count++] = hash;
      }
    }
    return new NameList(Arrays.copyOf(lacked, count), List.of());
  }

  /** Returns whether all of some lists have one whole name that none of the others has. */
  public static boolean shareANameBeyond(Collection<NameList> some, Collection<NameList> others) {
    return some.stream()
        .limit(1)
        .flatMapToInt(first -> IntStream.of(first.hashes))
        .anyMatch(
            hash ->
                others.stream().noneMatch(other -> other.has(hash))
                    && some.stream().allMatch(one -> one.has(hash)));
  }

  private boolean has(int hash) {
    return Arrays.binarySearch(hashes, hash) >= 0;
  }

  boolean isEmpty() {
    return hashes.length == 0 && prefixes.isEmpty();
  }

  boolean sharesAnyWith(NameList other) {
    return IntStream.of(other.hashes).anyMatch(this::has);
  }

  NameList union(NameList other) {
    return shared(
        IntStream.concat(IntStream.of(hashes), IntStream.of(other.hashes)).toArray(),
        Stream.concat(prefixes.stream(), other.prefixes.stream()).toList());
  }

  /** Returns about how many bytes it takes when it is written. */
  public int bytes() {
    return Integer.BYTES * hashes.length + prefixes.stream().mapToInt(String::length).sum();
  }

  public void write(WireWriter out) {
    byte[] packed = new byte[Integer.BYTES * hashes.length];
    ByteBuffer.wrap(packed).asIntBuffer().put(hashes);
    out.bytes(packed).texts(prefixes);
  }

  public static NameList read(WireReader in) {
    return shared(unpack(ByteBuffer.wrap(in.bytes())), in.texts());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NameList that
        && Arrays.equals(hashes, that.hashes)
        && prefixes.equals(that.prefixes);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  @Override
  public String toString() {
    return hashes.length + " names" + (prefixes.isEmpty() ? "" : " and " + prefixes);
  }

  private static int[] unpack(ByteBuffer packed) {
    int[] hashes = new int[packed.remaining() / Integer.BYTES];
    packed.asIntBuffer().get(hashes);
    return hashes;
  }

  private static NameList shared(int[] hashes, Collection<String> prefixes) {
    NameList list = new NameList(hashes, prefixes);
    synchronized (COPIES) {
      WeakReference<NameList> reference = COPIES.get(list);
      NameList copy = reference == null ? null : reference.get();
      if (copy == null) {
        COPIES.put(list, new WeakReference<>(list));
      }
      return copy == null ? list : copy;
    }
  }

  /** Agents of version 11 send this same hash, and catalogs store it. */
  public static int hashOf(String name) {
    CRC32C sum = new CRC32C();
    sum.update(name.getBytes(UTF_8));
    return (int) sum.getValue();
  }
}
