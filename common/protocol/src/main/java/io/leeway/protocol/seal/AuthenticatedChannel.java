package io.leeway.protocol.seal;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.seal.Packet.Encryption;
import io.leeway.protocol.time.Clock;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of the traffic that is authenticated with one source's key.
 *
 * <p>A packet is accepted only if it carries a nonce that this end chose, and a number not yet seen
 * with that nonce. This rejects replays without relying on clocks or on state that survives a
 * restart. An authentic packet with any other nonce gets a challenge, which offers a new nonce. A
 * live sender sends the packet again with that nonce. An attacker who replays packets cannot.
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

  private final Side side;
  private final String source;
  private final LongFunction<KeyRing> keysBySalt;
  private final LongSupplier expectedSalt;
  private final Clock clock;
  private final Socket socket;
  private final Challenged challenged;

  /** The one that was sent on longest ago first, and at most one for an address. */
  private final List<Session> sessions = new ArrayList<>(2);

  private final ReplayCache replayCache = new ReplayCache();
  private final PacketCipher cipher = new PacketCipher();

  /** This end's nonce in the next session. Nothing has been accepted under it. */
  private long offer = NONCES.nextLong();

  /** A relay does as its source last did, since an older agent knows no other way. */
  private Encryption encryption;

  /**
   * Creates one end.
   *
   * @param keysBySalt derives a relay's keys. A source has one ring, whatever salt is asked for
   * @param expectedSalt that of the key to try with a peer that has not been heard
   */
  AuthenticatedChannel(
      Side side,
      String source,
      LongFunction<KeyRing> keysBySalt,
      LongSupplier expectedSalt,
      Clock clock,
      Socket socket,
      Challenged challenged) {
    this.challenged = challenged;
    this.clock = clock;
    this.side = side;
    this.encryption = side == Side.SOURCE ? Encryption.KEY_PER_SOURCE : Encryption.KEY_PER_PACKET;
    this.source = source;
    this.keysBySalt = keysBySalt;
    this.expectedSalt = expectedSalt;
    this.socket = socket;
  }

  @Override
  public void send(InetSocketAddress to, Datagram datagram) {
    transmit(
        sessionWith(to), new SentDatagram(Datagram.WIRE.encode(datagram), clock.monotonicUs(), 0));
  }

  @Override
  public @Nullable Datagram receive(InetSocketAddress from, ByteBuffer bytes) {
    KeyRing keys = keysBySalt.apply(Packet.claimedSalt(bytes));
    Packet packet = Packet.open(bytes, side, keys, cipher);
    if (packet.isChallenge()) {
      onChallenge(packet, keys.salt());
      return null;
    }
    Session session = sessionOf(packet, from, keys.salt());
    if (session == null) {
      require(replayCache.note(packet.senderNonce(), packet.number()), REPEATED);
      socket.send(
          from,
          Packet.challenge(
                  offer,
                  packet.senderNonce(),
                  source,
                  generationToAnswer(packet),
                  encryptionToAnswer(packet))
              .seal(side, keys, cipher));
      // A server that no reply reaches never has a session, and must be missed all the same.
      if (side == Side.RELAY && datagramOf(packet) instanceof Hello hello) {
        challenged.onHello(hello, keys.salt());
      }
      return null;
    }
    session.take(packet.number());
    if (side == Side.RELAY) {
      session.remember(packet);
    }
    encryption = encryptionToAnswer(packet);
    session.sealWith(generationToAnswer(packet));
    int inUse = keys.inUse().generation();
    if (side == Side.RELAY && packet.generation() < inUse && session.noteAnnounced(inUse)) {
      // This names no session. A source that cannot open it asks for the new key at once.
      socket.send(from, Packet.challenge(0, 0, source, inUse, encryption).seal(side, keys, cipher));
    }
    return datagramOf(packet);
  }

  private Datagram datagramOf(Packet packet) {
    Datagram datagram = Datagram.WIRE.decode(packet.body());
    require(datagram.source().equals(source), "it names another source");
    return datagram;
  }

  /**
   * A relay answers with its source's key, since one that missed a rotation's start has no other.
   */
  private int generationToAnswer(Packet packet) {
    return side == Side.RELAY ? packet.generation() : Packet.KEY_IN_USE;
  }

  private Encryption encryptionToAnswer(Packet packet) {
    return side == Side.RELAY ? packet.encryption() : encryption;
  }

  /** A challenge ends the session that it names, so it has an effect only once. */
  private void onChallenge(Packet challenge, long salt) {
    Session refused = withOwnNonce(challenge.receiverNonce(), salt);
    SentDatagram sent = refused == null ? null : refused.last();
    if (refused != null && sent != null && sent.mayBeResent(clock.monotonicUs())) {
      Session next = begin(challenge.senderNonce(), refused.peer(), salt);
      next.sealWith(generationToAnswer(challenge));
      encryption = encryptionToAnswer(challenge);
      transmit(next, sent.resent());
    }
  }

  /** Null if the sender must first answer a challenge at this address. */
  private @Nullable Session sessionOf(Packet packet, InetSocketAddress from, long salt) {
    if (packet.receiverNonce() == offer) {
      return begin(packet.senderNonce(), from, salt);
    }
    Session session = withOwnNonce(packet.receiverNonce(), salt);
    if (session == null || session.peerNonce() != packet.senderNonce()) {
      return null;
    }
    boolean isFromPeer = session.peer().equals(from);
    // The clone of a running machine repeats its numbers, and only a challenge tells it from a
    // replay.
    boolean mayBeClone = side == Side.RELAY && !isFromPeer && !session.hasTaken(packet);
    require(mayBeClone || session.isNew(packet.number()), REPEATED);
    return isFromPeer ? session : null;
  }

  private @Nullable Session withOwnNonce(long ownNonce, long salt) {
    for (Session session : sessions) {
      if (session.ownNonce() == ownNonce && session.salt() == salt) {
        return session;
      }
    }
    return null;
  }

  /**
   * For a new peer, or once this end has a key with another salt, starts a session that the peer
   * does not know and will challenge.
   */
  private Session sessionWith(InetSocketAddress peer) {
    for (Session session : sessions) {
      if (session.peer().equals(peer) && isUsable(session)) {
        if (session != sessions.get(sessions.size() - 1)) {
          sessions.remove(session);
          sessions.add(session);
        }
        return session;
      }
    }
    return add(new Session(NONCES.nextLong(), 0, peer, expectedSalt.getAsLong()));
  }

  /** A relay's first guess at a salt stands only for as long as it would guess the same. */
  private boolean isUsable(Session session) {
    return (side == Side.RELAY && session.peerNonce() != 0)
        || session.salt() == expectedSalt.getAsLong();
  }

  private Session begin(long peerNonce, InetSocketAddress peer, long salt) {
    Session session = new Session(offer, peerNonce, peer, salt);
    offer = NONCES.nextLong();
    return add(session);
  }

  private Session add(Session session) {
    sessions.stream()
        .filter(other -> other.peer().equals(session.peer()))
        .findAny()
        .ifPresent(this::retire);
    if (sessions.size() == side.maxSessions()) {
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

  private void transmit(Session session, SentDatagram sent) {
    socket.send(
        session.peer(),
        session.next(sent, encryption).seal(side, keysBySalt.apply(session.salt()), cipher));
  }
}
