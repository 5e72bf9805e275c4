package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.zookeeper.Nodes.Volume;
import io.leeway.catalog.zookeeper.Snapshots.Snapshot;
import io.leeway.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.client.ConnectStringParser;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's log in a ZooKeeper ensemble, bundled or the user's own.
 *
 * <p>An entry is a sequential node, so that concurrent writers neither collide nor leave gaps. A
 * confirm is a write and then a read, which counts at least the entries that were committed before
 * the write. The write goes through the quorum, so that holds whichever member or session brought
 * them, and the view is current once that many entries have been delivered.
 *
 * <p>Any thread may call, and none is blocked. The work is done on the log's own thread.
 */
public final class ZooKeeperLog implements CatalogLog, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperLog.class);

  /** Further appends are dropped, like any that are lost on the way. */
  private static final int MAX_APPENDS_IN_FLIGHT = 64;

  /** How long a coordinator has to reach a history that another has read, and to check its own. */
  private static final int LATER_HISTORY_GRACE_S = 3;

  private static final String NOT_THE_SAME =
      "the catalog is not the one that this coordinator has been reading: it was erased or rolled"
          + " back, or the members given are not one ensemble. Start this coordinator again.";

  private final ScheduledExecutorService loop = Threads.loop("catalog-log");
  private final ExecutorService snapshotThread = Threads.loop("catalog-snapshots");
  private final Ensemble ensemble = new Ensemble(loop);
  private final HistoryCheck historyCheck;
  private final ReadingFile readingFile;
  private final Executor listenerThread;
  private final List<MemberLink> links = new ArrayList<>();
  private final List<MemberCheck> checks = new ArrayList<>();

  private final Semaphore appendPermits = new Semaphore(MAX_APPENDS_IN_FLIGHT);

  private final AtomicReference<@Nullable Supplier<Snapshot>> offeredSnapshot =
      new AtomicReference<>();

  private final CompletableFuture<String> abandoned = new CompletableFuture<>();

  private volatile @Nullable Clearance clearance;

  /** The length of an entry that the catalog has refused and would refuse again, or null. */
  private volatile @Nullable Integer refusedLength;

  // The rest belongs to the log's thread.
  private final Confirmations confirmations = new Confirmations(this::maybeCurrent);
  private @Nullable LogReader reader;
  private boolean isTryingAnEntry;

  /**
   * Prepares a log. Nothing is contacted until {@link #start}.
   *
   * @param connectString the members as {@code host:port,host:port}, optionally followed by the
   *     path of an existing node under which to keep everything
   * @param credentials a coordinator's, for TLS, or null for none
   * @param stateDir where to remember how far the log has been read, or null for nowhere
   * @param listenerThread runs the listener's calls, one at a time and in order
   */
  public ZooKeeperLog(
      String connectString,
      @Nullable Credentials credentials,
      @Nullable Path stateDir,
      Executor listenerThread) {
    ClientSettings settings = new ClientSettings(credentials);
    ConnectStringParser parsed = new ConnectStringParser(connectString);
    if (parsed.getServerAddresses().isEmpty()) {
      throw new IllegalArgumentException("give the catalog's members as host:port,host:port,...");
    }
    String chroot = Objects.requireNonNullElse(parsed.getChrootPath(), "");
    this.listenerThread = listenerThread;
    this.readingFile = new ReadingFile(stateDir);
    this.historyCheck = new HistoryCheck(parsed.getServerAddresses(), readingFile);
    for (InetSocketAddress member : parsed.getServerAddresses()) {
      MemberCheck check = new MemberCheck(member, settings.tls());
      checks.add(check);
      links.add(
          new MemberLink(member, chroot, settings, historyCheck, loop, new LinkEvents(check)));
    }
  }

  /**
   * Has the log confirm nothing until the result allows that. Call it before {@link #start}.
   *
   * @param waiver the file by which the operator ends the wait
   */
  public Clearance requireClearance(Path waiver) {
    Clearance required =
        new Clearance(
            ensemble,
            historyCheck,
            waiver,
            () -> {
              // A file that was left, or came late, would end a wait for which it was not meant.
              readingFile.keepDeleting(waiver);
              loop.execute(this::maybeCurrent);
            });
    clearance = required;
    return required;
  }

  /** Starts to deliver the log from its beginning, as soon as a member can be reached. */
  public void start(Listener listener) {
    LogReader started =
        new LogReader(
            ensemble,
            historyCheck,
            loop,
            snapshotThread,
            listenerThread,
            listener,
            this::maybeCurrent);
    loop.execute(() -> reader = started);
    links.forEach(MemberLink::start);
  }

  /**
   * Completes, with the reason, if the log has closed itself because the catalog lost what had been
   * read from it. Whatever was built on that must be thrown away. A lost quorum does not cause it.
   */
  public CompletableFuture<String> abandoned() {
    return abandoned;
  }

  /** Returns how far the log has been read, for somebody else to keep, or nothing if not at all. */
  @Override
  public String position() {
    Position position = historyCheck.position();
    return position.reading().index() == 0 ? "" : position.text();
  }

  @Override
  public @Nullable String whyUnconfirmed() {
    if (refusedLength != null) {
      return "the catalog's ZooKeeper refuses new nodes: check its quota and its ACLs";
    }
    Clearance required = clearance;
    return required == null ? null : required.problem();
  }

  @Override
  public void whenRemembered(Runnable done) {
    readingFile.saveNow().whenComplete((saved, failure) -> listenerThread.execute(done));
  }

  @Override
  public void onCopied(String position) {
    historyCheck.onCopied(Position.parse(position));
  }

  /** Returns whether a position is of this history, so that it says something if it is not lost. */
  public boolean isOfThisHistory(String position) {
    return Position.parse(position).reading().binds(history());
  }

  /**
   * Returns those of some positions that the catalog seems to have lost. It waits for a quorum.
   *
   * @throws IOException if the catalog is out of reach
   */
  public Set<String> findLost(Set<String> positions) throws IOException, InterruptedException {
    if (!historyCheck.history().isKnown()) {
      throw new IOException("the catalog has not been read yet");
    }
    try {
      Set<String> lost = new HashSet<>();
      long lastIndex = historyCheck.deliveredIndex();
      boolean isCurrent = false;
      for (String text : positions) {
        Position position = Position.parse(text);
        Reading reading = position.reading();
        if (reading.binds(history()) && reading.index() > lastIndex && !isCurrent) {
          lastIndex = Request.await(ensemble.call(Request.confirmation(lastIndex)));
          isCurrent = true;
        }
        if (isLost(position, lastIndex)) {
          lost.add(text);
        }
      }
      return lost;
    } catch (KeeperException e) {
      throw new IOException(e);
    }
  }

  private boolean isLost(Position position, long lastIndex)
      throws KeeperException, InterruptedException {
    Reading reading = position.reading();
    if (historyCheck.isOfSuccessor(position)) {
      return !Request.await(ensemble.call(RollbackMark.hasGivenUp(history(), reading.history())));
    }
    boolean isContradicted =
        reading.binds(history())
            && reading.index() <= lastIndex
            && Request.await(
                ensemble.callMemberWith(reading.index(), Request.contradiction(reading)));
    return reading.isLostFrom(history(), lastIndex, isContradicted);
  }

  /**
   * Checks every member against a position, as if this log had read so far itself. If most have
   * lost it, the catalog is marked and the log is {@link #abandoned}.
   */
  public void demand(String position) {
    historyCheck.demand(Position.parse(position));
    links.forEach(MemberLink::reopen);
  }

  /** Writes through each member, and tells which of them are serving. */
  public CompletableFuture<List<MemberHealth>> checkMembers() {
    CompletableFuture<List<MemberHealth>> result = new CompletableFuture<>();
    if (loop.isShutdown()) {
      return CompletableFuture.completedFuture(
          checks.stream().map(MemberCheck::notServing).toList());
    }
    loop.execute(
        () -> {
          List<CompletableFuture<MemberHealth>> each =
              checks.stream().map(MemberCheck::run).toList();
          CompletableFuture.allOf(each.toArray(CompletableFuture[]::new))
              .thenRun(() -> result.complete(each.stream().map(CompletableFuture::join).toList()));
        });
    return result;
  }

  @Override
  public void append(byte[] entry) {
    if (entry.length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "an entry may have " + MAX_ENTRY_BYTES + " bytes, not " + entry.length);
    }
    if (appendPermits.tryAcquire()) {
      Volume volume = Volume.of(historyCheck.deliveredIndex() + 1);
      ensemble
          .call(Request.create(volume.entryPrefix(), entry, CreateMode.PERSISTENT_SEQUENTIAL))
          .whenComplete((path, failure) -> onAppended(volume, entry.length, failure));
    }
  }

  @Override
  public void confirm(long token) {
    loop.execute(
        () -> {
          confirmations.request(token);
          maybeTryAnEntry();
        });
  }

  private void maybeTryAnEntry() {
    Integer length = refusedLength;
    if (length == null || isTryingAnEntry) {
      return;
    }
    isTryingAnEntry = true;
    ensemble
        .call(Request.wouldTakeEntry(historyCheck.deliveredIndex(), length))
        .whenCompleteAsync(
            (isTaken, failure) -> {
              isTryingAnEntry = false;
              if (failure == null && isTaken) {
                refusedLength = null;
                maybeCurrent();
              }
            },
            loop);
  }

  @Override
  public void compact(long index, byte[] snapshot) {
    compactLater(index, () -> snapshot);
  }

  @Override
  public void compactLater(long index, Supplier<byte[]> snapshot) {
    // At most one offer waits, and a later one takes its place.
    if (offeredSnapshot.getAndSet(() -> new Snapshot(index, snapshot.get())) == null) {
      snapshotThread.execute(this::storeOfferedSnapshot);
    }
  }

  /** Returns the history that is being read, or an unknown one until then. Any thread may call. */
  public HistoryId history() {
    return historyCheck.history();
  }

  @Override
  public void onLaterHistory(HistoryId later) {
    loop.schedule(() -> abandonUnlessAt(later), LATER_HISTORY_GRACE_S, SECONDS);
  }

  @Override
  public void close() {
    links.forEach(MemberLink::close);
    readingFile.close();
    snapshotThread.shutdownNow();
    loop.shutdownNow();
  }

  private void onAppended(Volume volume, int length, @Nullable Throwable failure) {
    appendPermits.release();
    if (failure instanceof KeeperException.NoNodeException && volume.number() > 0) {
      begin(volume);
    } else if (failure != null && !(failure instanceof KeeperException.OperationTimeoutException)) {
      LOG.warn("The catalog refused an entry: {}", failure.getMessage());
      if (failure instanceof KeeperException refusal && Request.isRefusal(refusal.code())) {
        refusedLength = length;
      }
    }
  }

  /** Either node may exist already. If one is still missing, the next append brings us back. */
  private void begin(Volume volume) {
    ensemble
        .call(Request.create(Nodes.LATER_VOLUMES, new byte[0], CreateMode.PERSISTENT))
        .whenComplete(
            (path, failure) ->
                ensemble.call(Request.create(volume.path(), new byte[0], CreateMode.PERSISTENT)));
  }

  private boolean awaitsClearance() {
    Clearance required = clearance;
    return required != null && !required.isGiven();
  }

  private void maybeCurrent() {
    // A catalog that takes no eviction is as good as down, so the rules for an outage must apply.
    if (awaitsClearance() || refusedLength != null) {
      return;
    }
    LogReader started = Objects.requireNonNull(reader);
    confirmations
        .takeConfirmed(started.deliveredIndex())
        .ifPresent(token -> started.deliver(listener -> listener.onCurrent(token)));
  }

  private void storeOfferedSnapshot() {
    Snapshot snapshot = Objects.requireNonNull(offeredSnapshot.getAndSet(null)).get();
    try {
      new Snapshots(ensemble).store(snapshot, historyCheck.outline());
    } catch (KeeperException | IOException e) {
      LOG.warn("The catalog's log stays long until the next snapshot: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * If a majority differs, what the listener was told is untrue, and it cannot be told otherwise.
   */
  private void maybeAbandon() {
    if (historyCheck.shunnedMembers() > links.size() / 2) {
      abandon(NOT_THE_SAME);
    }
  }

  private void abandonUnlessAt(HistoryId later) {
    if (later.supersedes(historyCheck.history())) {
      abandon(NOT_THE_SAME);
    }
  }

  @Override
  public void abandon(String reason) {
    LOG.error("Stopping: {}", reason);
    close();
    abandoned.complete(reason);
  }

  private final class LinkEvents implements MemberLink.Events {
    private final MemberCheck check;

    LinkEvents(MemberCheck check) {
      this.check = check;
    }

    @Override
    public void onOpened(Session session, long lastIndex) {
      loop.execute(
          () -> {
            HistoryId history = historyCheck.history();
            Objects.requireNonNull(reader).deliver(listener -> listener.onHistory(history));
            session.sawEntry(lastIndex);
            check.onOpened(session, historyCheck.ensembleSize());
            confirmations.add(session);
            ensemble.add(session);
            Optional.ofNullable(clearance).ifPresent(Clearance::onSessionOpened);
            Objects.requireNonNull(reader).advance();
          });
    }

    @Override
    public void onEntry(Session session, long index) {
      loop.execute(
          () -> {
            ensemble.onEntry(session, index);
            Objects.requireNonNull(reader).advance();
          });
    }

    @Override
    public void onHistoryChanged(boolean hasLostWrites) {
      loop.execute(() -> check.onShunned(hasLostWrites));
      loop.execute(ZooKeeperLog.this::maybeAbandon);
    }

    @Override
    public void onLost(Session session) {
      loop.execute(
          () -> {
            check.onLost(session);
            confirmations.remove(session);
            ensemble.remove(session);
          });
    }
  }
}
