package io.leeway.coordinator.evidence;

import static java.util.stream.Collectors.toMap;

import io.leeway.model.formula.Lineage;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Grouping;
import io.leeway.protocol.keyed.Key;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * What a term has lost with its missing members. Summaries count the servers that hold each key
 * without naming them. So when a count falls just as some members go missing, the loss is put down
 * to those, until they report or leave.
 *
 * @param suspects the missing members among which the lost holders are
 * @param cells how many pairs of a server and a key are lost
 * @param byKey how many holders each group of series has lost
 */
record LostSeries(Servers suspects, int cells, Map<Key, Integer> byKey) {
  static final LostSeries NONE = new LostSeries(Servers.NONE, 0, Map.of());

  /**
   * What the reporting members hold of a term.
   *
   * @param servers at least so many of them have series
   * @param cells how many pairs of a server and a key there are
   * @param groups the holders of each group of series, or nothing if the keys are no groups
   * @param isCounted whether these are all, and not only those that a list shows
   */
  record Held(int servers, int cells, KeyedSummary groups, boolean isCounted) {
    private static final int FEW_KEYS = 16;

    boolean hasFewKeys() {
      return isCounted && cells <= FEW_KEYS * servers;
    }

    /**
     * Estimates how many keys one holder has. A few keys are taken to be shared by all the holders,
     * and many to be spread over all the members that report, as those of pods are.
     */
    int keysOfEach(int reporting) {
      return Math.max(1, cells / Math.max(1, hasFewKeys() ? servers : reporting));
    }

    boolean hasGroups() {
      return groups.size() > 0;
    }

    /** Returns whether it is usual for a group to be one server's own, as a pod or a disk is. */
    boolean areGroupsOfEachServer() {
      long own = IntStream.range(0, groups.size()).filter(at -> groups.possibly(at) == 1).count();
      return own > FEW_KEYS || (own > 1 && 2 * own > cells);
    }

    int holdersOf(Key key) {
      return groups.possibly(groups.find(key));
    }
  }

  /**
   * How a term's members have changed since the last result.
   *
   * @param newcomers the missing members that have just joined the fleet
   * @param left how many members have gone, less any that joined and reported at once
   */
  record Turnover(Servers newcomers, int left) {}

  /** How many holders each of the keys that go into one group has lost, and still has. */
  private static final class OfGroup {
    final IntSummaryStatistics lost = new IntSummaryStatistics();
    final IntSummaryStatistics held = new IntSummaryStatistics();

    boolean wasOneServersOwn() {
      return held.getSum() == 0 && lost.getMax() <= 1;
    }

    boolean isWithin(Tolerance tolerance, int suspects) {
      int cells = (int) lost.getSum();
      int servers = Math.min(cells, suspects);
      return cells == 0
          || (!wasOneServersOwn()
              && (tolerance.allows(servers, servers + Math.max(0, held.getMax()))
                  || tolerance.allows(cells, cells + (int) held.getSum())));
    }
  }

  /** Returns what would be lost if each of some servers had every group of series. */
  static LostSeries atWorst(Servers servers, Held held) {
    int count = servers.count();
    Map<Key, Integer> byKey = new HashMap<>();
    for (int cell = 0; count > 0 && cell < held.groups().size(); cell++) {
      byKey.put(held.groups().key(cell), count);
    }
    return new LostSeries(servers, count, byKey);
  }

  /** Adds a loss of other servers. */
  LostSeries plus(LostSeries other) {
    if (other.suspects.isEmpty()) {
      return this;
    }
    Map<Key, Integer> both = new HashMap<>(byKey);
    other.byKey.forEach((key, lost) -> both.merge(key, lost, Integer::sum));
    return new LostSeries(suspects.with(other.suspects), cells + other.cells, both);
  }

  /** Returns no more than the suspects can have had, of a term in which a server has one cell. */
  LostSeries ofOneCellEach() {
    return cells <= suspects.count() ? this : new LostSeries(suspects, suspects.count(), byKey);
  }

  LostSeries clearing(Servers innocent) {
    Servers rest = suspects.without(innocent);
    return rest.isEmpty() ? NONE : new LostSeries(rest, cells, byKey);
  }

  /** Returns whether the tolerance holds for the term, and for each of its groups. */
  boolean isWhollyWithin(Tolerance tolerance, Held held) {
    return isWithin(tolerance, held)
        && byKey.keySet().stream().allMatch(key -> isWithin(tolerance, held, key));
  }

