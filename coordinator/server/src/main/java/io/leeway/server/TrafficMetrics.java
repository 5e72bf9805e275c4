package io.leeway.server;

import io.leeway.network.MalformedInput;
import io.leeway.network.TrafficMeter;
import io.leeway.network.TrafficMeter.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;

/** A coordinator's share of the traffic, among its own metrics. */
record TrafficMetrics(TrafficMeter meter, MalformedInput malformed) implements MeterBinder {
  @Override
  public void bindTo(MeterRegistry registry) {
    add(
        registry,
        Counter.COORDINATOR_MESSAGES,
        "leeway.received.messages",
        "Messages from agents, relays and coordinators, in units of 1,400 bytes begun.");
    add(
        registry,
        Counter.COORDINATOR_REPORTS,
        "leeway.received.reports",
        "Those messages, plus one for each source or group whose value they carried.");
    add(registry, Counter.COORDINATOR_BYTES, "leeway.received.bytes", "Bytes in those messages.");
    add(
        registry,
        Counter.ALL_MESSAGES,
        "leeway.sent.messages",
        "Messages to agents, relays and coordinators, in units of 1,400 bytes begun.");
    FunctionCounter.builder("leeway.malformed.messages", malformed, MalformedInput::count)
        .description("Datagrams and frames that were refused.")
        .register(registry);
  }

  private void add(MeterRegistry registry, Counter counter, String name, String help) {
    FunctionCounter.builder(name, meter, totals -> totals.total(counter))
        .description(help)
        .register(registry);
  }
}
