package io.leeway.link;

import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * The ids for which a zone's active relay hears several agents. The coordinator passes it to the
 * zone's other relays, since one that takes over knows the address of only one agent of each id.
 */
public record Twins(List<String> sources) implements Frame {
  public static final Twins NONE = new Twins(List.of());

  public Twins {
    sources.forEach(source -> Names.checkText("source id", source));
  }

  @Override
  public void write(WireWriter out) {
    out.list(sources, (source, to) -> to.text(source));
  }

  static Twins read(WireReader in) {
    return new Twins(in.list(Zone.MAX_SLOTS, WireReader::text));
  }
}
