package io.leeway.coordinator.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.link.evidence.ExpressionDigest;
import io.leeway.link.evidence.ExpressionDigest.Group;
import io.leeway.link.evidence.ExpressionDigest.Question;
import io.leeway.link.evidence.ExpressionDigest.Tally;
import io.leeway.link.evidence.ExpressionDigest.UnknownSources;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.Positions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All that one session's {@link ExpressionDigest expression digests} have said of one instant. */
final class ZoneTallies {
  /** More than an honest relay sends. Further groups are ignored, so their members are missing. */
  private static final int MAX_VALUES = 600_000;

  /**
   * What is known of one expression over one group.
   *
   * @param absences all the members that are not in the summary, by their positions in the session
   */
  record GroupResult(int reporting, KeyedSummary summary, List<Absence> absences) {}

  private final RelaySession session;
  private final Map<Positions, Group> groups = new HashMap<>();
  private int values;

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
      }
    }
  }

  /**
   * Looks up exactly this question of exactly these sources.
   *
   * @param zone says why a source has not reported
   */
  GroupResult find(Question question, Positions sources, ZoneEvidence zone) {
    Group group = groups.get(sources);
    if (group != null) {
      for (Tally tally : group.tallies()) {
        if (tally.question().equals(question)) {
          return resultOf(group, tally, zone);
        }
      }
    }
    // The relay is waiting for a member, or a plan or a poll is still on its way to the relay.
    Absence all = new Absence(session.zone().number(), sources, Reason.WARMING_UP, true);
    return new GroupResult(0, KeyedSummary.EMPTY, List.of(all));
  }

  private GroupResult resultOf(Group group, Tally tally, ZoneEvidence zone) {
    int reporting = group.sources().size() - group.absent().size();
    if (reporting == group.sources().size() && tally.unknown().isEmpty()) {
      return new GroupResult(reporting, tally.summary(), List.of());
    }
    List<Absence> absences = new ArrayList<>(zone.explain(group.absent()));
    for (UnknownSources some : tally.unknown()) {
      reporting -= some.sources().size();
      absences.add(
          new Absence(session.zone().number(), some.sources(), Reason.of(some.reason()), false));
    }
    return new GroupResult(
        reporting, reporting == 0 ? KeyedSummary.EMPTY : tally.summary(), absences);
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
      count += 1 + tally.summary().listed().size() + tally.unknown().size();
    }
    return count;
  }

  private static BitSet setOf(Positions positions) {
    BitSet set = new BitSet();
    positions.addTo(set);
    return set;
  }
}
