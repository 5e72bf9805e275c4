package io.leeway.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The servers that cannot be behind a page, because they gave no value whenever its alert fired.
 * Many pages share one list, so it is cheap to compare.
 */
public final class Excused {
  public static final Excused NOBODY = new Excused(new TreeSet<>(), false);

  /** For a page whose query now asks something else, which no server has yet made fire. */
  public static final Excused EVERYBODY = new Excused(new TreeSet<>(), true);

  /** A list must fit in one write, beside its page. */
  private static final int MAX_BYTES = 300_000;

  private static final int BYTES_PER_ID = 16;
  private static final int MAX_IN_COMMON = 4;

  private final SortedSet<String> ids;
  private final boolean isEverybody;
  private final int hash;
  private final long bytes;

  /** Lists are compared by this, which takes no longer for long ones. */
  private final byte[] digest;

  /** What it has in common with the last few lists that it was held against, by their digests. */
  private final Remembered<ByteBuffer, Excused> inCommon = new Remembered<>(MAX_IN_COMMON);

  private Excused(SortedSet<String> ids, boolean isEverybody) {
    this.ids = Collections.unmodifiableSortedSet(ids);
    this.isEverybody = isEverybody;
    this.hash = ids.hashCode();
    this.bytes = ids.stream().mapToLong(Excused::bytesOf).sum();
    this.digest = Sha256.of(new WireWriter().flag(isEverybody).texts(ids).toBytes());
  }

  /** Returns as many of the servers as a list may have. It is always safe to excuse fewer. */
  public static Excused of(Collection<String> servers) {
    SortedSet<String> ids = new TreeSet<>(servers);
    long bytes = ids.stream().mapToLong(Excused::bytesOf).sum();
    while (bytes > MAX_BYTES) {
      bytes -= bytesOf(ids.last());
      ids.remove(ids.last());
    }
    return new Excused(ids, false);
  }

  public SortedSet<String> ids() {
    return ids;
  }

  public boolean contains(String server) {
    return isEverybody || ids.contains(server);
  }

  /** Returns whether the list excuses no server but these. */
  private boolean isWithin(Set<String> servers) {
    return !isEverybody && servers.containsAll(ids);
  }

  /** Returns those of the servers that the list excuses. */
  public Excused among(Set<String> servers) {
    return isWithin(servers) ? this : of(servers.stream().filter(this::contains).toList());
  }

  /** Returns the servers that both lists excuse. */
  public Excused among(Excused other) {
    if (other.isEverybody || equals(other)) {
      return this;
    } else if (isEverybody || other.ids.isEmpty()) {
      return other;
    } else if (ids.isEmpty()) {
      return this;
    }
    return inCommon.get(ByteBuffer.wrap(other.digest), first -> among(other.ids));
  }

  public Excused without(String server) {
    return of(ids.stream().filter(id -> !id.equals(server)).toList());
  }

  /** Returns the room that the list takes. */
  public long bytes() {
    return bytes;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Excused list && Arrays.equals(digest, list.digest);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return isEverybody ? "everybody" : ids.toString();
  }

  void write(WireWriter out) {
    out.flag(isEverybody).texts(ids);
  }

  static Excused read(WireReader in) {
    boolean isEverybody = in.flag();
    return new Excused(new TreeSet<>(in.texts()), isEverybody);
  }

  private static long bytesOf(String id) {
    return BYTES_PER_ID + id.getBytes(UTF_8).length;
  }
}
