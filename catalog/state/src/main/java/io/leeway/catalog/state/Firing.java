package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The little that the catalog must have of a firing answer before anyone is told of it. Unlike a
 * change of an episode, it counts whatever other coordinators have written meanwhile.
 *
 * @param sinceUs the query's
 * @param groups the {@linkplain #hashOf hashes} of the groups that fired. Those of them that have
 *     an open episode have it dated by the instant, so that no earlier evidence can end it
 * @param mark null unless the episodes that the answer begins or narrows may come later
 */
public record Firing(
    String query, long sinceUs, long instantUs, List<Long> groups, @Nullable FiringMark mark) {
  private static final int BYTES_BESIDES_LISTS = 64;

  /** Every coordinator applies the result, so it must be the same in every release. */
  public static long hashOf(SortedMap<String, String> group) {
    long hash = 0;
    for (Map.Entry<String, String> label : group.entrySet()) {
      for (char next : (label.getKey() + "=" + label.getValue() + "\n").toCharArray()) {
        hash = (hash + next) * OverflowScope.GOLDEN_RATIO;
      }
    }
    return hash >>> Integer.SIZE;
  }

  /** About what it adds to a write, in bytes. */
  public long size() {
    long ofMark = mark == null ? 0 : mark.scope().size();
    return BYTES_BESIDES_LISTS + query.length() + (Integer.BYTES + 1L) * groups.size() + ofMark;
  }

  void write(WireWriter out) {
    out.text(query).signed(sinceUs).signed(instantUs);
    out.list(groups, (hash, o) -> o.unsigned(hash)).optional(mark, FiringMark::write);
  }

  static Firing read(WireReader in) {
    return new Firing(
        in.text(),
        in.signed(),
        in.signed(),
        in.list(WireReader::unsigned),
        in.optional(FiringMark::read));
  }
}
