package io.leeway.model.roster;

import io.leeway.protocol.datagram.Names;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A server that is refused for its id, its labels or lack of room must not be overlooked. So its
 * own zone gets a stand-in: a member with the server's labels, as far as they are allowed, and
 * another id, for which no agent reports. The queries that would include the server miss it, and no
 * others are affected.
 */
public final class StandIns {
  /** Why a server is refused. */
  public enum Cause {
    /** Its id belongs to another zone, or to a twin in its own that is described otherwise. */
    DUPLICATE("~duplicate"),
    /** Its zone's pins rule out one of its labels. */
    LABELS("~refused"),
    /**
     * The same, but it was enrolled until it took those labels. The stand-in replaces its entry,
     * and like that stays however long the server is silent.
     */
    NEW_LABELS("~relabelled"),
    /** Its zone is full. The stand-in is in that zone's {@linkplain #annexOf annex}. */
    FULL("~full");

    private final String suffix;

    Cause(String suffix) {
      this.suffix = suffix;
    }
  }

  /** The most stand-ins in one zone's annex. */
  public static final int MAX_IN_ANNEX = 1_000;

  /**
   * The most stand-ins for one source's twins in its own zone, so that no one key can fill that.
   */
  public static final int MAX_TWINS = 8;

  /** This holds a server's id, a zone's name in which every byte is escaped, and a suffix. */
  public static final int MAX_ID_BYTES = 4 * Names.MAX_LENGTH + 20;

  private static final List<Cause> CAUSES = List.of(Cause.values());

  private StandIns() {}

  public static Member of(Member applicant, String zone, Cause cause) {
    return named(idOf(applicant.id(), zone, cause), applicant);
  }

  /** Returns a stand-in with one of the ids that those of the applicant can have. */
  public static Member named(String id, Member applicant) {
    return new Member(id, applicant.labels(), applicant.limits(), applicant.metrics());
  }

  /** Names the zone, without relays, that holds the stand-ins for which a zone has no room. */
  public static String annexOf(String zone) {
    return Zone.NOT_ENROLLED + " from " + zone;
  }

  /** Returns what a zone's annex holds for a member that does not fit the zone. */
  public static Member inAnnex(Member member, String zone) {
    return isStandIn(member.id()) ? member : of(member, zone, Cause.FULL);
  }

  /** Returns the ids that a server's stand-ins can have. */
  public static List<String> idsOf(String source, String zone) {
    Stream<String> ofOtherCauses =
        CAUSES.stream()
            .filter(cause -> cause != Cause.DUPLICATE)
            .map(cause -> idOf(source, zone, cause));
    return Stream.concat(idsOfTwins(source, zone).stream(), ofOtherCauses).toList();
  }

  /** Returns the ids that the stand-ins of a source's twins can have. All but one are numbered. */
  public static List<String> idsOfTwins(String source, String zone) {
    return IntStream.rangeClosed(1, MAX_TWINS)
        .mapToObj(number -> number == 1 ? "" : "~" + number)
        .map(number -> source + "@" + escaped(zone) + number + Cause.DUPLICATE.suffix)
        .toList();
  }

  public static boolean isStandIn(String id) {
    return causeOf(id) != null;
  }

  /** Returns null unless the id is a stand-in's. */
  public static @Nullable Cause causeOf(String id) {
    for (Cause cause : CAUSES) {
      if (id.endsWith(cause.suffix)) {
        return cause;
      }
    }
    return null;
  }

  /** Returns the id of the server that a stand-in's id names. Any other id is returned as it is. */
  public static String serverOf(String id) {
    int end = id.lastIndexOf('@');
    return end > 0 && isStandIn(id) ? id.substring(0, end) : id;
  }

  /** Names the server and its zone, so it can be longer than the id of any server. */
  public static String idOf(String source, String zone, Cause cause) {
    return source + "@" + escaped(zone) + cause.suffix;
  }

  /** Throws unless this can be the id of a server or of a stand-in. */
  public static void checkId(String id) {
    Names.checkText("source id", id, isStandIn(id) ? MAX_ID_BYTES : Names.MAX_LENGTH);
  }

  /** A zone's name must not hold the marks that divide a stand-in's id. */
  private static String escaped(String zone) {
    return zone.replace("%", "%25").replace("@", "%40").replace("~", "%7E");
  }
}
