package io.leeway.protocol.join;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A relay's reply.
 *
 * @param requestTag that of the request, so that a recorded reply answers no other
 * @param label the one that is refused, or empty
 */
record JoinReply(byte[] requestTag, Verdict verdict, String label, @Nullable EncryptedKeys keys) {

  void write(WireWriter out) {
    out.bytes(requestTag).choice(verdict).text(label).optional(keys, EncryptedKeys::write);
  }

  static JoinReply read(WireReader in) {
    return new JoinReply(
        in.bytes(), in.choice(Verdict.values()), in.text(), in.optional(EncryptedKeys::read));
  }
}
