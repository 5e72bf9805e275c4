package io.leeway.simulation.world;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.Gauge;
import io.leeway.agent.Source;
import io.leeway.agent.SourceConfig;
import io.leeway.protocol.time.StateMachine;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A server with an agent. Its values go on changing while the agent is down. */
public final class SourceHost extends Host {
  private final SourceConfig config;
  private final InetSocketAddress address;
  private final double[] values;
  private final Gauge[] gauges;
  private @Nullable Source source;

  SourceHost(World world, String name, SourceConfig config) {
    super(world, name);
    this.config = config;
    this.address =
        world.network().bind(this, (from, datagram) -> source().onDatagram(from, datagram));
    this.values = new double[config.gauges().size()];
    this.gauges = new Gauge[values.length];
    Arrays.fill(values, Double.NaN);
  }

  public SourceConfig config() {
    return config;
  }

  @Override
  public OptionalLong declaredClockErrorUs() {
    return config.clockError().boundUs();
  }

  /** The agent in its latest life. */
  public Source source() {
    return requireNonNull(source);
  }

  public void set(int gauge, double value) {
    values[gauge] = value;
    if (source != null) {
      gauges[gauge].set(value);
    }
  }

  @Override
  StateMachine boot(SimulatedProcess life, RandomGenerator random) {
    source = new Source(config, clock(), random, world.network().port(this, address), life::wake);
    for (int i = 0; i < gauges.length; i++) {
      gauges[i] = source.gauge(config.gauges().get(i));
      gauges[i].set(values[i]);
    }
    return source;
  }
}