  /**
   * Returns what is lost after a change of the missing members.
   *
   * <p>No record can clear a newcomer, so one is blamed for each holder that may have left at this
   * beat, and none for an earlier loss.
   */
  LostSeries after(
      Servers wereMissing, Held before, Servers missing, Held now, Supplier<Turnover> changes) {
    boolean hasAnyLeft = !suspects.without(missing).isEmpty();
    Map<Key, Integer> lostByKey = lostByKey(before, now, hasAnyLeft);
    int fall = before.cells() - now.cells();
    if (!hasAnyLeft
        && (missing.without(wereMissing).isEmpty() || (fall <= 0 && lostByKey.equals(byKey)))) {
      return this;
    }
    int fallOfKeys =
        lostByKey.entrySet().stream()
            .mapToInt(one -> Math.max(0, one.getValue() - byKey.getOrDefault(one.getKey(), 0)))
            .sum();
    Turnover turnover = changes.get();
    int replaced = Math.min(turnover.left(), Math.max(fall, fallOfKeys));
    Servers candidates = missing.without(wereMissing.without(suspects));
    Servers blamed = candidates.without(turnover.newcomers().within(candidates).butFirst(replaced));
    int lost = Math.max(hasAnyLeft ? 0 : cells, cells + fall);
    return blamed.isEmpty() || (lost == 0 && lostByKey.isEmpty())
        ? NONE
        : new LostSeries(blamed, lost, lostByKey);
  }

  /**
   * No tolerance covers the last holder. Where servers hold different keys, their number is not
   * known, so a share of the cells is enough too.
   */
  boolean isWithin(Tolerance tolerance, Held held) {
    int servers = Math.min(cells, suspects.count());
    return cells == 0
        || (held.cells() > 0
            && (tolerance.allows(servers, servers + held.servers())
                || tolerance.allows(cells, cells + held.cells())));
  }

  /**
   * Returns the groups of the answer that lack too many, given those into which each key goes. Each
   * says whether it was one server's own, and so may go with that server, as any tolerance expects.
   */
  Map<Lineage, Boolean> groupsBeyond(
      Tolerance tolerance, Held held, Function<Key, Set<Lineage>> lineages) {
    if (byKey.keySet().stream()
        .allMatch(key -> held.holdersOf(key) > 0 && isWithin(tolerance, held, key))) {
      return Map.of();
    }
    Map<Lineage, OfGroup> groups = new HashMap<>();
    byKey.forEach(
        (key, lost) -> {
          for (Lineage group : lineages.apply(key)) {
            groups
                .computeIfAbsent(group, first -> new OfGroup())
                .lost
                .accept(Math.min(lost, suspects.count()));
          }
        });
    for (int cell = 0; cell < held.groups().size(); cell++) {
      for (Lineage group : lineages.apply(held.groups().key(cell))) {
        if (groups.containsKey(group)) {
          groups.get(group).held.accept(held.groups().possibly(cell));
        }
      }
    }
    groups.values().removeIf(group -> group.isWithin(tolerance, suspects.count()));
    return groups.entrySet().stream()
        .collect(toMap(Map.Entry::getKey, one -> one.getValue().wasOneServersOwn()));
  }

  /**
   * Returns how many holders each key has lost that lacks too many.
   *
   * @param mindsLone whether a key that had only one holder may be among them
   */
  SortedMap<Key, Integer> beyond(Tolerance tolerance, Held held, boolean mindsLone) {
    SortedMap<Key, Integer> beyond = new TreeMap<>();
    byKey.forEach(
        (key, lost) -> {
          if (!isWithin(tolerance, held, key) || (mindsLone && held.holdersOf(key) == 0)) {
            beyond.put(key, Math.min(lost, suspects.count()));
          }
        });
    return beyond;
  }

  /** Returns the keys that have lost all their holders, in order. */
  List<Key> emptiedIn(Held held) {
    return byKey.keySet().stream().filter(key -> held.holdersOf(key) == 0).sorted().toList();
  }

  private boolean isWithin(Tolerance tolerance, Held held, Key key) {
    int lost = Math.min(byKey.getOrDefault(key, 0), suspects.count());
    int all = lost + held.holdersOf(key);
    return all == 1 || tolerance.allows(lost, all);
  }

  private Map<Key, Integer> lostByKey(Held before, Held now, boolean mayRecover) {
    Map<Key, Integer> lost = new HashMap<>(byKey);
    for (int cell = 0; cell < before.groups().size(); cell++) {
      lost.merge(before.groups().key(cell), before.groups().possibly(cell), Integer::sum);
    }
    lost.replaceAll(
        (key, expected) ->
            Math.max(mayRecover ? 0 : byKey.getOrDefault(key, 0), expected - now.holdersOf(key)));
    // Keys come and go, so those that nobody reports are kept only while they are few.
    boolean isCrowded = lost.size() > now.groups().size() + Grouping.MAX_GROUPS;
    lost.entrySet()
        .removeIf(one -> one.getValue() == 0 || (isCrowded && now.holdersOf(one.getKey()) == 0));
    return lost;
  }
}
