package io.leeway.server.http.question;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Chooses a few servers that are as unlike each other as their labels show. */
final class ServerSample {
  static final int SIZE = 32;

  private ServerSample() {}

  /**
   * Returns the ids of a server with each value of each label, the labels with fewest values first.
   */
  static Set<String> of(Roster roster) {
    Map<String, Map<String, String>> idsByValue = new TreeMap<>();
    for (Zone zone : roster.zones()) {
      for (Member member : zone.isOfUnenrolled() ? List.<Member>of() : zone.members()) {
        note(idsByValue, "instance", member.id(), member);
        member.labels().forEach((label, value) -> note(idsByValue, label, value, member));
      }
    }
    return idsByValue.values().stream()
        .sorted(Comparator.comparingInt(Map::size))
        .flatMap(ids -> ids.values().stream())
        .distinct()
        .limit(SIZE)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static void note(
      Map<String, Map<String, String>> idsByValue, String label, String value, Member member) {
    Map<String, String> ids = idsByValue.computeIfAbsent(label, first -> new TreeMap<>());
    if (ids.size() < SIZE) {
      ids.putIfAbsent(value, member.id());
    }
  }
}
