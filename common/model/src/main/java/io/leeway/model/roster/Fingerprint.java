package io.leeway.model.roster;

import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;

/**
 * The first half of the SHA-256 of what an agent declares. An agent chooses both what it enrols
 * with and what it states later, so 64 bits would let it find two that match.
 */
public record Fingerprint(long high, long low) {
  public static final Fingerprint NONE = new Fingerprint(0, 0);

  static Fingerprint of(byte[] description) {
    ByteBuffer hash = ByteBuffer.wrap(Sha256.of(description));
    return new Fingerprint(hash.getLong(), hash.getLong());
  }

  public void write(WireWriter out) {
    out.fixed64(high).fixed64(low);
  }

  public static Fingerprint read(WireReader in) {
    return new Fingerprint(in.fixed64(), in.fixed64());
  }
}
