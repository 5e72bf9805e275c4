package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.LastReported.InZone;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.formula.Labels;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import io.leeway.model.query.Tolerance;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups of one term that are short: the tolerance does not hold among the servers that
 * have or last had their series, or none of those is left.
 *
 * <p>A group is known by the labels of its keys, less the passing ones. So where a formula adds up
 * the pods of each app, the app is the group, and each of its pods counts as a server.
 *
 * <p>A server with no last report goes by its profile. It counts in each group that the values of
 * its labels allow, beside the other servers whose profiles allow that group.
 */
final class ShortGroups {
  private static final String LAST_EDGE = "+Inf";

  private final Tolerance tolerance;
  private final Expression expression;
  private final Term term;
  private final TermResult result;
  private final List<String> passingLabels;

  /** How many of the missing members are holders, or have no profile. */
  private final int missingHolders;

  private final Set<SortedMap<String, String>> found = new HashSet<>();

  /** Those of the short groups that have no server left. */
  private final Set<SortedMap<String, String>> emptied = new HashSet<>();

  /** The groups that are short by profiles, so that nothing says what value they have lost. */
  private final Set<SortedMap<String, String>> unvalued = new HashSet<>();

  private boolean mayLackAnyGroup;

  ShortGroups(
      Query query, int index, TermResult result, List<String> passingLabels, int missingHolders) {
    this.tolerance = query.tolerance();
    this.expression = query.expression();
    this.term = expression.terms().get(index);
    this.result = result;
    this.passingLabels = passingLabels;
    this.missingHolders = missingHolders;
  }

  /** Returns the labels of the short groups. A group with none stands for the whole term. */
  Set<SortedMap<String, String>> find(GroupHolders holders) {
    if (goesWithItsServers()) {
      if (missingHolders > 0 && holders.sought().hasTests()) {
        findByProfiles(holders, List.of());
      }
      return found;
    }
    int pending = Math.min(missingHolders, result.lastReported().pending());
    KeyedSummary lost = result.lastReported().values();
    KeyedSummary held = result.summary().values();
    if (!term.hasKeys()) {
      judge(Labels.NONE.toMap(), pending + countOnlyGroup(lost), countOnlyGroup(held));
    } else if (pending > 0) {
      // Any group may have gone with those servers.
      found.add(Labels.NONE.toMap());
    } else if (term.isOfHistogram()) {
      findAmong(HistogramCells.holdersOf(lost), HistogramCells.holdersOf(held), held.hasRest());
    } else {
      findAmong(lost, held, held.hasRest());
    }
    if (missingHolders > 0 && !result.lastReported().withoutReport().isEmpty()) {
      findByProfiles(holders, labels());
      if (mayLackAllOfAPick(holders)) {
        found.add(Labels.NONE.toMap());
      }
    }
    return found;
  }

  /** Returns the short groups of which it is not known what their missing servers last gave. */
  Set<SortedMap<String, String>> unvalued() {
    return unvalued;
  }

  /** Returns whether a missing server has no last report, and its profile allows any group. */
  boolean mayLackAnyGroup() {
    return mayLackAnyGroup;
  }

  /**
   * Returns the labels of the groups. Those of a {@code without} come from a group that is left.
   */
  List<String> labels() {
    KeyedSummary held = result.summary().values();
    if (!Labels.areOpen(term.keys())) {
      return term.keys().stream().filter(label -> !isLeftOut(label)).toList();
    }
    SortedMap<String, String> any = held.size() == 0 ? null : groupOf(held.key(0));
    return any == null ? List.of() : List.copyOf(any.keySet());
  }

  /**
   * Returns whether the selector picks values that a server with no last report may have had, and
   * that too few others have. No profile can count the holders of a value that none lists, so the
   * servers that give the term a series are counted. A term that tests its samples has no such
   * count, and goes by the holders alone, as it does with a last report.
   */
  private boolean mayLackAllOfAPick(GroupHolders holders) {
    List<String> picked = new ArrayList<>(holders.sought().pickedLabels());
    picked.removeIf(this::isLeftOut);
    if (picked.isEmpty() || testsSamples(term.expression())) {
      return false;
    }
    KeyedSummary held = result.summary().values();
    KeyedSummary cells = term.isOfHistogram() ? HistogramCells.holdersOf(held) : held;
    int left = IntStream.range(0, cells.size()).map(at -> serversWith(cells, at)).max().orElse(0);
    IntPredicate areTooMany = gone -> !spares(gone, left);
    return !held.hasRest()
        && !spares(missingHolders, term.hasKeys() ? left : countOnlyGroup(held))
        && areTooMany.test(
            holders.countUnlisting(result.lastReported().withoutReport(), picked, areTooMany));
  }

