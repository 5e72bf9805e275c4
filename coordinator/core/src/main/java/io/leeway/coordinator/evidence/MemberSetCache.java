package io.leeway.coordinator.evidence;

import io.leeway.model.query.Selector;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import java.util.ArrayDeque;
import java.util.Deque;

/** A selector's members in the few rosters that are in use at once. Shared by its terms. */
public final class MemberSetCache {
  /** The last beat's roster, this beat's and the next's. */
  private static final int ROSTERS_KEPT = 3;

  private final Selector selector;
  private final RosterScanner scanner;
  private final Deque<MemberSet> newestFirst = new ArrayDeque<>();
  private int users;

  public MemberSetCache(Selector selector, RosterScanner scanner) {
    this.scanner = scanner;
    this.selector = selector;
  }

  Selector selector() {
    return selector;
  }

  MemberSet resolve(Roster roster) {
    for (MemberSet scope : newestFirst) {
      if (scope.roster() == roster) {
        return scope;
      }
    }
    MemberSet known = newestFirst.isEmpty() ? MemberSet.NONE : newestFirst.getFirst();
    MemberSet scope = scanner.findMembers(selector, roster, known);
    newestFirst.addFirst(scope);
    if (newestFirst.size() > ROSTERS_KEPT) {
      newestFirst.removeLast();
    }
    return scope;
  }

  public void retain() {
    users++;
  }

  /** Returns whether it is now unused. */
  public boolean release() {
    return --users == 0;
  }
}
