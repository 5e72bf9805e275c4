package io.leeway.coordinator.answer;

import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Bound;
import org.jspecify.annotations.Nullable;

/**
 * One of the values that a group of members gives.
 *
 * @param labels those of its series; the group's own are added to them
 * @param condition null unless the query is an alert and the value is available
 */
public record Value(Labels labels, Result result, @Nullable Condition condition) {
  Value with(Result other) {
    return new Value(labels, other, condition);
  }

  public Value withAlert(AlertDecision decision) {
    return with(result.withAlert(decision));
  }

  public boolean holds() {
    return condition != null && condition.overTolerated() == Truth.TRUE;
  }

  Value neverFailing() {
    return new Value(labels, result, condition == null ? null : condition.neverFailing());
  }

  /**
   * A verdict stands if the other value has it too, however far apart the two are. The other is
   * null if its evaluation has no such group.
   */
  Value agreeingWith(@Nullable Value other, Bound bound) {
    if (other == null) {
      return condition == null || holds() ? with(result.inDoubt()).notTolerated() : this;
    } else if (condition != null
        && other.condition != null
        && condition.overAll() == Truth.UNKNOWN
        && condition.overTolerated() != Truth.UNKNOWN
        && condition.overTolerated() == other.condition.overReported().not()) {
      return with(result.inDoubt()).notTolerated();
    }
    return result.actOn() == Basis.REPORTED && result.isFarFrom(other.result, bound)
        ? with(result.inDoubt())
        : this;
  }

  /** Returns the value of one group for which this stands, and whose servers are all missing. */
  Value unknownAs(Labels group) {
    Value strict = notTolerated();
    Coverage coverage = strict.result.coverage();
    return new Value(
        group, Result.unavailable(coverage.missing().reason(), coverage), strict.condition);
  }

  Value toleratedAs(Value tolerant) {
    if (tolerant.result.actOn() != null) {
      return tolerant;
    }
    boolean isDecided =
        condition != null
            && tolerant.condition != null
            && tolerant.condition.overTolerated() != Truth.UNKNOWN;
    return isDecided ? new Value(labels, result, tolerant.condition) : this;
  }

  Value notTolerated() {
    Result strict = result.notTolerated();
    return new Value(
        labels,
        strict,
        condition == null
            ? null
            : Condition.of(condition.overAll(), condition.overReported(), strict.coverage()));
  }
}
