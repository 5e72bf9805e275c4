package io.leeway.network;

import java.util.concurrent.atomic.AtomicLong;

final class Counts implements TrafficCounter {
  final AtomicLong bytesSent = new AtomicLong();
  final AtomicLong messagesReceived = new AtomicLong();
  final AtomicLong bytesReceived = new AtomicLong();

  @Override
  public void sent(int bytes) {
    bytesSent.addAndGet(bytes);
  }

  @Override
  public void received(int bytes, int reports) {
    messagesReceived.incrementAndGet();
    bytesReceived.addAndGet(bytes);
  }
}
