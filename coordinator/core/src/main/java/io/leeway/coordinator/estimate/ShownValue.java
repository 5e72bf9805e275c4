package io.leeway.coordinator.estimate;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.model.query.Aggregate;
import io.leeway.protocol.number.Range;
import org.jspecify.annotations.Nullable;

/** One value of a bounded answer, and the number that clients have for it now. */
final class ShownValue {
  /** Clients are not told of a change smaller than this share of the bound. */
  private static final double WORTH_TELLING = 0.2;

  private final LiveGroup group;
  private final Answer answer;
  private final Result result;
  private final Range range;
  private final long beatUs;
  private final TermEstimate term;

  /** An answer for an instant between beats includes a sum's change up to then. */
  private final double changeIncluded;

  private double shown;

  ShownValue(
      LiveGroup group, Answer answer, Result result, Range range, long beatUs, TermEstimate term) {
    this.group = group;
    this.answer = answer;
    this.result = result;
    this.range = range;
    this.beatUs = beatUs;
    this.term = term;
    this.changeIncluded = answer.timestampUs() == beatUs ? 0 : term.changeSince(beatUs);
    this.shown = range.middle();
  }

  TermEstimate term() {
    return term;
  }

  /** Null if what clients have is near enough, or the answer no longer stands. */
  @Nullable Estimate update(long nowUs) {
    double value = term.isSum() ? sum() : term.extremeAfter(range, answer.timestampUs());
    boolean isNews = Math.abs(value - shown) > WORTH_TELLING * result.allowedWidth() / 2;
    boolean stands =
        nowUs < answer.expiresUs() && group.query().standing().revision() == answer.revision();
    if (!isNews || !stands || !Double.isFinite(value)) {
      return null;
    }
    shown = value;
    return new Estimate(
        answer.query(), group.labels(), nowUs, answer.timestampUs(), answer.expiresUs(), value);
  }

  private double sum() {
    boolean isAverage = group.query().standing().query().aggregate() == Aggregate.AVG;
    double change = term.changeSince(beatUs) - changeIncluded;
    return range.middle() + change / (isAverage ? result.members() : 1);
  }
}
