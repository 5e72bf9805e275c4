package io.leeway.catalog.zookeeper;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the bundled catalog: a ZooKeeper server inside this process, which catches up
 * before it votes whatever has happened to its disk, and stops if that disk fails.
 */
public final class CatalogMember implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogMember.class);

  private static final int RELEASE_CHECKS = 100;
  private static final long RELEASE_CHECK_MS = 20;

  /** A server that has hung never stops, and must not keep its process from exiting. */
  private static final long STOP_MS = 20_000;

  private final MemberConfig config;
  private final MemberStatusServer statusServer;
  private final Closeable folderLock;
  private final MemberDisk disk;
  private final GuardedPeer peer;
  private final Thread thread;

  /** Completes when the member is to stop, with what went wrong if it was not asked to. */
  private final CompletableFuture<Optional<String>> end = new CompletableFuture<>();

  private CatalogMember(
      MemberConfig config, MemberStatusServer statusServer, MemberDistances distances)
      throws IOException {
    this.config = config;
    this.statusServer = statusServer;
    this.folderLock = FolderLock.take(config.dataDir());
    try {
      this.disk = new MemberDisk(config.dataDir(), this::onDiskFailure);
      this.peer = load(distances);
    } catch (IOException | RuntimeException e) {
      folderLock.close();
      throw e;
    }
    this.thread = Threads.daemon("catalog-member-" + config.id(), this::run);
  }

  /** Starts a member, and returns without waiting for the others. */
  public static CatalogMember start(MemberConfig config) throws IOException {
    return start(config, new MemberDistances(config.members().size()));
  }

  static CatalogMember start(MemberConfig config, MemberDistances distances) throws IOException {
    PeerSettings.applyToProcess();
    if (config.credentials() != null) {
      MemberTls.applyToProcess(config.credentials());
    }
    // The port comes first, so that a member started twice fails before it touches the folder.
    MemberStatusServer statusServer =
        new MemberStatusServer(
            config.id(), config.statusAddress(config.id()), MemberTls.amongMembers(config));
    try {
      CatalogMember member = new CatalogMember(config, statusServer, distances);
      statusServer.serve(member.peer::status);
      member.thread.start();
      member.end.thenRun(member.thread::interrupt);
      return member;
    } catch (IOException | RuntimeException e) {
      statusServer.close();
      throw e;
    }
  }

  /** Waits until the member is up to date or is stopping, and returns whether it is up to date. */
  public boolean awaitCaughtUp() throws InterruptedException {
    CountDownLatch either = new CountDownLatch(1);
    CompletableFuture.anyOf(peer.caughtUp(), end).thenRun(either::countDown);
    either.await();
    return peer.caughtUp().isDone();
  }

  /**
   * Waits until the member has been closed.
   *
   * @throws IOException if it stopped by itself, saying why
   */
  public void awaitStop() throws IOException, InterruptedException {
    CountDownLatch ended = new CountDownLatch(1);
    end.thenRun(ended::countDown);
    ended.await();
    thread.join(STOP_MS);
    Optional<String> failure = end.join();
    if (failure.isPresent()) {
      throw new IOException(failure.get());
    }
  }

  /** Returns once the ports and the folder are free, unless the server has hung. */
  @Override
  public void close() {
    end.complete(Optional.empty());
    try {
      thread.join(STOP_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private GuardedPeer load(MemberDistances distances) throws IOException {
    try {
      return new GuardedPeer(config, disk, distances, this::fail);
    } catch (IOException | RuntimeException e) {
      throw new IOException(
          "cannot use %s (%s). ".formatted(config.dataDir(), e.getMessage())
              + "If its disk is full, make room. If it is damaged: "
              + adviceOnDamage(),
          e);
    }
  }

  private void run() {
    try (statusServer) {
      peer.awaitEvidence();
      peer.setUncaughtExceptionHandler((server, e) -> LOG.error("{} failed", server.getName(), e));
      PeerSettings.start(peer, config, end);
      runUntilEnd("catalog-placement-", peer::watchPlacement);
      runUntilEnd("catalog-watchdog-", peer::watchProgress);
      runUntilEnd("catalog-rollback-", new RollbackWatch(config, peer)::watch);
      peer.join();
      fail("its ZooKeeper server ended. Start it again.");
    } catch (IOException | RuntimeException e) {
      fail(e + ". Check that its four ports are free, and start it again.");
    } catch (InterruptedException e) {
      LOG.debug("Catalog member {} is stopping", config.id());
    }
    shutDown();
  }

  private void runUntilEnd(String name, Runnable watch) {
    Thread watcher = Threads.daemon(name + config.id(), watch);
    watcher.start();
    end.thenRun(watcher::interrupt);
  }

  private void shutDown() {
    // The request to stop may have come while this thread was not waiting.
    Thread.interrupted();
    try (folderLock) {
      peer.shutdown();
      peer.join();
      disk.close();
      awaitPortsReleased();
    } catch (IOException | InterruptedException e) {
      LOG.debug("Catalog member {} did not stop cleanly", config.id(), e);
    }
  }

  /** ZooKeeper's listeners close on threads of their own, after its shutdown has returned. */
  private void awaitPortsReleased() throws InterruptedException {
    int id = config.id();
    List<InetSocketAddress> ports =
        List.of(
            config.clientAddress(id), config.replicationAddress(id), config.electionAddress(id));
    for (int left = RELEASE_CHECKS;
        left > 0 && !ports.stream().allMatch(CatalogMember::isFree);
        left--) {
      Thread.sleep(RELEASE_CHECK_MS);
    }
  }

  private static boolean isFree(InetSocketAddress port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(port);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private String adviceOnDamage() {
    return config.members().size() == 1
        ? "keep a copy of the folder, and restore the catalog from a backup."
        : "keep a copy of the folder, check that the other members are well, and empty it: this"
            + " member will copy from them.";
  }

  private void onDiskFailure(IOException cause) {
    if (cause instanceof ShortHistoryException) {
      fail(cause.getMessage() + ". Start it again, and it will catch up.");
      return;
    }
    if (cause instanceof DamagedFolderException) {
      fail(
          "%s is damaged (%s): %s"
              .formatted(config.dataDir(), cause.getMessage(), adviceOnDamage()));
      return;
    }
    fail(
        "it cannot write to %s (%s). Make room or replace the disk, and start it again."
            .formatted(config.dataDir(), cause.getMessage()));
  }

  private void fail(String reason) {
    String message = "catalog member " + config.id() + " has stopped: " + reason;
    if (end.complete(Optional.of(message))) {
      LOG.error(message);
    }
  }
}
