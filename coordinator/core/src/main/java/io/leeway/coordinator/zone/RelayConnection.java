package io.leeway.coordinator.zone;

import io.leeway.link.Heartbeat;
import io.leeway.link.Link;
import io.leeway.link.RelayHello;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.TimeFix;
import java.util.List;
import java.util.OptionalLong;

/** A relay that has connected. */
final class RelayConnection {
  private final Link link;
  private final RelayHello hello;
  private final long arrivedAtUs;
  private long heardAtUs;
  private OptionalLong relayClockUs = OptionalLong.empty();
  private List<String> toldCoordinators = List.of();

  RelayConnection(Link link, RelayHello hello, long nowUs) {
    this.link = link;
    this.hello = hello;
    this.arrivedAtUs = nowUs;
    this.heardAtUs = nowUs;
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

  void onStamp(long sentAtUs, long nowUs) {
    relayClockUs = OptionalLong.of(sentAtUs);
    heardAtUs = nowUs;
  }

  void sendHeartbeat(TimeFix now, boolean tellTime, List<String> coordinators) {
    Echo echo = null;
    if (tellTime && relayClockUs.isPresent()) {
      echo = new Echo(relayClockUs.getAsLong(), now.monotonicUs() - heardAtUs, now.time());
      relayClockUs = OptionalLong.empty();
    }
    link.send(
        new Heartbeat(echo, coordinators.equals(toldCoordinators) ? List.of() : coordinators));
    toldCoordinators = coordinators;
  }
}
