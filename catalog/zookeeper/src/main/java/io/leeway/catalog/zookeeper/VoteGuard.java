package io.leeway.catalog.zookeeper;

import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a member that has just started may vote, and for whom.
 *
 * <p>A member cannot tell that its disk is old, so it distrusts the disk at every start. Whatever
 * it acknowledged or promised before, a leader had proposed, and whatever was committed is on a
 * majority. So it asks <em>every</em> other member how far its history reaches. It then takes on
 * the highest promise that it heard, and backs only a leader whose history reaches as far as all of
 * theirs. That leader brings it up to date before counting it, and from then on it is an ordinary
 * member. The others need not be voting to answer, so an ensemble that restarts as a whole recovers
 * by itself.
 *
 * <p>Only histories of one catalog can be compared. A member whose folder is of another catalog
 * than the majority's stays out of elections for good. It goes on answering, so that the others can
 * start. The same goes for a branch that they gave up at a {@linkplain Losses loss}, unless theirs
 * began in a later epoch.
 *
 * <p>A member may also join a leader that a majority of the others is serving under, whoever is
 * away. That majority owes nothing to its old disk, and no other leader can gather one behind its
 * back.
 *
 * <p>Otherwise a member cannot return while another is away. The override is a file that is deleted
 * on use, because a command-line option would stay in a service file and apply to later starts.
 */
final class VoteGuard {
  private static final Logger LOG = LoggerFactory.getLogger(VoteGuard.class);

  static final String ACCEPT_LOSS_FILE = "accept-loss";

  /** Members that start together miss each other for a while, which is not worth a warning. */
  private static final long FIRST_WARNING_NS = TimeUnit.SECONDS.toNanos(5);

