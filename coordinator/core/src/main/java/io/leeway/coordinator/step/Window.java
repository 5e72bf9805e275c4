package io.leeway.coordinator.step;

/**
 * The steps that an answer reads. At the instant T they are those whose times are from {@code T -
 * offsetUs - lengthUs} until before {@code T - offsetUs}. So each is of an earlier beat than T, and
 * no answer has to wait for one.
 */
public record Window<F>(StepKey key, long lengthUs, long offsetUs, Folder<F> folder) {
  /** The numbers of some steps, from one until before another. */
  public record Span(long from, long until) {}

  public Span spanAt(long instantUs) {
    long endUs = instantUs - offsetUs;
    return new Span(key.firstFrom(endUs - lengthUs), key.firstFrom(endUs));
  }

  /** Returns the first instant after this one at which it has other steps. */
  public long nextChangeUs(long instantUs) {
    Span span = spanAt(instantUs);
    return Math.min(span.from * key.stepUs() + lengthUs, span.until * key.stepUs()) + offsetUs + 1;
  }
}
