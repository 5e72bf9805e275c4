package io.leeway.catalog.old;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A command of an old log, bound to the catalog that it changes.
 *
 * @param subjects what it writes, for {@link OldWrites}
 * @param isHarmless whether it can undo nothing, and so is never too late
 * @param attempt carries it out and returns true, or returns false if the old rules refused it
 */
record OldCommand(List<String> subjects, boolean isHarmless, Predicate<Occasion> attempt) {
  /** Stands for a command whose effect is not converted. */
  static final OldCommand IGNORED = certain(List.of(), now -> {});

  static OldCommand refusable(String subject, Predicate<Occasion> attempt) {
    return new OldCommand(List.of(subject), false, attempt);
  }

  static OldCommand certain(List<String> subjects, Consumer<Occasion> effect) {
    return new OldCommand(
        subjects,
        false,
        now -> {
          effect.accept(now);
          return true;
        });
  }
}
