package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Tally;
import org.jspecify.annotations.Nullable;

/** What one digest claims, as its session has read it. Only {@link RelaySession} makes one. */
public final class Claims {
  private final RelaySession session;
  private final Digest digest;
  private final @Nullable Tally[] bySubject;

  Claims(RelaySession session, Digest digest, @Nullable Tally[] bySubject) {
    this.session = session;
    this.digest = digest;
    this.bySubject = bySubject;
  }

  public RelaySession session() {
    return session;
  }

  public Digest digest() {
    return digest;
  }

  /** Returns the tally of each subject that the digest covers, by its number. */
  @Nullable Tally[] bySubject() {
    return bySubject;
  }
}
