package io.leeway.protocol.time;

/** An instant, known only to lie between two Unix times. */
public record Bracket(long earliestUs, long latestUs) {
  public long widthUs() {
    return latestUs - earliestUs;
  }

  public boolean overlaps(Bracket other) {
    return earliestUs <= other.latestUs && other.earliestUs <= latestUs;
  }

  Bracket intersect(Bracket other) {
    return new Bracket(Math.max(earliestUs, other.earliestUs), Math.min(latestUs, other.latestUs));
  }

  Bracket hull(Bracket other) {
    return new Bracket(Math.min(earliestUs, other.earliestUs), Math.max(latestUs, other.latestUs));
  }
}
