package io.leeway.coordinator.profile;

import io.leeway.model.query.Query;
import io.leeway.model.query.RecordedName;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The recorded names that zones' owners have heard servers give, and that the catalog may lack. It
 * stops their readers until the catalog has them, however long that takes. It keeps the same news
 * of unread inputs.
 */
public final class UnwrittenNames {
  /** By the zone's number. A zone's news is small, so it stays until later news replaces it. */
  private final Map<Integer, NewNames> byZone = new HashMap<>();

  private long untilUs = Long.MIN_VALUE;

  private long unreadUntilUs = Long.MIN_VALUE;
  private long editionOfUnread;

  public void take(NewNames news) {
    byZone.put(news.zone(), news);
    if (!news.unread().isEmpty()) {
      unreadUntilUs = Math.max(unreadUntilUs, news.untilUs());
      editionOfUnread++;
    }
    untilUs = byZone.values().stream().mapToLong(NewNames::untilUs).max().orElseThrow();
  }

  /** Returns whether a query would leave out the series of such a name at an instant. */
  public boolean areHiddenBy(Query query, Roster roster, long instantUs) {
    return instantUs < untilUs
        && !query.usesFallback()
        && query.recorded().stream().anyMatch(name -> isGiven(name, roster, instantUs));
  }

  /** Returns a number that changes with the news of unread inputs, and is 0 if there is none. */
  long editionOfUnreadAt(long instantUs) {
    return instantUs < unreadUntilUs ? editionOfUnread : 0;
  }

  List<NewNames.Unread> unreadIn(Zone zone, long instantUs) {
    NewNames news = byZone.get(zone.number());
    return news != null && instantUs < news.untilUs() ? news.unread() : List.of();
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
