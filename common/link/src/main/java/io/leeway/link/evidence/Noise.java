package io.leeway.link.evidence;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** Encodes a value's noise. It is only a guide, so it keeps the upper half of a float's bits. */
final class Noise {
  private static final int DROPPED_BITS = 16;

  private Noise() {}

  /** What the other end will read. */
  static float rounded(float noise) {
    return Float.intBitsToFloat(Float.floatToIntBits(noise) >>> DROPPED_BITS << DROPPED_BITS);
  }

  static void write(float noise, WireWriter out) {
    int bits = Float.floatToIntBits(noise) >>> DROPPED_BITS;
    out.octet(bits >>> Byte.SIZE).octet(bits & 0xFF);
  }

  static float read(WireReader in) {
    return Float.intBitsToFloat((in.octet() << Byte.SIZE | in.octet()) << DROPPED_BITS);
  }
}
