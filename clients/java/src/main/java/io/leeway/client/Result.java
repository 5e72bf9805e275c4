package io.leeway.client;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What is known of one value: a whole {@link Answer}'s, or that of one {@link Group} in it. */
public sealed interface Result permits Answer, Group {
  Answer.Status status();

  @Nullable Double lo();

  @Nullable Double hi();

  boolean withinBound();

  @Nullable Basis actOn();

  int members();

  int missing();

  int excluded();

  int partial();

  @Nullable String reason();

  List<String> missingSources();

  @Nullable Interval reported();

  @Nullable Interval bucket();

  List<Ranked> ranking();

  @Nullable Alert alert();

  @Nullable Basis alertOn();

  /** The interval, but only if it is bounded. */
  default Optional<Interval> bounded() {
    return status() == Answer.Status.BOUNDED ? interval() : Optional.empty();
  }

  /**
   * The one check that a controller needs: the interval to act on, or nothing if it must not act.
   * It meets the bound, and lacks no more members than the query tolerates. {@link #actOn} says
   * whether it covers all the members or those that reported. Without a tolerance, this is {@link
   * #bounded}.
   */
  default Optional<Interval> usable() {
    if (actOn() == null) {
      return bounded();
    }
    return actOn() == Basis.ALL ? interval() : Optional.ofNullable(reported());
  }

  private Optional<Interval> interval() {
    Double lo = lo();
    Double hi = hi();
    return lo == null || hi == null ? Optional.empty() : Optional.of(new Interval(lo, hi));
  }
}
