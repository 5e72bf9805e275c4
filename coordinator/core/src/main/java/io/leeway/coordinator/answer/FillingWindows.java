package io.leeway.coordinator.answer;

import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Works out when the windows of one query's missing members will have filled. A window that is
 * filling has begun, so it needs at most its length from when it was first missed. Agents do not
 * report the time, since that would cost every report and digest some bytes.
 */
public final class FillingWindows {
  private record Place(int zone, String metric) {}

  /** The members that some answers lack, by place. The queries of a shared term have the same. */
  static final class Filling {
    private static final Filling NOBODY = new Filling(List.of());

    private final Map<Place, Part> byPlace;

    /** It stands for this in a later one, which must not keep all the earlier ones alive. */
    private final Object token = new Object();

    private @Nullable Object comparedWith;
    private boolean hadNewcomer;

    Filling(List<Part> parts) {
      byPlace = new HashMap<>(2 * parts.size());
      for (Part part : parts) {
        Place place = new Place(part.zone().number(), part.assumed().name());
        byPlace.merge(place, part, FillingWindows::union);
      }
    }

    /** Returns whether any member has begun to fill its windows since an earlier answer. */
    private boolean hasNewcomerSince(Filling before) {
      if (comparedWith != before.token) {
        comparedWith = before.token;
        hadNewcomer = false;
        for (Map.Entry<Place, Part> some : byPlace.entrySet()) {
          Part earlier = before.byPlace.get(some.getKey());
          hadNewcomer = hadNewcomer || earlier == null || !includes(earlier, some.getValue());
        }
      }
      return hadNewcomer;
    }
  }

  private Filling filling = Filling.NOBODY;
  private long untilUs;

  /**
   * Gives an answer the time, if all that it lacks are members that are warming up.
   *
   * @param reachUs how far back the query looks
   */
  public Answer dated(Answer answer, long reachUs) {
    Coverage coverage = answer.result().coverage();
    if (reachUs == 0 || coverage.isComplete()) {
      filling = Filling.NOBODY;
      return answer;
    } else if (coverage.missing().reason() != Reason.WARMING_UP) {
      return answer;
    }
    Filling before = filling;
    filling = coverage.missing().filling();
    if (filling.hasNewcomerSince(before) || untilUs < answer.timestampUs()) {
      untilUs = answer.expiresUs() + reachUs;
    }
    return new Answer(
        answer.query(),
        answer.revision(),
        answer.timestampUs(),
        answer.expiresUs(),
        answer.result().withCoverage(coverage.fillingUntil(untilUs)),
        answer.groups(),
        answer.unlisted());
  }

  /** A server keeps its position in every version of its zone, but may have left it to another. */
  private static boolean includes(Part earlier, Part part) {
    Positions sources = part.sources();
    if (!sources.equals(earlier.sources()) && sources.without(earlier.sources()).size() > 0) {
      return false;
    }
    for (int member = 0; earlier.zone() != part.zone() && member < sources.size(); member++) {
      Member before = earlier.zone().member(sources.get(member));
      Member now = part.zone().member(sources.get(member));
      if (before != now && !before.id().equals(now.id())) {
        return false;
      }
    }
    return true;
  }

  private static Part union(Part one, Part other) {
    BitSet both = new BitSet();
    one.sources().addTo(both);
    other.sources().addTo(both);
    return new Part(one.zone(), Positions.of(both), one.reason(), one.assumed());
  }
}
