package io.leeway.coordinator.estimate;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.link.MovePlan;
import io.leeway.link.Moves;
import io.leeway.link.evidence.Subject;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.wire.WireReader;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The values that a relay has passed on between beats in one session, and the terms they move. */
final class ZoneMoves {
  /** Each move costs a look at every group, so the rest of a larger batch is ignored. */
  private static final int MAX_MOVES_AT_ONCE = 10_000;

  private final RelaySession session;

  /** By metric and source; NaN where none has been passed on. */
  private final double[][] values;

  private List<ZoneGroup> groups = List.of();

  ZoneMoves(RelaySession session) {
    this.session = session;
    this.values = new double[session.metrics().size()][session.zone().size()];
    for (double[] ofMetric : values) {
      Arrays.fill(ofMetric, Double.NaN);
    }
  }

  RelaySession session() {
    return session;
  }

  boolean hasGroups() {
    return !groups.isEmpty();
  }

  void follow(List<ZoneGroup> newGroups) {
    groups = newGroups;
    groups.stream().filter(group -> !group.isSum()).forEach(this::findExtreme);
  }

  List<MovePlan.Group> toPlan() {
    return groups.stream().map(ZoneGroup::toPlan).toList();
  }

  /** Adds to {@code moved} the terms whose own parts may have changed. */
  void apply(Moves moves, Set<TermEstimate> moved) {
    apply(moves.sources().stream().limit(MAX_MOVES_AT_ONCE).toList(), moves.beatUs(), moved);
    for (Moves.OfZone move : moves.zone().stream().limit(Roster.MAX_METRICS).toList()) {
      for (ZoneGroup group : groups) {
        if (group.isSum() && group.metric() == move.metric()) {
          addToSums(group, moves.beatUs(), move.share() * usualTotal(group), moved);
        }
      }
    }
  }

  private void apply(List<Moves.OfSource> moves, long beatUs, Set<TermEstimate> moved) {
    for (Moves.OfSource move : moves) {
      WireReader.require(
          move.metric() < values.length && move.position() < session.zone().size(),
          "a move of an unknown source");
      values[move.metric()][move.position()] = move.value();
    }
    for (ZoneGroup group : groups) {
      boolean extremeMayMove = false;
      for (Moves.OfSource move : moves) {
        if (group.metric() != move.metric() || !group.sources().contains(move.position())) {
          continue;
        }
        if (group.isSum()) {
          addToSums(group, beatUs, move.change(), moved);
        } else {
          extremeMayMove = true;
        }
      }
      if (extremeMayMove && findExtreme(group)) {
        group.terms().forEach(TermEstimate::findOwnExtreme);
        moved.addAll(group.terms());
      }
    }
  }

  private static void addToSums(
      ZoneGroup group, long beatUs, double change, Set<TermEstimate> moved) {
    if (change != 0 && Double.isFinite(change)) {
      group.terms().forEach(term -> term.addToOwnSum(beatUs, change));
      moved.addAll(group.terms());
    }
  }

  /** Returns whether it has changed. */
  private boolean findExtreme(ZoneGroup group) {
    double before = group.extreme();
    double[] ofMetric = values[group.metric()];
    group.findExtreme(source -> ofMetric[source]);
    return group.extreme() != before;
  }

  /** About what the group added up to at the last beat. */
  private double usualTotal(ZoneGroup group) {
    Subject subject = new Subject(group.terms().get(0).term().question(), group.sources());
    return session.centresOf(subject).stream().mapToDouble(centre -> centre.range().middle()).sum();
  }
}
