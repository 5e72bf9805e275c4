package io.leeway.server.http.watch;

import io.leeway.protocol.time.Clock;

final class ManualClock implements Clock {
  long monotonicUs;
  long wallUs;

  void advance(long us) {
    monotonicUs += us;
    wallUs += us;
  }

  @Override
  public long monotonicUs() {
    return monotonicUs;
  }

  @Override
  public long wallUs() {
    return wallUs;
  }
}
