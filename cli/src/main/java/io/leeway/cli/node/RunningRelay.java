package io.leeway.cli.node;

import io.leeway.network.EventLoops;
import io.leeway.network.TrafficMeter;
import io.leeway.relay.RelayConfig;
import io.leeway.relay.RelayState;
import io.leeway.relay.host.RelayHost;
import io.leeway.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** A relay on a loop of its own, because a port is free only once its loop has let go of it. */
record RunningRelay(RelayHost host, EventLoops loops, TrafficMeter meter) {
  static RunningRelay start(
      RelayConfig config,
      InetSocketAddress listen,
      @Nullable Credentials credentials,
      TrafficMeter meter)
      throws IOException {
    EventLoops loops = new EventLoops("relay", 1);
    try {
      return new RunningRelay(
          RelayHost.start(config, listen, credentials, loops, meter), loops, meter);
    } catch (IOException | RuntimeException e) {
      loops.close();
      throw e;
    }
  }

  void writeMetrics(MetricsPage page) {
    RelayState state = host.state();
    page.flag(
            "leeway_relay_connected",
            "1 if its zone's coordinator has given it a roster.",
            state.connected())
        .flag(
            "leeway_relay_active",
            "1 if agents report to it, and 0 if it stands by.",
            state.active())
        .gauge("leeway_relay_sources", "Sources on its zone's roster.", state.sources())
        .gauge(
            "leeway_relay_reporting_sources",
            "Those that it heard within the last lease.",
            state.reportingSources())
        .counter(
            "leeway_relay_sent_messages_total",
            "Messages to agents and coordinators, in units of 1,400 bytes begun.",
            meter.total(TrafficMeter.Counter.ALL_MESSAGES))
        .counter(
            "leeway_relay_malformed_messages_total",
            "Datagrams and frames that were refused.",
            loops.malformedInput().count());
  }

  void close() {
    host.close();
    loops.close();
  }
}
