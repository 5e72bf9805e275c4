package io.leeway.protocol.time;

/** A budget that refills at a steady rate, up to a limit. It starts full. */
public final class TokenBucket {
  private final double capacity;
  private final double tokensPerUs;
  private double tokens;
  private long filledAtUs;

  public TokenBucket(double capacity, double tokensPerSecond, long nowUs) {
    this.capacity = capacity;
    this.tokensPerUs = tokensPerSecond / 1e6;
    this.tokens = capacity;
    this.filledAtUs = nowUs;
  }

  public boolean tryTake(long nowUs) {
    return tryTake(1, nowUs);
  }

  public boolean tryTake(int count, long nowUs) {
    refill(nowUs);
    if (tokens < count) {
      return false;
    }
    tokens -= count;
    return true;
  }

  /** Takes what has already been spent, which may leave the bucket in debt. */
  public void take(long count, long nowUs) {
    refill(nowUs);
    tokens -= (double) count;
  }

  private void refill(long nowUs) {
    tokens = Math.min(capacity, tokens + (nowUs - filledAtUs) * tokensPerUs);
    filledAtUs = nowUs;
  }
}
