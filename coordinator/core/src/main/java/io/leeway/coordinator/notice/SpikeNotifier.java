package io.leeway.coordinator.notice;

import io.leeway.catalog.state.RosterHistory;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Spike;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Alert;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.NoticeTimes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns spikes into notices for the max and min queries whose latest answer they go beyond. */
public final class SpikeNotifier {

  private record Told(double value, long atUs) {}

  private final TermRegistry registry;
  private final AnswerListener answerListener;

  private final Map<Integer, ExtremeTermIndex> byZone = new HashMap<>();

  private final Map<LiveTerm, Told> told = new HashMap<>();
  private List<LiveTerm> extremes = List.of();
  private long indexedVersion = -1;
  private long indexedAtUs = Long.MIN_VALUE / 2;

  public SpikeNotifier(TermRegistry registry, AnswerListener answerListener) {
    this.registry = registry;
    this.answerListener = answerListener;
  }

  /** Returns the spikes that made a notice. */
  public List<NoticedSpike> onSpikes(List<Spike> spikes, RosterHistory rosters, long nowUs) {
    List<NoticedSpike> noticed = new ArrayList<>();
    for (Spike spike : spikes) {
      Roster roster = rosters.at(spike.when().earliestUs());
      Zone home = rosters.zoneOf(spike.source());
      Roster later = rosters.at(spike.when().latestUs());
      if (roster == null || later == null || home == null || !counts(spike, roster)) {
        continue;
      }
      // The source must have been a member throughout the span that the notice names.
      Zone zone = roster.versionOf(home);
      int position = zone.positionOf(spike.source());
      if (position >= 0 && later.versionOf(home) == zone) {
        List<Long> terms =
            tell(spike, termIndex(zone, roster, nowUs).watching(spike.metric(), position), nowUs);
        if (!terms.isEmpty()) {
          noticed.add(new NoticedSpike(spike, terms));
        }
      }
    }
    return noticed;
  }

  /** The metric must have been declared when the spike happened. */
  private static boolean counts(Spike spike, Roster roster) {
    return roster.metricIndex(spike.metric()) >= 0 && Double.isFinite(spike.value());
  }

  /** Returns the keys of the terms to which it is news. */
  private List<Long> tell(Spike spike, List<LiveTerm> watching, long nowUs) {
    List<Long> keys = new ArrayList<>();
    for (LiveTerm term : watching) {
      if (isNews(term, spike, nowUs)) {
        keys.add(term.key());
        told.put(term, new Told(spike.value(), nowUs));
        term.groups().forEach(group -> tell(spike, group));
      }
    }
    return keys;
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
              group.labels(),
              spike.source(),
              spike.when(),
              aggregate == Aggregate.MAX,
              spike.value(),
              firing));
    }
  }

  private boolean isNews(LiveTerm term, Spike spike, long nowUs) {
    TermResult latest = term.statistics().latest();
    Range known = latest == null ? null : latest.reportedValue();
    if (known == null) {
      return false;
    }
    Told last = told.get(term);
    boolean recent = last != null && nowUs - last.atUs() < NoticeTimes.REPEAT_US;
    double toldValue = last != null && recent ? last.value() : Double.NaN;
    return term.reduction() == Reduction.MAX
        ? spike.value() > known.hi() && !(spike.value() <= toldValue)
        : spike.value() < known.lo() && !(spike.value() >= toldValue);
  }

  private ExtremeTermIndex termIndex(Zone zone, Roster roster, long nowUs) {
    if (registry.version() != indexedVersion && nowUs - indexedAtUs > NoticeTimes.REINDEX_US) {
      indexedVersion = registry.version();
      indexedAtUs = nowUs;
      extremes =
          registry.terms().stream().filter(term -> term.reduction() instanceof Extreme).toList();
      told.keySet().removeIf(term -> term.groups().isEmpty());
    }
    ExtremeTermIndex termIndex =
        byZone.compute(
            zone.number(),
            (number, old) -> old != null && old.isOf(zone) ? old : new ExtremeTermIndex(zone));
    termIndex.catchUp(extremes, roster);
    return termIndex;
  }
}
