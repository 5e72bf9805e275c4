package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * An owner tells its active relay that none of the zone's other relays has been active for so long.
 *
 * @param partners the ids of those that it speaks for
 */
public record PartnersIdle(List<String> partners, long forUs) implements Frame {
  /** Stands for a zone that has no other relay. */
  public static final long ALWAYS_US = Long.MAX_VALUE / 4;

  @Override
  public void write(WireWriter out) {
    out.texts(partners).unsigned(forUs);
  }

  public static PartnersIdle read(WireReader in) {
    return new PartnersIdle(in.texts(), Math.max(0, Math.min(ALWAYS_US, in.unsigned())));
  }
}
