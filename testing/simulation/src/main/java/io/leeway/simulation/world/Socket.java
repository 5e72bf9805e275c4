package io.leeway.simulation.world;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.MessageCodec;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One end of a simulated TCP connection. */
final class Socket implements Link {
  /** The length that precedes each frame on a real stream. */
  private static final int PREFIX_BYTES = 4;

  private final Host host;
  private final Network network;
  private final Supplier<Link.Listener> listener;
  private final Pipe outgoing;

  /** Null at the accepting end until the connection gets there. */
  private @Nullable SimulatedProcess program;

  private @Nullable Socket peer;
  private boolean closed;

  private Socket(Host host, Host remote, Supplier<Link.Listener> listener) {
    this.host = host;
    this.network = host.world.network();
    this.listener = listener;
    this.outgoing =
        new Pipe(
            host.world,
            () -> remote.isPowered() ? network.conditions(host, remote) : Conditions.CUT);
  }

  static Link dial(
      SimulatedProcess program, Supplier<Link.Listener> listener, CoordinatorHost remote) {
    Socket near = new Socket(program.host(), remote, listener);
    Socket far = new Socket(remote, program.host(), remote::coordinator);
    near.peer = far;
    far.peer = near;
    near.attach(program);
    near.outgoing.send(() -> far.attach(remote.program()));
    return near;
  }

  @Override
  public void send(Frame frame) {
    if (!closed) {
      for (MessageCodec.Message sent : network.asSentBy(host, frame)) {
        byte[] bytes = CoordinatorFrames.WIRE.encode((Frame) sent);
        network.noteSent(host, peer().host, sent, PREFIX_BYTES + bytes.length);
        outgoing.send(() -> peer().onArrival(bytes));
      }
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      program().sockets().remove(this);
      outgoing.send(peer()::onBroken);
    }
  }

  /** Breaks at once at this end, so that frames still on their way here are lost. */
  void reset() {
    onBroken();
  }

  private void attach(SimulatedProcess owner) {
    program = owner;
    owner.sockets().add(this);
    if (!owner.isAlive()) {
      close();
    }
  }

  private void onArrival(byte[] bytes) {
    if (!program().isAlive()) {
      close();
    }
    program().handle(() -> receive(bytes));
  }

  /** An honest host's frame that its receiver calls malformed is a bug, and is thrown. */
  private void receive(byte[] bytes) {
    if (!closed) {
      Frame frame = CoordinatorFrames.WIRE.decode(ByteBuffer.wrap(bytes));
      network.noteReceived(peer().host, host, frame, PREFIX_BYTES + bytes.length);
      try {
        listener.get().onFrame(this, frame);
      } catch (MalformedMessageException e) {
        if (!network.isLiar(peer().host)) {
          throw e;
        }
        onBroken();
      }
    }
  }

  private void onBroken() {
    program()
        .handle(
            () -> {
              if (!closed) {
                close();
                listener.get().onClosed(this);
              }
            });
  }

  private SimulatedProcess program() {
    return requireNonNull(program);
  }

  private Socket peer() {
    return requireNonNull(peer);
  }
}
