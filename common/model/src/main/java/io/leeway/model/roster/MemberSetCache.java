package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A selector's members in the few rosters that are in use at once. One that comes from {@link
 * RosterScanner#retain} is told of the changes that touch it. Any other looks for them when asked.
 */
public final class MemberSetCache {
  /**
   * The census from one step on, which is worked out when it is first needed. That may be never, so
   * it must not hold the step's roster.
   */
  private static final class Edition {
    final long sinceStep;
    @Nullable Edition earlier;
    @Nullable Census census;
    List<SlotChange> changes = List.of();

    Edition(long sinceStep, @Nullable Edition earlier) {
      this.sinceStep = sinceStep;
      this.earlier = earlier;
    }
  }

  /** They serve the last beat, this one and the next, whose rosters may each have changed late. */
  private static final int EDITIONS_KEPT = 5;

  private final Selector selector;
  private final RosterScanner scanner;
  private final List<Matcher> patterns;
  private int users;

  /** The latest edition, which is null unless the selector is in the index. */
  private @Nullable Edition newest;

  /* These repeat the latest edition once it is worked out, which saves a beat many cache misses. */
  private Census current = MemberSet.NONE.census();
  private long currentSinceStep = Long.MAX_VALUE;

  /** The last result for a roster that no edition covers. */
  private MemberSet last = MemberSet.NONE;

  public MemberSetCache(Selector selector, RosterScanner scanner) {
    this.scanner = scanner;
    this.selector = selector;
    this.patterns =
        List.copyOf(
            selector.matchers().stream().filter(matcher -> matcher.instructions() > 0).toList());
  }

  public Selector selector() {
    return selector;
  }

  public MemberSet resolve(Roster roster) {
    if (users == 0) {
      last = scanner.findMembers(selector, roster, last);
      return last;
    }
    StandingSelectors standing = scanner.standing();
    long step = standing.stepOf(roster);
    if (step >= currentSinceStep) {
      return new MemberSet(current, roster);
    }
    Edition latest = newest == null ? enter(standing) : newest;
    if (step >= latest.sinceStep) {
      current = censusOf(latest);
      currentSinceStep = latest.sinceStep;
      last = MemberSet.NONE;
    }
    for (Edition edition = latest; edition != null; edition = edition.earlier) {
      if (edition.sinceStep <= step) {
        return new MemberSet(censusOf(edition), roster);
      }
    }
    if (last.roster() != roster) {
      last =
          scanner.findMembers(
              selector, roster, new MemberSet(censusOf(latest), standing.newestRoster()));
    }
    return last;
  }

  void retain() {
    users++;
  }

  /** Returns whether it is now unused. */
  boolean release() {
    if (--users == 0 && newest != null) {
      scanner.standing().index().remove(this);
      newest = null;
    }
    return users == 0;
  }

  /** Takes the changes of a step that pass all its matchers but the regular expressions. */
  void onChanges(long step, List<SlotChange> changes) {
    Edition oldest = requireNonNull(newest);
    for (int kept = 2; kept < EDITIONS_KEPT && oldest != null; kept++) {
      oldest = oldest.earlier;
    }
    if (oldest != null) {
      oldest.census = censusOf(oldest);
      oldest.earlier = null;
    }
    currentSinceStep = Long.MAX_VALUE;
    newest = new Edition(step, newest);
    newest.changes = changes;
  }

  private Edition enter(StandingSelectors standing) {
    Edition first = new Edition(standing.newestStep(), null);
    first.census = scanner.findMembers(selector, standing.newestRoster()).census();
    newest = first;
    standing.index().add(this);
    return first;
  }

  private Census censusOf(Edition edition) {
    if (edition.census == null) {
      List<SlotChange> picked = scanner.passing(patterns, edition.changes);
      Census earlier = censusOf(requireNonNull(edition.earlier));
      edition.census = earlier.after(picked, scanner.standing().newestRoster());
      edition.changes = List.of();
    }
    return edition.census;
  }
}
