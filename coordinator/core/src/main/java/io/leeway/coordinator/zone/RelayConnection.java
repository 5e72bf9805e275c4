package io.leeway.coordinator.zone;

import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.state.KnownRelays;
import io.leeway.link.Heartbeat;
import io.leeway.link.Link;
import io.leeway.link.RelayHeartbeat;
import io.leeway.link.RelayHeartbeat.Status;
import io.leeway.link.RelayHello;
import io.leeway.link.Route;
import io.leeway.protocol.datagram.FailingInputs;
import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.time.ClockStep;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A relay that has connected, whoever owns its zone. */
final class RelayConnection {
  private static final long SMALL_HEAP_BYTES = 64 << 20;

  private final StampLeads leads = new StampLeads();
  private final Link link;
  private final RelayHello hello;
  private final Supplier<@Nullable ClockStep> recentStep;
  private final long arrivedAtUs;
  private long heardAtUs;
  private long heartbeatAtUs;
  private long stampedAtUs;
  private long unreachableSinceUs;
  private long lackedClockAtUs;
  private OptionalLong relayClockUs = OptionalLong.empty();
  private @Nullable RelayHeartbeat heartbeat;
  private @Nullable Route route;
  private RelayRequirements.Told told = new RelayRequirements.Told(HistoryId.UNKNOWN);
  private List<Expiry> keys = List.of();
  private List<FailingInputs> failingInputs = List.of();

  RelayConnection(
      Link link, RelayHello hello, Supplier<@Nullable ClockStep> recentStep, long nowUs) {
    this.recentStep = recentStep;
    this.link = link;
    this.hello = hello;
    this.arrivedAtUs = nowUs;
    this.heardAtUs = nowUs;
    this.lackedClockAtUs = nowUs;
  }

  Link link() {
    return link;
  }

  RelayHello hello() {
    return hello;
  }

  long arrivedAtUs() {
    return arrivedAtUs;
  }

  /** When its last heartbeat or digest came. */
  long heardAtUs() {
    return heardAtUs;
  }

  boolean hasSentStatus() {
    return heartbeat != null;
  }

  Status status() {
    return heartbeat == null ? Status.NEW : heartbeat.status();
  }

  /** Returns for how long it is known not to have been active. */
  long idleForUs(long nowUs) {
    if (heartbeat == null || heartbeat.status().active()) {
      return 0;
    }
    return Math.max(0, heartbeat.sentAtUs() - status().idleSinceUs()) + nowUs - heartbeatAtUs;
  }

  /** Until the relay has told the size of its heap, that is taken to be small. */
  long heapBytes() {
    return status().heapBytes() > 0 ? status().heapBytes() : SMALL_HEAP_BYTES;
  }

  /** Returns the name under which it is a witness. */
  String placedId() {
    return KnownRelays.placed(hello.relay(), hello.place());
  }

  /** As the relay measures it. Null unless it has said that the link works both ways. */
  @Nullable Long roundTripUs() {
    return heartbeat == null ? null : heartbeat.roundTripUs();
  }

  /** Whether it has said since some time that it cannot reach a coordinator. */
  boolean hasFoundUnreachable(String address, long sinceUs) {
    return status().unreachable().equals(address) && unreachableSinceUs <= sinceUs;
  }

  /** Returns whether it says that it cannot reach its owner, which must be another coordinator. */
  boolean hasLostItsOwner() {
    return !status().unreachable().isEmpty();
  }

  /** Returns whether it has been told of no owner, or says that it cannot reach a coordinator. */
  boolean lacksACoordinator() {
    return route == null || route.owner().isEmpty() || !status().unreachable().isEmpty();
  }

  LivenessTimes timeouts() {
    Long roundTripUs = roundTripUs();
    return roundTripUs == null ? LivenessTimes.UNMEASURED : new LivenessTimes(roundTripUs);
  }

  void onHeartbeat(RelayHeartbeat next, long nowUs) {
    if (!next.status().unreachable().equals(status().unreachable())) {
      unreachableSinceUs = nowUs;
    }
    if (!next.status().hasClock()) {
      lackedClockAtUs = nowUs;
    }
    heartbeat = next;
    heartbeatAtUs = nowUs;
    onStamp(next.sentAtUs(), nowUs);
  }

  RelayRequirements.Told told() {
    return told;
  }

  void setTold(RelayRequirements.Told next) {
    told = next;
  }

  List<Expiry> keys() {
    return keys;
  }

  List<FailingInputs> failingInputs() {
    return failingInputs;
  }

  void onFailingInputs(List<FailingInputs> latest) {
    failingInputs = latest;
  }

  void onKeys(List<Expiry> expiries) {
    keys = expiries;
  }

  void onStamp(long sentAtUs, long nowUs) {
    echoNext(sentAtUs, nowUs);
    heardAtUs = nowUs;
  }

  /** Has the next heartbeat tell the relay when the latest of its stamps first arrived. */
  void echoNext(long sentAtUs, long arrivedAtUs) {
    leads.add(sentAtUs, arrivedAtUs);
    if (relayClockUs.isEmpty() || sentAtUs > relayClockUs.getAsLong()) {
      relayClockUs = OptionalLong.of(sentAtUs);
      stampedAtUs = arrivedAtUs;
    }
  }

  void sendRouteIfNew(Route next) {
    if (route == null || !route.saysTheSameAs(next)) {
      route = next;
      link.send(next);
    }
  }

  void sendHeartbeat(TimeFix now, boolean tellTime) {
    Echo echo = null;
    if (tellTime && relayClockUs.isPresent()) {
      echo = new Echo(relayClockUs.getAsLong(), now.monotonicUs() - stampedAtUs, now.time());
      relayClockUs = OptionalLong.empty();
    }
    link.send(
        new Heartbeat(
            echo,
            tellTime && echo == null ? now.time() : null,
            tellTime ? recentStep.get() : null));
  }

  /**
   * Returns whether it has been connected since then, and has believed its own clock throughout.
   */
  boolean hasHadClockSince(long sinceUs) {
    return status().hasClock() && lackedClockAtUs < sinceUs;
  }

  /** Returns how unsure of the time the relay is for want of a clock, or zero if that is slight. */
  long doubtUs() {
    Long roundTripUs = roundTripUs();
    return status().hasClock()
            || roundTripUs == null
            || roundTripUs <= ClockTimes.WORTHWHILE_GAIN_US
        ? 0
        : roundTripUs;
  }

  StampLeads leads() {
    return leads;
  }
}
