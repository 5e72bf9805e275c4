package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Each term's subjects in all of this coordinator's zones. */
final class TermSubjects {
  /** A lender is the best of so many of a term's subjects. */
  private static final int LENDERS_ASKED = 6;

  private static final class Entry {
    final List<PlannedSubject> subjects = new ArrayList<>(1);

    /** Gives the rule that the term needs of a subject with so many members, once it has a plan. */
    @Nullable IntFunction<Rule> rules;

    /** The rule that the term needs of them all, or null if they differ or it has had no plan. */
    @Nullable Rule common;
  }

  private final Map<LiveTerm, Entry> byTerm = new HashMap<>();

  List<PlannedSubject> of(LiveTerm term) {
    Entry entry = byTerm.get(term);
    return entry == null ? List.of() : entry.subjects;
  }

  /** Returns the rule that a term's last plan has for a subject of some size, if it had a plan. */
  @Nullable Rule ruleOf(LiveTerm term, int members) {
    Entry entry = byTerm.get(term);
    return entry == null || entry.rules == null ? null : entry.rules.apply(members);
  }

  /**
   * Returns a subject of the term that has bought slack, and is of about this size, or null.
   *
   * @param seed spreads the choices, so that one noisy subject does not set every borrower's slack
   */
  @Nullable PlannedSubject lenderOf(LiveTerm term, int members, int seed) {
    List<PlannedSubject> subjects = of(term);
    int asked = Math.min(LENDERS_ASKED, subjects.size());
    PlannedSubject best = null;
    for (int turn = 0; turn < asked; turn++) {
      PlannedSubject one = subjects.get((seed + turn * subjects.size() / asked) % subjects.size());
      if ((best == null || one.likenessTo(members) > best.likenessTo(members)) && one.canLend()) {
        best = one;
      }
    }
    return best;
  }

  /** Gives all of a term's subjects one rule. None is looked at if they have it already. */
  void requireOfAll(LiveTerm term, Rule rule) {
    Entry entry = requireNonNull(byTerm.get(term));
    if (!rule.equals(entry.common)) {
      requireOfEach(term, members -> rule);
      entry.common = rule;
    }
  }

  void requireOfEach(LiveTerm term, IntFunction<Rule> rules) {
    Entry entry = requireNonNull(byTerm.get(term));
    entry.common = null;
    entry.rules = rules;
    entry.subjects.forEach(subject -> subject.require(term, rules.apply(subject.members())));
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
