package io.leeway.protocol.seal;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MalformedMessageException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** Couriers on a network that an attacker can record, hold back and write to. */
final class Site implements Clock {
  static final int MAX_SOURCES = 100;

  record Flight(InetSocketAddress from, InetSocketAddress to, byte[] bytes) {
    Flight from(InetSocketAddress other) {
      return new Flight(other, to, bytes);
    }

    Flight to(InetSocketAddress other) {
      return new Flight(from, other, bytes);
    }
  }

  /** One life of a process. Another at the same address replaces it, and remembers nothing. */
  final class Host {
    final InetSocketAddress address;
    final PacketCodec codec;
    final List<Datagram> delivered = new ArrayList<>();
    int refused;

    private Host(int port, Function<PacketCodec.Socket, PacketCodec> make) {
      address = address(port);
      codec = make.apply((to, bytes) -> inFlight.add(record(new Flight(address, to, bytes))));
      hosts.put(address, this);
    }

    void tell(Host other, Datagram datagram) {
      codec.send(other.address, datagram);
      settle();
    }
  }

  long nowUs;
  long enrolledSalt;
  final List<Flight> recording = new ArrayList<>();
  final List<Datagram> challenged = new ArrayList<>();
  final Deque<Flight> inFlight = new ArrayDeque<>();
  private final Map<InetSocketAddress, Host> hosts = new HashMap<>();

  @Override
  public long monotonicUs() {
    return nowUs;
  }

  @Override
  public long wallUs() {
    throw new AssertionError("a wall clock may be wrong");
  }

  static InetSocketAddress address(int port) {
    return new InetSocketAddress("127.0.0.1", port);
  }

  Host relay(int port, Supplier<KeyRing> zoneKeys) {
    return new Host(
        port,
        socket ->
            PacketCodec.atRelay(
                zoneKeys,
                id -> enrolledSalt,
                MAX_SOURCES,
                this,
                socket,
                (hello, salt) -> challenged.add(hello)));
  }

  Host agent(int port, String id, Supplier<KeyRing> keys) {
    return new Host(port, socket -> PacketCodec.atSource(id, keys, this, socket));
  }

  /** Returns the packets that these ones drew from anybody. */
  List<Flight> inject(List<Flight> flights) {
    int before = recording.size();
    inFlight.addAll(List.copyOf(flights));
    settle();
    return List.copyOf(recording.subList(before, recording.size()));
  }

  void settle() {
    for (int left = 1_000_000; !inFlight.isEmpty(); left--) {
      if (left == 0) {
        throw new AssertionError("the couriers talk for ever");
      }
      deliver(inFlight.remove());
    }
  }

  void deliver(Flight flight) {
    Host host = hosts.get(flight.to());
    if (host == null) {
      return;
    }
    try {
      Datagram datagram = host.codec.receive(flight.from(), ByteBuffer.wrap(flight.bytes()));
      if (datagram != null) {
        host.delivered.add(datagram);
      }
    } catch (MalformedMessageException e) {
      host.refused++;
    }
  }

  private Flight record(Flight flight) {
    recording.add(flight);
    return flight;
  }
}
