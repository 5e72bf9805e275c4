package io.leeway.coordinator.zone;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.RelaySession;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies a digest on any thread, and keeps the outcome until the digest's turn has come. */
final class EarlyRead implements Runnable {
  private final RelaySession session;

  private final Supplier<Claims> applying;
  private @Nullable Claims claims;
  private @Nullable RuntimeException failure;

  EarlyRead(RelaySession session, Supplier<Claims> applying) {
    this.session = session;

    this.applying = applying;
  }

  RelaySession session() {
    return session;
  }

  @Override
  public void run() {
    try {
      claims = applying.get();
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  /** Returns what applying the digest returned, or throws what that threw. */
  Claims outcome() {
    if (failure != null) {
      throw failure;
    }
    return requireNonNull(claims);
  }
}
