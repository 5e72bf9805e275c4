package io.leeway.relay;

import io.leeway.model.roster.Positions;
import java.util.List;

/**
 * Chooses few reports that leave every pool within its slack. The fewest is a set cover, so this is
 * greedy. Small pools go first, since they leave the least choice and their reports often mend the
 * large ones.
 */
final class UpdateSelector {
  /** A source is passed on in place of a group if that does as much as mending so many pools. */
  private static final double WORTHWHILE = 2.2;

  private UpdateSelector() {}

  /** Passes on lone sources, and each source whose move by itself has strained several pools. */
  static void addSources(DigestDraft draft) {
    for (int pool = 0; pool < draft.pools(); pool++) {
      Positions members = draft.group(pool).sources();
      for (int i = 0; i < members.size() && draft.excess(pool) != 0; i++) {
        int source = members.get(i);
        if (draft.isEstimated(source, draft.group(pool).metric())
            && (members.size() == 1
                || (draft.excessWithout(pool, source) == 0
                    && usefulness(draft, source) >= WORTHWHILE))) {
          draft.addSource(source);
        }
      }
    }
  }

  /** It may take several passes, since one group's report moves the centres of others. */
  static void addGroups(DigestDraft draft) {
    for (boolean strained = true; strained; ) {
      strained = false;
      for (int pool = 0; pool < draft.pools(); pool++) {
        if (draft.excess(pool) != 0) {
          draft.addGroup(draft.group(pool).sources(), List.of());
          strained = true;
        }
      }
    }
  }

  /** How many pools passing a source on would mend, counting parts, less those it would strain. */
  private static double usefulness(DigestDraft draft, int source) {
    double mended = 0;
    for (int pool : draft.poolsContaining(source)) {
      double before = Math.abs(draft.excess(pool));
      double after = Math.abs(draft.excessWithout(pool, source));
      mended += before == 0 ? -Math.signum(after) : Math.max(0, 1 - after / before);
    }
    return mended;
  }
}
