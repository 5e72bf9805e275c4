package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Each term's subjects in all of this coordinator's zones. */
final class TermSubjects {
  private static final class Entry {
    final List<PlannedSubject> subjects = new ArrayList<>(1);

    /** The rule that the term needs of them all, or null if they differ or it has had no plan. */
    @Nullable Rule common;
  }

  private final Map<LiveTerm, Entry> byTerm = new HashMap<>();

  List<PlannedSubject> of(LiveTerm term) {
    Entry entry = byTerm.get(term);
    return entry == null ? List.of() : entry.subjects;
  }

  @Nullable Rule commonRuleOf(LiveTerm term) {
    Entry entry = byTerm.get(term);
    return entry == null ? null : entry.common;
  }

  /** Gives all of a term's subjects one rule. None is looked at if they have it already. */
  void requireOfAll(LiveTerm term, Rule rule) {
    Entry entry = requireNonNull(byTerm.get(term));
    if (!rule.equals(entry.common)) {
      requireOfEach(term, subject -> rule);
      entry.common = rule;
    }
  }

  void requireOfEach(LiveTerm term, Function<PlannedSubject, Rule> rules) {
    Entry entry = requireNonNull(byTerm.get(term));
    entry.common = null;
    entry.subjects.forEach(subject -> subject.require(term, rules.apply(subject)));
  }

  void add(LiveTerm term, PlannedSubject subject) {
    byTerm.computeIfAbsent(term, first -> new Entry()).subjects.add(subject);
  }

  void remove(LiveTerm term, PlannedSubject subject) {
    byTerm.computeIfPresent(
        term,
        (same, entry) -> entry.subjects.remove(subject) && entry.subjects.isEmpty() ? null : entry);
  }

  /** Takes the terms that no query needs any more off their subjects. */
  void releaseUnused() {
    for (LiveTerm term : byTerm.keySet().stream().filter(LiveTerm::isUnused).toList()) {
      List.copyOf(of(term)).forEach(subject -> subject.zone().release(term));
    }
  }
}
