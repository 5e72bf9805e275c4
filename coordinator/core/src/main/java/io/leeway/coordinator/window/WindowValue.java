package io.leeway.coordinator.window;

import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.window.Fold.Group;
import io.leeway.model.formula.Found;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Truth;
import io.leeway.model.formula.Vector;
import io.leeway.model.formula.WindowGaps;
import io.leeway.model.formula.WindowGaps.Doubt;
import io.leeway.model.query.Lookup;
import io.leeway.model.query.Tolerance;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Works out a window's value from its steps, and decides which of its gaps are tolerated. */
final class WindowValue {
  /** A query that has any tolerance may lack this share of a window's steps. */
  private static final Tolerance OF_STEPS = Tolerance.parse("5% or 1");

  /** One missed step must not leave an alert unknown for long enough to raise a page of its own. */
  private static final int MOST_UNSEEN = 1;

  private final Lookup.Window window;
  private final Folded<Fold> folded;
  private final @Nullable Folded<Fold> onAgents;
  private final boolean isTolerant;
  private final boolean isEvenlySpaced;
  private final Map<Labels, Group> groups = new HashMap<>();

  /** It is null if the window has no labels, and so no other groups. */
  private final @Nullable Group others;

  private final int length;

  /** The steps from before the beginning that are taken to have had no group. */
  private final int excused;

  /** The other steps that are not in the fold. */
  private final int unknown;

  private WindowValue(
      Lookup.Window window,
      Tolerance tolerance,
      Folded<Fold> folded,
      boolean isEvenlySpaced,
      @Nullable Folded<Fold> onAgents) {
    this.onAgents = onAgents;
    this.isEvenlySpaced = isEvenlySpaced;
    this.window = window;
    this.folded = folded;
    this.isTolerant = !tolerance.isNone();
    Fold fold = folded.value();
    this.length =
        folded.steps() + folded.gaps() + folded.lost() + folded.unloaded() + folded.early();
    // A window that has yet to have any step has seen nothing, and must clear no alert.
    this.excused = window.mayBePartial() && folded.early() < length ? folded.early() : 0;
    this.unknown = length - excused - (fold.overflows() ? 0 : folded.steps());
    groups.putAll(fold.groups());
    if (!window.inner().hasLabels()) {
      groups.putIfAbsent(Labels.NONE, fold.others());
    }
    groups.keySet().removeIf(labels -> !window.tests().accepts(labels));
    this.others = window.inner().hasLabels() ? fold.others() : null;
  }

  static Found of(Lookup.Window window, Tolerance tolerance, Folded<Fold> folded) {
    return of(window, tolerance, folded, /* isEvenlySpaced= */ true, /* onAgents= */ null);
  }

  /**
   * Takes what else is known of some windows.
   *
   * @param isEvenlySpaced false if some steps are from before an edit of the interval
   * @param onAgents the steps of {@link Lookup.Window#onAgents}, if it has that
   */
  static Found of(
      Lookup.Window window,
      Tolerance tolerance,
      Folded<Fold> folded,
      boolean isEvenlySpaced,
      @Nullable Folded<Fold> onAgents) {
    return new WindowValue(window, tolerance, folded, isEvenlySpaced, onAgents).found();
  }

  private Found found() {
    Vector certain = vectorOf(this::certainOf, null);
    WindowGaps gaps = gaps();
    return gaps.leaveDoubt() || (onAgents != null && excused > 0)
        ? new Found(
            certain,
            vectorOf(
                group -> hasHalf(group) ? reportedOf(group) : certainOf(group), Group::reported),
            vectorOf(this::toleratedOf, Group::reported),
            vectorOf(this::lastHeardOf, Group::lastHeard),
            gaps)
        : new Found(certain, certain, certain, certain, gaps);
  }

  private @Nullable Sample toleratedOf(Group group) {
    return isTolerated(group)
        ? valueOver(group.reported(), lackedBy(group), group)
        : certainOf(group);
  }

  /**
   * The steps that are unheard are taken to be like the others. But a window that sees nothing now
   * clears no alert, however small a part of it that is.
   */
  private @Nullable Sample lastHeardOf(Group group) {
    if (!isTolerated(group)
        || !group.isAnySeen()
        || folded.unseen() + group.unseen() > MOST_UNSEEN) {
      return certainOf(group);
    }
    return window.function() == Lookup.Function.SUM || window.function() == Lookup.Function.COUNT
        ? valueOver(group.lastHeard().withLike(group.unheard()), lackedBy(group), group)
        : valueOver(group.lastHeard(), lackedBy(group) + group.unheard(), group);
  }

