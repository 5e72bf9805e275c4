package io.leeway.relay.host;

import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.join.SourceStatus;
import io.leeway.protocol.join.StatedMetrics;
import io.leeway.protocol.join.Verdict;
import io.leeway.protocol.seal.TokenNumber;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.StateMachine;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.relay.Relay;
import io.leeway.relay.RelayState;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a relay that throws, so that a bug in one zone does not stop the process that hosts it.
 *
 * <p>The relay may have been halfway through a change, so nothing of it is kept. Its links are
 * closed, and its coordinator turns to the zone's other relay as it would after a crash.
 */
final class RelaySupervisor implements StateMachine, Link.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(RelaySupervisor.class);

  private final String zone;
  private final Supplier<Relay> newRelay;
  private @Nullable Relay relay;
  private long restartAtUs;

  RelaySupervisor(String zone, Supplier<Relay> newRelay) {
    this.zone = zone;
    this.newRelay = newRelay;
    this.relay = newRelay.get();
  }

  void onDatagram(InetSocketAddress from, Datagram datagram, long salt, long arrivedAtUs) {
    deliver(running -> running.onDatagram(from, datagram, salt, arrivedAtUs));
  }

  void onKeyRequest(
      String source, SortedMap<String, String> labels, StatedMetrics metrics, Verdict verdict) {
    deliver(running -> running.onKeyRequest(source, labels, metrics, verdict));
  }

  void onChallenged(Hello hello, long salt) {
    deliver(running -> running.onChallenged(hello, salt));
  }

  void onWrongToken() {
    deliver(Relay::onWrongToken);
  }

  long saltOf(String source) {
    return relay == null ? 0 : relay.saltOf(source);
  }

  @Nullable SourceStatus statusOf(String source) {
    return relay == null ? null : relay.statusOf(source);
  }

  boolean isEnrolledWith(String source, Map<String, String> labels) {
    return relay != null && relay.isEnrolledWith(source, labels);
  }

  boolean hasRun(String source, long salt) {
    return relay != null && relay.hasRun(source, salt);
  }

  List<String> enrolledWith(TokenNumber token) {
    return relay == null ? List.of() : relay.enrolledWith(token);
  }

  RelayState state() {
    return relay == null ? RelayState.STOPPED : relay.state();
  }

  @Override
  public void onFrame(Link link, Frame frame) {
    deliver(running -> running.onFrame(link, frame));
  }

  @Override
  public void onClosed(Link link) {
    deliver(running -> running.onClosed(link));
  }

  @Override
  public long poll() {
    if (relay == null && Clock.SYSTEM.monotonicUs() >= restartAtUs) {
      relay = newRelay.get();
    }
    Relay running = relay;
    if (running != null) {
      try {
        return running.poll();
      } catch (RuntimeException bug) {
        discard(running, bug);
      }
    }
    return restartAtUs;
  }

  private void deliver(Consumer<Relay> event) {
    Relay running = relay;
    if (running == null) {
      return;
    }
    try {
      event.accept(running);
    } catch (MalformedMessageException e) {
      // The sender's fault. The port or the link counts it.
      throw e;
    } catch (RuntimeException bug) {
      discard(running, bug);
    }
  }

  private void discard(Relay failed, RuntimeException bug) {
    LOG.error("Restarting the relay of zone {}. Please report this bug.", zone, bug);
    relay = null;
    restartAtUs = Clock.SYSTEM.monotonicUs() + LivenessTimes.RELAY_RESTART_US;
    failed.closeLinks();
  }
}
