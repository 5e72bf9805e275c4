package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Who changed a query last, and when.
 *
 * @param token the token's name, or empty if that is not known or the cluster has no security
 * @param atUs 0 if it is not known
 */
public record Authorship(String token, long atUs) {
  public static final Authorship UNKNOWN = new Authorship("", 0);

  void write(WireWriter out) {
    out.text(token).signed(atUs);
  }

  static Authorship read(WireReader in) {
    return new Authorship(in.text(), in.signed());
  }
}
