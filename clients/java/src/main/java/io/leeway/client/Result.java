package io.leeway.client;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What is known of one value: a whole {@link Answer}'s, or that of one {@link Group} in it. */
public sealed interface Result permits Answer, Group {
  Answer.Status status();

  @Nullable Double lo();

  @Nullable Double hi();

  int members();

  int missing();

  @Nullable String reason();

  List<String> missingSources();

  List<Ranked> ranking();

  @Nullable Alert alert();

  /** The interval, but only if it is bounded: what a controller should act on. */
  default Optional<Interval> bounded() {
    Double lo = lo();
    Double hi = hi();
    return status() == Answer.Status.BOUNDED && lo != null && hi != null
        ? Optional.of(new Interval(lo, hi))
        : Optional.empty();
  }
}
