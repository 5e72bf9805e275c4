package io.leeway.simulation.world;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.link.EncodedFrame;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.transport.DatagramCipher;
import io.leeway.link.transport.LinkAccepted;
import io.leeway.link.transport.LinkEndpoint;
import io.leeway.link.transport.LinkEndpoint.Role;
import io.leeway.link.transport.LinkSockets;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.MessageCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One end of a link: the production {@link LinkEndpoint}, over simulated TCP and UDP. */
final class Socket implements Link, LinkSockets {
  /** The length that precedes each frame on a real stream. */
  private static final int PREFIX_BYTES = 4;

  /** Simulated datagrams are not encrypted. */
  private static final LinkAccepted OFFER = new LinkAccepted(0, new byte[LinkAccepted.KEY_BYTES]);

  private final Host host;
  private final Host remote;
  private final Network network;
  private final Supplier<Link.Listener> listener;
  private final TcpStream stream;
  private final LinkEndpoint endpoint;

  /** Null at the accepting end until the connection gets there. */
  private @Nullable SimulatedProcess program;

  /** The dialling end's writes, until the handshakes are over. */
  private @Nullable List<Runnable> awaitingHandshake;

  private @Nullable Socket peer;
  private boolean knownToListener;
  private boolean closed;

  private Socket(Role role, Host host, Host remote, Supplier<Link.Listener> listener) {
    this.host = host;
    this.remote = remote;
    this.network = host.world.network();
    this.listener = listener;
    this.stream =
        new TcpStream(
            host.world, () -> network.path(host, remote), () -> network.path(remote, host));
    this.endpoint = new LinkEndpoint(role, network.encoder(), host.clock(), this);
  }

  static Socket dialling(SimulatedProcess program, Supplier<Link.Listener> listener, Host remote) {
    Socket socket = new Socket(Role.DIALLING, program.host(), remote, listener);
    socket.awaitingHandshake = new ArrayList<>();
    socket.knownToListener = true;
    socket.attach(program);
    return socket;
  }

  Socket acceptingEnd(Supplier<Link.Listener> remoteListener) {
    Socket far = new Socket(Role.ACCEPTING, remote, host, remoteListener);
    far.peer = this;
    peer = far;
    return far;
  }

  void attach(SimulatedProcess owner) {
    program = owner;
    owner.sockets().add(this);
  }

  void sendHandshake(int bytes, Runnable atPeer) {
    stream.send(bytes, () -> peer().onStream(atPeer));
  }

  void onEstablished(long handshakeUs) {
    endpoint.onConnected(handshakeUs);
    List<Runnable> writes = requireNonNull(awaitingHandshake);
    awaitingHandshake = null;
    writes.forEach(Runnable::run);
  }

  @Override
  public void send(Frame frame) {
    if (!closed) {
      Frame plain = EncodedFrame.plain(frame);
      for (MessageCodec.Message sent : network.asSentBy(host, plain)) {
        network.noteSent(host, remote, sent);
        endpoint.send(sent == plain ? frame : (Frame) sent);
      }
    }
  }

  @Override
  public void close() {
    if (!closed) {
      endpoint.flush();
      abort();
    }
  }

  @Override
  public boolean isAccepted() {
    return endpoint.isAccepted();
  }

  @Override
  public void resume(long spentUs, Runnable handling) {
    receive(handling);
  }

  /** Closes as the kernel does for a killed process: frames that await a resend are lost. */
  void abort() {
    if (!closed) {
      closed = true;
      program().sockets().remove(this);
      write(1, peer()::reset);
    }
  }

  /** Breaks at once at this end, so that frames still on their way here are lost. */
  void reset() {
    program()
        .handle(
            () -> {
              if (!closed) {
                abort();
                if (knownToListener) {
                  listener.get().onClosed(this);
                }
              }
            });
  }

  @Override
  public void writeToStream(Frame frame, byte[] bytes) {
    host.processor().onBytes(bytes.length);
    int length = PREFIX_BYTES + bytes.length;
    network.noteTransmitted(host, remote, frame, length);
    Socket far = peer();
    Runnable receive = () -> far.endpoint.onStream(ByteBuffer.wrap(bytes));
    write(length, () -> far.onStream(() -> far.receive(receive)));
  }

  @Override
  public void sendDatagram(long packetNumber, Frame frame, byte[] bytes) {
    host.processor().onBytes(bytes.length);
    network.noteTransmitted(host, remote, frame, DatagramCipher.OVERHEAD_BYTES + bytes.length);
    Socket far = peer();
    Runnable receive = () -> far.endpoint.onDatagram(packetNumber, ByteBuffer.wrap(bytes));
    if (!network.areLinkDatagramsBlocked()) {
      network.sendPacket(host, remote, () -> far.program().handle(() -> far.receive(receive)));
    }
  }

  @Override
  public Frame decode(ByteBuffer bytes) {
    host.processor().onBytes(bytes.remaining());
    return CoordinatorFrames.WIRE.decode(bytes);
  }

  /**
   * A real link has the kernel's time of arrival, however late the stamp is read. A hundredth of
   * the wait is left for the clock's drift.
   */
  @Override
  public long stampArrivedAtUs() {
    long waitedUs = host.world.timeline().nowUs() - program().arrivedAtUs();
    return waitedUs < 0 ? Long.MAX_VALUE : host.clock().monotonicUs() - waitedUs * 99 / 100;
  }

  @Override
  public void onStreamArrival(Frame frame, int bytes) {
    network.noteArrived(remote, host, frame, PREFIX_BYTES + bytes);
  }

  @Override
  public void onDatagramArrival(Frame frame, int bytes) {
    network.noteArrived(remote, host, frame, DatagramCipher.OVERHEAD_BYTES + bytes);
  }

  @Override
  public void deliver(Frame frame) {
    if (closed) {
      return;
    }
    if (!knownToListener) {
      knownToListener = true;
      endpoint.accept(OFFER);
    }
    network.noteReceived(remote, host, frame);
    listener.get().onFrame(this, frame);
  }

  @Override
  public void openDatagrams(LinkAccepted accepted) {}

  @Override
  public void setTimer(long dueUs) {
    long atUs = host.clock().trueTimeOf(dueUs) + 1;
    host.world
        .timeline()
        .at(atUs, () -> program().handle(() -> receive(() -> endpoint.onTimer(dueUs))));
  }

  private void write(int bytes, Runnable arrival) {
    if (awaitingHandshake == null) {
      stream.send(bytes, arrival);
    } else {
      awaitingHandshake.add(() -> stream.send(bytes, arrival));
    }
  }

  /** The kernel resets a connection whose process has gone. */
  private void onStream(Runnable event) {
    if (program().isAlive()) {
      program().handle(event);
    } else {
      closed = true;
      network.sendPacket(host, remote, peer()::reset);
    }
  }

  /** An honest host's frame that its receiver calls malformed is a bug, and is thrown. */
  private void receive(Runnable event) {
    try {
      if (!closed) {
        event.run();
      }
    } catch (MalformedMessageException e) {
      if (!network.isLiar(remote)) {
        throw e;
      }
      reset();
    }
  }

  private SimulatedProcess program() {
    return requireNonNull(program);
  }

  private Socket peer() {
    return requireNonNull(peer);
  }
}
