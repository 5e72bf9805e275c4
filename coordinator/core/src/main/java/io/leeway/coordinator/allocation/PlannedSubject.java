package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.MovePlan;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Stretch;
import io.leeway.link.evidence.Stretch.Growth;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Target;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A subject of a zone's layout, with the rule that each of its terms needs. The relay is given one
 * that serves them all.
 */
public final class PlannedSubject {
  private static final Rule EXACT = Rule.exact(Listing.ALL);

  /** With fewer, the gaps between quantiles' windows take more to name than they save. */
  private static final int MANY_MEMBERS = 50;

  private final ZonePlan zone;
  private final int number;

  private final int metric;
  private List<LiveTerm> terms = List.of();

  /** The rule that each term needs, but for its stretch. */
  private Rule[] rules = {};

  /** The rule that serves all the terms, or null if it has to be worked out again. */
  private @Nullable Rule shape;

  /** The least weight in that rule, to whose keys the buyer's slack and noise refer. */
  private float leastWeight = 1;

  private Growth growth = Growth.FIXED;
  private boolean hasNewShape;
  private Subject subject;
  private int members;
  private ReportedGroup group;
  private @Nullable Buyer buyer;
  private Rule sent = EXACT;
  private @Nullable Target sentTarget;

  PlannedSubject(ZonePlan zone, int number, Subject subject, int metric) {
    this.metric = metric;
    this.zone = zone;
    this.number = number;
    this.subject = subject;
    this.members = subject.sources().size();
    this.group = zone.join(subject.sources());
  }

  ZonePlan zone() {
    return zone;
  }

