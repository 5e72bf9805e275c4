package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Subject;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One session's layout as the planner wants it, and the changes that the relay has yet to be sent.
 */
final class ZonePlan {
  private final RelaySession session;
  private final Map<Subject, PlannedSubject> subjects = new HashMap<>();
  private final Map<LiveTerm, PlannedSubject> byTerm = new HashMap<>();
  private final List<@Nullable PlannedSubject> byNumber = new ArrayList<>();
  private final BitSet numbers = new BitSet();

  private BitSet removed = new BitSet();
  private List<Plan.Addition> added = new ArrayList<>();
  private long addedSinceUs = Long.MIN_VALUE;
  private final BitSet withNewRules = new BitSet();

  /** A relay waits for a first plan, even if it is empty. */
  private boolean hasSentAny;

  ZonePlan(RelaySession session) {
    this.session = session;
    session.listen(this::onRecentred);
  }

  RelaySession session() {
    return session;
  }

  /** Returns null if the term has no members here. */
  @Nullable PlannedSubject subjectOf(LiveTerm term) {
    return byTerm.get(term);
  }

  /** Returns a negative number if the layout has no such subject. */
  int numberOf(Subject subject) {
    PlannedSubject planned = subjects.get(subject);
    return planned == null ? -1 : planned.number();
  }

  /**
   * Has the relay follow a term over some sources. A new term is reported exactly until it has been
   * planned.
   *
   * @param earlier the plan of the zone's last session, if there was one
   */
  void add(LiveTerm term, Positions sources, @Nullable ZonePlan earlier) {
    PlannedSubject subject = findOrAdd(term, sources);
    PlannedSubject before = earlier == null ? null : earlier.subjectOf(term);
    if (subject != null && byTerm.putIfAbsent(term, subject) == null) {
      if (before == null) {
        subject.require(term, Rule.exact(term.firstListing()));
      } else {
        subject.inherit(term, before);
      }
    }
  }

  /**
   * Returns the subject of a term's question and some sources, or null if there is no room for it.
   */
  @Nullable PlannedSubject findOrAdd(LiveTerm term, Positions sources) {
    Subject subject = new Subject(term.question(), sources);
    PlannedSubject planned = subjects.get(subject);
    int number = numbers.nextClearBit(0);
    if (planned == null && sources.size() > 0 && number < Layout.MAX_SUBJECTS) {
      planned = new PlannedSubject(this, number, subject);
      subjects.put(subject, planned);
      numbers.set(number);
      if (number == byNumber.size()) {
        byNumber.add(null);
      }
      byNumber.set(number, planned);
      added.add(new Plan.Addition(number, subject));
      addedSinceUs = Math.min(addedSinceUs, term.sinceUs());
    }
    return planned;
  }

  /** Removes the subjects that no term needs. All earlier changes must have been sent. */
  void dropUnused() {
    byTerm.keySet().removeIf(term -> term.groups().isEmpty());
    for (int number = 0; number < byNumber.size(); number++) {
      PlannedSubject planned = byNumber.get(number);
      if (planned != null && !planned.dropUnusedTerms()) {
        subjects.remove(planned.subject());
        byNumber.set(number, null);
        numbers.clear(number);
        withNewRules.clear(number);
        removed.set(number);
      }
    }
  }

  void onRuleChanged(PlannedSubject subject) {
    withNewRules.set(subject.number(), byNumber.get(subject.number()) != null);
  }

  /**
   * Returns the changes since the last call, or null if there are none. The session has recorded
   * them.
   */
  @Nullable Plan takeChanges() {
    List<Plan.NewRule> rules = new ArrayList<>();
    withNewRules.stream()
        .forEach(
            number -> {
              Rule rule = requireNonNull(byNumber.get(number)).takeNewRule();
              if (rule != null) {
                rules.add(new Plan.NewRule(number, rule));
              }
            });
    withNewRules.clear();
    if (hasSentAny && removed.isEmpty() && added.isEmpty() && rules.isEmpty()) {
      return null;
    }
    Plan plan = new Plan(removed, added, addedSinceUs, rules);
    removed = new BitSet();
    added = new ArrayList<>();
    addedSinceUs = Long.MAX_VALUE;
    hasSentAny = true;
    session.record(plan);
    return plan;
  }

  private void onRecentred(int number, List<KeyedValue> centres, List<KeyedValue> values) {
    PlannedSubject subject = number < byNumber.size() ? byNumber.get(number) : null;
    if (subject != null) {
      subject.onRecentred(centres, values, session.instantUs());
    }
  }
}
