package io.leeway.coordinator.cluster;

import static io.leeway.protocol.time.LivenessTimes.PEER_HEARTBEAT_US;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.state.Placement;
import io.leeway.coordinator.cluster.Peer.Comparison;
import io.leeway.coordinator.cluster.Peer.State;
import io.leeway.coordinator.frame.LoadReport;
import io.leeway.coordinator.frame.PeerHeartbeat;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.PeerHello;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's links to all the others in the catalog. In a large cluster the peers that are in
 * touch get its heartbeats in turns, but all get one at once when there is news in it.
 */
public final class Peers {
  /** Further greetings wait for the next poll, so that links are read and written between them. */
  private static final int GREETING_FRAMES_PER_POLL = 1_000;

  private final String self;
  private final SlowOwners slowOwners;
  private final Link.Dialer dialer;
  private final SortedMap<String, Peer> peers = new TreeMap<>();
  private final Map<Link, String> senders = new IdentityHashMap<>();
  private Consumer<Frame> broadcasts = frame -> {};
  private List<String> silent = List.of();
  private HistoryId history = HistoryId.UNKNOWN;
  private LoadReport load = LoadReport.IDLE;
  private long heartbeatAtUs = Long.MIN_VALUE;
  private long heartbeats;

  /** Whether a peer is newly in touch, or the level of shedding has changed. */
  private boolean hasUntoldNews;

  private long strainedUntilUs = Long.MIN_VALUE;
  private long lateUntilUs = Long.MIN_VALUE;
  private long sentAtUs = Long.MIN_VALUE / 2;
  private long polledAtUs = Long.MIN_VALUE / 2;

  /** The poll before the latest. All that had arrived by then has been handed over since. */
  private long readUntilUs = Long.MIN_VALUE / 2;

  /** The farthest peer that has left the catalog and not come back. */
  private Departed departed = Departed.NONE;

  private record Departed(String id, long roundTripUs) {
    static final Departed NONE = new Departed("", 0);
  }

  public Peers(String self, Link.Dialer dialer) {
    this.self = self;
    this.slowOwners = new SlowOwners(self);
    this.dialer = dialer;
  }

  /** Adds and removes peers to match the catalog. */
  public void sync(Placement placement, long nowUs) {
    for (String id : List.copyOf(peers.keySet())) {
      CoordinatorEntry entry = placement.coordinator(id);
      if (entry == null || !entry.address().equals(peer(id).address())) {
        if (peer(id).measuredRoundTripUs() > departed.roundTripUs()) {
          departed = new Departed(id, peer(id).measuredRoundTripUs());
        }
        peer(id).close();
        peers.remove(id);
        senders.values().removeIf(id::equals);
      }
    }
    for (CoordinatorEntry entry : placement.coordinators()) {
      if (!entry.id().equals(self)) {
        peers.computeIfAbsent(entry.id(), id -> new Peer(entry.address(), nowUs));
      }
    }
    if (peers.containsKey(departed.id())) {
      departed = Departed.NONE;
    }
    peers.values().forEach(peer -> peer.setHeartbeatTurns(heartbeatTurns()));
  }

  /** One that is not in the catalog yet is turned away, and will call again. */
  public void onHello(Link link, PeerHello hello) {
    Peer peer = peers.get(hello.coordinator());
    if (peer == null) {
      link.close();
    } else {
      senders.remove(peer.accept(link));
      senders.put(link, hello.coordinator());
    }
  }

  /** Null if the link is not from a peer. */
  public @Nullable String senderOn(Link link) {
    return senders.get(link);
  }

  public void onHeartbeat(String sender, PeerHeartbeat heartbeat, TimeFix now) {
    Peer peer = peer(sender);
    boolean wasInTouch = isInTouch(sender, now.monotonicUs());
    peer.onHeartbeat(heartbeat, now);
    if (!wasInTouch && isInTouch(sender, now.monotonicUs())) {
      hasUntoldNews = true;
    }
  }

  /** Sets the catalog's history that this coordinator's heartbeats name. */
  public void setHistory(HistoryId history) {
    this.history = history;
  }

