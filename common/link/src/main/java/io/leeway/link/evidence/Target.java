package io.leeway.link.evidence;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * How closely a gauge's sum, max or min is to be followed between beats. No answer depends on it.
 * The levels of a min have their signs turned.
 *
 * @param bound the plus or minus of the strictest query that has estimates; infinite if none has
 * @param noticeBound the plus or minus of the strictest query that has notices
 * @param level of a sum, the size of that query's whole total. Of a max, a value that the query has
 *     not lately been under
 * @param floor a max need not be followed under this, since members in other zones are above it
 */
public record Target(float bound, float noticeBound, float level, float floor) {
  /** Returns the target of a sum, which has no notices. */
  public static Target ofSum(float bound, float total) {
    return new Target(bound, Float.POSITIVE_INFINITY, total, Float.NEGATIVE_INFINITY);
  }

  public boolean hasEstimates() {
    return Float.isFinite(bound);
  }

  /** Returns a target that serves two terms with the same subject. */
  public Target and(Target other) {
    if (Float.isInfinite(noticeBound)) {
      return bound <= other.bound ? this : other;
    }
    return new Target(
        Math.min(bound, other.bound),
        Math.min(noticeBound, other.noticeBound),
        Math.min(level, other.level),
        Math.min(floor, other.floor));
  }

  void write(WireWriter out) {
    out.float32(bound).float32(noticeBound).float32(level).float32(floor);
  }

  static Target read(WireReader in) {
    return new Target(in.float32(), in.float32(), in.float32(), in.float32());
  }
}
