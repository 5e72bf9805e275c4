package io.leeway.catalog.state;

import io.leeway.protocol.profile.Profile;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Counts the distinct profiles that have each name which has been asked about. A new profile then
 * costs one look for each recorded name, and a reader's question costs none.
 */
final class NameCounts {
  /** The names of deleted readers are dropped when there are this many in all. */
  private static final int MOST_NAMES = 100_000;

  private final Supplier<Stream<Profile>> distinct;
  private final BiPredicate<Profile, String> hasName;
  private final Map<String, Integer> byName = new HashMap<>();
  private boolean hasNews;

  NameCounts(Supplier<Stream<Profile>> distinct, BiPredicate<Profile, String> hasName) {
    this.hasName = hasName;
    this.distinct = distinct;
  }

  boolean includes(String name) {
    return byName.computeIfAbsent(name, this::count) > 0;
  }

  /** Takes a profile that the first server has gained, or with -1 that the last has lost. */
  void add(Profile profile, int sign) {
    hasNews |= !profile.isListed();
    if (byName.size() > MOST_NAMES) {
      byName.clear();
      hasNews = true;
    }
    byName.replaceAll(
        (name, count) -> {
          int next = hasName.test(profile, name) ? count + sign : count;
          hasNews |= (count == 0) != (next == 0);
          return next;
        });
  }

  /** Returns whether the answer for any name may have changed since the last call. */
  boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }

  private int count(String name) {
    return (int) distinct.get().filter(profile -> hasName.test(profile, name)).count();
  }
}
