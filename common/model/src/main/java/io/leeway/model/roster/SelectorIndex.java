package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;

import io.leeway.model.query.Matcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Finds the selectors that may pick some servers, without looking at the others. It is a tree whose
 * edges are matchers, so selectors that begin alike are tested together, and an equality or a short
 * list is found by its value. Regular expressions are left out, since the budget may yet suspend a
 * costly one.
 */
final class SelectorIndex {
  /** The edges that test one label. */
  private static final class Branch {
    final Map<Matcher, SelectorIndex> edges = new LinkedHashMap<>(2);
    final Map<String, List<SelectorIndex>> equalTo = new HashMap<>(2);
    final Map<Matcher, SelectorIndex> inequalities = new LinkedHashMap<>(2);

    /** Shows the end of each edge that a member of some {@linkplain #kindOf kind} passes. */
    void forEachPassedBy(Object kind, Consumer<SelectorIndex> action) {
      if (kind instanceof String value) {
        equalTo.getOrDefault(value, List.of()).forEach(action);
        inequalities.forEach(
            (matcher, node) -> {
              if (matcher.accepts(value)) {
                action.accept(node);
              }
            });
      } else {
        // A server that lacks the label may pass any equality, and have its series tested instead.
        edges.forEach(
            (matcher, node) -> {
              if (matcher.acceptsAbsent((Boolean) kind)) {
                action.accept(node);
              }
            });
      }
    }
  }

  /** The selectors whose matchers end here. */
  private final List<MemberSetCache> caches = new ArrayList<>(1);

  private final Map<String, Branch> byLabel = new LinkedHashMap<>(2);

  void add(MemberSetCache cache) {
    SelectorIndex node = this;
    for (Matcher matcher : pathOf(cache)) {
      node = node.findOrAdd(matcher);
    }
    node.caches.add(cache);
  }

  void remove(MemberSetCache cache) {
    remove(cache, pathOf(cache).iterator());
  }

  boolean isEmpty() {
    return caches.isEmpty() && byLabel.isEmpty();
  }

  /** Gives each selector the changes that it may pick, if there are any. */
  void route(List<SlotChange> changes, BiConsumer<MemberSetCache, List<SlotChange>> receiver) {
    if (!changes.isEmpty()) {
      caches.forEach(cache -> receiver.accept(cache, changes));
      byLabel.forEach((label, branch) -> route(changes, label, branch, receiver));
    }
  }

  /**
   * Many edges mostly pass the same changes: all of them, or those with one value. So each value is
   * tested once, and such edges share a list.
   */
  private static void route(
      List<SlotChange> changes,
      String label,
      Branch branch,
      BiConsumer<MemberSetCache, List<SlotChange>> receiver) {
    Object[] kinds = new Object[changes.size()];
    boolean areAlike = true;
    for (int at = 0; at < kinds.length; at++) {
      kinds[at] = kindOf(changes.get(at).member(), label);
      areAlike &= kinds[at].equals(kinds[0]);
    }
    if (areAlike) {
      branch.forEachPassedBy(kinds[0], node -> node.route(changes, receiver));
      return;
    }
    Map<Object, List<SlotChange>> byKind = new LinkedHashMap<>();
    for (int at = 0; at < kinds.length; at++) {
      byKind.computeIfAbsent(kinds[at], first -> new ArrayList<>()).add(changes.get(at));
    }
    Map<SelectorIndex, List<Object>> passing = new LinkedHashMap<>();
    for (Object kind : byKind.keySet()) {
      branch.forEachPassedBy(
          kind, node -> passing.computeIfAbsent(node, first -> new ArrayList<>(2)).add(kind));
    }
    passing.forEach(
        (node, passed) ->
            node.route(
                passed.size() == 1
                    ? requireNonNull(byKind.get(passed.get(0)))
                    : passed.size() == byKind.size()
                        ? changes
                        : only(changes, kinds, new HashSet<>(passed)),
                receiver));
  }

  /** Returns a member's value of a label or, if it has none, whether it has series. */
  private static Object kindOf(Member member, String label) {
    String value = member.label(label);
    return value.isEmpty() ? (Object) member.metrics().inputs() : value;
  }

  private static List<SlotChange> only(
      List<SlotChange> changes, Object[] kinds, Set<Object> wanted) {
    List<SlotChange> kept = new ArrayList<>();
    for (int at = 0; at < kinds.length; at++) {
      if (wanted.contains(kinds[at])) {
        kept.add(changes.get(at));
      }
    }
    return kept;
  }

  private SelectorIndex findOrAdd(Matcher matcher) {
    Branch branch = byLabel.computeIfAbsent(matcher.label(), first -> new Branch());
    SelectorIndex node = branch.edges.get(matcher);
    if (node == null) {
      node = new SelectorIndex();
      branch.edges.put(matcher, node);
      if (matcher.fewValues().isEmpty()) {
        branch.inequalities.put(matcher, node);
      }
      for (String value : matcher.fewValues()) {
        branch.equalTo.computeIfAbsent(value, first -> new ArrayList<>(1)).add(node);
      }
    }
    return node;
  }

  private void remove(MemberSetCache cache, Iterator<Matcher> path) {
    if (!path.hasNext()) {
      caches.remove(cache);
      return;
    }
    Matcher matcher = path.next();
    Branch branch = requireNonNull(byLabel.get(matcher.label()));
    SelectorIndex node = requireNonNull(branch.edges.get(matcher));
    node.remove(cache, path);
    if (node.isEmpty()) {
      branch.edges.remove(matcher);
      branch.inequalities.remove(matcher);
      for (String value : matcher.fewValues()) {
        branch.equalTo.computeIfPresent(
            value, (same, nodes) -> nodes.remove(node) && nodes.isEmpty() ? null : nodes);
      }
    }
    if (branch.edges.isEmpty()) {
      byLabel.remove(matcher.label());
    }
  }

  private static List<Matcher> pathOf(MemberSetCache cache) {
    return cache.selector().matchers().stream()
        .filter(matcher -> matcher.instructions() == 0)
        .toList();
  }
}
