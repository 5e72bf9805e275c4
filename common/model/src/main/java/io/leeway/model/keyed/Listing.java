package io.leeway.model.keyed;

import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Which keys a summary is to list, and how precisely. The others are bounded together, so any
 * choice is sound.
 *
 * @param leaders how many of the highest to list, or of the lowest for a min
 * @param wanted these are listed besides, even if no server has them
 * @param bits the precision to which to round the values outwards, or {@link #EXACT}. Of a {@link
 *     Distribution} it is that of the cells, whose counts stay exact
 */
public record Listing(int leaders, Set<Key> wanted, int bits) {
  public static final int EXACT = FloatGrid.BITS_OF_A_DOUBLE;

  /**
   * A listing of servers' series that has this many leaders also has the foremost series of as many
   * servers, so that one server with many series cannot hide all the others.
   */
  public static final int LONG = 100;

  /** As many as a summary can hold. */
  public static final Listing ALL = of(Integer.MAX_VALUE);

  public Listing {
    if (bits > EXACT) {
      throw new IllegalArgumentException("no double has " + bits + " bits");
    }
  }

  public static Listing of(int leaders) {
    return new Listing(leaders, Set.of(), EXACT);
  }

  public void write(WireWriter out) {
    out.unsigned(leaders).list(wanted, Key::writeShared).unsigned(bits);
  }

  public static Listing read(WireReader in) {
    return new Listing(in.index(), new TreeSet<>(in.list(Key::readShared)), in.index());
  }

  public Listing withBits(int others) {
    return new Listing(leaders, wanted, others);
  }

  /** One that serves both. */
  public Listing and(Listing other) {
    SortedSet<Key> both = new TreeSet<>(wanted);
    both.addAll(other.wanted);
    return new Listing(
        Math.max(leaders, other.leaders),
        Collections.unmodifiableSet(both),
        Math.max(bits, other.bits));
  }
}
