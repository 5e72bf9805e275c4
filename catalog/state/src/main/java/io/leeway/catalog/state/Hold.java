package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;

/**
 * What the acknowledgement of one write waits for, unless every coordinator applies the write.
 *
 * @param writtenAt the write's revision
 * @param revision the one that witnesses must require. For a change of the roster, that is the
 *     revision that settled it
 * @param zones by number. Nobody may change the set
 * @param reshapedAt an earlier revision that made one of these zones or changed its pins, and which
 *     a witness of every zone must require as well, or zero
 * @param things what it wrote, as {@link Edit} names them
 */
public record Hold(
    long writtenAt,
    long revision,
    Scope scope,
    BitSet zones,
    long reshapedAt,
    List<String> things) {
  static final long UNSETTLED = Long.MAX_VALUE;

  /** The zones in which one witness must require the revision. */
  public enum Scope {
    /** Any one of the zones will do, since the old query needs them all. */
    ANY_OF,
    EACH_OF,
    /** Like {@code EACH_OF}, for a write that only the owners of those zones acknowledge. */
    EACH_OF_OWNED,
    EVERY_ZONE
  }

  Hold settledAt(long settling) {
    return new Hold(writtenAt, settling, scope, zones, reshapedAt, things);
  }

  Hold inEveryZone() {
    return new Hold(writtenAt, revision, Scope.EVERY_ZONE, zones, reshapedAt, things);
  }

  void write(WireWriter out) {
    out.unsigned(writtenAt).unsigned(revision).choice(scope).bits(zones);
    out.unsigned(reshapedAt).texts(things);
  }

  static Hold read(WireReader in) {
    return new Hold(
        in.unsigned(),
        in.unsigned(),
        in.choice(Scope.values()),
        in.bits(),
        in.unsigned(),
        in.texts());
  }
}
