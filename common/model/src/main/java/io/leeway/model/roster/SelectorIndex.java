package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;

import io.leeway.model.query.Matcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Finds the selectors that may pick some servers, without looking at the others. It is a tree whose
 * edges are matchers, so selectors that begin alike are tested together, and an equality is found
 * by its value. Regular expressions are left out, since the budget may yet suspend a costly one.
 */
final class SelectorIndex {
  /** The edges that test one label. */
  private static final class Branch {
    final Map<Matcher, SelectorIndex> edges = new LinkedHashMap<>(2);
    final Map<String, List<SelectorIndex>> equalTo = new HashMap<>(2);
    final Map<Matcher, SelectorIndex> inequalities = new LinkedHashMap<>(2);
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
      byLabel.forEach(
          (label, branch) ->
              divide(changes, label, branch)
                  .forEach((node, passing) -> node.route(passing, receiver)));
    }
  }

  private static Map<SelectorIndex, List<SlotChange>> divide(
      List<SlotChange> changes, String label, Branch branch) {
    Map<SelectorIndex, List<SlotChange>> passing = new LinkedHashMap<>();
    for (SlotChange change : changes) {
      Consumer<SelectorIndex> pass =
          node -> passing.computeIfAbsent(node, first -> new ArrayList<>()).add(change);
      String value = change.member().label(label);
      if (!value.isEmpty()) {
        branch.equalTo.getOrDefault(value, List.of()).forEach(pass);
      }
      // A server that lacks the label may pass any equality, and have its series tested instead.
      (value.isEmpty() ? branch.edges : branch.inequalities)
          .forEach(
              (matcher, node) -> {
                if (change.member().passes(matcher)) {
                  pass.accept(node);
                }
              });
    }
    return passing;
  }

  private SelectorIndex findOrAdd(Matcher matcher) {
    Branch branch = byLabel.computeIfAbsent(matcher.label(), first -> new Branch());
    SelectorIndex node = branch.edges.get(matcher);
    if (node == null) {
      node = new SelectorIndex();
      branch.edges.put(matcher, node);
      String value = matcher.onlyValue();
      if (value == null) {
        branch.inequalities.put(matcher, node);
      } else {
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
      branch.equalTo.computeIfPresent(
          matcher.onlyValue(),
          (value, nodes) -> nodes.remove(node) && nodes.isEmpty() ? null : nodes);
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
