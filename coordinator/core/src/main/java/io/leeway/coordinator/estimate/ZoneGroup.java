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
  private final Kind kind;
  private final SourceSet members;
  private final List<TermEstimate> terms = new ArrayList<>(1);
  private double extreme = Double.NEGATIVE_INFINITY;

  ZoneGroup(Kind kind, SourceSet members) {
    this.kind = kind;
    this.members = members;
  }

  void add(TermEstimate term) {
    terms.add(term);
  }

  List<TermEstimate> terms() {
    return terms;
  }

  boolean isSum() {
    return kind == Kind.SUM;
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
      double value = kind.oriented(valueOfSource.applyAsDouble(sources().get(i)));
      extreme = value > extreme ? value : extreme;
    }
  }

  MovePlan.Group toPlan() {
    Target target = terms.get(0).target();
    for (int i = 1; i < terms.size(); i++) {
      target = target.and(terms.get(i).target());
    }
    return new MovePlan.Group(
        kind,
        members,
        (float) target.bound(),
        (float) target.noticeBound(),
        (float) target.level(),
        (float) target.floor());
  }
}
