package io.leeway.protocol.seal;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A pair of nonces, one drawn by each end, and the packets numbered under them. */
final class Session {
  private final long ownNonce;
  private final long peerNonce;
  private final InetSocketAddress peer;
  private long sent;
  private @Nullable SentDatagram last;
  private long highest;

  /** Bit n is set if the packet n before the highest has been taken. */
  private long taken;

  Session(long ownNonce, long peerNonce, InetSocketAddress peer) {
    this.ownNonce = ownNonce;
    this.peerNonce = peerNonce;
    this.peer = peer;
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

  long highest() {
    return highest;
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
    long behind = highest - number;
    return behind < 0 || (behind < Long.SIZE && (taken & (1L << behind)) == 0);
  }

  void take(long number) {
    if (number > highest) {
      taken = number - highest < Long.SIZE ? taken << (number - highest) : 0;
      highest = number;
    }
    taken |= 1L << (highest - number);
  }
}
