package io.leeway.model.roster;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some sources of one zone, by their positions in its roster, in rising order. Instances have an
 * order, so that a hash table stays quick when a relay makes up groups whose hash codes collide.
 */
public final class Positions implements Comparable<Positions> {
  public static final Positions NONE = new Positions(new int[0]);

  private final int[] positions;
  private final int hash;

  private Positions(int[] positions) {
    this.positions = positions;
    this.hash = Arrays.hashCode(positions);
  }

  public static Positions of(BitSet chosen) {
    int[] positions = new int[chosen.cardinality()];
    for (int i = 0, next = -1; i < positions.length; i++) {
      next = chosen.nextSetBit(next + 1);
      positions[i] = next;
    }
    return new Positions(positions);
  }

  public static Positions only(int position) {
    return new Positions(new int[] {position});
  }

  public int size() {
    return positions.length;
  }

  public int get(int index) {
    return positions[index];
  }

  public IntStream stream() {
    return Arrays.stream(positions);
  }

  public boolean contains(int position) {
    return Arrays.binarySearch(positions, position) >= 0;
  }

  public boolean allBelow(int limit) {
    return positions.length == 0 || positions[positions.length - 1] < limit;
  }

  public boolean allIn(BitSet set) {
    for (int position : positions) {
      if (!set.get(position)) {
        return false;
      }
    }
    return true;
  }

  public boolean anyIn(BitSet set) {
    for (int position : positions) {
      if (set.get(position)) {
        return true;
      }
    }
    return false;
  }

  /** Those that are in a set. */
  public Positions within(BitSet set) {
    return allIn(set) ? this : where(set::get);
  }

  /** Those that are in both. */
  Positions alsoIn(Positions other) {
    if (size() > other.size()) {
      return other.alsoIn(this);
    } else if (size() == 1) {
      return other.contains(positions[0]) ? this : NONE;
    }
    return where(other::contains);
  }

  /** Returns those that are in either. */
  public Positions with(Positions others) {
    if (equals(others)) {
      return this;
    }
    BitSet both = new BitSet();
    addTo(both);
    others.addTo(both);
    return of(both);
  }

  /** Returns these and some others, of which none is among these. */
  Positions plus(Positions others) {
    if (size() == 0 || others.size() == 0) {
      return size() == 0 ? others : this;
    }
    int[] all = Arrays.copyOf(positions, size() + others.size());
    System.arraycopy(others.positions, 0, all, size(), others.size());
    Arrays.sort(all);
    return new Positions(all);
  }

  /** Returns those that are not among some others. */
  public Positions without(Positions others) {
    IntList rest = new IntArrayList();
    int next = 0;
    for (int position : positions) {
      while (next < others.size() && others.get(next) < position) {
        next++;
      }
      if (next == others.size() || others.get(next) != position) {
        rest.add(position);
      }
    }
    return new Positions(rest.toIntArray());
  }

  /** Returns the positions after some changes of the group, which are in order of position. */
  Positions after(List<SlotChange> changes) {
    int[] all = new int[positions.length + changes.size()];
    int count = 0;
    int copied = 0;
    for (SlotChange change : changes) {
      while (copied < positions.length && positions[copied] <= change.position()) {
        all[count++] = positions[copied++];
      }
      count -= count > 0 && all[count - 1] == change.position() ? 1 : 0;
      if (change.joins()) {
        all[count++] = change.position();
      }
    }
    System.arraycopy(positions, copied, all, count, positions.length - copied);
    return new Positions(Arrays.copyOf(all, count + positions.length - copied));
  }

  /** Those that pass a test. It is this same object if all do. */
  public Positions where(IntPredicate test) {
    int[] passed = new int[positions.length];
    int count = 0;
    for (int position : positions) {
      if (test.test(position)) {
        passed[count++] = position;
      }
    }
    return count == positions.length ? this : new Positions(Arrays.copyOf(passed, count));
  }

  /** Begins with the last, so that the set grows once, and adds a silent zone's runs whole. */
  public void addTo(BitSet set) {
    int last = positions.length - 1;
    while (last >= 0) {
      int first = last;
      while (first > 0 && positions[first - 1] == positions[first] - 1) {
        first--;
      }
      if (first == last) {
        set.set(positions[last]);
      } else {
        set.set(positions[first], positions[last] + 1);
      }
      last = first - 1;
    }
  }

  /** As the gaps between them, which mostly take a byte each. */
  public void write(WireWriter out) {
    out.unsigned(positions.length);
    int next = 0;
    for (int position : positions) {
      out.unsigned(position - next);
      next = position + 1;
    }
  }

  public static Positions read(WireReader in) {
    int[] positions = new int[in.length()];
    long next = 0;
    for (int i = 0; i < positions.length; i++) {
      next += in.index();
      WireReader.require(next < Zone.MAX_SLOTS, "a position is beyond any zone");
      positions[i] = (int) next++;
    }
    return new Positions(positions);
  }

  @Override
  public int compareTo(Positions other) {
    return Arrays.compare(positions, other.positions);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Positions that
        && hash == that.hash
        && Arrays.equals(positions, that.positions);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return Arrays.toString(positions);
  }
}
