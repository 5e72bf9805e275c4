package io.leeway.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The servers that cannot be behind a page, because they gave no value whenever its alert fired.
 * Many pages share one list, so it is cheap to compare.
 */
public final class Excused {
  public static final Excused NOBODY = new Excused(new String[0], false);

  /** For a page whose query now asks something else, which no server has yet made fire. */
  public static final Excused EVERYBODY = new Excused(new String[0], true);

  /** A list must fit in one write, beside its page. */
  private static final int MAX_BYTES = 300_000;

  private static final int BYTES_PER_ID = 16;
  private static final int MAX_IN_COMMON = 4;

  /** These are in order, and each is there once. */
  private final String[] ids;

  private final boolean isEverybody;
  private final int hash;
  private final long bytes;

  /** Lists are compared by this, which takes no longer for long ones. */
  private final byte[] digest;

  /** What it has in common with the last few lists that it was held against, by their digests. */
  private final Remembered<ByteBuffer, Excused> inCommon = new Remembered<>(MAX_IN_COMMON);

  private Excused(String[] ids, boolean isEverybody) {
    this.ids = ids;
    this.isEverybody = isEverybody;
    WireWriter out = new WireWriter(BYTES_PER_ID * ids.length);
    out.flag(isEverybody).unsigned(ids.length);
    int hashOfAll = 0;
    long bytesOfAll = 0;
    for (String id : ids) {
      byte[] spelt = id.getBytes(UTF_8);
      out.bytes(spelt);
      hashOfAll += id.hashCode();
      bytesOfAll += BYTES_PER_ID + spelt.length;
    }
    this.hash = hashOfAll;
    this.bytes = bytesOfAll;
    this.digest = Sha256.of(out.toBytes());
  }

  /** Returns as many of the servers as a list may have. It is always safe to excuse fewer. */
  public static Excused of(Collection<String> servers) {
    String[] ids = inOrder(servers);
    int count = 0;
    for (long bytes = 0; count < ids.length; count++) {
      bytes += BYTES_PER_ID + ids[count].getBytes(UTF_8).length;
      if (bytes > MAX_BYTES) {
        break;
      }
    }
    return new Excused(Arrays.copyOf(ids, count), false);
  }

  /** Takes one pass over servers that are in order already, as those of a written list are. */
  private static String[] inOrder(Collection<String> servers) {
    String[] ids = servers.toArray(String[]::new);
    Arrays.sort(ids);
    int count = 0;
    for (String id : ids) {
      if (count == 0 || !id.equals(ids[count - 1])) {
        ids[count++] = id;
      }
    }
    return count == ids.length ? ids : Arrays.copyOf(ids, count);
  }

  /** Returns a view of the servers, in the order of their ids. */
  public Set<String> ids() {
    return new AbstractSet<>() {
      @Override
      public Iterator<String> iterator() {
        return Arrays.asList(ids).iterator();
      }

      @Override
      public int size() {
        return ids.length;
      }

      @Override
      public boolean contains(@Nullable Object other) {
        return other instanceof String server && lists(server);
      }
    };
  }

  public boolean contains(String server) {
    return isEverybody || lists(server);
  }

  private boolean lists(String server) {
    return Arrays.binarySearch(ids, server) >= 0;
  }

  /**
   * Returns those of the servers that the list excuses. A late zone makes the servers many, so only
   * the list is gone through.
   */
  public Excused among(Set<String> servers) {
    return isEverybody ? of(servers) : where(servers::contains);
  }

  private Excused where(Predicate<String> isKept) {
    int first = 0;
    while (first < ids.length && isKept.test(ids[first])) {
      first++;
    }
    if (first == ids.length) {
      return this;
    }
    String[] kept = ids.clone();
    int count = first;
    for (int index = first + 1; index < ids.length; index++) {
      if (isKept.test(ids[index])) {
        kept[count++] = ids[index];
      }
    }
    return new Excused(Arrays.copyOf(kept, count), false);
  }

  /** Returns the servers that both lists excuse. */
  public Excused among(Excused other) {
    if (other.isEverybody || equals(other)) {
      return this;
    } else if (isEverybody || other.ids.length == 0) {
      return other;
    } else if (ids.length == 0) {
      return this;
    }
    return inCommon.get(ByteBuffer.wrap(other.digest), first -> where(other::lists));
  }

  public Excused without(String server) {
    return isEverybody ? NOBODY : where(id -> !id.equals(server));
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
    return isEverybody ? "everybody" : Arrays.toString(ids);
  }

  void write(WireWriter out) {
    out.flag(isEverybody).texts(Arrays.asList(ids));
  }

  static Excused read(WireReader in) {
    boolean isEverybody = in.flag();
    return new Excused(inOrder(in.texts()), isEverybody);
  }
}
