package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** Tells the active relay which servers are in maintenance, before a plan leaves them out. */
public record InMaintenance(List<String> servers) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.texts(servers);
  }

  public static InMaintenance read(WireReader in) {
    return new InMaintenance(in.texts());
  }
}
