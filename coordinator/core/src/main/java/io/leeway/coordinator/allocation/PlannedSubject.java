package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.MovePlan;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Target;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A subject of a zone's layout, with the rule that each of its terms needs. The relay is given one
 * that serves them all.
 */
public final class PlannedSubject {
  private final ZonePlan zone;
  private final int number;

  private final int metric;
  private final Map<LiveTerm, Rule> rules = new LinkedHashMap<>(2);
  private Subject subject;
  private Map<Key, Cell> cells = Map.of();
  private Rule sent = Rule.exact(Listing.ALL);
  private @Nullable Target sentTarget;

  PlannedSubject(ZonePlan zone, int number, Subject subject, int metric) {
    this.metric = metric;
    this.zone = zone;
    this.number = number;
    this.subject = subject;
  }

  int number() {
    return number;
  }

  public Subject subject() {
    return subject;
  }

  /** Returns the session's number for its gauge, or a negative number if it is of no gauge. */
  public int metric() {
    return metric;
  }

  public Collection<LiveTerm> terms() {
    return rules.keySet();
  }

  /** Returns the values last reported of it. */
  public List<KeyedValue> centres() {
    return zone.session().centresOf(subject);
  }

  /** Returns the cells that have been given slack, which only those of a sum are. */
  public Collection<Cell> cells() {
    return cells.values();
  }

  /** Returns a key's slack in the rule that the relay was last sent. */
  public Slack slackOf(Key key) {
    return sent.slackOf(key);
  }

  /** Returns null if the key has never been given any slack. */
  @Nullable Cell cell(Key key) {
    return cells.get(plannedKeyOf(key));
  }

  Cell findOrCreateCell(KeyedValue centre) {
    if (cells.isEmpty()) {
      cells = new HashMap<>(2);
    }
    return cells.computeIfAbsent(
        plannedKeyOf(centre.key()), key -> new Cell(centre, zone.session().instantUs()));
  }

  /** All the cells of a histogram are planned as one. */
  private Key plannedKeyOf(Key key) {
    return isOfHistograms() && !rules.isEmpty()
        ? HistogramCells.histogramOf(key, terms().iterator().next().term().keys())
        : key;
  }

  private boolean isOfHistograms() {
    return subject.question().histogramQuantile() != null;
  }

  /** Sets the rule that one term needs. */
  void require(LiveTerm term, Rule rule) {
    if (!rule.equals(rules.get(term))) {
      rules.put(term, rule);
      zone.onRuleChanged(this);
    }
    forgetKeysThatHaveGone();
  }

  private void forgetKeysThatHaveGone() {
    if (cells.size() > 1 && cells.size() > 2 * centres().size()) {
      Set<Key> present = new HashSet<>();
      centres().forEach(centre -> present.add(plannedKeyOf(centre.key())));
      cells.keySet().retainAll(present);
    }
  }

  /** Takes over a term's rule, and the noise of its cells, from its subject until now. */
  void inherit(LiveTerm term, PlannedSubject earlier) {
    require(term, requireNonNull(earlier.rules.get(term)));
    if (cells.isEmpty()) {
      cells = new HashMap<>(earlier.cells);
    }
  }

  void regroup(Subject next) {
    subject = next;
  }

  void release(LiveTerm term) {
    rules.remove(term);
    zone.onRuleChanged(this);
  }

  /** Forgets the terms that no query needs any more, and returns whether any is left. */
  boolean dropUnusedTerms() {
    if (rules.keySet().removeIf(term -> term.groups().isEmpty())) {
      zone.onRuleChanged(this);
    }
    return !rules.isEmpty();
  }

  void onRecentred(List<KeyedValue> centres, List<KeyedValue> values, long instantUs) {
    if (cells.isEmpty()) {
      return;
    }
    KeyedSummary before = new KeyedSummary(centres, null);
    Function<Key, @Nullable KeyedValue> centreOf =
        centres.size() > 1 ? before.byKey()::get : before::get;
    for (KeyedValue value :
        isOfHistograms() ? HistogramRules.furthestFirst(before, values) : values) {
      Cell cell = cell(value.key());
      KeyedValue centre = cell == null ? null : centreOf.apply(value.key());
      if (cell != null && centre != null && centre.possibly() > 0 && value.possibly() > 0) {
        cell.onReported(centre, value, instantUs);
      }
    }
  }

  /** Returns the rule that serves all its terms, or null if the relay already has it. */
  @Nullable Rule takeNewRule() {
    List<KeyedValue> centres = rules.size() > 1 ? centres() : List.of();

    Rule wanted =
        rules.values().stream().reduce((one, other) -> one.and(other, centres)).orElse(sent);
    if (wanted.equals(sent)) {
      return null;
    }
    sent = wanted;
    if (cells.size() > 2 * wanted.named().size() + 1 && cells.size() > centres().size()) {
      cells.keySet().retainAll(wanted.named().keySet());
    }
    return wanted;
  }

  /** Returns the target that serves all its terms, or null if the relay already has it. */
  MovePlan.@Nullable NewTarget takeNewTarget() {
    Target wanted = null;
    for (LiveTerm term : terms()) {
      Target target = term.statistics().target();
      if (target != null) {
        wanted = wanted == null ? target : wanted.and(target);
      }
    }
    if (Objects.equals(wanted, sentTarget)) {
      return null;
    }
    sentTarget = wanted;
    return new MovePlan.NewTarget(number, wanted);
  }
}
