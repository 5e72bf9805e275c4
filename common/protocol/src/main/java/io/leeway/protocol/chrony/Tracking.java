package io.leeway.protocol.chrony;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * The request and reply behind {@code chronyc tracking}, in version 6 of chrony's command protocol.
 * Big-endian, with the offsets of the fields that are used:
 *
 * <pre>
 * request  0 version  1 type  4 command  8 sequence       padded to the length of the reply
 * reply    0 version  1 type  4 command  6 layout  8 status  16 sequence
 *          28 reference id  54 leap status  68 offset  92 root delay  96 root dispersion
 * </pre>
 */
final class Tracking {
  static final int BYTES = 104;

  private static final byte VERSION = 6;
  private static final byte REQUEST = 1;
  private static final byte REPLY = 2;
  private static final short COMMAND = 33;
  private static final short LAYOUT = 5;
  private static final short SUCCESS = 0;
  private static final short NOT_SYNCHRONISED = 3;

  /** With the {@code local} directive, chronyd follows nothing and reports no error. */
  private static final int LOCAL_REFERENCE = 0x7f7f0101;

  /** A clock that may be further off than this is of no use, and is treated as unsynchronised. */
  private static final double LARGEST_USEFUL_ERROR_S = 0.5;

  private Tracking() {}

  static byte[] request(int sequence) {
    return ByteBuffer.allocate(BYTES)
        .put(0, VERSION)
        .put(1, REQUEST)
        .putShort(4, COMMAND)
        .putInt(8, sequence)
        .array();
  }

  /**
   * The bound that chrony documents: the offset still to be corrected, plus the root dispersion,
   * plus half the root delay. Empty if the clock is not synchronised.
   *
   * @throws IOException if this is not the reply to that request
   */
  static OptionalLong errorUs(ByteBuffer reply, int sequence) throws IOException {
    if (reply.limit() < BYTES
        || reply.get(0) != VERSION
        || reply.get(1) != REPLY
        || reply.getShort(4) != COMMAND
        || reply.getShort(6) != LAYOUT
        || reply.getShort(8) != SUCCESS
        || reply.getInt(16) != sequence) {
      throw new IOException("the reply is not chronyd's tracking report");
    }
    double errorS =
        magnitude(reply.getInt(68)) + magnitude(reply.getInt(92)) / 2 + magnitude(reply.getInt(96));
    boolean synchronised =
        reply.getShort(54) != NOT_SYNCHRONISED && reply.getInt(28) != LOCAL_REFERENCE;
    return synchronised && errorS <= LARGEST_USEFUL_ERROR_S
        ? OptionalLong.of((long) Math.ceil(errorS * 1e6))
        : OptionalLong.empty();
  }

  /** chrony's floats have a signed exponent of 7 bits, and then a signed coefficient of 25. */
  private static double magnitude(int bits) {
    int exponent = bits >> 25;
    int coefficient = bits << 7 >> 7;
    return Math.abs(Math.scalb((double) coefficient, exponent - 25));
  }
}
