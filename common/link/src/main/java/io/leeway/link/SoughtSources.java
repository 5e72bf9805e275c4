package io.leeway.link;

import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * From a zone's owner, the sources that the active relay finds silent, which a standby is to ask
 * for an answer. From the standby, those of them that have answered.
 *
 * @param isFresh whether the standby has heard one of them just now
 */
public record SoughtSources(List<String> sources, boolean isFresh) implements Frame {
  public SoughtSources {
    sources.forEach(source -> Names.checkText("source id", source));
  }

  public SoughtSources(List<String> sources) {
    this(sources, /* isFresh= */ false);
  }

  @Override
  public void write(WireWriter out) {
    out.list(sources, (source, to) -> to.text(source)).flag(isFresh);
  }

  static SoughtSources read(WireReader in) {
    return new SoughtSources(in.list(Zone.MAX_SLOTS, WireReader::text), in.flag());
  }
}
