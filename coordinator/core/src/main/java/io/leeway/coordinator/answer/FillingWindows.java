package io.leeway.coordinator.answer;

import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Works out when the windows of one query's missing members will have filled. A window that is
 * filling has begun, so it needs at most its length from when it was first missed. Agents do not
 * report the time, since that would cost every report and digest some bytes.
 */
public final class FillingWindows {
  private record Place(int zone, String metric) {}

  private Map<Place, Part> filling = Map.of();
  private long untilUs;

  /**
   * Gives an answer the time, if all that it lacks are members that are warming up.
   *
   * @param reachUs how far back the query looks
   */
  public Answer dated(Answer answer, long reachUs) {
    Coverage coverage = answer.result().coverage();
    if (reachUs == 0 || coverage.isComplete()) {
      filling = Map.of();
      return answer;
    } else if (coverage.missing().reason() != Reason.WARMING_UP) {
      return answer;
    }
    if (follow(coverage.missing().parts()) || untilUs < answer.timestampUs()) {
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

  /** Takes the members that are filling now, and returns whether any has just begun to. */
  private boolean follow(List<Part> parts) {
    Map<Place, Part> before = filling;
    filling = new HashMap<>();
    boolean hasNewcomer = false;
    for (Part part : parts) {
      Place place = new Place(part.zone().number(), part.assumed().name());
      Part earlier = before.get(place);
      hasNewcomer = hasNewcomer || earlier == null || !includes(earlier, part);
      filling.merge(place, part, FillingWindows::union);
    }
    return hasNewcomer;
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