  int members() {
    return members;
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

  public List<LiveTerm> terms() {
    return terms;
  }

  /** Returns whether it has terms, and all of them are shed. */
  boolean isShed() {
    for (int index = 0; index < terms.size(); index++) {
      if (!terms.get(index).isShed()) {
        return false;
      }
    }
    return !terms.isEmpty();
  }

  /** Returns the values last reported of it. */
  public List<KeyedValue> centres() {
    return zone.session().centresOf(subject);
  }

  /** Returns the centres of all its zone's subjects, by their numbers. */
  Rows zoneCentres() {
    return zone.session().centres();
  }

  /** {@linkplain Rows#preload() Preloads} what entering a market will read. */
  int preload() {
    return group.place
        + terms.size()
        + zoneCentres().preloadFirst(number)
        + (buyer == null ? 0 : buyer.preload());
  }

  /** Returns null unless it has been in a budget, which only the subjects of sums are. */
  public @Nullable Buyer buyer() {
    return buyer;
  }

  /** Returns a key's slack in the rule that the relay was last sent. */
  public Slack slackOf(Key key) {
    return sent.slackOf(key);
  }

  Buyer findOrCreateBuyer() {
    shape();
    if (buyer == null) {
      setBuyer(new Buyer(zone.session().instantUs()));
    }
    return requireNonNull(buyer);
  }

  private void setBuyer(@Nullable Buyer next) {
    if (buyer != null && buyer != next) {
      group.withdraw(buyer);
    }
    buyer = next;
    zone.setBuyer(this, next);
    if (next != null && shape != null) {
      next.measureBy(shape, leastWeight);
    }
  }

  /** Returns how far one unit of its buyer's slack lets a cell move from a centre. */
  double reachPerSlack(Key key, double centre) {
    Slack slack = shape().slackOf(key);
    return Buyer.reachPerSlack(slack, growth, leastWeight, centre);
  }

  ReportedGroup group() {
    return group;
  }

  /** Sets the rule that one term needs. Its stretch says only how filters grow. */
  void require(LiveTerm term, Rule rule) {
    int index = terms.indexOf(term);
    if (index < 0) {
      index = terms.size();
      LiveTerm[] more = terms.toArray(new LiveTerm[index + 1]);
      more[index] = term;
      terms = List.of(more);
      rules = Arrays.copyOf(rules, index + 1);
      zone.onDemandChanged(this);
      onTargetChanged();
    }
    if (rule != rules[index] && !rule.equals(rules[index])) {
      onShapeChanged();
    }
    rules[index] = rule;
  }

  /** Puts the slack that its buyer has bought into effect. */
  void grant(double slack) {
    Buyer granted = requireNonNull(buyer);
    granted.slack = slack;
    if (granted.grant()) {
      zone.onRuleChanged(this);
    }
  }

  /** Takes over a term's rule, and the noise and the slack, from its subject until now. */
  void inherit(LiveTerm term, PlannedSubject earlier) {
    require(term, earlier.rules[earlier.terms.indexOf(term)]);
    if (buyer == null && earlier.buyer != null) {
      setBuyer(earlier.buyer.copy());
      growth = earlier.growth;
      onShapeChanged();
    }
  }

  /** Returns the smaller of its size and another, as a share of the larger. */
  double likenessTo(int otherMembers) {
    return (double) Math.min(members, otherMembers) / Math.max(members, otherMembers);
  }

  boolean canLend() {
    return buyer != null && buyer.knowsItsNoise();
  }

  /** Takes a slack like that of a subject in another zone, unless it has borrowed a tighter one. */
  void borrowFrom(PlannedSubject lender) {
    Buyer lent =
        requireNonNull(lender.buyer)
            .lend(lender.likenessTo(members), lender.zone.session().instantUs());
    if (buyer == null || lent.held() < buyer.held()) {
      setBuyer(lent);
      growth = lender.growth;
      onShapeChanged();
    }
  }

  /** Takes it out of its group, as it leaves the layout. */
  void leaveGroup() {
    if (buyer != null) {
      group.withdraw(buyer);
    }
    zone.leave(subject.sources());
  }

  void regroup(Subject next) {
    leaveGroup();
    subject = next;
    if (zone.isUntrusted() && shape != null) {
      onShapeChanged();
    }
    members = next.sources().size();
    group = zone.join(next.sources());
  }

  void release(LiveTerm term) {
    int index = terms.indexOf(term);
    if (index >= 0) {
      terms = terms.stream().filter(other -> other != term).toList();
      System.arraycopy(rules, index + 1, rules, index, terms.size() - index);
      rules = Arrays.copyOf(rules, terms.size());
      zone.onDemandChanged(this);
      zone.onQueriesLost(this);
      onTargetChanged();
      onShapeChanged();
    }
  }

  /** Returns what the relay lacks of the rule that serves all its terms, or null if nothing. */
  Plan.@Nullable NewRule takeNewRule() {
    Rule wanted = shape().with(stretch());
    boolean isReshaped = hasNewShape && !wanted.with(sent.stretch()).equals(sent);
    hasNewShape = false;
    if (!isReshaped && wanted.stretch().equals(sent.stretch())) {
      return null;
    }
    sent = wanted;
    return new Plan.NewRule(number, isReshaped ? wanted : null, wanted.stretch());
  }

  void onTrustChanged() {
    onShapeChanged();
    onTargetChanged();
  }

  void onTargetChanged() {
    zone.onTargetChanged(this);
  }

  /** Returns the target that serves all its terms, or null if the relay already has it. */
  MovePlan.@Nullable NewTarget takeNewTarget() {
    Target wanted = null;
    for (LiveTerm term : terms()) {
      Target target = term.statistics().target();
      if (target != null && !zone.isUntrusted()) {
        wanted = wanted == null ? target : wanted.and(target);
      }
    }
    if (Objects.equals(wanted, sentTarget)) {
      return null;
    }
    sentTarget = wanted;
    return new MovePlan.NewTarget(number, wanted);
  }

  private void onShapeChanged() {
    shape = null;
    hasNewShape = true;
    zone.onRuleChanged(this);
  }

  private Rule shape() {
    if (shape == null) {
      Rule all = servingAll();
      shape = all;
      leastWeight = leastWeightOf(all);
      // Noise that was measured against filters of another growth is in another unit.
      if (leastWeight > 0 && growth != all.stretch().growth()) {
        growth = all.stretch().growth();
        buyer = null;
      }
      setBuyer(buyer);
    }
    return shape;
  }

  /** Returns a rule that follows from the queries alone, and that leaves nothing to probe for. */
  private Rule tellingNothing() {
    if (subject.combination() == Combination.DISTRIBUTION) {
      return Rule.exact(Distribution.finestOfAll(members));
    }
    return Rule.exact(
        terms.stream()
            .map(term -> term.isCoarse() ? Listing.ALL : term.firstListing())
            .reduce(Listing::and)
            .orElse(Listing.ALL));
  }

  private Rule servingAll() {
    if (zone.isUntrusted()) {
      return tellingNothing();
    } else if (rules.length > 1
        && members >= MANY_MEMBERS
        && subject.combination() == Combination.DISTRIBUTION) {
      return Rule.exact(Listing.ofBinsInAny(Arrays.stream(rules).map(Rule::listing).toList()));
    }
    Rule all = rules.length == 0 ? sent : rules[0];
    for (int index = 1; index < rules.length; index++) {
      all = all.and(rules[index], firstCentre());
    }
    return all;
  }

  private Stretch stretch() {
    Stretch none = shape().stretch();
    return buyer == null || leastWeight == 0 ? none : buyer.stretchFor(leastWeight, growth);
  }

  private double firstCentre() {
    Rows centres = zoneCentres();
    return centres.size(number) == 0 ? 1 : centres.middle(centres.start(number));
  }

  /** Returns zero only if no key has any weight. */
  private static float leastWeightOf(Rule rule) {
    float least = rule.others().weight();
    for (Slack slack : rule.named().values()) {
      least = least == 0 || (slack.weight() > 0 && slack.weight() < least) ? slack.weight() : least;
    }
    return least;
  }
}