  /**
   * Steps lack what a server counted while it was missing, and agents lack the servers that have
   * left, so a long rate is at least the greater of the two. A ratio of two such rates is then
   * between that of the steps and that of the agents.
   */
  private @Nullable Sample heldToAgents(
      Labels labels, Group group, @Nullable Sample sample, Function<Group, Run> view) {
    Group held = onAgents == null ? null : onAgents.value().groups().get(labels);
    Range rate = held == null ? null : view.apply(held).last();
    if (rate == null || sample == null || sample.range() == null || !hasHalf(group)) {
      return sample;
    } else if (excused > 0) {
      // A young agent divides its rise by the whole length. All sides of the share are scaled
      // alike.
      Range scaled = rate.times(Range.exactly(length)).dividedBy(length - excused);
      return new Sample(sample.range().max(scaled), sample.exists(), sample.passes());
    } else if (lackedBy(group) + group.incomplete() == 0) {
      return sample;
    }
    return new Sample(sample.range().max(rate), sample.exists(), sample.passes());
  }

  /** Takes a view of the agents' steps too, which is null for what is certain. */
  private Vector vectorOf(
      Function<Group, @Nullable Sample> sampleOf, @Nullable Function<Group, Run> view) {
    Map<Labels, Sample> listed = new HashMap<>();
    groups.forEach(
        (labels, group) -> {
          Sample sample = sampleOf.apply(group);
          listed.compute(
              labels,
              (same, none) -> view == null ? sample : heldToAgents(labels, group, sample, view));
        });
    return new Vector(listed, others == null ? null : sampleOf.apply(others));
  }

  private @Nullable Sample certainOf(Group group) {
    int holes = excused == 0 ? 0 : folded.holes();
    Run run = group.certain().withUnknown(unknown + holes);
    if (countsSeries()) {
      // The missing members of an incomplete step may have had no series to divide.
      int surely = Math.max(0, group.undefined() - group.incomplete());
      run = run.then(Run.ofZeros(surely)).withUnknown(group.undefined() - surely);
    }
    return run.valueOf(window.function(), length - excused + holes);
  }

  /** A step of 0 / 0 has no value, but it has a series. */
  private boolean countsSeries() {
    return window.function() == Lookup.Function.COUNT
        || window.function() == Lookup.Function.PRESENT;
  }

  /**
   * An alert that lacks more than it tolerates must not fire only because quiet steps are missing.
   */
  private @Nullable Sample reportedOf(Group group) {
    return isTolerated(group)
        ? valueOver(group.reported(), lackedBy(group), group)
        : valueOver(group.reported().withLike(lackedBy(group)), 0, group);
  }

  /** What is certain is never tolerated away, even if only an unusable step shows it. */
  private @Nullable Sample valueOver(Run usable, int leftOut, Group group) {
    Sample certain = certainOf(group);
    Run all = countsSeries() ? usable.then(Run.ofZeros(group.undefined())) : usable;
    Sample reported = all.valueOf(window.function(), length - excused - leftOut);
    if (reported == null || certain == null) {
      return Sample.presenceOf(certain) == Truth.TRUE ? certain : null;
    }
    boolean isExtreme =
        window.function() == Lookup.Function.MAX || window.function() == Lookup.Function.MIN;
    return isExtreme && certain.range() != null && reported.range() != null
        ? new Sample(Run.within(certain.range(), reported.range()), reported.exists(), Truth.TRUE)
        : reported;
  }

  private int lackedBy(Group group) {
    return unknown + group.unusable();
  }

  private boolean hasHalf(Group group) {
    return folded.early() == excused && 2 * lackedBy(group) <= length - excused;
  }

  /** Steps that were lost or are yet to be loaded may hold anything that was known at the time. */
  private boolean isTolerated(Group group) {
    return isTolerant
        && unknown == folded.gaps()
        && (onAgents == null || onAgents.unloaded() <= MOST_UNSEEN || onAgents.steps() > 0)
        && hasHalf(group)
        && OF_STEPS.allows(lackedBy(group), length);
  }

  private WindowGaps gaps() {
    int missing = unknown - (folded.early() - excused) + most(Group::unusable);
    int incomplete = most(Group::incomplete);
    Doubt doubt = missing + incomplete + folded.holes() > 0 ? Doubt.INCOMPLETE : Doubt.NONE;
    Fold fold = folded.value();
    if (fold.overflows() || (fold.hasCutStep() && !isTolerated(fold.others()))) {
      doubt = Doubt.TOO_MANY_GROUPS;
    } else if (folded.early() > excused) {
      doubt = Doubt.FILLING;
    }
    long stepUs = isEvenlySpaced ? window.stepUs() : window.lengthUs() / Math.max(1, length);
    return new WindowGaps(
        length * stepUs,
        missing * stepUs,
        incomplete * stepUs,
        most(Group::undefined) * stepUs,
        folded.early() * stepUs,
        doubt,
        fold.isInDoubt());
  }

  private int most(ToIntFunction<Group> count) {
    int ofOthers = others == null ? 0 : count.applyAsInt(others);
    return groups.values().stream().mapToInt(count).reduce(ofOthers, Math::max);
  }
}
