package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * Gives a relay the last reports with which its owner begins a session, before any plan.
 *
 * @param followsAnother whether another relay had the session before, and may have heard more
 * @param followsItself whether this relay had this owner's session before, so that no other had one
 */
public record Refill(List<LastReport> held, boolean followsAnother, boolean followsItself)
    implements Frame {
  @Override
  public void write(WireWriter out) {
    out.list(held, LastReport::write).flag(followsAnother).flag(followsItself);
  }

  public static Refill read(WireReader in) {
    return new Refill(in.list(LastReport::read), in.flag(), in.flag());
  }
}
