package io.leeway.catalog.zookeeper;

import io.leeway.catalog.zookeeper.MemberStatus.Stage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper server that has its {@link VoteGuard} approve each election's result, until it has
 * caught up.
 *
 * <p>ZooKeeper's election only nominates. A leader gets its authority afterwards, from a majority
 * that connects to it and accepts its history, and that is the step which is withheld here.
 */
final class GuardedPeer extends QuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedPeer.class);
  private static final long REELECTION_PAUSE_MS = 50;
  private static final int OWN_PROPOSALS_TIMEOUT_MS = 1_000;
  private static final String REPLACED =
      "the other members' --members no longer lead to it. If it has been replaced, leave it stopped.";

  private final MemberDisk disk;
  private final MemberDatabase database;
  private final long catalogIdAtStart;
  private final boolean isMisplaced;
  private final LossFile losses;
  private final AncestryFile ancestry;
  private final KeptHistories kept;
  private final MemberRun run;
  private final Consumer<String> stop;
  private final VoteGuard guard;
  private final MemberDistances distances;
  private final LeaderPlacement placement;
  private volatile @Nullable DiskAwareLeader leading;
  private final CompletableFuture<Void> caughtUp = new CompletableFuture<>();

  /** The greatest promise of a member that could not follow this one because of it. */
  private final AtomicLong epochToOutbid = new AtomicLong();

  /**
   * Reads the disk. The server is started once {@link #awaitEvidence} has returned.
   *
   * @param stop takes the reason why this member must stop
   */
  GuardedPeer(
      MemberConfig config, MemberDisk disk, MemberDistances distances, Consumer<String> stop)
      throws IOException {
    this.stop = stop;
    this.run = MemberRun.of(config);
    this.ancestry = new AncestryFile(disk);
    this.disk = disk;
    this.kept = new KeptHistories(disk);
    this.losses = new LossFile(disk);
    this.guard = new VoteGuard(config, run, this::status, distances);
    this.distances = distances;
    this.placement = new LeaderPlacement(config, guard, distances);
    PeerSettings.apply(this, config, disk);
    this.database = new MemberDatabase(disk, config.dataDir(), new DatabaseEvents());
    setZKDatabase(database);
    disk.recover(config.members().size() == 1);
    // A copy to throw away: the server loads its own when it starts, and cannot load it twice.
    MemberDatabase copy = new MemberDatabase(disk, config.dataDir());
    long lastZxid = copy.loadDataBase();
    disk.requireWhole(lastZxid);
    this.isMisplaced = !FolderOwner.claim(config, lastZxid > 0);
    settleAt(lastZxid);
    forgetEpochsAfter(lastZxid);
    this.catalogIdAtStart = copy.catalogId();
  }

  void awaitEvidence() throws IOException, InterruptedException {
    placement.onStart(guard.awaitEvidence());
  }

  /** Resigns whenever it leads from far away. Runs until it is interrupted. */
  void watchPlacement() {
    placement.watch(() -> leading);
  }

  /** Stops the member if it hangs. Runs until then, or until it is interrupted. */
  void watchProgress() {
    new Watchdog((int) getMyId(), disk::durableZxid, this::surveyOrStop)
        .watch(Watchdog.REVIEW_MS, stop);
  }

  /** A member that most others have replaced would go on spoiling their elections. */
  private StatusSurvey surveyOrStop() throws IOException, InterruptedException {
    StatusSurvey survey = guard.takeSurvey((int) getMyId());
    if (survey.isMajority(other -> !guard.isListedBy(other))) {
      stop.accept(REPLACED);
    }
    return survey;
  }

  /**
   * Notes that a member has promised a later epoch than the one that this member leads, and returns
   * whether another election would let it in. Any thread may call.
   */
  boolean willOutbid(int id, long promisedEpoch) throws IOException, InterruptedException {
    MemberStatus other = guard.ask(id).orElse(null);
    MemberStatus own = status();
    if (other == null || other.historyZxid() > own.historyZxid() || other.conflictsWith(own)) {
      return false;
    }
    epochToOutbid.accumulateAndGet(promisedEpoch, Math::max);
    return true;
  }

  /** Any thread may call. */
  boolean isMarkedAsRolledBack() throws IOException {
    DataNode mark = database.getNode(Nodes.ROLLED_BACK);
    return mark != null
        && RollbackMark.stands(mark.stat.getMzxid(), ZxidUtils.makeZxid(getCurrentEpoch(), 0));
  }

  /**
   * Leaves the quorum, and comes back with a promise that {@linkplain #willOutbid makes} the epochs
   * skip. Any thread may call.
   */
  void goOnAtALoss() throws IOException {
    long skipped = getAcceptedEpoch() + StatusSurvey.EPOCHS_SKIPPED_AFTER_LOSS;
    DataNode mark = database.getNode(Nodes.ROLLED_BACK);
    if (mark != null) {
      skipped = Math.max(skipped, RollbackMark.epochBeyond(mark.getData()));
    }
    epochToOutbid.accumulateAndGet(Math.max(skipped, LossEpochs.at(Instant.now())), Math::max);
    DiskAwareLeader asLeader = leading;
    Follower asFollower = follower;
    if (asLeader != null) {
      asLeader.resign();
    } else if (asFollower != null && asFollower.getSocket() != null) {
      Sockets.hangUp(asFollower.getSocket());
    }
  }

  @Override
  public void shutdown() {
    super.shutdown();
    ancestry.close();
  }

  /** May be called on any thread. */
  MemberStatus status() throws IOException, InterruptedException {
    awaitOwnProposals();
    long epochStart = ZxidUtils.makeZxid(getCurrentEpoch(), 0);
    long historyZxid = Math.max(epochStart, disk.durableZxid());
    long catalogId = database.catalogId();
    // The epoch is read on both sides of the stage, so that the stage is known to be of that epoch.
    long promisedEpoch = getAcceptedEpoch();
    Stage stage = stage();
    if (promisedEpoch != getAcceptedEpoch()) {
      return status();
    }
    return new MemberStatus(
        historyZxid,
        promisedEpoch,
        distances.toQuorumUs(),
        catalogId == MemberStatus.NO_CATALOG ? catalogIdAtStart : catalogId,
        stage,
        leading != null,
        losses.at(ZxidUtils.getEpochFromZxid(historyZxid)),
        getZabState() == ZabState.SYNCHRONIZATION,
        isMisplaced,
        run,
        ancestry.get(),
        guard.sightings());
  }

  /** Completes when this member is first up to date. */
  CompletableFuture<Void> caughtUp() {
    return caughtUp;
  }

  Stage stage() {
    if (!caughtUp.isDone()) {
      return Stage.STARTING;
    }
    return getZabState() == ZabState.BROADCAST ? Stage.SERVING : Stage.CAUGHT_UP;
  }

  @Override
  public QuorumCnxManager createCnxnManager() {
    return new ElectionPort(this);
  }

  @Override
  protected Election makeLEStrategy() {
    Election election = super.makeLEStrategy();
    return new Election() {
      @Override
      public Vote lookForLeader() throws InterruptedException {
        try {
          Vote vote = elect(election);
          PeerSettings.setTimeouts(GuardedPeer.this, getPeerState(), distances.longestUs());
          return vote;
        } catch (IOException e) {
          // The disk has reported it, and the member is stopping. ZooKeeper asks again till then.
          throw new IllegalStateException(e);
        }
      }

      @Override
      public void shutdown() {
        election.shutdown();
      }
    };
  }

  @Override
  protected Leader makeLeader(FileTxnSnapLog log) throws IOException {
    // Coordinators read the ensemble's size there. A follower fills it in by itself.
    initConfigInZKDatabase();
    return DiskAwareLeader.of(
        this, log, getZkDb(), new CatchUps(guard, getInitLimit() * (long) getTickTime()));
  }

  @Override
  public void setZabState(ZabState state) {
    if (state == ZabState.SYNCHRONIZATION && getPeerState() == ServerState.FOLLOWING) {
      takeLeadersLosses();
    }
    super.setZabState(state);
    if (state == ZabState.DISCOVERY || state == ZabState.BROADCAST) {
      int leaderId = (int) getCurrentVote().getId();
      Threads.daemon("catalog-leader-check-" + getMyId(), () -> checkLeader(leaderId, state))
          .start();
    }
    if (state == ZabState.BROADCAST) {
      caughtUp.complete(null);
      LOG.info("Catalog member {} is up to date, and {}", getMyId(), getServerState());
    }
  }

  @Override
  protected synchronized void setLeader(@Nullable Leader leader) {
    super.setLeader(leader);
    leading = (DiskAwareLeader) leader;
  }

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    disk.performAndSyncFolder(() -> super.setCurrentEpoch(epoch));
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    if (leading != null) {
      losses.onLeading(getCurrentEpoch(), epoch);
      ancestry.onLeading(epoch, disk.durableZxid());
    }
    disk.performAndSyncFolder(() -> super.setAcceptedEpoch(epoch));
  }

  /**
   * Stops this member if its leader has replaced it, and keeps the leader's ancestry once it has
   * its history. The first question takes fewer round trips than joining does, so nothing waits for
   * it.
   */
  private void checkLeader(int leaderId, ZabState reached) {
    try {
      Retries retries = new Retries();
      Optional<MemberStatus> leader = Optional.empty();
      while (leader.isEmpty() && isFollowing(leaderId) && getZabState().compareTo(reached) >= 0) {
        leader = guard.ask(leaderId);
        if (leader.isEmpty()) {
          retries.rest();
        }
      }
      if (leader.isPresent() && !guard.isListedBy(leader.get())) {
        stop.accept(REPLACED);
      } else if (reached == ZabState.BROADCAST) {
        leader
            .filter(one -> isFollowing(leaderId))
            .map(MemberStatus::ancestry)
            .ifPresent(ancestry::onFollowing);
        ancestry.save();
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("The disk has reported this, and the member is stopping", e);
    }
  }

  private boolean isFollowing(int leaderId) {
    return isRunning()
        && getPeerState() == ServerState.FOLLOWING
        && getCurrentVote().getId() == leaderId;
  }

  /** ZooKeeper goes back to electing if this throws. A catalog without a loss asks nothing. */
  private void takeLeadersLosses() {
    try {
      if (getAcceptedEpoch() >= StatusSurvey.EPOCHS_SKIPPED_AFTER_LOSS) {
        losses.replace(guard.lossesOfLeader((int) getCurrentVote().getId()));
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Like ZooKeeper's election, returns null only when the server is shutting down. */
  @SuppressWarnings("NullAway")
  private Vote elect(Election election) throws IOException, InterruptedException {
    settleAt(getLastLoggedZxid());
    database.requireIntact();
    promiseAtLeast(epochToOutbid.get());
    if (placement.maybeAbstain()) {
      discardNotifications(election);
    }
    while (true) {
      Vote vote = election.lookForLeader();
      if (vote == null || caughtUp.isDone()) {
        return vote;
      }
      // Until the guard agrees, nobody should hear that this member leads or follows.
      ServerState role = getPeerState();
      setPeerState(ServerState.LOOKING);
      Optional<StatusSurvey> survey = guard.approve((int) vote.getId());
      if (survey.isPresent()) {
        MemberStatus elected = survey.get().statuses().get((int) vote.getId());
        if (role == ServerState.FOLLOWING && elected != null) {
          // A history whose zxids are among the leader's is added to, with nothing dropped first.
          kept.keepUnlessHeld(status(), elected);
        }
        promiseAtLeast(survey.get().epochToPromise());
        if (survey.get().isAtALoss()) {
          dateLoss(survey.get(), (int) vote.getId());
        }
        setCurrentVote(vote);
        setPeerState(role);
        discardNotifications(election);
        if (role == ServerState.FOLLOWING) {
          guard.awaitLeader((int) vote.getId(), survey.get());
        }
        return vote;
      }
      Thread.sleep(REELECTION_PAUSE_MS);
    }
  }

  /**
   * A follower whose clock was ahead would promise too much to follow its leader, so it leaves the
   * date to the leader. But one that has not restarted takes no survey. Its followers then give the
   * day alone, on which they agree.
   */
  private void dateLoss(StatusSurvey survey, int leaderId) throws IOException {
    if (leaderId == getMyId()) {
      promiseAtLeast(LossEpochs.at(Instant.now()));
    } else if (survey.statuses().getOrDefault(leaderId, MemberStatus.EMPTY).stage()
        != Stage.STARTING) {
      promiseAtLeast(LossEpochs.at(Instant.now().truncatedTo(ChronoUnit.DAYS)));
    }
  }

  /**
   * Records where the disk's history ends. Called between elections, when nothing is being written.
   */
  private void settleAt(long lastZxid) throws IOException {
    disk.settleAt(lastZxid);
    // A follower saves its leader's history first and the epoch second. If it was interrupted in
    // between, ZooKeeper would refuse to start, although that history is whole.
    long epoch = ZxidUtils.getEpochFromZxid(lastZxid);
    if (orMissing(this::getCurrentEpoch) < epoch) {
      setCurrentEpoch(epoch);
    }
    promiseAtLeast(getCurrentEpoch());
  }

  /**
   * The epoch's file may outlive the log, and would then make a short history seem the longest. No
   * client has seen anything in an epoch without a transaction, since a session begins with one. So
   * only those count. The first epoch stays, because it shows that the catalog has been founded.
   */
  private void forgetEpochsAfter(long lastZxid) throws IOException {
    long epoch = Math.max(1, ZxidUtils.getEpochFromZxid(lastZxid));
    if (getCurrentEpoch() > epoch) {
      setCurrentEpoch(epoch);
    }
  }

  private void promiseAtLeast(long epoch) throws IOException {
    if (orMissing(this::getAcceptedEpoch) < epoch) {
      setAcceptedEpoch(epoch);
    }
  }

  /**
   * A leader may hold an acknowledgement that the asker sent before it restarted, for a proposal
   * that is not on its own disk yet, and go on to commit it. So its status must cover all it has
   * proposed.
   */
  private void awaitOwnProposals() throws IOException, InterruptedException {
    Leader leader = leading;
    long proposedZxid = leader == null ? 0 : leader.getLastProposed();
    if (ZxidUtils.getCounterFromZxid(proposedZxid) == 0) {
      return;
    }
    for (int waitedMs = 0; disk.durableZxid() < proposedZxid; waitedMs++) {
      if (waitedMs == OWN_PROPOSALS_TIMEOUT_MS) {
        throw new IOException("the leader's disk is behind its proposals");
      }
      Thread.sleep(1);
    }
  }

  /**
   * While the guard decides, this member is still looking, so ZooKeeper queues the others' late
   * replies. It would read them at the next election, and follow the leader that had just failed.
   * It offers no way to empty that queue.
   */
  private static void discardNotifications(Election election) {
    try {
      Field queue = FastLeaderElection.class.getDeclaredField("recvqueue");
      queue.setAccessible(true);
      ((Queue<?>) queue.get(election)).clear();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this is not the ZooKeeper that Leeway was built with", e);
    }
  }

  private final class DatabaseEvents implements MemberDatabase.Events {
    /** What a member takes while it catches up may not have reached a majority yet. */
    @Override
    public void onApplied(long zxid) {
      if (getZabState() == ZabState.BROADCAST) {
        kept.onCommitted(zxid);
      }
    }

    @Override
    public void beforeDropping() throws IOException {
      if (!caughtUp.isDone()) {
        // The survey that approved the leader has served for this.
        return;
      }
      try {
        kept.keepUnlessHeld(
            status(),
            guard
                .ask((int) getCurrentVote().getId())
                .orElseThrow(() -> new IOException("the leader does not say what it holds")));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException(e);
      }
    }
  }

  private interface EpochFile {
    long read() throws IOException;
  }

  private static long orMissing(EpochFile file) throws IOException {
    try {
      return file.read();
    } catch (FileNotFoundException e) {
      return -1;
    }
  }
}
