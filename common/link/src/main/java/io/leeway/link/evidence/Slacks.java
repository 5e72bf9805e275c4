package io.leeway.link.evidence;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyMemo;
import io.leeway.protocol.keyed.KeyTable;
import java.util.Arrays;
import java.util.Map;

/**
 * Finds the slacks of one rule after another by the numbers of their keys, so that no labels are
 * compared.
 */
public final class Slacks {
  /** The keys that a rule names, by their numbers in a table, and their slacks. */
  static final class Named {
    static final Named NONE = new Named(Map.of(), new KeyTable(), new KeyMemo());

    private final int[] keys;
    private final Slack[] slacks;

    int size() {
      return keys.length;
    }

    int key(int place) {
      return keys[place];
    }

    Slack slack(int place) {
      return slacks[place];
    }

    int preload() {
      return keys.length + slacks.length;
    }

    Named(Map<Key, Slack> named, KeyTable table, KeyMemo memo) {
      keys = new int[named.size()];
      slacks = new Slack[named.size()];
      int index = 0;
      for (Map.Entry<Key, Slack> one : named.entrySet()) {
        keys[index] = memo.numberOf(table, one.getKey());
        slacks[index++] = one.getValue();
      }
    }
  }

  /** By key, one more than its index among those that are named, or else zero. */
  private int[] places = {};

  private Named named = Named.NONE;

  void turnTo(Named next, KeyTable table) {
    if (places.length < table.size()) {
      places = Arrays.copyOf(places, 2 * table.size());
    }
    if (named != next) {
      for (int key : named.keys) {
        places[key] = 0;
      }
      named = next;
      for (int index = 0; index < next.keys.length; index++) {
        places[next.keys[index]] = 1 + index;
      }
    }
  }

  /** Returns how many keys the rule names. */
  public int size() {
    return named.keys.length;
  }

  /** Returns one of the keys that the rule names. */
  public int key(int index) {
    return named.keys[index];
  }

  public boolean names(int key) {
    return places[key] != 0;
  }

  /** Returns a key's slack, given that of the keys which are not named. */
  public Slack of(int key, Slack others) {
    return places[key] == 0 ? others : named.slacks[places[key] - 1];
  }
}