  private static boolean testsSamples(ServerExpression expression) {
    return (expression instanceof Binary binary && binary.operator().isComparison())
        || expression.operands().stream().anyMatch(ShortGroups::testsSamples);
  }

  private void findByProfiles(GroupHolders holders, List<String> keys) {
    List<InZone> servers = result.lastReported().withoutReport();
    if (servers.isEmpty()) {
      return;
    }
    List<String> kept = new ArrayList<>(keys);
    boolean isAnyReplaced = !kept.isEmpty() && kept.removeAll(expression.replacedLabels());
    GroupHolders.Groups groups = holders.groupsOf(servers, kept);
    mayLackAnyGroup = groups.isOpen() || (isAnyReplaced && holders.includeAnyOf(servers));
    List<String> labels = groups.labels();
    if (labels.equals(term.keys()) && !term.isOfHistogram() && term.namesKeysApart()) {
      // Most groups have so many servers left that no profile of theirs need be read.
      KeyedSummary held = result.summary().values();
      groups.listed().removeIf(key -> spares(missingHolders, held.surely(held.find(new Key(key)))));
    }
    for (List<String> values : holders.shortAmong(groups, result.missingMembers(), this::spares)) {
      SortedMap<String, String> group = new TreeMap<>();
      IntStream.range(0, labels.size()).forEach(at -> group.put(labels.get(at), values.get(at)));
      unvalued.add(group);
    }
    found.addAll(unvalued);
  }

  /** Returns the term's result with the missing servers of its short groups as last reported. */
  TermResult asLastReported() {
    return resultWith(lastValuesOf(found));
  }

  /** Returns the term's result with a sum of 0 for each group that has no server left. */
  TermResult asGone() {
    return term.reduction() == Reduction.SUM
        ? resultWith(
            lastValuesOf(emptied).stream().map(last -> KeyedValue.of(last.key(), 0, 0)).toList())
        : result;
  }

  private boolean goesWithItsServers() {
    return term.reduction() instanceof TopK
        ? passingLabels.contains(Schema.INSTANCE)
        : term.keys().stream().anyMatch(this::isPassingInResult);
  }

  private boolean isPassingInResult(String label) {
    if (!passingLabels.contains(label)) {
      return false;
    }
    List<String> ofResult = expression.formula().labels();
    return ofResult.contains(label) || Labels.areOpen(ofResult);
  }

  /** A quantile's cells are bins, whose values count its series. */
  private int countOnlyGroup(KeyedSummary cells) {
    if (term.reduction() instanceof Quantile) {
      return (int) Math.rint(IntStream.range(0, cells.size()).mapToDouble(cells::middle).sum());
    }
    KeyedSummary servers = term.isOfHistogram() ? HistogramCells.holdersOf(cells) : cells;
    return servers.size() == 0 ? 0 : serversWith(servers, 0);
  }

  private void findAmong(KeyedSummary lost, KeyedSummary held, boolean isCut) {
    boolean mayMergeKeys =
        Labels.areOpen(term.keys()) || term.keys().stream().anyMatch(this::isLeftOut);
    if (isCut && (mayMergeKeys || term.isOfHistogram())) {
      // The servers that still have a group cannot be counted, so only the holders are.
      return;
    } else if (mayMergeKeys && lost.size() > 0) {
      Map<SortedMap<String, String>, Integer> left = countByGroup(held);
      countByGroup(lost).forEach((group, gone) -> judge(group, gone, left.getOrDefault(group, 0)));
      return;
    }
    for (int cell = 0; cell < lost.size(); cell++) {
      int own = held.find(lost.key(cell));
      int left = serversLeft(held, own, lost, cell);
      int gone = serversWith(lost, cell);
      if (!spares(gone, left)) {
        SortedMap<String, String> group = groupOf(lost.key(cell));
        if (group != null) {
          judge(group, gone, held.possibly(own) == 0 ? 0 : Math.max(1, left));
        }
      }
    }
  }

