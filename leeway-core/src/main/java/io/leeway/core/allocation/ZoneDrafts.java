package io.leeway.core.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.core.evidence.Mirror;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Scope.Slice;
import io.leeway.core.terms.LiveTerm;
import io.leeway.core.zone.Post;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The zones that a plan is for: those whose sessions are of its roster. */
final class ZoneDrafts {
  private final Roster roster;
  private final @Nullable ZoneDraft[] byNumber;
  private final BitSet numbers = new BitSet();
  private final List<ZoneDraft> all = new ArrayList<>();

  ZoneDrafts(Roster roster, Collection<Post> posts) {
    this.roster = roster;
    this.byNumber = new ZoneDraft[roster.zones().size()];
    for (Post post : posts) {
      Mirror mirror = post.mirror();
      if (mirror != null && mirror.matches(roster)) {
        ZoneDraft zone = new ZoneDraft(post, mirror);
        byNumber[mirror.zone().number()] = zone;
        numbers.set(mirror.zone().number());
        all.add(zone);
        roster.progress().onStep();
      }
    }
  }

  Roster roster() {
    return roster;
  }

  List<ZoneDraft> all() {
    return all;
  }

  /** The term's members in these zones. */
  List<Slice> slicesOf(LiveTerm term) {
    roster.progress().onStep();
    return term.scope(roster).slicesIn(numbers);
  }

  /** The slice must be one of theirs. */
  ZoneDraft of(Slice slice) {
    return requireNonNull(byNumber[slice.zone().number()]);
  }
}
