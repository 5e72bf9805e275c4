package io.leeway.coordinator;

import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.ResolvedTerm;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.RowCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Plays one zone's relay, in a session of its own. Its digests claim whatever a test says. */
public final class ScriptedRelay {
  public final RelaySession session;
  private final Layout layout;

  public ScriptedRelay(Roster roster, int zone) {
    this.session = new RelaySession(1, roster.zones().get(zone), roster.metrics());
    this.layout = new Layout(session.zone().slots(), session.zone().size());
  }

  /** Returns an update that gives a subject's one value. */
  public static Update update(int number, double value) {
    return update(number, List.of(KeyedValue.of(Key.NONE, value, value)));
  }

  public static Update update(int number, List<KeyedValue> values) {
    return new Update(
        number,
        Updates.Kind.WHOLE,
        new KeyedSummary(values, null),
        List.of(),
        Double.NaN,
        RowCodec.MOST_BITS);
  }

  /** Has both ends follow a term over the whole zone, and returns the subject's number. */
  public int add(ResolvedTerm term, Slack slack) {
    int number = layout.size();
    replace(new BitSet(), number, term, slack);
    return number;
  }

  /** Has both ends give a subject's number to another term. */
  public void replace(int number, ResolvedTerm term, Slack slack) {
    BitSet removed = new BitSet();
    removed.set(number);
    replace(removed, number, term, slack);
  }

  /** Follows a plan that the session has already recorded. */
  public void follow(Plan plan) {
    layout.apply(plan);
  }

  /** Follows a version of the zone that the session has already recorded. */
  public void follow(Zone zone) {
    layout.reassign(zone.slots(), zone.size());
  }

  public int numberOf(ResolvedTerm term) {
    return layout.numberOf(subjectOf(term));
  }

  /** Returns the claims of a digest that covers every subject and has every source. */
  public Claims say(long instantUs, boolean first, Update... updates) {
    return session.apply(digest(instantUs, first, everyone(), List.of(), updates));
  }

  /** Returns a digest that covers every subject, and has yet to be applied. */
  public Digest digest(
      long instantUs,
      boolean first,
      BitSet present,
      List<Digest.ScaleFactor> factors,
      Update... updates) {
    BitSet covered = new BitSet();
    Arrays.stream(layout.numbers()).forEach(covered::set);
    int groups = factors.isEmpty() && updates.length == 0 ? 0 : 1;
    return new Digest(
        session.id(),
        0,
        instantUs,
        first,
        new Presence(present, new BitSet(), new BitSet(), new BitSet(), true),
        List.of(),
        new Digest.Changes(layout.plans(), factors, Update.encode(List.of(updates)), true, groups),
        covered);
  }

  public BitSet everyone() {
    BitSet all = new BitSet();
    all.set(0, session.zone().size());
    return all;
  }

  private void replace(BitSet removed, int number, ResolvedTerm term, Slack slack) {
    Rule rule = new Rule(Map.of(), slack, Listing.ALL);
    Plan plan =
        new Plan(
            session.nextPlan(),
            removed,
            List.of(new Plan.Addition(number, subjectOf(term))),
            0,
            List.of(new Plan.NewRule(number, rule)),
            null);
    session.record(plan);
    follow(plan);
  }

  private Subject subjectOf(ResolvedTerm term) {
    return new Subject(term.question(), Positions.of(everyone()));
  }
}
