package io.leeway.protocol.seal;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.time.Clock;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of all that is said under one source's key.
 *
 * <p>A packet counts only if it repeats a nonce that this end drew, and has a number not yet seen
 * under that nonce. So it is fresh whatever the clocks say, and whatever a restart has wiped out.
 * An authentic packet with any other nonce is answered by a challenge, which offers a new one. If
 * its sender is alive it takes up the offer and sends the packet again; a recording cannot.
 *
 * <pre>
 * sender                       receiver
 *   (x, ?) #1 datagram   --->  unknown: offers r
 *   offers s             &lt;---  (r, x) challenge
 *   (s, r) #1 datagram   --->  r is the offer: delivered, and the session is (s, r) from now on
 * </pre>
 *
 * That costs two messages when the ends first meet, and none afterwards.
 */
final class AuthenticatedChannel implements PacketCodec {
  private static final SecureRandom NONCES = new SecureRandom();
  private static final String REPEATED = "it is a repeat of an earlier one";

  private final Side end;
  private final String source;
  private final Supplier<KeyRing> keys;
  private final Clock clock;
  private final Socket socket;

  /** The oldest first, and at most one for an address. */
  private final List<Session> sessions = new ArrayList<>(2);

  private final ReplayCache replayCache = new ReplayCache();

  /** This end's nonce in the next session. Nothing has been accepted under it. */
  private long offer = NONCES.nextLong();

  AuthenticatedChannel(
      Side end, String source, Supplier<KeyRing> keys, Clock clock, Socket socket) {
    this.clock = clock;
    this.end = end;
    this.source = source;
    this.keys = keys;
    this.socket = socket;
  }

  @Override
  public void send(InetSocketAddress to, Datagram datagram) {
    SentDatagram letter = new SentDatagram(Datagram.WIRE.encode(datagram), clock.monotonicUs(), 0);
    transmit(to, sessionWith(to).next(letter));
  }

  @Override
  public @Nullable Datagram receive(InetSocketAddress from, ByteBuffer bytes) {
    Packet packet = Packet.open(bytes, end, keys.get());
    if (packet.isChallenge()) {
      onChallenge(packet);
      return null;
    }
    Session session = sessionOf(packet, from);
    if (session == null) {
      require(replayCache.note(packet.senderNonce(), packet.number()), REPEATED);
      transmit(from, Packet.challenge(offer, packet.senderNonce(), source));
      return null;
    }
    session.take(packet.number());
    Datagram datagram = Datagram.WIRE.decode(packet.body());
    require(datagram.source().equals(source), "it speaks for another source");
    return datagram;
  }

  /** A challenge ends the session that it names, so it has an effect only once. */
  private void onChallenge(Packet challenge) {
    Session refused = named(challenge.receiverNonce());
    SentDatagram letter = refused == null ? null : refused.last();
    if (refused != null && letter != null && letter.mayBeResent(clock.monotonicUs())) {
      transmit(
          refused.peer(), begin(challenge.senderNonce(), refused.peer()).next(letter.resent()));
    }
  }

  /** Null if the sender must show that it is alive, and at this address. */
  private @Nullable Session sessionOf(Packet packet, InetSocketAddress from) {
    if (packet.receiverNonce() == offer) {
      return begin(packet.senderNonce(), from);
    }
    Session session = named(packet.receiverNonce());
    if (session == null || session.peerNonce() != packet.senderNonce()) {
      return null;
    }
    require(session.isNew(packet.number()), REPEATED);
    return session.peer().equals(from) ? session : null;
  }

  private @Nullable Session named(long ownNonce) {
    for (Session session : sessions) {
      if (session.ownNonce() == ownNonce) {
        return session;
      }
    }
    return null;
  }

  /** With a stranger, it is one that the peer cannot know and will challenge. */
  private Session sessionWith(InetSocketAddress peer) {
    for (Session session : sessions) {
      if (session.peer().equals(peer)) {
        return session;
      }
    }
    return add(new Session(NONCES.nextLong(), 0, peer));
  }

  private Session begin(long peerNonce, InetSocketAddress peer) {
    Session session = new Session(offer, peerNonce, peer);
    offer = NONCES.nextLong();
    return add(session);
  }

  private Session add(Session session) {
    sessions.stream()
        .filter(other -> other.peer().equals(session.peer()))
        .findAny()
        .ifPresent(this::retire);
    if (sessions.size() == end.maxSessions()) {
      retire(sessions.get(0));
    }
    sessions.add(session);
    return session;
  }

  private void retire(Session session) {
    sessions.remove(session);
    if (session.highest() > 0) {
      replayCache.note(session.peerNonce(), session.highest());
    }
  }

  private void transmit(InetSocketAddress to, Packet packet) {
    socket.send(to, packet.seal(end, keys.get()));
  }
}