  private static final long WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);

  private final MemberConfig config;
  private final MemberRun run;
  private final MemberStatusServer.Source self;
  private final @Nullable SSLContext tls;
  private final Path acceptLossFile;
  private final MemberDistances distances;

  /** The members whose loss the operator has accepted. */
  private final Set<Integer> givenUp = new HashSet<>();

  /** This member's address, by its name and by its number. */
  private final List<String> ownAddresses;

  private final Map<Integer, Sighting> sightings = new ConcurrentHashMap<>();

  /** It stays set, since a survey that is taken during an election may show less. */
  private boolean hasRunApart;

  private long nextWarningNs = System.nanoTime() + FIRST_WARNING_NS;

  VoteGuard(
      MemberConfig config, MemberRun run, MemberStatusServer.Source self, MemberDistances distances)
      throws IOException {
    this.config = config;
    this.run = run;
    InetSocketAddress own = config.clientAddress(config.id());
    this.ownAddresses =
        List.of(
            Addresses.format(config.members().get(config.id() - 1)),
            Addresses.format(InetSocketAddress.createUnresolved(numberOf(own), own.getPort())));
    this.self = self;
    this.distances = distances;
    this.tls = MemberTls.amongMembers(config);
    this.acceptLossFile = config.dataDir().resolve(ACCEPT_LOSS_FILE).toAbsolutePath();
    // One that is here already was meant for another occasion, and may have come with an old disk.
    Files.deleteIfExists(acceptLossFile);
  }

  /** Returns once enough members have answered for the result of an election to be approved. */
  StatusSurvey awaitEvidence() throws IOException, InterruptedException {
    Retries retries = new Retries();
    while (true) {
      StatusSurvey taken = takeSurvey(config.id());
      hasRunApart |= taken.isAheadOfTheServing(self.status());
      Optional<StatusSurvey> survey = sufficient(taken);
      if (survey.isPresent()) {
        return survey.get();
      }
      retries.rest();
    }
  }

  /**
   * Surveys the members now, and returns the survey if it shows that this leader is safe to follow.
   */
  Optional<StatusSurvey> approve(int leaderId) throws IOException, InterruptedException {
    Optional<StatusSurvey> survey = sufficient(takeSurvey(leaderId));
    if (survey.isPresent() && !survey.get().hasLongestHistory(leaderId)) {
      warn(
          "member %d was elected, but another has writes that it lacks. %s"
              .formatted(leaderId, survey.get()));
      return Optional.empty();
    }
    return survey.filter(
        one -> one.verdict() != StatusSurvey.Verdict.LED || one.leadsMajority(leaderId));
  }

  /**
   * Waits a while for the leader to open its port, which it does only after its own survey.
   * ZooKeeper would try for 160 ms, and leave the leader to wait for followers that have gone.
   */
  void awaitLeader(int leaderId, StatusSurvey survey) throws InterruptedException {
    long deadlineUs =
        Clock.SYSTEM.monotonicUs() + CatalogTimes.leaderConnectUs(distances.longestUs());
    Optional<MemberStatus> leader = Optional.ofNullable(survey.statuses().get(leaderId));
    Retries retries = new Retries();
    while (leader.isPresent() && !leader.get().leads() && Clock.SYSTEM.monotonicUs() < deadlineUs) {
      retries.rest();
      leader = ask(leaderId);
    }
  }

  /**
   * Returns the losses of the leader whose history this member is about to take. A member that has
   * not restarted asks too, since a lost one that was only cut off may have won the election.
   *
   * @throws IOException if this member must not take that history
   */
  Losses lossesOfLeader(int leaderId) throws IOException, InterruptedException {
    MemberStatus leader =
        ask(leaderId)
            .orElseThrow(() -> new IOException("the leader does not say what losses it has had"));
    if (self.status().wouldLoseABranchTo(leader)
        && !takeSurvey(leaderId).isSuperseded(config.id())) {
      warn(
          "member "
              + leaderId
              + " was elected, but has not come through a loss that this member"
              + " has. If it was given up then, stop it, empty its folder, and start it again.");
      throw new IOException("the leader's history is of another branch");
    }
    return leader.losses();
  }

  /** Any thread may call. */
  Optional<MemberStatus> ask(int id) {
    return ask(id, tookUs -> {});
  }

  private Optional<MemberStatus> ask(int id, LongConsumer onConnected) {
    InetSocketAddress address = config.statusAddress(id);
    Optional<MemberStatus> status = MemberStatusServer.ask(id, address, tls, onConnected);
    status.ifPresent(found -> sightings.put(id, new Sighting(numberOf(address), found.run().id())));
    return status;
  }

  private static String numberOf(InetSocketAddress address) {
    return address.isUnresolved() ? address.getHostString() : address.getAddress().getHostAddress();
  }

  /**
   * Returns whether another member counts its majority with this very process. ZooKeeper knows a
   * member only by its id, so two processes with one id could each complete a quorum. Any thread
   * may call.
   */
  boolean isListedBy(MemberStatus other) {
    List<InetSocketAddress> listed = other.run().members();
    if (listed.size() != config.members().size()) {
      return listed.isEmpty();
    }
    InetSocketAddress there = listed.get(config.id() - 1);
    Sighting seen = other.sightings().get(config.id());
    if (seen == null) {
      return leadsHere(there);
    }
    return seen.runId() == run.id()
        || leadsHere(InetSocketAddress.createUnresolved(seen.host(), there.getPort()));
  }

  /** Any thread may call. */
  Map<Integer, Sighting> sightings() {
    return Map.copyOf(sightings);
  }

  /** What is found is not kept, since an address may pass to another host. */
  private boolean leadsHere(InetSocketAddress address) {
    return ownAddresses.contains(Addresses.format(address))
        || MemberStatusServer.ask(config.id(), MemberConfig.statusAddressOf(address), tls)
            .filter(found -> found.run().id() == run.id())
            .isPresent();
  }

  /** Returns whether a member says that it is taking an epoch's history. Any thread may call. */
  boolean isCopying(int id, long epoch) {
    return ask(id).filter(status -> status.copies() && status.promisedEpoch() == epoch).isPresent();
  }

  /**
   * Any thread may call. A leader is asked last, or under load its followers would seem to be ahead
   * of it.
   */
  StatusSurvey takeSurvey(int lastId) throws IOException, InterruptedException {
    int size = config.members().size();
    Map<Integer, MemberStatus> statuses = new HashMap<>();
    for (int i = 0; i < size; i++) {
      int id = (lastId + i) % size + 1;
      if (id == config.id()) {
        statuses.put(id, self.status());
      } else {
        LongConsumer onConnected = tookUs -> distances.onSample(id, tookUs);
        ask(id, onConnected).ifPresent(status -> statuses.put(id, status));
      }
    }
    return new StatusSurvey(size, statuses);
  }

  /** Returns what the survey says of this catalog, if that is enough for this member to vote. */
  private Optional<StatusSurvey> sufficient(StatusSurvey taken) throws IOException {
    if (taken.statuses().getOrDefault(config.id(), MemberStatus.EMPTY).isMisplaced()) {
      warn(
          "its folder last ran with other --members, which "
              + FolderOwner.fileOf(config)
              + " names. Stop this member, and correct that option, or move the folder's contents"
              + " away so that it copies from the others. Only if you have changed the list on"
              + " purpose, it keeps most of the former members' folders, and this one has never run"
              + " apart from this catalog, delete that file instead. Then start it again. To change"
              + " to or from a single member, restore a backup into empty folders.");
      return Optional.empty();
    }
    hasRunApart |=
        taken.hasRunApart(taken.statuses().getOrDefault(config.id(), MemberStatus.EMPTY));
    if ((hasRunApart || taken.isStranger(config.id())) && !taken.isSuperseded(config.id())) {
      warn(
          config.dataDir()
              + " holds another catalog than most members do, or one that they have given up as lost."
              + " Stop this member, check --data, or"
              + " move the folder's contents away, and start it again: it will copy from them.");
      return Optional.empty();
    }
    StatusSurvey survey = taken.withStrangersAsEmpty();
    Optional<String> obstacle = obstacle(survey);
    obstacle.ifPresent(this::warn);
    return obstacle.isEmpty() ? Optional.of(survey) : Optional.empty();
  }

  private Optional<String> obstacle(StatusSurvey survey) throws IOException {
    List<Integer> unlisting =
        survey.statuses().entrySet().stream()
            .filter(other -> !isListedBy(other.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    if (!unlisting.isEmpty()) {
      return Optional.of(
          "members "
              + unlisting
              + " run with other --members, which are more or fewer, or have"
              + " another host in its place. If this member has been replaced, stop it for good."
              + " Otherwise give every member the same list.");
    }
    String absent = "no answer from members " + survey.absent();
    return switch (survey.verdict()) {
      case COMPLETE, LED -> Optional.empty();
      case DISPUTED ->
          Optional.of(
              "the members' folders hold different catalogs, or ones that parted at an accepted loss,"
                  + " and none has a majority. Start any"
                  + " that are stopped, and move the wrong folder's contents away. "
                  + survey);
      case TOO_FEW -> Optional.of(absent + ". Start them.");
      case SOME_ABSENT ->
          unlessLossAccepted(survey, absent + ", which may hold the latest writes. Start them.");
      case MOSTLY_EMPTY ->
          unlessLossAccepted(survey, "most members' folders are empty. Restore them.");
      case ALL_EMPTY ->
          config.bootstrap()
              ? Optional.empty()
              : Optional.of(
                  "every member's folder is empty. Check --data, or found a new catalog by"
                      + " starting the members with --bootstrap.");
    };
  }

  private Optional<String> unlessLossAccepted(StatusSurvey survey, String obstacle)
      throws IOException {
    if (Files.deleteIfExists(acceptLossFile)) {
      LOG.warn("Going on at the operator's word. Acknowledged writes may have been lost.");
      givenUp.addAll(survey.lost());
    }
    return givenUp.containsAll(survey.lost())
        ? Optional.empty()
        : Optional.of(
            obstacle
                + " If they are lost for good, and you accept that acknowledged writes may be too,"
                + " create the file "
                + acceptLossFile
                + " and restart the coordinators.");
  }

  private void warn(String reason) {
    if (System.nanoTime() - nextWarningNs >= 0) {
      nextWarningNs = System.nanoTime() + WARNING_INTERVAL_NS;
      LOG.warn("Catalog member {} is not voting yet: {}", config.id(), reason);
    }
  }
}
