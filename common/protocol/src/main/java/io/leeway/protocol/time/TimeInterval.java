package io.leeway.protocol.time;

/** An instant, known only to lie between two Unix times. */
public record TimeInterval(long earliestUs, long latestUs) {
  public long widthUs() {
    return latestUs - earliestUs;
  }

  public boolean overlaps(TimeInterval other) {
    return earliestUs <= other.latestUs && other.earliestUs <= latestUs;
  }

  public TimeInterval intersect(TimeInterval other) {
    return new TimeInterval(
        Math.max(earliestUs, other.earliestUs), Math.min(latestUs, other.latestUs));
  }

  TimeInterval hull(TimeInterval other) {
    return new TimeInterval(
        Math.min(earliestUs, other.earliestUs), Math.max(latestUs, other.latestUs));
  }
}