  /** Sets the load that this coordinator's heartbeats report. */
  public void setLoad(LoadReport present) {
    hasUntoldNews |= present.level() != load.level();
    load = present;
  }

  /** Returns whether this coordinator lacks headroom, in a cluster that is shedding queries. */
  boolean isOverloaded() {
    return load.isStrained() && isAnyShedding();
  }

  boolean isAnyShedding() {
    return peers.values().stream().map(Peer::load).reduce(load, LoadReport::worst).level()
        != LoadReport.NO_SHEDDING;
  }

  /** Returns the worst that any active peer has last reported of its load. */
  public LoadReport worstLoad(Placement placement) {
    LoadReport worst = LoadReport.IDLE;
    for (Map.Entry<String, Peer> peer : peers.entrySet()) {
      worst = placement.isActive(peer.getKey()) ? worst.worst(peer.getValue().load()) : worst;
    }
    return worst;
  }

  public SlowOwners slowOwners() {
    return slowOwners;
  }

  /** Returns whether the peers are about to take some of this coordinator's zones. */
  public boolean willRelieve(Placement placement, int zones) {
    return slowOwners.isToBeRelieved()
        && IntStream.range(0, zones).anyMatch(zone -> placement.owns(self, zone));
  }

  /** Returns the load of this coordinator and of each peer that is in touch, by their ids. */
  public Map<String, LoadReport> loads(long nowUs) {
    Map<String, LoadReport> byId = new TreeMap<>(Map.of(self, load));
    peers.keySet().stream()
        .filter(id -> isInTouch(id, nowUs))
        .forEach(id -> byId.put(id, peer(id).load()));
    return byId;
  }

  public HistoryId historyOf(String id) {
    return peer(id).history();
  }

  public void onClosed(Link link) {
    senders.remove(link);
    peers.values().forEach(peer -> peer.onClosed(link));
  }

  public Set<String> ids() {
    return Collections.unmodifiableSet(peers.keySet());
  }

  /** Sets who is shown each frame that is broadcast, whether or not there is a peer. */
  public void setListenerOfBroadcasts(Consumer<Frame> listener) {
    broadcasts = listener;
  }

  public void broadcast(Frame frame) {
    broadcasts.accept(frame);
    peers.values().forEach(peer -> peer.send(frame));
  }

  /** Does nothing if there is no longer such a coordinator. */
  public void send(String id, Frame frame) {
    if (peers.containsKey(id)) {
      peer(id).send(frame);
    }
  }

  public boolean isInTouch(String id, long nowUs) {
    return id.equals(self) || state(id, nowUs) == State.IN_TOUCH;
  }

  /** Whether there are other coordinators, and none has been in touch since this true time. */
  public boolean isCutOffSince(long instantUs) {
    return !isAlone() && peers.values().stream().noneMatch(peer -> peer.hasSpokenSince(instantUs));
  }

  /** Returns whether a peer has been reached, and is within a round trip. */
  public boolean isWithin(String id, long roundTripUs) {
    long measuredUs = peers.containsKey(id) ? peer(id).measuredRoundTripUs() : 0;
    return measuredUs > 0 && measuredUs <= roundTripUs;
  }

  /** To the farthest coordinator that is in touch, or zero. */
  public long longestRoundTripUs(long nowUs) {
    long longestUs = 0;
    for (Peer peer : peers.values()) {
      if (peer.state(listenedUntil(nowUs)) == State.IN_TOUCH) {
        longestUs = Math.max(longestUs, peer.timeouts().roundTripUs());
      }
    }
    return longestUs;
  }

  /** To the farthest coordinator that is out of touch or has left, as last measured, or zero. */
  public long longestLostRoundTripUs(long nowUs) {
    long longestUs = departed.roundTripUs();
    for (Peer peer : peers.values()) {
      if (peer.state(listenedUntil(nowUs)) != State.IN_TOUCH) {
        longestUs = Math.max(longestUs, peer.measuredRoundTripUs());
      }
    }
    return longestUs;
  }

  State state(String id, long nowUs) {
    return peers.containsKey(id) ? peer(id).state(listenedUntil(nowUs)) : State.CONNECTING;
  }

  LivenessTimes timeouts(String id) {
    return peer(id).timeouts();
  }

