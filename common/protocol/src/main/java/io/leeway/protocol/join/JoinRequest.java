package io.leeway.protocol.join;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * An agent asks how it stands.
 *
 * @param nonce makes each request's tag, which the reply repeats, differ from all others
 * @param token null if the request is authenticated with the source's own key
 * @param publicKey what to encrypt keys to, or null if none are wanted
 * @param salt that of the source's own key. It is left out if it is 0, as version 5 expects
 * @param metrics they are left out if they are unknown
 */
record JoinRequest(
    String source,
    SortedMap<String, String> labels,
    long nonce,
    JoinToken.@Nullable Claims token,
    int rotationStep,
    byte @Nullable [] publicKey,
    long salt,
    StatedMetrics metrics) {

  /** More than the longest reply, so that a relay never sends more than it was sent. */
  private static final int PADDING_BYTES = 400;

  JoinRequest {
    Names.checkSource(source, labels);
  }

  void write(WireWriter out) {
    out.bytes(new byte[PADDING_BYTES]).text(source).labels(labels).fixed64(nonce);
    out.optional(token, JoinToken.Claims::write).unsigned(rotationStep);
    out.optional(publicKey, (key, o) -> o.bytes(key));
    if (!metrics.equals(StatedMetrics.UNKNOWN)) {
      metrics.write(out.unsigned(salt));
    } else if (salt != 0) {
      out.unsigned(salt);
    }
  }

  static JoinRequest read(WireReader in) {
    WireReader.require(in.bytes().length >= PADDING_BYTES, "it is not padded");
    return new JoinRequest(
        in.text(),
        in.labels(),
        in.fixed64(),
        in.optional(JoinToken.Claims::read),
        in.index(),
        in.optional(WireReader::bytes),
        in.hasRemaining() ? in.unsigned() : 0,
        in.hasRemaining() ? StatedMetrics.read(in) : StatedMetrics.UNKNOWN);
  }
}
