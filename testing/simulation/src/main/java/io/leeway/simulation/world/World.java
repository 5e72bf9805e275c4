package io.leeway.simulation.world;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.LogEntry;
import io.leeway.catalog.state.Outcome;
import io.leeway.coordinator.CoordinatorConfig;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.coordinator.share.Answering;
import io.leeway.protocol.time.ClockError;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.relay.RelayConfig;
import io.leeway.relay.evidence.ZoneBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Everything that one simulation consists of. A host that is added waits to be started. */
public final class World {
  /** An arbitrary time of the right size: early in 2027, and a whole number of default beats. */
  public static final long START_US = 1_800_000_000_000_000L;

  private static final int COORDINATOR_PORT = 7410;
  private static final long COORDINATOR_HEAP_BYTES = 8L << 30;
  private static final int HTTP_PORT = 7480;

  /** An entry has reached every coordinator after this long, unless the log is impaired. */
  private static final long READING_US = 3_000;

  private final Timeline timeline = new Timeline(START_US);
  private final SplittableRandom random;
  private final Network network;
  private final SimulatedLog log = new SimulatedLog(this);
  private final List<CoordinatorHost> coordinators = new ArrayList<>();
  private final List<RelayHost> relays = new ArrayList<>();
  private final List<BiConsumer<Command, Outcome>> replyFollowers = new ArrayList<>();

  private Workers workers = Workers.NONE;
  private IntSupplier evaluators = () -> 0;

  public World(long seed) {
    this.random = new SplittableRandom(seed);
    this.network = new Network(timeline, random);
  }

  /** Lends these workers to every coordinator that starts from now on. */
  public void setWorkers(Workers workers) {
    this.workers = workers;
  }

  /** Has each coordinator that starts from now on ask this how many evaluators it has. */
  public void setEvaluators(IntSupplier count) {
    evaluators = count;
  }

  int drawEvaluators() {
    return evaluators.getAsInt();
  }

  public Workers workers() {
    return workers;
  }

  public Timeline timeline() {
    return timeline;
  }

  public Network network() {
    return network;
  }

  public SimulatedLog log() {
    return log;
  }

  /** Tells of each write as its client is told that it is done. */
  public void followReplies(BiConsumer<Command, Outcome> follower) {
    replyFollowers.add(follower);
  }

  /** Takes a reply that a client has been given. */
  public void onReply(Command command, Outcome outcome) {
    if (outcome.kind() == Outcome.Kind.DONE) {
      replyFollowers.forEach(follower -> follower.accept(command, outcome));
    }
  }

  public List<CoordinatorHost> coordinators() {
    return Collections.unmodifiableList(coordinators);
  }

  public List<RelayHost> relays() {
    return Collections.unmodifiableList(relays);
  }

  public List<RelayHost> relaysOf(String zone) {
    return relays.stream().filter(relay -> relay.zone().equals(zone)).toList();
  }

  public CoordinatorHost addCoordinator(
      long clockErrorUs,
      Allocator allocator,
      Function<CoordinatorHost, AnswerListener> answerListener) {
    return addCoordinator(clockErrorUs, ReportTimes.SPREAD_US, allocator, answerListener);
  }

  public CoordinatorHost addCoordinator(
      long clockErrorUs,
      long spreadUs,
      Allocator allocator,
      Function<CoordinatorHost, AnswerListener> answerListener) {
    CoordinatorConfig config =
        configure("c" + (coordinators.size() + 1), clockErrorUs, spreadUs, allocator);
    CoordinatorHost host = new CoordinatorHost(this, config, answerListener);
    coordinators.add(host);
    return host;
  }

  /** Lists a coordinator that is down, so that the others cannot agree without the catalog. */
  public void listAbsentCoordinator() {
    CoordinatorConfig config = configure("absent", 0, ReportTimes.SPREAD_US, Allocator.PRICED);
    CoordinatorHost absent =
        new CoordinatorHost(
            this,
            config,
            host -> {
              throw new IllegalStateException(host + " is never started");
            });
    Command listing =
        new Command.Announce(absent.config().id(), config.address(), config.httpAddress());
    log().commit(LogEntry.encode(timeline().nowUs(), List.of(listing)));
    timeline().runUntil(timeline().nowUs() + READING_US);
  }

  /** Adds a host that can be dialled as a coordinator, and is not among {@link #coordinators}. */
  public CoordinatorHost addStandIn(String id, long clockErrorUs, CoordinatorHost.StandIn standIn) {
    CoordinatorHost host =
        new CoordinatorHost(
            this,
            configure(id, clockErrorUs, ReportTimes.SPREAD_US, Allocator.PRICED),
            unused -> {
              throw new IllegalStateException("a stand-in gives no answers");
            });
    host.replaceBy(standIn);
    return host;
  }

  private static CoordinatorConfig configure(
      String id, long clockErrorUs, long spreadUs, Allocator allocator) {
    return configure(id, id, clockErrorUs, spreadUs, allocator);
  }

  private static CoordinatorConfig configure(
      String id, String host, long clockErrorUs, long spreadUs, Allocator allocator) {
    return new CoordinatorConfig(
        id,
        host + ":" + COORDINATOR_PORT,
        host + ":" + HTTP_PORT,
        new ClockError.Declared(clockErrorUs),
        spreadUs,
        allocator,
        Answering.SHARE,
        COORDINATOR_HEAP_BYTES,
        List::of);
  }

  /** The relay is told of the coordinators that have been added so far. */
  public RelayHost addRelay(String zone, OptionalLong clockErrorUs) {
    return addRelay(zone, clockErrorUs, ZoneBudget.USUAL_HEAP_BYTES);
  }

  /** The same, for a relay whose limits follow from another heap. */
  public RelayHost addRelay(String zone, OptionalLong clockErrorUs, long heapBytes) {
    return addRelay(
        zone,
        clockErrorUs.isPresent()
            ? new ClockError.Declared(clockErrorUs.getAsLong())
            : ClockError.UNKNOWN,
        heapBytes);
  }

  public RelayHost addRelay(String zone, ClockError declared, long heapBytes) {
    String id = zone + "-relay" + (relaysOf(zone).size() + 1);
    List<String> addresses = coordinators.stream().map(host -> host.config().address()).toList();
    RelayHost host =
        new RelayHost(
            this, new RelayConfig(zone, id, addresses, declared, heapBytes, id.hashCode()));
    relays.add(host);
    return host;
  }

  /** Adds a relay that has another's id, and runs elsewhere. */
  public RelayHost addNamesakeOf(RelayHost other) {
    RelayHost host = new RelayHost(this, other.config().withPlace(other.config().place() + 1));
    relays.add(host);
    return host;
  }

  /** Adds a coordinator that has another's id, at a new address. */
  public CoordinatorHost addNamesakeOf(
      CoordinatorHost other, Function<CoordinatorHost, AnswerListener> answerListener) {
    String id = other.config().id();
    CoordinatorConfig config =
        configure(id, id + "-again", 0, ReportTimes.SPREAD_US, Allocator.PRICED);
    CoordinatorHost host = new CoordinatorHost(this, config, answerListener);
    coordinators.add(host);
    return host;
  }

  public SourceHost addSource(String name, SourceConfig config) {
    return new SourceHost(this, name, config);
  }

  SplittableRandom random() {
    return random;
  }
}
