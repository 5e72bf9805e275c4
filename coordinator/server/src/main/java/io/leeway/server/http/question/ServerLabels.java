package io.leeway.server.http.question;

import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.HashMap;
import java.util.Map;

/** Looks up servers' own labels in one version of the roster. */
public final class ServerLabels {
  private final Roster roster;
  private final Map<String, Map<String, String>> found = new HashMap<>();

  public ServerLabels(Roster roster) {
    this.roster = roster;
  }

  /** Returns none for a name that no server has. */
  public Map<String, String> of(String server) {
    Map<String, String> known = found.get(server);
    if (known != null) {
      return known;
    }
    for (Zone zone : roster.zones()) {
      int position = zone.positionOf(server);
      if (position >= 0) {
        Map<String, String> labels = zone.member(position).labels();
        found.put(server, labels);
        return labels;
      }
    }
    return Map.of();
  }
}
