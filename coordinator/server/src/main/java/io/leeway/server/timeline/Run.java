package io.leeway.server.timeline;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.server.series.Point;
import io.leeway.server.series.Point.Ends;
import io.leeway.server.series.Point.Summary;
import org.jspecify.annotations.Nullable;

/** Some successive points of one track, as they are summed up into one. */
final class Run {
  private static final Ends OPEN = new Ends(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

  final long fromUs;
  long untilUs;

  private final long revision;
  private Status status;
  private @Nullable Reason reason;
  private @Nullable Basis actOn;
  private @Nullable AlertState alert;
  private boolean withinBound;
  private boolean isMixed;
  private @Nullable Ends certain;
  private @Nullable Ends reported;
  private @Nullable Ends usable;
  private @Nullable Double mean;
  private int members;
  private int missing;
  private int excluded;
  private int answers;
  private int usableAnswers;

  /** Starts with one point, which a later answer may have ended before it expired. */
  Run(Point point, long endUs) {
    Summary summary = point.summary();
    fromUs = point.timestampUs();
    untilUs = Math.min(endUs, point.expiresUs());
    revision = point.revision();
    status = point.status();
    reason = point.reason();
    actOn = point.actOn();
    alert = point.alert();
    withinBound = point.withinBound();
    isMixed = point.isMixed();
    certain = point.lo() == null || point.hi() == null ? null : new Ends(point.lo(), point.hi());
    reported = point.reported();
    usable = point.usable();
    mean = point.middle();
    members = point.members();
    missing = point.missing();
    excluded = point.excluded();
    answers = summary == null ? 1 : summary.answers();
    usableAnswers = summary != null ? summary.usableAnswers() : actOn == null ? 0 : 1;
  }

  /** Returns whether the next follows without a break, and differs only in its numbers. */
  boolean goesOnIn(Run next) {
    return next.fromUs <= untilUs
        && status == next.status
        && reason == next.reason
        && actOn == next.actOn
        && alert == next.alert
        && withinBound == next.withinBound
        && isMixed == next.isMixed
        && (certain == null) == (next.certain == null);
  }

  /**
   * Takes in the next. The certain interval must hold the truth all the while, so it is opened if
   * there was a time without one.
   */
  void add(Run next) {
    boolean isBroken = next.fromUs > untilUs;
    isMixed |= !goesOnIn(next);
    if (reported != null || next.reported != null) {
      reported =
          hull(
              reported == null ? certain : reported,
              next.reported == null ? next.certain : next.reported);
    }
    if (certain != null || next.certain != null) {
      certain =
          isBroken || certain == null || next.certain == null ? OPEN : hull(certain, next.certain);
    }
    boolean staysUnavailable = status == Status.UNAVAILABLE && next.status == status;
    if (!staysUnavailable && (isBroken || status != next.status)) {
      status = Status.WIDENED;
    }
    reason =
        graver(
            reason,
            isBroken && next.reason == null && reason == null
                ? Reason.NO_CURRENT_ANSWER
                : next.reason);
    alert = graver(alert, next.alert);
    alert = isBroken && alert == AlertState.CLEAR ? AlertState.UNKNOWN : alert;
    actOn = isBroken || actOn == null || next.actOn == null ? null : graver(actOn, next.actOn);
    withinBound &= next.withinBound && !isBroken;
    usable = hull(usable, next.usable);
    if (mean == null || next.mean == null) {
      mean = mean == null ? next.mean : mean;
    } else if (!mean.equals(next.mean)) {
      double share = (double) next.usableAnswers / (usableAnswers + next.usableAnswers);
      mean = mean * (1 - share) + next.mean * share;
    }
    members = Math.max(members, next.members);
    missing = Math.max(missing, next.missing);
    excluded = Math.max(excluded, next.excluded);
    answers += next.answers;
    usableAnswers += next.usableAnswers;
    untilUs = Math.max(untilUs, next.untilUs);
  }

  int answers() {
    return answers;
  }

  Point toPoint() {
    return new Point(
        fromUs,
        untilUs,
        revision,
        status,
        certain == null ? null : certain.lo(),
        certain == null ? null : certain.hi(),
        reason,
        members,
        missing,
        excluded,
        reported,
        withinBound,
        actOn,
        alert,
        new Summary(answers, usableAnswers, usable, mean, isMixed));
  }

  private static @Nullable Ends hull(@Nullable Ends one, @Nullable Ends other) {
    if (one == null || other == null) {
      return one == null ? other : one;
    }
    return new Ends(Math.min(one.lo(), other.lo()), Math.max(one.hi(), other.hi()));
  }

  private static <E extends Enum<E>> @Nullable E graver(@Nullable E one, @Nullable E other) {
    return one == null || (other != null && other.compareTo(one) > 0) ? other : one;
  }
}
