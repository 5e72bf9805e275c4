package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * The sender's certificate has been replaced since the link's handshake. The link itself takes this
 * frame, and no state machine sees it.
 *
 * @param proof a signature by the new certificate's key
 */
@SuppressWarnings("ArrayRecordComponent")
public record NewCertificate(byte[] certificate, byte[] proof) implements Frame {
  private static final int MAX_BYTES = 1 << 20;

  @Override
  public void write(WireWriter out) {
    out.bytes(certificate).bytes(proof);
  }

  static NewCertificate read(WireReader in) {
    byte[] certificate = in.bytes();
    WireReader.require(certificate.length <= MAX_BYTES, "a certificate is too large");
    return new NewCertificate(certificate, in.bytes());
  }
}