  /** Whether a peer has echoed a heartbeat that this coordinator sent after a monotonic time. */
  boolean hasHeardSince(String id, long sinceUs) {
    return peer(id).hasHeardSince(sinceUs);
  }

  /** Whether a peer that is in touch says that it has lost touch with another. */
  boolean findsSilent(String id, String other, long nowUs) {
    return isInTouch(id, nowUs) && peer(id).findsSilent(other);
  }

  /**
   * Returns whether a peer's silence may be only its load, as it last reported that, or a rush that
   * is making this coordinator late too, or the cluster shed queries. To move its zones would add
   * to everyone's work.
   */
  public boolean mayOnlyBeBusy(String id, long nowUs) {
    Peer peer = peers.get(id);
    return peer != null
        && peer.isConnected()
        && (nowUs < strainedUntilUs || peer.load().isStrained() || isAnyShedding());
  }

  /** Notes that a poll has begun, which is late if a whole heartbeat has been missed. */
  public void onPoll(long nowUs) {
    if (heartbeatAtUs != Long.MIN_VALUE && nowUs - heartbeatAtUs >= PEER_HEARTBEAT_US) {
      lateUntilUs = nowUs + LivenessTimes.OVERLOAD_US;
      expectStrainUntil(lateUntilUs);
    }
  }

  /** Returns until when this coordinator counts as overloaded, since a poll of its came late. */
  long lateUntilUs() {
    return lateUntilUs;
  }

  /** Whether this coordinator has just been late, and so should leave out what work it can. */
  public boolean isLate(long nowUs) {
    return nowUs < lateUntilUs;
  }

  /** Every coordinator may be in a rush until then, whether or not this one is made late by it. */
  void expectStrainUntil(long untilUs) {
    strainedUntilUs = Math.max(strainedUntilUs, untilUs);
  }

  boolean isHealthy(String id) {
    return peers.containsKey(id) && peer(id).isHealthy();
  }

  /** Whether every peer is in touch and healthy, as at nearly every poll. */
  boolean areAllSound(long nowUs) {
    for (Peer peer : peers.values()) {
      if (!isSound(peer, nowUs)) {
        return false;
      }
    }
    return true;
  }

  /** Whether every active peer is, as at nearly every poll even while an evicted one is down. */
  boolean areActiveSound(Placement placement, long nowUs) {
    for (Map.Entry<String, Peer> one : peers.entrySet()) {
      if (!isSound(one.getValue(), nowUs) && placement.isActive(one.getKey())) {
        return false;
      }
    }
    return true;
  }

  private boolean isSound(Peer peer, long nowUs) {
    return peer.state(listenedUntil(nowUs)) == State.IN_TOUCH && peer.isHealthy();
  }

  /** Whether a peer is healthy, or may be since it is out of touch. */
  boolean mayAnyBeHealthy(long nowUs) {
    return peers.keySet().stream().anyMatch(id -> !isInTouch(id, nowUs) || isHealthy(id));
  }

  /** Whether some peers are in touch, and none of them is healthy. */
  boolean areOnlyUnhealthyInTouch(long nowUs) {
    return !areAllLost(nowUs)
        && peers.keySet().stream().noneMatch(id -> isInTouch(id, nowUs) && isHealthy(id));
  }

  /** Whether there are other coordinators, and none is in touch. */
  boolean areAllLost(long nowUs) {
    return !isAlone() && peers.keySet().stream().noneMatch(id -> isInTouch(id, nowUs));
  }

  /** This coordinator's clock has been stepped, so those that agreed with it must do so again. */
  void forgetAgreements(long nowUs) {
    peers.values().forEach(peer -> peer.forgetAgreement(nowUs));
  }

  /** This coordinator's clock is confirmed, so the lost peers that disagreed were outvoted. */
  void forgetDisagreementsOfLost(long nowUs) {
    for (Peer peer : peers.values()) {
      if (peer.state(listenedUntil(nowUs)) == State.LOST) {
        peer.forgetDisagreement();
      }
    }
  }

  boolean isAlone() {
    return peers.isEmpty();
  }

