package io.leeway.link;

import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** When a relay's keys expire. One that has keys says so on each new link, and after a rotation. */
public record RelayKeys(List<Expiry> expiries) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.list(expiries, Expiry::write);
  }

  static RelayKeys read(WireReader in) {
    return new RelayKeys(Expiry.readAll(in));
  }
}
