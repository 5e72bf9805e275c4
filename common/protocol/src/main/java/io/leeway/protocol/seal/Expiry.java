package io.leeway.protocol.seal;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** When a key must have been rotated. */
public record Expiry(Key key, Instant at) {
  /** The keys of a zone's servers expire with the zone's. API tokens do not expire. */
  public enum Key {
    AUTHORITY,
    CERTIFICATE,
    ZONE_KEY;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  /** The end of the year 9999, which a certificate gives for "never". */
  private static final long LATEST_S = 253_402_300_799L;

  public void write(WireWriter out) {
    out.choice(key).signed(at.getEpochSecond());
  }

  /** Reads the keys of one process. */
  public static List<Expiry> readAll(WireReader in) {
    List<Expiry> expiries = in.list(Expiry::read);
    WireReader.require(expiries.size() <= Key.values().length, "too many keys");
    return expiries;
  }

  private static Expiry read(WireReader in) {
    return new Expiry(
        in.choice(Key.values()),
        Instant.ofEpochSecond(Math.max(0, Math.min(LATEST_S, in.signed()))));
  }
}
