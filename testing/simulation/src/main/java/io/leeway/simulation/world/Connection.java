package io.leeway.simulation.world;

import io.leeway.link.Link;
import io.leeway.protocol.time.TransportTimes;
import java.util.function.Supplier;

/** The TCP and TLS handshakes that join two {@link Socket}s. */
final class Connection {
  private static final int CLIENT_HELLO_BYTES = 300;
  private static final int CERTIFICATE_BYTES = 1_200;

  private final World world;
  private final Host dialling;
  private final CoordinatorHost accepting;
  private final Socket near;
  private final Socket far;
  private boolean decided;

  private Connection(
      SimulatedProcess program, Supplier<Link.Listener> listener, CoordinatorHost accepting) {
    this.world = accepting.world;
    this.dialling = program.host();
    this.accepting = accepting;
    this.near = Socket.dialling(program, listener, accepting);
    this.far = near.acceptingEnd(accepting::listener);
  }

  static Link dial(
      SimulatedProcess program, Supplier<Link.Listener> listener, CoordinatorHost accepting) {
    Connection connection = new Connection(program, listener, accepting);
    Timeline timeline = accepting.world.timeline();
    connection.sendSyn();
    timeline.after(TransportTimes.SECOND_SYN_US, connection::sendSyn);
    timeline.after(TransportTimes.DIAL_TIMEOUT_US, () -> connection.decide(connection.near::reset));
    return connection.near;
  }

  private void sendSyn() {
    long sentAtUs = world.timeline().nowUs();
    if (!decided) {
      world.network().sendPacket(dialling, accepting, () -> answerSyn(sentAtUs));
    }
  }

  /** The kernel answers, even for a process that is paused. For a dead one it refuses. */
  private void answerSyn(long sentAtUs) {
    SimulatedProcess owner = accepting.program();
    Runnable outcome = owner.isAlive() ? () -> startTls(owner, sentAtUs) : near::reset;
    world.network().sendPacket(accepting, dialling, () -> decide(outcome));
  }

  private void decide(Runnable outcome) {
    if (!decided) {
      decided = true;
      outcome.run();
    }
  }

  private void startTls(SimulatedProcess owner, long synSentAtUs) {
    long handshakeUs = world.timeline().nowUs() - synSentAtUs;
    far.attach(owner);
    near.sendHandshake(
        CLIENT_HELLO_BYTES,
        () -> far.sendHandshake(CERTIFICATE_BYTES, () -> finishTls(handshakeUs)));
  }

  private void finishTls(long handshakeUs) {
    near.sendHandshake(CERTIFICATE_BYTES, () -> {});
    near.onEstablished(handshakeUs);
  }
}
