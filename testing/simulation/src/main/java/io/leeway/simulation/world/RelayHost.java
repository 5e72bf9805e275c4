package io.leeway.simulation.world;

import static java.util.Objects.requireNonNull;

import io.leeway.protocol.time.StateMachine;
import io.leeway.relay.Relay;
import io.leeway.relay.RelayConfig;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs one of a zone's relays. */
public final class RelayHost extends Host {
  private final RelayConfig config;
  private final InetSocketAddress address;
  private @Nullable Relay relay;

  RelayHost(World world, RelayConfig config) {
    super(world, config.id());
    this.config = config;
    this.address =
        world.network().bind(this, (from, datagram) -> relay().onDatagram(from, datagram));
  }

  RelayConfig config() {
    return config;
  }

  public String zone() {
    return config.zone();
  }

  public InetSocketAddress address() {
    return address;
  }

  @Override
  public OptionalLong declaredClockErrorUs() {
    return config.clockError().boundUs();
  }

  @Override
  StateMachine boot(SimulatedProcess life, RandomGenerator random) {
    Network network = world.network();
    relay =
        new Relay(
            config,
            List::of,
            clock(),
            random,
            network.port(this, address),
            network.dialer(life, this::relay));
    return relay;
  }

  public Relay relay() {
    return requireNonNull(relay);
  }
}
