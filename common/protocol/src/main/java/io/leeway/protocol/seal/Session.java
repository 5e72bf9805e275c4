package io.leeway.protocol.seal;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A pair of nonces, one drawn by each end, and the packets numbered under them. */
final class Session {
  private final long ownNonce;
  private final long peerNonce;
  private final InetSocketAddress peer;
  private final long salt;
  private long sent;
  private @Nullable SentDatagram last;
  private final ReplayWindow received = new ReplayWindow(Long.SIZE);

  Session(long ownNonce, long peerNonce, InetSocketAddress peer, long salt) {
    this.ownNonce = ownNonce;
    this.peerNonce = peerNonce;
    this.peer = peer;
    this.salt = salt;
  }

  long ownNonce() {
    return ownNonce;
  }

  long peerNonce() {
    return peerNonce;
  }

  InetSocketAddress peer() {
    return peer;
  }

  /** Returns the salt of the key that its packets are sealed with. */
  long salt() {
    return salt;
  }

  long highest() {
    return received.highest();
  }

  /** What to send again if the peer turns out not to know this session. */
  @Nullable SentDatagram last() {
    return last;
  }

  Packet next(SentDatagram datagram) {
    last = datagram;
    return new Packet(ownNonce, peerNonce, ++sent, ByteBuffer.wrap(datagram.body()));
  }

  /** False if the number has been taken, or is too far back to tell. */
  boolean isNew(long number) {
    return received.isNew(number);
  }

  void take(long number) {
    received.add(number);
  }
}
