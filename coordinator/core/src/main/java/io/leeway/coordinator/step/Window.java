package io.leeway.coordinator.step;

import java.util.List;

/**
 * The steps that an answer reads. At the instant T they are those whose times are from {@code T -
 * offsetUs - lengthUs} until before {@code T - offsetUs}. So each is of an earlier beat than T, and
 * no answer has to wait for one.
 *
 * @param partners have the same spacing. A step is left out unless they all have one like it, and
 *     then counts as theirs does, so that the sides of a ratio are over the same instants
 * @param fromUs it has only the steps from this time until before {@code untilUs}
 */
public record Window<F>(
    StepKey key,
    long lengthUs,
    long offsetUs,
    Folder<F> folder,
    List<StepKey> partners,
    long fromUs,
    long untilUs) {

  /** Makes one of all a key's steps. */
  public Window(StepKey key, long lengthUs, long offsetUs, Folder<F> folder) {
    this(key, lengthUs, offsetUs, folder, List.of(), Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** The numbers of some steps, from one until before another. */
  public record Span(long from, long until) {}

  public Span spanAt(long instantUs) {
    long endUs = instantUs - offsetUs;
    return new Span(firstFrom(endUs - lengthUs), firstFrom(endUs));
  }

  /** Returns the first instant after this one at which it may have other steps. */
  public long nextChangeUs(long instantUs) {
    long endUs = instantUs - offsetUs;
    long fromStepUs = key.firstFrom(endUs - lengthUs) * key.stepUs();
    return Math.min(fromStepUs + lengthUs, key.firstFrom(endUs) * key.stepUs()) + offsetUs + 1;
  }

  private long firstFrom(long timeUs) {
    return key.firstFrom(Math.max(fromUs, Math.min(untilUs, timeUs)));
  }
}
