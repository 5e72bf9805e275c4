package io.leeway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.Activate;
import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.DeclareMetric;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.frame.LoadReport;
import io.leeway.coordinator.frame.PeerHeartbeat;
import io.leeway.coordinator.share.Answering;
import io.leeway.link.Frame;
import io.leeway.link.Heartbeat;
import io.leeway.link.Link;
import io.leeway.link.PeerHello;
import io.leeway.link.RelayHeartbeat;
import io.leeway.link.RelayHello;
import io.leeway.link.Route;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeInterval;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One coordinator, whose peer, relay and log are played by the test. Unlike the simulation's, its
 * clock can move while it works.
 */
final class CoordinatorFixture implements Clock, CatalogLog {
  static final long MS = 1_000;
  static final String PEER = "b";
  private static final long TICK_US = 10 * MS;
  private static final long HEARTBEAT_US = 200 * MS;

  /** Notes when heartbeats are sent on it. */
  final class Wire implements Link {
    final List<Long> heartbeatsAtUs = new ArrayList<>();
    boolean saysHealthy;
    boolean doubtsRoute;
    boolean closed;

    @Override
    public void send(Frame frame) {
      // A peer takes no comfort from one that does not hear it.
      if (frame instanceof Heartbeat
          || (frame instanceof PeerHeartbeat heartbeat && heartbeat.echo() != null)) {
        heartbeatsAtUs.add(nowUs);
      }
      if (frame instanceof PeerHeartbeat heartbeat) {
        saysHealthy = heartbeat.healthy();
      } else if (frame instanceof Route route) {
        doubtsRoute = route.isInDoubt();
      }
    }

    @Override
    public void close() {
      closed = true;
    }

    long silentForUs() {
      return nowUs - heartbeatsAtUs.get(heartbeatsAtUs.size() - 1);
    }

    long longestSilenceUs() {
      return IntStream.range(1, heartbeatsAtUs.size())
          .mapToLong(i -> heartbeatsAtUs.get(i) - heartbeatsAtUs.get(i - 1))
          .reduce(silentForUs(), Math::max);
    }
  }

  final Wire toPeer = new Wire();
  final Wire toRelay = new Wire();
  final CoordinatorConfig config;
  final Coordinator coordinator;
  final List<Answer> answers = new ArrayList<>();
  final List<String> failures = new ArrayList<>();
  OptionalLong clockErrorUs = OptionalLong.of(MS);
  final List<HistoryId> laterHistories = new ArrayList<>();
  HistoryId peersHistory = HistoryId.UNKNOWN;
  boolean peerRuns = true;
  boolean logConfirms = true;
  long loggedBytes;
  final Wire fromPeer = new Wire();
  private final Deque<Runnable> fromLog = new ArrayDeque<>();
  private long nowUs;
  private long usPerLook;
  private OptionalLong realStartNs = OptionalLong.empty();
  private long peerSpokeAtUs;
  private long relaySpokeAtUs;
  final List<byte[]> entries = new ArrayList<>();

  /** Returns with both coordinators active, a query standing, and the rush of starting over. */
  CoordinatorFixture() {
    this(512L << 20);
    coordinator.onFrame(toRelay, new RelayHello("z", "r", 0, 0));
    run(2_000 * MS);
    submit(new DeclareMetric(new Metric("load", "", 0, 1_000, 1)));
    submit(new PutQuery("first", Query.parse("sum(load) within 1%")));

    run(100 * MS);
    submit(new Announce(PEER, "b:1", "b:2"));
    run(100 * MS);
    coordinator.onFrame(fromPeer, new PeerHello(PEER));
    submit(new Activate(PEER));
    run(8_000 * MS);
  }

  private CoordinatorFixture(long heapBytes) {
    config =
        new CoordinatorConfig(
            "a",
            "a:1",
            "a:2",
            () -> clockErrorUs,
            ReportTimes.SPREAD_US,
            Allocator.PRICED,
            Answering.SHARE,
            heapBytes,
            List::of);
    coordinator =
        new Coordinator(
            config,
            this,
            new SplittableRandom(1),
            address -> toPeer,
            this,
            new Recorder(),
            (work, failure) -> failures.add(work));
  }

