package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.TermsByZone.Part;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Roster;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One instant's summaries, added up as each zone's first digest arrives. The zone's evidence is
 * then in the processor's cache, and little is left to do after the last digest.
 *
 * <p>Nothing can be taken out of a max. So once a zone's evidence has changed, the terms that have
 * members there have no running summary.
 */
final class RunningSummaries {
  private final Roster roster;
  private final TermsByZone index;

  /** By the terms' numbers in the index. */
  private final TermSummary[] summaries;

  private final BitSet seenZones = new BitSet();

  /** The zones whose present evidence is not what the summaries count. */
  private final BitSet outdatedZones = new BitSet();

  /** An index of another roster is not used. */
  RunningSummaries(Roster roster, TermsByZone index) {
    this.roster = roster;
    this.index = index.roster() == roster ? index : TermsByZone.NONE;
    this.summaries = new TermSummary[this.index.terms()];
    Arrays.fill(summaries, TermSummary.NOTHING);
  }

  /** Call it whenever a zone's evidence has changed, with null if it has been discarded. */
  void onEvidence(int zone, @Nullable ZoneEvidence evidence) {
    boolean counted = !seenZones.get(zone) && evidence != null && tryAdd(zone, evidence);
    seenZones.set(zone);
    outdatedZones.set(zone, !counted);
  }

  /** Over all the zones that have evidence. Null if the term has no running summary. */
  @Nullable TermSummary of(ResolvedTerm term) {
    int number = index.numberOf(term);
    boolean outdated =
        !outdatedZones.isEmpty() && term.resolveMembers(roster).touches(outdatedZones);
    return number < 0 || outdated ? null : summaries[number];
  }

  /** An exception is met again, and reported, when the term that caused it is summarised alone. */
  private boolean tryAdd(int zone, ZoneEvidence evidence) {
    List<Part> parts = index.partsIn(zone);
    if (parts == null || !evidence.relaySession().matches(roster)) {
      return false;
    }
    try {
      for (Part part : parts) {
        TermSummary summary = summarise(part, evidence.of(part.group()));
        summaries[part.term()] = summaries[part.term()].with(summary, part.reduction());
      }
      return true;
    } catch (RuntimeException e) {
      return false;
    }
  }

  private TermSummary summarise(Part part, GroupEvidence group) {
    if (group.size() == 0) {
      return TermSummary.ofAbsent(List.copyOf(group.absences()));
    }
    Metric metric = roster.metrics().get(part.group().metric());
    return new TermSummary(
        group.size(),
        part.reduction().reduce(List.of(group), metric, Interval.ZERO),
        List.copyOf(group.absences()));
  }
}
