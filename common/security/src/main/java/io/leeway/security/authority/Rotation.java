package io.leeway.security.authority;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/**
 * The steps by which a key is replaced. A machine that has taken a step works with one that has
 * not, so each step may reach the machines in any order, as long as it reaches all before the next.
 * Repeating a step changes nothing.
 */
public enum Rotation {
  /** The new key is accepted, and the old one is still used. */
  ADD,

  /** The new key is used, and the old one is still accepted. */
  SWITCH,

  /** The old key is refused. */
  DROP;

  /** Takes the step for a list of keys, of which the first is the one in use. */
  <K> List<K> apply(List<K> keys, ToIntFunction<K> generation, IntFunction<K> generate) {
    K inUse = keys.get(0);
    K newest = keys.stream().max(Comparator.comparingInt(generation)).orElseThrow();
    boolean added = inUse != newest;
    if (this == SWITCH && keys.size() == 1) {
      throw new IllegalArgumentException(
          "there is no new key to switch to: the next step is 'add'");
    }
    if (this == DROP && added) {
      throw new IllegalArgumentException("the old key is still in use: the next step is 'switch'");
    }
    if (this == ADD && keys.size() > 1 && !added) {
      throw new IllegalArgumentException("a rotation is under way: the next step is 'drop'");
    }
    return switch (this) {
      case ADD -> added ? keys : List.of(inUse, generate.apply(generation.applyAsInt(inUse) + 1));
      case SWITCH -> added ? List.of(newest, inUse) : keys;
      case DROP -> List.of(inUse);
    };
  }
}
