package io.leeway.cli.client;

import io.leeway.client.Answer;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.Watch;
import io.leeway.client.WatchListener;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Finds the readers of recorded names that servers' series of those names have stopped. */
final class StoppedReaders implements WatchListener {
  private static final long PATIENCE_S = 10;

  private final Set<String> unanswered = ConcurrentHashMap.newKeySet();
  private final Set<String> stopped = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Set<String>> found = new CompletableFuture<>();

  private StoppedReaders(Set<String> readers) {
    unanswered.addAll(readers);
  }

  /** Takes at least one id. One that gets no answer in time counts as running. */
  static Set<String> among(Set<String> readers, LeewayClient client) {
    StoppedReaders listener = new StoppedReaders(readers);
    Watch watch = client.watch(readers, listener);
    try {
      return Set.copyOf(
          listener.found.completeOnTimeout(listener.stopped, PATIENCE_S, TimeUnit.SECONDS).join());
    } finally {
      watch.close();
    }
  }

  @Override
  public void onAnswer(Answer answer) {
    if ("ambiguous_series".equals(answer.reason()) && answer.members() == 0) {
      stopped.add(answer.query());
    }
    if (!"no_current_answer".equals(answer.reason())
        && unanswered.remove(answer.query())
        && unanswered.isEmpty()) {
      found.complete(stopped);
    }
  }

  @Override
  public void onDenied(LeewayException refusal) {
    found.complete(stopped);
  }
}
