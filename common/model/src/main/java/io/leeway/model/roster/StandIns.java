package io.leeway.model.roster;

import io.leeway.protocol.datagram.Names;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * A server whose id belongs to another zone cannot be enrolled, and must not be overlooked. So its
 * own zone gets a stand-in: a member with the server's labels and another id, for which no agent
 * reports. The queries that would include the server miss it, and no others are affected.
 */
public final class StandIns {
  private static final String SUFFIX = "~duplicate";

  private StandIns() {}

  public static Member of(Member applicant, String zone) {
    return new Member(
        idOf(applicant.id(), zone), applicant.labels(), applicant.limits(), applicant.metrics());
  }

  /** Names the server and its zone, or is a hash of both if they are too long for an id. */
  public static String idOf(String source, String zone) {
    String id = source + "@" + zone + SUFFIX;
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return bytes.length <= Names.MAX_LENGTH ? id : UUID.nameUUIDFromBytes(bytes) + SUFFIX;
  }

  public static boolean isStandIn(String id) {
    return id.endsWith(SUFFIX);
  }
}
