package io.leeway.model.formula;

import static java.util.Objects.requireNonNull;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.Key;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The labels of a vector's groups, by their places. Vectors of the same groups share one. Most keys
 * of a ranking's term are never shown, so a key is given its labels only when they are asked for.
 */
final class GroupNames {
  static final GroupNames UNLABELLED = new GroupNames(new Labels[] {Labels.NONE});

  /** Up to this many groups are searched one by one. */
  private static final int FEW = 4;

  private final @Nullable Labels[] labels;
  private final KeyedSummary keys;
  private final @Nullable Function<Key, Labels> naming;
  private final long stepsToRead;
  private @Nullable Map<Labels, Integer> places;

  GroupNames(Labels[] labels) {
    this.labels = Arrays.copyOf(labels, labels.length);
    this.keys = KeyedSummary.EMPTY;
    this.naming = null;
    long steps = 1;
    for (Labels group : labels) {
      steps += group.stepsToRead();
    }
    this.stepsToRead = steps;
  }

  /** The naming must give different keys different labels. */
  GroupNames(KeyedSummary keys, Function<Key, Labels> naming) {
    this.labels = new Labels[keys.size()];
    this.keys = keys;
    this.naming = naming;
    long steps = 1;
    int labelsOfEach = keys.size() == 0 ? 0 : keys.key(0).size();
    for (int place = 0; place < keys.size(); place++) {
      steps += Labels.stepsToRead(labelsOfEach, keys.key(place).length());
    }
    this.stepsToRead = steps;
  }

  Labels get(int place) {
    Labels known = labels[place];
    if (known == null) {
      known = requireNonNull(naming).apply(keys.key(place));
      labels[place] = known;
    }
    return known;
  }

  Key key(int place) {
    return keys.key(place);
  }

  long stepsToRead() {
    return stepsToRead;
  }

  /** Returns a group's place, or the number of groups if it has none. */
  int placeOf(Labels group) {
    if (labels.length <= FEW) {
      int place = 0;
      while (place < labels.length && !get(place).equals(group)) {
        place++;
      }
      return place;
    }
    if (places == null) {
      places = new HashMap<>(2 * labels.length);
      for (int place = 0; place < labels.length; place++) {
        places.put(get(place), place);
      }
    }
    return places.getOrDefault(group, labels.length);
  }

  /** Returns the same for the group that has some place among other names. */
  int placeOf(GroupNames others, int place) {
    if (others == this) {
      return place;
    }
    if (naming == null || naming != others.naming) {
      return placeOf(others.get(place));
    }
    return keys.sharesKeysWith(others.keys) ? place : keys.find(others.key(place));
  }
}
