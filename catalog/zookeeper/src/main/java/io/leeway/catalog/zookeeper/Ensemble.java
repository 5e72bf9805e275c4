package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
 * timeout before it tried another. So there is a session with every member. A request goes to the
 * nearest that is not overdue with an earlier one, and if it takes much longer than writes through
 * that member do, to the next as well. Every request must therefore be safe to repeat.
 *
 * <p>Over long links that wait would outlast a beat's deadline, which the newest entries must meet.
 * So such an entry is soon asked of every member that has it.
 *
 * <p>A backlog of entries or a snapshot may take any time to cross a slow link, and copies would
 * only slow it. So such a transfer goes to another member only if those that have it fall silent.
 * No read of the log is given up while it is on its way, since the next would queue behind its
 * reply.
 *
 * <p>All state belongs to the log's thread, on which replies complete too.
 */
final class Ensemble {
  /** A member counts as much nearer than another if it saves at least this much. */
  private static final long MUCH_NEARER_US = 20_000;

  /** A reader that is further behind is catching up, and copies of entries would only slow it. */
  private static final int NEWEST_ENTRIES = 16;

  /** Keeps a request from being sent long after its caller has given up on it. */
  private static final long GIVE_UP_US = CatalogTimes.giveUpUs(Timetable.LONGEST_ROUND_TRIP_US);

  /** So many parts of a snapshot may be on their way through one member. Confirms wait for them. */
  static final int PARTS_AT_ONCE = 4;

  private enum Kind {
    PLAIN,
    TRANSFER,
    PART
  }

  private final ScheduledExecutorService loop;

  private final List<Session> sessions = new ArrayList<>();

  /** Each caller limits its own share of these. */
  private final Set<Call<?>> calls = new LinkedHashSet<>();

  /** Has each session once for every part that it owes. */
  private final List<Session> carrying = new ArrayList<>();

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

  /** A member has announced an entry. It may be nearer than those that are being asked for it. */
  void onEntry(Session session, long index) {
    session.sawEntry(index);
    List.copyOf(calls).forEach(call -> call.askIfMuchNearer(session));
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
    return start(new Call<>(index, request, Kind.PLAIN));
  }

  /** Like {@link #callMemberWith}, for a part of a backlog or of a snapshot. */
  <T> CompletableFuture<T> transfer(long index, Request<T> request) {
    return start(new Call<>(index, request, Kind.TRANSFER));
  }

  /**
   * Like {@link #transfer}, for one of many parts. Each waits for a member that has room, so all
   * members share the work: loss limits each connection, and not the link.
   */
  <T> CompletableFuture<T> transferPart(long index, Request<T> request) {
    return start(new Call<>(index, request, Kind.PART));
  }

  private <T> CompletableFuture<T> start(Call<T> call) {
    loop.execute(call::start);
    return call.result;
  }

  private void onRoomAt(Session session) {
    carrying.remove(session);
    calls.stream()
        .filter(call -> call.isPart && call.owing.isEmpty() && call.mayAsk(session))
        .findFirst()
        .ifPresent(call -> call.ask(session));
  }

  private static boolean isSending(Session session, long nowUs) {
    return session.silentUs(nowUs) < session.hedgeUs() + CatalogTimes.LARGE_REPLY_US;
  }

  private static boolean isConnectionTrouble(Throwable failure) {
    return failure instanceof KeeperException.ConnectionLossException
        || failure instanceof KeeperException.SessionExpiredException
        || failure instanceof KeeperException.SessionMovedException;
  }

  private final class Call<T> {
    private final long neededIndex;
    private final Request<T> request;
    private final boolean isTransfer;
    private final boolean isPart;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Set<Session> asked = new HashSet<>();
    private Future<?> hedge = CompletableFuture.completedFuture(null);
    private Future<?> deadline = CompletableFuture.completedFuture(null);
    private boolean isUrgent;

    /** Those that were asked, and have neither replied nor been lost. */
    private final Set<Session> owing = new HashSet<>();

    Call(long neededIndex, Request<T> request, Kind kind) {
      this.isTransfer = kind != Kind.PLAIN;
      this.isPart = kind == Kind.PART;
      this.neededIndex = neededIndex;
      this.request = request;
    }

    void start() {
      calls.add(this);
      deadline = loop.schedule(this::giveUp, GIVE_UP_US, MICROSECONDS);
      askNext();
    }

    void askNext() {
      long nowUs = Clock.SYSTEM.monotonicUs();
      if (isTransfer && owing.stream().anyMatch(session -> isSending(session, nowUs))) {
        sessions.forEach(this::askIfMuchNearer);
        hedgeAfter(CatalogTimes.hedgeUs(0));
        return;
      }
      sessions.stream()
          .filter(this::mayAsk)
          .min(
              Comparator.comparing((Session session) -> session.isOverdue(nowUs))
                  .thenComparingLong(Session::roundTripUs))
          .ifPresentOrElse(this::ask, () -> hedgeAfter(CatalogTimes.hedgeUs(0)));
    }

    void askIfMuchNearer(Session session) {
      long toBeatUs = session.roundTripUs() + MUCH_NEARER_US;
      boolean muchNearer = asked.stream().allMatch(other -> other.roundTripUs() > toBeatUs);
      if (neededIndex > 0 && muchNearer && mayAsk(session)) {
        ask(session);
      }
    }

    private boolean mayAsk(Session session) {
      return sessions.contains(session)
          && session.lastIndex() >= neededIndex
          && !asked.contains(session)
          && (!isPart || Collections.frequency(carrying, session) < PARTS_AT_ONCE);
    }

    private void ask(Session session) {
      asked.add(session);
      owing.add(session);
      if (isPart) {
        carrying.add(session);
      }
      isUrgent |=
          !isTransfer
              && neededIndex > 0
              && neededIndex > lastIndex() - NEWEST_ENTRIES
              && session.isFarFromQuorum();
      hedgeAfter(session.hedgeUs());
      session
          .send(request)
          .whenComplete(
              (value, failure) -> {
                onReply(session, value, failure);
                if (isPart) {
                  onRoomAt(session);
                }
              });
    }

    private void hedgeAfter(long waitUs) {
      hedge.cancel(false);
      hedge =
          loop.schedule(
              this::askNext, isUrgent ? CatalogTimes.URGENT_HEDGE_US : waitUs, MICROSECONDS);
    }

    private void onReply(Session session, T value, @Nullable Throwable failure) {
      owing.remove(session);
      if (result.isDone()) {
        return;
      }
      if (failure != null && isConnectionTrouble(failure)) {
        askNext();
      } else if (failure == null) {
        end();
        result.complete(value);
      } else {
        end();
        result.completeExceptionally(failure);
      }
    }

    private void giveUp() {
      if ((isTransfer || neededIndex > 0)
          && (!owing.isEmpty() || (isPart && !carrying.isEmpty()))) {
        deadline = loop.schedule(this::giveUp, GIVE_UP_US, MICROSECONDS);
        return;
      }
      end();
      result.completeExceptionally(new KeeperException.OperationTimeoutException());
    }

    /**
     * Must not depend on the result, since a thread that awaits a future may run its dependents.
     */
    private void end() {
      calls.remove(this);
      hedge.cancel(false);
      deadline.cancel(false);
    }
  }
}
