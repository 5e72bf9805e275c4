package io.leeway.coordinator.profile;

import io.leeway.model.query.Query;
import io.leeway.model.query.RecordedName;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.HashMap;
import java.util.Map;

/**
 * The recorded names that zones' owners have heard servers give, and that the catalog may lack. It
 * stops their readers until the catalog has them, however long that takes.
 */
public final class UnwrittenNames {
  /** By the zone's number. A zone's news is small, so it stays until later news replaces it. */
  private final Map<Integer, NewNames> byZone = new HashMap<>();

  private long untilUs = Long.MIN_VALUE;

  public void take(NewNames news) {
    byZone.put(news.zone(), news);
    untilUs = byZone.values().stream().mapToLong(NewNames::untilUs).max().orElseThrow();
  }

  /** Returns whether a query would leave out the series of such a name at an instant. */
  public boolean areHiddenBy(Query query, Roster roster, long instantUs) {
    return instantUs < untilUs
        && !query.usesFallback()
        && query.recorded().stream().anyMatch(name -> isGiven(name, roster, instantUs));
  }

  private boolean isGiven(RecordedName name, Roster roster, long instantUs) {
    for (NewNames news : byZone.values()) {
      Zone zone = instantUs < news.untilUs() ? roster.zone(news.zone()) : null;
      if (zone != null
          && news.gains().stream()
              .filter(gain -> gain.names().isEmpty() || gain.names().contains(name.metric()))
              .flatMap(gain -> gain.servers().stream())
              .mapToInt(zone::positionOf)
              .anyMatch(at -> at >= 0 && name.mayRead(zone.member(at)::label, Map.of()))) {
        return true;
      }
    }
    return false;
  }
}
