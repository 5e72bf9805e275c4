package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;

/**
 * Gets each request answered by whichever member can.
 *
 * <p>A paused member closes no socket, and ZooKeeper's client would wait for most of a session
 * timeout before it tried another. So there is a session with every member, a request that is slow
 * or lost goes to the next one as well, and the member that answers is asked first from then on.
 * Every request must therefore be safe to repeat.
 *
 * <p>All state belongs to the log's thread, on which replies complete too.
 */
final class Ensemble {
  /** Far above a healthy quorum write, so that duplicates are rare. */
  private static final long HEDGE_MS = 100;

  /** Keeps a request from being sent long after its caller has given up on it. */
  private static final long GIVE_UP_MS = 3_000;

  private final ScheduledExecutorService loop;

  /** The most recent to have answered comes first. */
  private final List<Session> sessions = new ArrayList<>();

  /** Each caller limits its own share of these. */
  private final Set<Call<?>> calls = new LinkedHashSet<>();

  Ensemble(ScheduledExecutorService loop) {
    this.loop = loop;
  }

  void add(Session session) {
    sessions.add(session);
    List.copyOf(calls).forEach(Call::askNext);
  }

  void remove(Session session) {
    sessions.remove(session);
  }

  /** The greatest index that a connected member is known to have. */
  long lastIndex() {
    return sessions.stream().mapToLong(Session::lastIndex).max().orElse(0);
  }

  /** May be called on any thread. Fails with a {@link KeeperException}. */
  <T> CompletableFuture<T> call(Request<T> request) {
    return callMemberWith(0, request);
  }

  /** Like {@link #call}, but passes over members that have not reached the given entry yet. */
  <T> CompletableFuture<T> callMemberWith(long index, Request<T> request) {
    Call<T> call = new Call<>(index, request);
    loop.execute(call::start);
    return call.result;
  }

  private static boolean isConnectionTrouble(Throwable failure) {
    return failure instanceof KeeperException.ConnectionLossException
        || failure instanceof KeeperException.SessionExpiredException
        || failure instanceof KeeperException.SessionMovedException;
  }

  private final class Call<T> {
    private final long neededIndex;
    private final Request<T> request;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Set<Session> asked = new HashSet<>();

    Call(long neededIndex, Request<T> request) {
      this.neededIndex = neededIndex;
      this.request = request;
    }

    void start() {
      calls.add(this);
      Future<?> hedge =
          loop.scheduleWithFixedDelay(this::askNext, HEDGE_MS, HEDGE_MS, MILLISECONDS);
      Future<?> deadline = loop.schedule(this::giveUp, GIVE_UP_MS, MILLISECONDS);
      result.whenComplete(
          (value, failure) -> {
            calls.remove(this);
            hedge.cancel(false);
            deadline.cancel(false);
          });
      askNext();
    }

    void askNext() {
      for (Session session : sessions) {
        if (session.lastIndex() >= neededIndex && asked.add(session)) {
          CompletableFuture<T> reply = new CompletableFuture<>();
          reply.whenCompleteAsync((value, failure) -> onReply(session, value, failure), loop);
          request.send(session.zooKeeper(), reply);
          return;
        }
      }
    }

    private void onReply(Session session, T value, @Nullable Throwable failure) {
      if (result.isDone()) {
        return;
      }
      if (failure != null && isConnectionTrouble(failure)) {
        askNext();
        return;
      }
      if (sessions.remove(session)) {
        sessions.add(0, session);
      }
      if (failure == null) {
        result.complete(value);
      } else {
        result.completeExceptionally(failure);
      }
    }

    private void giveUp() {
      result.completeExceptionally(new KeeperException.OperationTimeoutException());
    }
  }
}
