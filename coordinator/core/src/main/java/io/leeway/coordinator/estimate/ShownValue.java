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

  private final Range range;
  private final long beatUs;
  private final TermEstimate term;

  /** An answer for an instant between beats includes a sum's change up to then. */
  private final double changeIncluded;

  /* Every move of the term reads these, and most are too small to need the rest. */
  private final double middle;
  private final double worthTelling;
  private final int divisor;

  private double shown;

  ShownValue(
      LiveGroup group, Answer answer, Result result, Range range, long beatUs, TermEstimate term) {
    this.group = group;
    this.answer = answer;
    this.middle = range.middle();
    this.worthTelling = WORTH_TELLING * result.allowedWidth() / 2;
    this.divisor =
        group.query().standing().query().aggregate() == Aggregate.AVG ? result.members() : 1;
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
    boolean isNews = Math.abs(value - shown) > worthTelling && Double.isFinite(value);
    if (!isNews
        || nowUs >= answer.expiresUs()
        || group.query().standing().revision() != answer.revision()) {
      return null;
    }
    shown = value;
    return new Estimate(
        answer.query(), group.labels(), nowUs, answer.timestampUs(), answer.expiresUs(), value);
  }

  private double sum() {
    return middle + (term.changeSince(beatUs) - changeIncluded) / divisor;
  }
}