  /**
   * Relays do not count the servers of each key of a ranking. Within the limits that they give,
   * those of a sum are taken to be as large on average as its missing ones.
   */
  private int serversLeft(KeyedSummary held, int own, KeyedSummary lost, int cell) {
    int fewest = serversWith(held, own);
    int most = held.possibly(own);
    // If such a group has no server left, it was no leader, and the result is the same without it.
    boolean wasBehind =
        held.hasRest()
            && lost.lo(cell) >= Math.min(0, held.lo(own))
            && lost.hi(cell) <= held.hi(own);
    if (fewest == most || (fewest == 0 && !wasBehind)) {
      return fewest;
    } else if (term.reduction() != Reduction.SUM) {
      return fewest == 0 ? most : fewest;
    }
    double value = Math.max(Math.abs(held.lo(own)), Math.abs(held.hi(own)));
    double byValue =
        lost.middle(cell) == 0 ? most : lost.possibly(cell) * Math.abs(value / lost.middle(cell));
    return (int) Math.min(most, Math.max(Math.max(1, fewest), Math.rint(byValue)));
  }

  private void judge(SortedMap<String, String> group, int gone, int left) {
    if (!spares(gone, left)) {
      found.add(group);
      if (left == 0) {
        emptied.add(group);
      }
    }
  }

  private boolean spares(int gone, int left) {
    // Several of the series that have gone may be one server's.
    boolean areFewServers = missingHolders > 0 && missingHolders <= tolerance.count();
    return gone == 0 || (left > 0 && (areFewServers || tolerance.allows(gone, gone + left)));
  }

  /** The holders of a histogram are given only as the most that there may be. */
  private int serversWith(KeyedSummary cells, int cell) {
    return term.isOfHistogram() ? cells.possibly(cell) : cells.surely(cell);
  }

  private Map<SortedMap<String, String>, Integer> countByGroup(KeyedSummary cells) {
    Map<SortedMap<String, String>, Integer> counts = new HashMap<>();
    for (int cell = 0; cell < cells.size(); cell++) {
      SortedMap<String, String> group = groupOf(cells.key(cell));
      if (group != null && !isInnerBucket(cells.key(cell))) {
        counts.merge(group, serversWith(cells, cell), Integer::sum);
      }
    }
    return counts;
  }

  /** Every server of a classic histogram has its last bucket, and is counted there. */
  private boolean isInnerBucket(Key key) {
    if (!expression.hasHistogram()) {
      return false;
    }
    String edge = term.labelsOf(key.values()).unpacked().get(HistogramQuantile.EDGE);
    return !edge.isEmpty() && !edge.equals(LAST_EDGE);
  }

  /** Returns null if the key's group goes with its servers. */
  private @Nullable SortedMap<String, String> groupOf(Key key) {
    SortedMap<String, String> labels = term.labelsOf(key.values()).unpacked().toMap();
    if (labels.keySet().stream().anyMatch(this::isPassingInResult)) {
      return null;
    } else if (!Labels.areOpen(term.keys())) {
      term.keys().forEach(name -> labels.putIfAbsent(name, ""));
    }
    labels.keySet().removeIf(this::isLeftOut);
    return labels;
  }

  private boolean isLeftOut(String label) {
    return passingLabels.contains(label)
        || (expression.hasHistogram() && label.equals(HistogramQuantile.EDGE));
  }

  private List<KeyedValue> lastValuesOf(Set<SortedMap<String, String>> groups) {
    return groups.isEmpty()
        ? List.of()
        : result.lastReported().values().listed().stream()
            .filter(last -> groups.contains(groupOf(last.key())))
            .toList();
  }

  private TermResult resultWith(List<KeyedValue> added) {
    if (added.isEmpty()) {
      return result;
    }
    Combiner all = new Combiner(term.reduction().combination());
    all.add(result.overReported());
    all.add(new KeyedSummary(added, null));
    return result.withReported(all.uncut());
  }
}
