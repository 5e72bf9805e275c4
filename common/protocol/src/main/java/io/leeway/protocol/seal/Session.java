package io.leeway.protocol.seal;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A pair of nonces, one drawn by each end, and the packets numbered under them. */
final class Session {
  private static final int PACKETS_REMEMBERED = 256;

  private final long ownNonce;
  private final long peerNonce;
  private final InetSocketAddress peer;
  private final long salt;
  private long sent;
  private int generation = Packet.KEY_IN_USE;
  private int announcedGeneration;

  // The last datagram is copied into these. Kept as it is, each would outlive a young collection.
  private byte[] lastBody = {};
  private int lastLength;
  private long lastWrittenAtUs;
  private int lastResends;

  private final ReplayWindow received = new ReplayWindow(Long.SIZE);

  /** A hash of each recent packet, by its number. It is empty until one is remembered. */
  private short[] hashes = {};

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
    return sent == 0
        ? null
        : new SentDatagram(Arrays.copyOf(lastBody, lastLength), lastWrittenAtUs, lastResends);
  }

  Packet next(SentDatagram datagram, Packet.Encryption encryption) {
    lastLength = datagram.body().length;
    lastWrittenAtUs = datagram.writtenAtUs();
    lastResends = datagram.resends();
    if (lastLength > lastBody.length) {
      lastBody = new byte[lastLength + lastLength / 4];
    }
    System.arraycopy(datagram.body(), 0, lastBody, 0, lastLength);
    return new Packet(
        ownNonce, peerNonce, ++sent, ByteBuffer.wrap(datagram.body()), generation, encryption);
  }

  /** Returns whether the peer has yet to be shown the key of this generation. */
  boolean noteAnnounced(int keyGeneration) {
    boolean isNews = announcedGeneration != keyGeneration;
    announcedGeneration = keyGeneration;
    return isNews;
  }

  void sealWith(int keyGeneration) {
    generation = keyGeneration;
  }

  /** False if the number has been taken, or is too far back to tell. */
  boolean isNew(long number) {
    return received.isNew(number);
  }

  void take(long number) {
    received.add(number);
  }

  void remember(Packet packet) {
    if (hashes.length == 0) {
      hashes = new short[PACKETS_REMEMBERED];
    }
    hashes[slotOf(packet)] = packet.fingerprint();
  }

  /**
   * Returns whether a packet is a copy of one that is remembered, and not another of its number.
   */
  boolean hasTaken(Packet packet) {
    return hashes.length > 0 && hashes[slotOf(packet)] == packet.fingerprint();
  }

  private static int slotOf(Packet packet) {
    return (int) (packet.number() % PACKETS_REMEMBERED);
  }
}
