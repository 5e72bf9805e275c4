package io.leeway.coordinator.estimate;

import io.leeway.link.MovePlan;
import io.leeway.link.MovePlan.Kind;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.roster.Positions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/** The members that one or more terms of one kind have in a zone. */
final class ZoneGroup {
  private final SourceSet members;
  private final List<TermEstimate> terms = new ArrayList<>(1);
  private Target target;
  private double extreme = Double.NEGATIVE_INFINITY;

  ZoneGroup(SourceSet members, Target target) {
    this.members = members;
    this.target = target;
  }

  void add(TermEstimate term, Target itsTarget) {
    terms.add(term);
    target = target.and(itsTarget);
  }

  List<TermEstimate> terms() {
    return terms;
  }

  boolean isSum() {
    return target.kind() == Kind.SUM;
  }

  int metric() {
    return members.metric();
  }

  Positions sources() {
    return members.sources();
  }

  /** The max, or the min with its sign turned, as last found. */
  double extreme() {
    return extreme;
  }

  /** Leaves out values that are NaN. */
  void findExtreme(IntToDoubleFunction valueOfSource) {
    extreme = Double.NEGATIVE_INFINITY;
    for (int i = 0; i < sources().size(); i++) {
      double value = target.kind().oriented(valueOfSource.applyAsDouble(sources().get(i)));
      extreme = value > extreme ? value : extreme;
    }
  }

  MovePlan.Group toPlan() {
    return new MovePlan.Group(
        target.kind(),
        members,
        (float) target.bound(),
        (float) target.level(),
        (float) target.floor());
  }
}
