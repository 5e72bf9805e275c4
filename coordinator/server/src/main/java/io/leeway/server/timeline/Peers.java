package io.leeway.server.timeline;

import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;

/** The other coordinators' timelines. Any thread may call, and no call waits. */
public interface Peers {
  SortedSet<String> ids();

  /** Completes with what the other's {@link Timeline#serve} gives, and fails if that is late. */
  CompletableFuture<byte[]> ask(String id, byte[] request);
}
