package io.leeway.link;

import io.leeway.model.membership.RunClaim;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * The active relay asks for runs to be recorded or ended. It repeats each claim until it is
 * answered.
 */
public record RunClaims(List<RunClaim> claims) implements Frame {
  /** The most claims in one frame, so that reading it holds the coordinator only briefly. */
  public static final int MAX_CLAIMS = 600;

  @Override
  public void write(WireWriter out) {
    out.list(claims, RunClaim::write);
  }

  static RunClaims read(WireReader in) {
    return new RunClaims(in.list(MAX_CLAIMS, RunClaim::read));
  }
}
