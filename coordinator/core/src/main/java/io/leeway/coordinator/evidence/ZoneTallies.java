package io.leeway.coordinator.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.link.evidence.ExpressionDigest;
import io.leeway.link.evidence.ExpressionDigest.Group;
import io.leeway.link.evidence.ExpressionDigest.Tally;
import io.leeway.link.evidence.ExpressionDigest.UnknownSources;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All that one session's {@link ExpressionDigest expression digests} have said of one instant. */
final class ZoneTallies {
  /** More than an honest relay sends. Further groups are ignored, so their members are missing. */
  private static final int MAX_VALUES = 600_000;

  /** A key counts as one more value for each so many bytes of memory that it takes. */
  private static final int BYTES_PER_VALUE = 256;

  /**
   * What is known of one expression over one group.
   *
   * @param absences all the members that are not in the summary, by their positions in the session
   */
  record GroupResult(int reporting, KeyedSummary summary, List<Absence> absences) {}

  private final RelaySession session;
  private final Map<Positions, Group> groups = new HashMap<>();
  private int values;
  private boolean isOverLimit;

  ZoneTallies(RelaySession session) {
    this.session = session;
  }

  void add(List<Group> reported) {
    for (Group group : reported) {
      check(group);
      Group earlier = groups.get(group.sources());
      int added = countValues(group) - (earlier == null ? 0 : countValues(earlier));
      if (values + added <= MAX_VALUES) {
        groups.put(group.sources(), group);
        values += added;
      } else {
        isOverLimit = true;
      }
    }
  }

  /**
   * Looks up exactly this term's question of exactly these sources.
   *
   * @param zone says why a source has not reported
   */
  GroupResult find(SeriesTerm term, Positions sources, ZoneEvidence zone) {
    Group group = groups.get(sources);
    if (group != null) {
      for (Tally tally : group.tallies()) {
        if (tally.question().equals(term.question())) {
          return resultOf(term, group, tally, zone);
        }
      }
    }
    // Otherwise the relay is waiting for a member, or a plan or a poll is still on its way to it.
    return isOverLimit
        ? allMissing(sources, Reason.OVER_LIMIT, false)
        : allMissing(sources, Reason.WARMING_UP, true);
  }

  private GroupResult resultOf(SeriesTerm term, Group group, Tally tally, ZoneEvidence zone) {
    Positions reporting = group.sources();
    List<Absence> absences = new ArrayList<>();
    if (group.absent().size() > 0 || !tally.unknown().isEmpty()) {
      absences.addAll(zone.explain(group.absent()));
      for (UnknownSources some : tally.unknown()) {
        absences.add(
            new Absence(session.zone().number(), some.sources(), Reason.of(some.reason()), false));
      }
      BitSet missing = new BitSet();
      absences.forEach(absence -> absence.sources().addTo(missing));
      reporting = reporting.where(source -> !missing.get(source));
    }
    KeyedSummary summary = reporting.size() == 0 ? KeyedSummary.EMPTY : tally.summary();
    return term.accepts(summary, session.zone(), reporting)
        ? new GroupResult(reporting.size(), summary, absences)
        : allMissing(group.sources(), Reason.of(Unknown.INVALID_KEY), false);
  }

  private GroupResult allMissing(Positions sources, Reason reason, boolean awaited) {
    Absence all = new Absence(session.zone().number(), sources, reason, awaited);
    return new GroupResult(0, KeyedSummary.EMPTY, List.of(all));
  }

  /** Refuses a group that leaves out a source twice, or one that is not its member. */
  private void check(Group group) {
    require(group.sources().allBelow(session.zone().size()), "a group of unknown sources");
    BitSet present = setOf(group.sources());
    takeOut(group.absent(), present);
    for (Tally tally : group.tallies()) {
      if (!tally.unknown().isEmpty()) {
        BitSet known = (BitSet) present.clone();
        tally.unknown().forEach(some -> takeOut(some.sources(), known));
      }
    }
  }

  private static void takeOut(Positions some, BitSet from) {
    require(some.allIn(from), "a source is left out of a group that does not have it");
    some.stream().forEach(from::clear);
  }

  private static int countValues(Group group) {
    int count = group.sources().size();
    for (Tally tally : group.tallies()) {
      count += 1 + tally.unknown().size();
      for (KeyedValue value : tally.summary().listed()) {
        count += 1 + value.key().footprint() / BYTES_PER_VALUE;
      }
    }
    return count;
  }

  private static BitSet setOf(Positions positions) {
    BitSet set = new BitSet();
    positions.addTo(set);
    return set;
  }
}
