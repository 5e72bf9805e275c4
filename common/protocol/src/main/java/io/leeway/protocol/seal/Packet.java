package io.leeway.protocol.seal;

import static io.leeway.protocol.wire.WireReader.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * A sealed datagram, or a challenge. Big-endian:
 *
 * <pre>
 * | 0x80 + side (1) | sender's nonce (8) | receiver's nonce (8) | number (8) | body | tag (16) |
 * | 0x82 + side (1) | sender's nonce (8) | receiver's nonce (8) | number (8) | body | salt (8) | tag (16) |
 * </pre>
 *
 * The second form is for a key with a {@linkplain KeyRing#salt salt}. The tag is the first half of
 * the HMAC-SHA-256 of all that is before it. The body is an encoded datagram, which begins with a
 * header and then its source's id. A challenge has the number 0, and a body of a zeroed header and
 * the id, so it is never longer than the packet that it answers.
 *
 * <p>The first byte also has the bits of its {@link Encryption}, which covers what follows the id
 * in the body. The tag is of the plain bytes, and chooses the keystream, as in SIV (RFC 5297). The
 * nonces and the number would not do for that, since the clone of a running machine repeats them.
 *
 * @param number counts the sender's packets in this session, from 1
 * @param generation that of the key which opened it, or which is to seal it if the ring has that
 * @param fingerprint a part of the tag of a packet that has been opened
 */
record Packet(
    long senderNonce,
    long receiverNonce,
    long number,
    ByteBuffer body,
    int generation,
    Encryption encryption,
    short fingerprint) {
  /** How a packet is encrypted. A relay answers each agent in its own way. */
  enum Encryption {
    /** Agents of versions 11 and 12 use a {@link Keystream}, which has a key for each packet. */
    KEY_PER_PACKET(0x04),
    /** Later agents use a {@link PacketCipher}, which has a key for each source. */
    KEY_PER_SOURCE(0x08);

    private final int bit;

    Encryption(int bit) {
      this.bit = bit;
    }

    private static Encryption of(byte mark) {
      require(
          (mark & (KEY_PER_SOURCE.bit | KEY_PER_PACKET.bit)) != 0,
          "it is not encrypted, so its agent is older than protocol version 11; upgrade it");
      return (mark & KEY_PER_SOURCE.bit) != 0 ? KEY_PER_SOURCE : KEY_PER_PACKET;
    }
  }

  /** Stands for the generation of whichever key is in use. */
  static final int KEY_IN_USE = -1;

  private static final int HEADER_BYTES = 1 + 3 * Long.BYTES;
  private static final int TAG_BYTES = 16;

  /** No version of a plain datagram has this bit. */
  private static final int SEALED = 0x80;

  private static final int SALTED = 0x02;

  private static final int BYTES_BEFORE_ID = MessageCodec.HEADER_BYTES;

  Packet(long senderNonce, long receiverNonce, long number, ByteBuffer body) {
    this(senderNonce, receiverNonce, number, body, KEY_IN_USE, Encryption.KEY_PER_SOURCE);
  }

  Packet(
      long senderNonce,
      long receiverNonce,
      long number,
      ByteBuffer body,
      int generation,
      Encryption encryption) {
    this(senderNonce, receiverNonce, number, body, generation, encryption, (short) 0);
  }

  static Packet challenge(
      long senderNonce, long receiverNonce, String source, int generation, Encryption encryption) {
    byte[] body = new WireWriter().octet(0).octet(0).octet(0).text(source).toBytes();
    return new Packet(senderNonce, receiverNonce, 0, ByteBuffer.wrap(body), generation, encryption);
  }

  boolean isChallenge() {
    return number == 0;
  }

  byte[] seal(Side sender, KeyRing keys, PacketCipher cipher) {
    ByteBuffer out =
        ByteBuffer.allocate(HEADER_BYTES + body.remaining() + saltBytes(keys) + TAG_BYTES);
    out.put(mark(sender, keys, encryption));
    out.putLong(senderNonce).putLong(receiverNonce).putLong(number);
    int bodyEnd = out.put(body.duplicate()).position();
    if (keys.salt() != 0) {
      out.putLong(keys.salt());
    }
    KeyRing.Key key = keyIn(keys);
    byte[] tag = tag(key, out.slice(0, out.position()));
    applyKeystream(encryption, cipher, key, tag, out.array(), bodyEnd);
    return out.put(tag).array();
  }

  /** The id stays readable, since it tells a relay which key to try. */
  private static void applyKeystream(
      Encryption encryption,
      PacketCipher cipher,
      KeyRing.Key key,
      byte[] tag,
      byte[] packet,
      int bodyEnd) {
    int lengthAt = HEADER_BYTES + BYTES_BEFORE_ID;
    int idEnd = lengthAt + 1 + Byte.toUnsignedInt(packet[lengthAt]);
    if (idEnd < bodyEnd && encryption == Encryption.KEY_PER_SOURCE) {
      cipher.apply(key.secret(), tag, packet, idEnd, bodyEnd);
    } else if (idEnd < bodyEnd) {
      Keystream.apply(key.secret(), tag, packet, idEnd, bodyEnd);
    }
  }

  private KeyRing.Key keyIn(KeyRing keys) {
    KeyRing.Key last = keys.keys().get(keys.keys().size() - 1);
    return last.generation() == generation ? last : keys.inUse();
  }

  /** Returns the id that sealed or plain bytes claim. The tag has not been checked. */
  static String claimedSource(ByteBuffer bytes) {
    int lengthAt = (isSealed(bytes) ? HEADER_BYTES : 0) + BYTES_BEFORE_ID;
    require(lengthAt < bytes.limit(), "it is too short");
    int length = bytes.get(lengthAt);
    require(
        length > 0 && length <= Names.MAX_LENGTH && lengthAt + length < bytes.limit(),
        "it names no source");
    byte[] id = new byte[length];
    bytes.get(lengthAt + 1, id);
    return new String(id, UTF_8);
  }

  /** Returns the salt of the key that the bytes claim to be sealed with, or 0 if there is none. */
  static long claimedSalt(ByteBuffer bytes) {
    if (!isSealed(bytes) || (bytes.get(0) & SALTED) == 0) {
      return 0;
    }
    int saltAt = bytes.limit() - TAG_BYTES - Long.BYTES;
    require(saltAt > HEADER_BYTES, "it is too short");
    return bytes.getLong(saltAt);
  }

  static boolean isSealed(ByteBuffer bytes) {
    return bytes.limit() > 0 && (bytes.get(0) & SEALED) != 0;
  }

  /** Throws unless the other end sealed these bytes with one of the keys. */
  static Packet open(ByteBuffer bytes, Side receiver, KeyRing keys, PacketCipher cipher) {
    int tagAt = bytes.limit() - TAG_BYTES;
    int bodyEnd = tagAt - saltBytes(keys);
    require(
        isSealed(bytes) && bodyEnd > HEADER_BYTES + BYTES_BEFORE_ID,
        "it is not sealed, so its sender has no key");
    Side sender = receiver == Side.RELAY ? Side.SOURCE : Side.RELAY;
    Encryption encryption = Encryption.of(bytes.get(0));
    require(bytes.get(0) == mark(sender, keys, encryption), "it was not sealed for this end");
    byte[] claimed = new byte[TAG_BYTES];
    bytes.get(tagAt, claimed);
    byte[] plain = new byte[tagAt];
    for (KeyRing.Key key : keys.keys()) {
      bytes.get(0, plain);
      applyKeystream(encryption, cipher, key, claimed, plain, bodyEnd);
      if (MessageDigest.isEqual(claimed, tag(key, ByteBuffer.wrap(plain)))) {
        ByteBuffer fields = ByteBuffer.wrap(plain).slice(1, bodyEnd - 1);
        Packet packet =
            new Packet(
                fields.getLong(),
                fields.getLong(),
                fields.getLong(),
                fields.slice(),
                key.generation(),
                encryption,
                bytes.getShort(tagAt));
        require(packet.number >= 0, "its number is negative");
        return packet;
      }
    }
    throw new MalformedMessageException("it is forged, or sealed with the wrong key");
  }

  private static byte mark(Side sender, KeyRing keys, Encryption encryption) {
    int form = (keys.salt() == 0 ? 0 : SALTED) | encryption.bit;
    return (byte) (SEALED | form | sender.ordinal());
  }

  private static int saltBytes(KeyRing keys) {
    return keys.salt() == 0 ? 0 : Long.BYTES;
  }

  private static byte[] tag(KeyRing.Key key, ByteBuffer covered) {
    return Arrays.copyOf(Hmac.of(key.secret(), covered), TAG_BYTES);
  }
}