  /**
   * Counts the peers' votes on this coordinator's clock. A disagreement stands until the next
   * comparison or until its lost peer is outvoted, so a wrong clock stays suspect if those peers
   * fail. An agreement counts only while its peer is in touch, since the clock may have drifted
   * since.
   */
  int count(Comparison comparison, long nowUs) {
    int count = 0;
    for (Peer peer : peers.values()) {
      boolean stands =
          comparison != Comparison.AGREES || peer.state(listenedUntil(nowUs)) == State.IN_TOUCH;
      count += stands && peer.comparison() == comparison ? 1 : 0;
    }
    return count;
  }

  /**
   * Dials and sends heartbeats, and returns when to be called again.
   *
   * @param greeting the frames that a coordinator on a new link needs first
   */
  public long poll(TimeFix now, boolean healthy, Function<String, List<Frame>> greeting) {
    long nowUs = now.monotonicUs();
    readUntilUs = polledAtUs;
    polledAtUs = nowUs;
    List<String> nowSilent =
        areAllSound(nowUs)
            ? List.of()
            : peers.keySet().stream().filter(id -> isSilent(id, nowUs)).toList();
    // The others may be waiting for this second opinion.
    boolean hasNews = hasUntoldNews || !silent.containsAll(nowSilent);
    boolean heartbeatDue = hasNews || nowUs >= heartbeatAtUs;
    hasUntoldNews = false;
    silent = nowSilent;
    if (heartbeatDue) {
      heartbeatAtUs = nowUs + PEER_HEARTBEAT_US;
      sentAtUs = nowUs;
    }
    Set<String> recipients = heartbeatDue ? takeTurn(nowUs) : Set.of();
    long nextUs = heartbeatAtUs;
    int greetedFrames = 0;
    for (String id : peers.keySet()) {
      Peer peer = peer(id);
      peer.expireLoad(listenedUntil(nowUs));
      peer.maybeDial(dialer, self, nowUs, listenedUntil(nowUs));
      boolean greets = peer.awaitsGreeting() && greetedFrames < GREETING_FRAMES_PER_POLL;
      if (greets) {
        List<Frame> frames = greeting.apply(id);
        greetedFrames += frames.size();
        peer.greet(frames);
      } else if (peer.awaitsGreeting()) {
        nextUs = Math.min(nextUs, nowUs + 1);
      }
      if (greets || hasNews || recipients.contains(id)) {
        peer.sendHeartbeat(now, listenedUntil(nowUs), healthy, silent, history, load);
      }
      nextUs = Math.min(nextUs, peer.silentAtUs(listenedUntil(nowUs)));
    }
    return nextUs;
  }

  /** Whether long work is keeping the next poll from sending heartbeats. */
  public boolean areHeartbeatsLate(long nowUs) {
    return nowUs - sentAtUs > PEER_HEARTBEAT_US + LivenessTimes.HEARTBEAT_SLACK_US;
  }

  /** May be called in the middle of any work. */
  public void sendHeartbeats(TimeFix now, boolean healthy) {
    sentAtUs = now.monotonicUs();
    for (String id : takeTurn(sentAtUs)) {
      peer(id).sendHeartbeat(now, listenedUntil(sentAtUs), healthy, silent, history, load);
    }
  }

  /** The peers that the next heartbeat goes to. */
  private Set<String> takeTurn(long nowUs) {
    Set<String> recipients = new TreeSet<>();
    long place = heartbeats++;
    for (String id : peers.keySet()) {
      if (place++ % heartbeatTurns() == 0 || !isInTouch(id, nowUs)) {
        recipients.add(id);
      }
    }
    return recipients;
  }

  private int heartbeatTurns() {
    return LivenessTimes.heartbeatTurns(peers.size());
  }

  /**
   * The time up to which silence counts. That is now, unless this coordinator has been held up:
   * then the others' heartbeats may be waiting unread.
   */
  private long listenedUntil(long nowUs) {
    return Math.min(nowUs, readUntilUs + PEER_HEARTBEAT_US);
  }

  private boolean isSilent(String id, long nowUs) {
    State state = state(id, nowUs);
    return state == State.SUSPECT || state == State.LOST;
  }

  private Peer peer(String id) {
    return requireNonNull(peers.get(id));
  }
}
