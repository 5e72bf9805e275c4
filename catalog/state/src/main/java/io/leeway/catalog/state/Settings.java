package io.leeway.catalog.state;

import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * What an operator can set for the whole cluster.
 *
 * @param retireAfterUs how long a source may be silent before it is retired, or 0 for ever
 */
public record Settings(Timetable timetable, long retireAfterUs) {
  public static final Settings DEFAULT = new Settings(Timetable.DEFAULT, 0);

  public Settings {
    if (retireAfterUs != 0 && retireAfterUs < 2 * timetable.leaseUs()) {
      throw new IllegalArgumentException(
          "sources can be retired after no less than two leases; give 0 for never");
    }
  }

  void write(WireWriter out) {
    out.unsigned(timetable.leaseUs()).unsigned(retireAfterUs);
  }

  static Settings read(WireReader in) {
    return new Settings(new Timetable(in.unsigned()), in.unsigned());
  }
}
