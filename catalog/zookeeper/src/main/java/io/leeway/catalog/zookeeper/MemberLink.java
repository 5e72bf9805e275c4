package io.leeway.catalog.zookeeper;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.FourLetterWordMain;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.data.ACL;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a session open with one member, on a thread of its own.
 *
 * <p>ZooKeeper's client sleeps for up to two seconds before it reconnects. Our sessions own
 * nothing, so a broken one is thrown away, and a new one is opened as soon as the member serves
 * again.
 */
final class MemberLink implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemberLink.class);

  /** Generous, as nothing waits for it: a request to a silent member is sent to another. */
  private static final int SESSION_TIMEOUT_MS = 6_000;

  private static final int PROBE_TIMEOUT_MS = 1_000;

  /** Called on various threads. Entries may be announced before their session is. */
  interface Events {
    void onOpened(Session session, long lastIndex);

    /** The member holds a log other than the one that has been read so far. */
    void onHistoryChanged(boolean hasLostWrites);

    void onEntry(Session session, long index);

    void onLost(Session session);
  }

  private final InetSocketAddress member;
  private final String connectString;
  private final ClientSettings settings;
  private final HistoryCheck historyCheck;
  private final Executor loop;
  private final Events events;
  private final Thread thread;
  private volatile boolean closed;
  private boolean shunned;

  /** Completing it ends the last session, which outlasts its certificates until the next opens. */
  private volatile CompletableFuture<Void> lastEnd = new CompletableFuture<>();

  /** Once one of these is dropped, the last session ends even if no handshake can replace it. */
  private List<X509Certificate> lastAuthorities = List.of();

  MemberLink(
      InetSocketAddress member,
      String chroot,
      ClientSettings settings,
      HistoryCheck historyCheck,
      Executor loop,
      Events events) {
    this.member = member;
    this.connectString = Addresses.format(member) + chroot;
    this.settings = settings;
    this.historyCheck = historyCheck;
    this.loop = loop;
    this.events = events;
    this.thread = Threads.daemon("catalog-link-" + connectString, this::run);
  }

  void start() {
    thread.start();
  }

  /** Ends the session, so that the member's history is checked again. Any thread may call. */
  void reopen() {
    lastEnd.complete(null);
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }

  private void run() {
    try {
      Retries retries = new Retries();
      while (!closed) {
        boolean isServing = isServing();
        if (isServing && holdSession()) {
          retries = new Retries();
        } else if (isServing || !settings.authorities().containsAll(lastAuthorities)) {
          lastEnd.complete(null);
        }
        retries.rest();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      lastEnd.complete(null);
    }
  }

  /**
   * Far cheaper than opening a session. A member that forbids this command is assumed to be
   * serving.
   */
  private boolean isServing() {
    try {
      String status =
          FourLetterWordMain.send4LetterWord(
              member.getHostString(),
              member.getPort(),
              "srvr",
              settings.tls() != null,
              PROBE_TIMEOUT_MS,
              settings.tls());
      return !status.contains("not currently serving");
    } catch (SSLHandshakeException e) {
      settings.warnOfHandshake(connectString, e);
      return false;
    } catch (IOException | X509Exception.SSLContextException e) {
      return false;
    }
  }

  /** Returns once the session has broken or must be replaced, and says whether it ever worked. */
  private boolean holdSession() throws InterruptedException {
    CompletableFuture<Void> earlierEnd = lastEnd;
    CompletableFuture<Void> end = new CompletableFuture<>();
    lastEnd = end;
    try {
      Object edition = settings.edition();
      lastAuthorities = settings.authorities();
      InheritingClient client = connect(end);
      Session session = new Session(client, loop);
      try {
        OptionalLong lastIndex = prepare(session, client, end);
        if (lastIndex.isEmpty()) {
          shun("its history is not the one that has been read so far", false);
          return false;
        }
        shunned = false;
        events.onOpened(session, lastIndex.getAsLong());
        LOG.info("Connected to catalog member {}", connectString);
        earlierEnd.complete(null);
        awaitEndOrNewCertificates(end, edition);
        return true;
      } finally {
        end.thenRun(() -> discard(session));
      }
    } catch (KeeperException.ConnectionLossException e) {
      return false;
    } catch (RollbackMark.Found e) {
      shun(e.getMessage(), true);
      return false;
    } catch (IOException | KeeperException e) {
      LOG.warn("Cannot use catalog member {}: {}", connectString, e.getMessage());
      return false;
    } finally {
      earlierEnd.complete(null);
    }
  }

  private void awaitEndOrNewCertificates(CompletableFuture<Void> end, Object edition)
      throws InterruptedException {
    CountDownLatch broken = new CountDownLatch(1);
    end.thenRun(broken::countDown);
    while (edition.equals(settings.edition())) {
      if (broken.await(OpenConnections.REVIEW_MS, TimeUnit.MILLISECONDS)) {
        LOG.info("Lost catalog member {}", connectString);
        return;
      }
    }
  }

  private void discard(Session session) {
    events.onLost(session);
    session.close();
  }

  private void shun(@Nullable String reason, boolean hasLostWrites) {
    if (!shunned) {
      LOG.error("Not using catalog member {}: {}", connectString, reason);
    }
    shunned = true;
    events.onHistoryChanged(hasLostWrites);
  }

  private InheritingClient connect(CompletableFuture<Void> end) throws IOException {
    Watcher onStateChange =
        event -> {
          switch (event.getState()) {
            case Disconnected, Expired, AuthFailed, Closed -> end.complete(null);
            default -> {}
          }
        };
    return new InheritingClient(
        connectString, SESSION_TIMEOUT_MS, onStateChange, settings.forSession());
  }

  /**
   * Returns the index of the member's last entry, or nothing if its history is not the one read so
   * far. The watch is set first, so that no entry is missed. A member handles a session's requests
   * in order, so they are all sent together, which saves round trips after an election.
   */
  private OptionalLong prepare(
      Session session, InheritingClient zooKeeper, CompletableFuture<Void> end)
      throws KeeperException, InterruptedException, IOException {
    Watcher watcher = event -> onLogEvent(session, event);
    CompletableFuture<String> watching = Request.watch(Nodes.LOG, watcher).sendTo(zooKeeper);
    CompletableFuture<String> watchingLater =
        Request.watch(Nodes.LATER_VOLUMES, watcher).sendTo(zooKeeper);
    CompletableFuture<List<ACL>> acl = Request.acl(Nodes.ROOT).sendTo(zooKeeper);
    Watcher onMark = event -> end.complete(null);
    OptionalLong lastIndex;
    try {
      lastIndex = historyCheck.lastIndexIfUnchanged(connectString, zooKeeper, onMark);
    } catch (KeeperException.NoNodeException e) {
      createFixedNodes(zooKeeper);
      lastIndex = historyCheck.lastIndexIfUnchanged(connectString, zooKeeper, onMark);
    }
    // Another link may have made the nodes just after the first request.
    zooKeeper.inherit(
        acl.isCompletedExceptionally() ? zooKeeper.getACL(Nodes.ROOT, null) : Request.await(acl));
    Request.await(watching);
    Request.await(watchingLater);
    return lastIndex;
  }

  private static void createFixedNodes(ZooKeeper zooKeeper)
      throws KeeperException, InterruptedException {
    for (String path : Nodes.FIXED) {
      try {
        List<ACL> acl = zooKeeper.getACL(path.equals(Nodes.ROOT) ? "/" : Nodes.ROOT, null);
        zooKeeper.create(path, new byte[0], acl, CreateMode.PERSISTENT);
      } catch (KeeperException.NodeExistsException e) {
        LOG.debug("{} was created through another link", path);
      }
    }
  }

  private void onLogEvent(Session session, WatchedEvent event) {
    if (event.getType() == Watcher.Event.EventType.NodeCreated) {
      events.onEntry(session, Nodes.indexShownBy(event.getPath()));
    }
  }
}
