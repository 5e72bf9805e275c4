package io.leeway.coordinator.notice;

import io.leeway.catalog.state.RosterHistory;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.frame.Spike;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Alert;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.NoticeTimes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Turns spikes into notices for the max and min queries whose latest answer they go beyond. */
public final class SpikeNotifier {
  private record Told(double value, long atUs) {}

  private final TermRegistry registry;
  private final AnswerListener answerListener;

  /** The latest notice of each term that has just had one, the oldest first. */
  private final Map<LiveTerm, Told> told = new LinkedHashMap<>();

  public SpikeNotifier(TermRegistry registry, AnswerListener answerListener) {
    this.registry = registry;
    this.answerListener = answerListener;
  }

  /** Returns the spikes that made a notice, each with only the terms to which it was news. */
  public List<Spike> onSpikes(List<Spike> spikes, RosterHistory rosters, long nowUs) {
    Iterator<Told> oldest = told.values().iterator();
    while (oldest.hasNext() && nowUs - oldest.next().atUs() >= NoticeTimes.REPEAT_US) {
      oldest.remove();
    }
    List<Spike> noticed = new ArrayList<>();
    for (Spike spike : spikes) {
      List<Long> keys = new ArrayList<>();
      Predicate<LiveTerm> wasMember = termsWithSourceOf(spike, rosters);
      for (long key : spike.terms()) {
        LiveTerm term = registry.withKey(key);
        if (term != null && isNews(term, spike.value()) && wasMember.test(term)) {
          keys.add(key);
          told.remove(term);
          told.put(term, new Told(spike.value(), nowUs));
          term.groups().forEach(group -> tell(spike, group));
        }
      }
      if (!keys.isEmpty()) {
        noticed.add(new Spike(spike.source(), spike.value(), spike.when(), keys));
      }
    }
    return noticed;
  }

  private boolean isNews(LiveTerm term, double value) {
    TermResult latest = term.statistics().latest();
    Range known = latest == null ? null : latest.reportedValue();
    if (known == null || !Double.isFinite(value)) {
      return false;
    }
    Told last = told.get(term);
    int direction = term.combination().direction();
    double edge = direction > 0 ? known.hi() : -known.lo();
    if (term.statistics().isOnlyTold()) {
      // Its latest answer may have fallen back since, and those that have it will know.
      edge = Math.min(edge, term.statistics().leastLately(direction));
    }
    return direction * value > edge
        && (last == null || direction * value > direction * last.value());
  }

  /**
   * The source must have been a member throughout the span that the notice names. The layout that
   * found the term does not prove that, since it may be of another version of the zone.
   */
  private static Predicate<LiveTerm> termsWithSourceOf(Spike spike, RosterHistory rosters) {
    Roster roster = rosters.inForceAt(spike.when().earliestUs());
    Roster later = rosters.inForceAt(spike.when().latestUs());
    Zone home = rosters.homeOf(spike.source());
    if (roster == null || later == null || home == null) {
      return term -> false;
    }
    Zone zone = roster.versionOf(home);
    int position = zone.positionOf(spike.source());
    if (position < 0 || later.versionOf(home).positionsUnlike(zone).get(position)) {
      return term -> false;
    }
    BitSet alone = new BitSet();
    alone.set(position);
    return term ->
        term.existsIn(roster)
            && term.resolveMembers(roster).includesAny(zone.number(), alone)
            && zone.member(position).givesGaugeTo(term.term());
  }

  /** An alert is told only of a spike that makes it fire, and a formula of none. */
  private void tell(Spike spike, LiveGroup group) {
    StandingQuery standing = group.query().standing();
    Aggregate aggregate = standing.query().aggregate();
    if (aggregate == null) {
      return;
    }
    Alert alert = standing.query().alert();
    boolean firing = alert != null && alert.isProvedBy(spike.value(), aggregate);
    if (standing.sinceUs() <= spike.when().earliestUs() && (alert == null || firing)) {
      answerListener.onNotice(
          new Notice(
              standing.id(),
              standing.revision(),
              group.labels(),
              spike.source(),
              spike.when(),
              aggregate == Aggregate.MAX,
              spike.value(),
              firing));
    }
  }
}
