package io.leeway.model.formula;

import java.time.Duration;
import java.util.Comparator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How much of a window over answers was not seen in full. Each time is that of the group which has
 * most of it.
 *
 * @param missingUs the time of the steps that have no usable value
 * @param incompleteUs the time of those that were usable, but lacked some members or earlier steps
 * @param undefinedUs the time of those that were 0 / 0, and are left out
 * @param earlyUs the time before the steps began
 * @param doubt why the window's value is not certain
 * @param hasStepsInDoubt whether a step may have lacked an input that had never been read. Clients
 *     are shown that, but no decision goes by it
 */
public record WindowGaps(
    long lengthUs,
    long missingUs,
    long incompleteUs,
    long undefinedUs,
    long earlyUs,
    Doubt doubt,
    boolean hasStepsInDoubt) {
  public static final WindowGaps NONE = new WindowGaps(0, 0, 0, 0, 0, Doubt.NONE, false);

  private static final Comparator<WindowGaps> BY_GRAVITY =
      Comparator.comparing(WindowGaps::doubt)
          .thenComparingLong(WindowGaps::missingUs)
          .thenComparingLong(WindowGaps::incompleteUs)
          .thenComparingLong(WindowGaps::earlyUs)
          .thenComparingLong(WindowGaps::undefinedUs)
          .thenComparingLong(WindowGaps::lengthUs);

  /** The reasons for doubt, the gravest last. */
  public enum Doubt {
    NONE,
    INCOMPLETE,
    FILLING,
    TOO_MANY_GROUPS
  }

  public WindowGaps orWorse(WindowGaps other) {
    WindowGaps worse = !other.equals(NONE) && BY_GRAVITY.compare(other, this) > 0 ? other : this;
    return hasStepsInDoubt == other.hasStepsInDoubt ? worse : worse.with(worse.doubt, true);
  }

  public boolean leaveDoubt() {
    return doubt != Doubt.NONE;
  }

  /** Says in words what the window lacks. It is empty if that is nothing. */
  public String describe() {
    return describe(lengthUs, missingUs, incompleteUs, undefinedUs, earlyUs);
  }

  /** Does the same for the times that a client was told. */
  public static String describe(
      long lengthUs, long missingUs, long incompleteUs, long undefinedUs, long earlyUs) {
    String lacks =
        Stream.of(
                part(missingUs, "missing"),
                part(incompleteUs, "without some servers"),
                part(undefinedUs, "undefined"),
                part(earlyUs, "before its first step"))
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining(", "));
    return lacks.isEmpty() ? "" : "of a window of %s: %s".formatted(spell(lengthUs), lacks);
  }

  private static String part(long timeUs, String what) {
    return timeUs == 0 ? "" : spell(timeUs) + " " + what;
  }

  private static String spell(long timeUs) {
    Duration time = Duration.ofMillis(timeUs / 1_000);
    return "%dd %dh %dm %ds"
        .formatted(time.toDays(), time.toHoursPart(), time.toMinutesPart(), time.toSecondsPart())
        .replaceAll("\\b0[dhms]| ", "");
  }

  /** Returns the same times, for a value that is certain in spite of them. */
  public WindowGaps withoutDoubt() {
    return with(Doubt.NONE, hasStepsInDoubt);
  }

  private WindowGaps with(Doubt other, boolean areStepsInDoubt) {
    return new WindowGaps(
        lengthUs, missingUs, incompleteUs, undefinedUs, earlyUs, other, areStepsInDoubt);
  }
}