  /** Returns one whose coordinator has not been polled yet, and whose clock runs in real time. */
  static CoordinatorFixture unstarted(long heapBytes) {
    CoordinatorFixture fixture = new CoordinatorFixture(heapBytes);
    fixture.realStartNs = OptionalLong.of(System.nanoTime());
    return fixture;
  }

  void submit(Command command) {
    coordinator
        .coordinatorApi()
        .submit("", command, outcome -> assertThat(outcome.problem()).isEmpty());
  }

  /** Lets time pass as it does for a coordinator with little to do. */
  void run(long forUs) {
    for (long endUs = nowUs + forUs; nowUs < endUs; nowUs += TICK_US) {
      if (peerRuns && nowUs - peerSpokeAtUs >= HEARTBEAT_US && isKnown(PEER)) {
        peerSpokeAtUs = nowUs;
        Echo echo = new Echo(nowUs, 0, new TimeInterval(wallUs(), wallUs()));
        coordinator.onFrame(
            fromPeer,
            new PeerHeartbeat(nowUs, echo, true, List.of(), peersHistory, LoadReport.IDLE));
      }
      if (nowUs - relaySpokeAtUs >= 1_000 * MS) {
        relaySpokeAtUs = nowUs;
        coordinator.onFrame(
            toRelay,
            new RelayHeartbeat(
                nowUs,
                new RelayHeartbeat.Status(true, "", "", RelayHeartbeat.Hearing.AGENTS, 0, false, 0),
                0L));
      }
      deliverLog();
      coordinator.poll();
    }
  }

  /** Commits what has been submitted, while each look at the clock takes time. Returns how long. */
  long commitSlowly(long lookUs) {
    coordinator.poll();
    long beganAtUs = nowUs;
    usPerLook = lookUs;
    deliverLog();
    usPerLook = 0;
    return nowUs - beganAtUs;
  }

  /** Time passes, and the coordinator does nothing. */
  void freeze(long forUs) {
    nowUs += forUs;
  }

  boolean isInTouchWithPeer() {
    return coordinator.coordinatorApi().overview().coordinators().stream()
        .allMatch(ClusterOverview.CoordinatorStatus::reachable);
  }

  boolean hasEvictedPeer() {
    return !coordinator.coordinatorApi().catalog().placement().isActive(PEER);
  }

  private boolean isKnown(String id) {
    return coordinator.coordinatorApi().catalog().placement().coordinator(id) != null;
  }

  private void deliverLog() {
    while (!fromLog.isEmpty()) {
      fromLog.remove().run();
    }
  }

  @Override
  public long monotonicUs() {
    realStartNs.ifPresent(startNs -> nowUs = (System.nanoTime() - startNs) / 1_000);
    nowUs += usPerLook;
    return nowUs;
  }

  @Override
  public long wallUs() {
    return 1_800_000_000_000_000L + nowUs;
  }

  @Override
  public void append(byte[] entry) {
    loggedBytes += entry.length;
    fromLog.add(() -> read(entry));
  }

  /** Reads the entries that another has read, whose log was the same until then. */
  void catchUpWith(CoordinatorFixture other) {
    other.entries.subList(entries.size(), other.entries.size()).forEach(this::read);
  }

  private void read(byte[] entry) {
    entries.add(entry);
    coordinator.logListener().onEntry(entries.size(), entry);
  }

  @Override
  public void confirm(long token) {
    if (logConfirms) {
      fromLog.add(() -> coordinator.logListener().onCurrent(token));
    }
  }

  @Override
  public void compact(long index, byte[] snapshot) {}

  @Override
  public void onLaterHistory(HistoryId later) {
    laterHistories.add(later);
  }

  private final class Recorder implements AnswerListener {
    @Override
    public void onAnswers(List<Answer> given) {
      answers.addAll(given);
    }

    @Override
    public void onNotice(Notice notice) {}

    @Override
    public void onDeleted(String query) {}
  }
}
