package io.leeway.simulation.world;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.link.Link;
import io.leeway.link.transport.FrameEncoder;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.wire.MessageCodec;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Datagrams and links between hosts. Everything travels as bytes, through the real codecs. */
public final class Network {
  private static final Conditions LAN = Conditions.delayed(80, 40);
  private static final int UDP_PORT = 7400;

  /** What a host that has been taken over sends in place of a message: any of the same family. */
  public interface Lie extends Function<MessageCodec.Message, List<MessageCodec.Message>> {}

  private record Binding(Host host, BiConsumer<InetSocketAddress, Datagram> receiver) {}

  private record Impairment(BiPredicate<Host, Host> route, Conditions conditions) {}

  private final Timeline timeline;
  private final RandomGenerator random;
  private final Map<InetSocketAddress, Binding> bindings = new HashMap<>();
  private final Map<String, CoordinatorHost> listeners = new HashMap<>();
  private final List<Impairment> impairments = new ArrayList<>();
  private final List<Wiretap> taps = new ArrayList<>();
  private final Map<Host, Lie> lies = new HashMap<>();
  private final FrameEncoder encoder = new FrameEncoder(CoordinatorFrames.WIRE);
  private BiFunction<Host, Host, Conditions> geography = (from, to) -> Conditions.PERFECT;
  private boolean linkDatagramsBlocked;

  Network(Timeline timeline, RandomGenerator random) {
    this.timeline = timeline;
    this.random = random;
  }

  public void tap(Wiretap tap) {
    taps.add(tap);
  }

  /** Adds conditions to the routes, from and to, that pass the test. Returns what lifts them. */
  public Runnable impair(BiPredicate<Host, Host> route, Conditions conditions) {
    Impairment impairment = new Impairment(route, conditions);
    impairments.add(impairment);
    return () -> impairments.remove(impairment);
  }

  /** As a firewall that passes only TCP to coordinators. Returns what lifts the block. */
  public Runnable blockLinkDatagrams() {
    linkDatagramsBlocked = true;
    return () -> linkDatagramsBlocked = false;
  }

  public long longestRoundTripUs(Host one, Host other) {
    return path(one, other).longestDelayUs() + path(other, one).longestDelayUs();
  }

  public void corrupt(Host liar, Lie lie) {
    lies.put(liar, lie);
  }

  /** Sets the lasting conditions between any two hosts. Impairments add to them. */
  public void setGeography(BiFunction<Host, Host, Conditions> between) {
    geography = between;
  }

  /** Puts the relays far from the coordinators. Returns what brings them back. */
  public Runnable lengthenUplinks(long roundTripUs) {
    return impair(
        (from, to) -> from instanceof CoordinatorHost != to instanceof CoordinatorHost,
        Conditions.delayed(roundTripUs / 2, 0));
  }

  /** Resets a host's links, as a firewall that forgets them would. */
  public void resetLinks(Host host) {
    List.copyOf(host.program().sockets()).forEach(Socket::reset);
  }

  InetSocketAddress bind(Host host, BiConsumer<InetSocketAddress, Datagram> receiver) {
    byte[] number = ByteBuffer.allocate(4).putInt((10 << 24) + bindings.size() + 1).array();
    try {
      InetSocketAddress address = new InetSocketAddress(InetAddress.getByAddress(number), UDP_PORT);
      bindings.put(address, new Binding(host, receiver));
      return address;
    } catch (UnknownHostException e) {
      throw new IllegalStateException("any four bytes are an address", e);
    }
  }

  void listen(String hostAndPort, CoordinatorHost host) {
    listeners.put(hostAndPort, host);
  }

  DatagramPort port(Host host, InetSocketAddress address) {
    return (to, datagram) -> {
      Binding binding = requireNonNull(bindings.get(to));
      for (MessageCodec.Message sent : asSentBy(host, datagram)) {
        send(host, address, binding, (Datagram) sent);
      }
    };
  }

  boolean isLiar(Host host) {
    return lies.containsKey(host);
  }

  List<MessageCodec.Message> asSentBy(Host host, MessageCodec.Message message) {
    return isLiar(host) ? requireNonNull(lies.get(host)).apply(message) : List.of(message);
  }

  Link.Dialer dialer(SimulatedProcess program, Supplier<Link.Listener> listener) {
    return address ->
        Connection.dial(program, listener, requireNonNull(listeners.get(address), address));
  }

  FrameEncoder encoder() {
    return encoder;
  }

  boolean areLinkDatagramsBlocked() {
    return linkDatagramsBlocked;
  }

  /** Sends one packet, which may be lost, repeated or overtaken. */
  void sendPacket(Host from, Host to, Runnable arrival) {
    Conditions conditions = path(from, to);
    if (!conditions.loses(random)) {
      for (int copies = conditions.copies(random); copies > 0; copies--) {
        timeline.after(conditions.drawDelayUs(random), arrival);
      }
    }
  }

  Conditions path(Host from, Host to) {
    if (!from.isPowered() || !to.isPowered()) {
      return Conditions.CUT;
    }
    Conditions conditions = LAN.plus(geography.apply(from, to));
    for (Impairment impairment : impairments) {
      if (impairment.route().test(from, to)) {
        conditions = conditions.plus(impairment.conditions());
      }
    }
    return conditions;
  }

  void noteSent(Host from, Host to, MessageCodec.Message message) {
    for (Wiretap tap : taps) {
      tap.onSent(from, to, message);
    }
  }

  void noteTransmitted(Host from, Host to, MessageCodec.Message message, int bytes) {
    for (Wiretap tap : taps) {
      tap.onTransmitted(from, to, message, bytes);
    }
  }

  void noteArrived(Host from, Host to, MessageCodec.Message message, int bytes) {
    for (Wiretap tap : taps) {
      tap.onArrived(from, to, message, bytes);
    }
  }

  void noteReceived(Host from, Host to, MessageCodec.Message message) {
    for (Wiretap tap : taps) {
      tap.onReceived(from, to, message);
    }
  }

  private void send(Host from, InetSocketAddress fromAddress, Binding to, Datagram datagram) {
    byte[] bytes = Datagram.WIRE.encode(datagram);
    if (bytes.length > Datagram.MAX_BYTES) {
      throw new IllegalStateException(from + " sent a datagram of " + bytes.length + " bytes");
    }
    noteSent(from, to.host(), datagram);
    noteTransmitted(from, to.host(), datagram, bytes.length);
    Runnable receive =
        () -> {
          Datagram received = Datagram.WIRE.decode(ByteBuffer.wrap(bytes));
          noteArrived(from, to.host(), received, bytes.length);
          noteReceived(from, to.host(), received);
          to.receiver().accept(fromAddress, received);
        };
    long sentAtUs = timeline.nowUs();
    sendPacket(from, to.host(), () -> deliver(from, to.host(), datagram, sentAtUs, receive));
  }

  private void deliver(Host from, Host to, Datagram datagram, long sentAtUs, Runnable receive) {
    SimulatedProcess program = to.program();
    if (!program.isRunning()) {
      long sinceUs = Math.max(sentAtUs, program.pausedAtUs());
      program.handle(() -> taps.forEach(tap -> tap.onKeptWaiting(from, datagram, sinceUs)));
    }
    program.handle(receive);
  }
}
