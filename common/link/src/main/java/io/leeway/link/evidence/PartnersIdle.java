package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * An owner tells its active relay that none of the zone's other relays has been active for so long.
 *
 * @param partners the ids of those that it speaks for
 * @param forUs the greatest long if there are none
 */
public record PartnersIdle(List<String> partners, long forUs) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.texts(partners).unsigned(forUs);
  }

  public static PartnersIdle read(WireReader in) {
    return new PartnersIdle(in.texts(), in.unsigned());
  }
}
