package io.leeway.server.http.question;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.server.series.RecordedSelection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Looks up servers' own labels in one version of the roster. */
public final class ServerLabels implements RecordedSelection.Servers {
  private final Roster roster;
  private final Map<String, Map<String, String>> found = new HashMap<>();

  public ServerLabels(Roster roster) {
    this.roster = roster;
  }

  @Override
  public Stream<String> inService() {
    List<String> names = new ArrayList<>();
    for (Zone zone : roster.zones()) {
      for (Member member : zone.members()) {
        found.put(member.id(), member.labels());
        if (!zone.maintenance().containsKey(member.id())) {
          names.add(member.id());
        }
      }
    }
    return names.stream();
  }

  @Override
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
