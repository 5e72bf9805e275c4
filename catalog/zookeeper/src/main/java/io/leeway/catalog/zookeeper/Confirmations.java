package io.leeway.catalog.zookeeper;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The writes that prove a view of the log current. Every answer waits for one, so each is sent
 * through every member at once, and the first reply counts. A lost packet or a member that is cut
 * off then costs only the difference between two paths. A new token does not wait for the reply to
 * an earlier one.
 *
 * <p>All state belongs to the log's thread.
 */
final class Confirmations {
  /** A member with this many unanswered requests is sent no confirmation until it replies. */
  private static final int MAX_UNANSWERED = 256;

  /** If the reader is this many proofs behind, a new proof replaces the newest. */
  private static final int MAX_PROOFS = 64;

  private static final long NO_TOKEN = Long.MIN_VALUE;

  /** The token is confirmed once the entries up to the index have been delivered. */
  private record Proof(long token, long index) {}

  private final Runnable onProof;

  /** The last token that was sent through each open session. */
  private final Map<Session, Long> sentTokens = new HashMap<>();

  private final Deque<Proof> proofs = new ArrayDeque<>();
  private long wantedToken = NO_TOKEN;
  private long provedToken = NO_TOKEN;

  Confirmations(Runnable onProof) {
    this.onProof = onProof;
  }

  void add(Session session) {
    sentTokens.put(session, NO_TOKEN);
    maybeSend(session);
  }

  void remove(Session session) {
    sentTokens.remove(session);
  }

  void request(long token) {
    wantedToken = Math.max(wantedToken, token);
    sentTokens.keySet().forEach(this::maybeSend);
  }

  /** The greatest token that is newly confirmed, now that the reader has come this far. */
  OptionalLong takeConfirmed(long deliveredIndex) {
    OptionalLong token = OptionalLong.empty();
    while (!proofs.isEmpty() && proofs.getFirst().index() <= deliveredIndex) {
      token = OptionalLong.of(proofs.removeFirst().token());
    }
    return token;
  }

  private void maybeSend(Session session) {
    long token = wantedToken;
    boolean needed = token > provedToken && token > sentTokens.getOrDefault(session, token);
    if (!needed || session.unanswered() >= MAX_UNANSWERED) {
      return;
    }
    sentTokens.put(session, token);
    session
        .confirm()
        .thenAccept(
            lastIndex -> {
              onReply(token, lastIndex);
              maybeSend(session);
            });
  }

  private void onReply(long token, long index) {
    if (token <= provedToken) {
      return;
    }
    provedToken = token;
    if (proofs.size() == MAX_PROOFS) {
      proofs.removeLast();
    }
    proofs.addLast(new Proof(token, index));
    onProof.run();
  }
}
