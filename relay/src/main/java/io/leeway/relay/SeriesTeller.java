package io.leeway.relay;

import io.leeway.link.evidence.SeriesAsked;
import io.leeway.link.evidence.SeriesTold;
import io.leeway.link.evidence.Tallies;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.relay.evidence.InstantReports;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers a {@link SeriesAsked} from the reports of its beat, a few servers at a time. */
final class SeriesTeller {
  /** A reply takes no further server once it has so many series, or so many servers. */
  private static final int MAX_SERIES = 500;

  private static final int MAX_SERVERS = 1_000;

  private SeriesTeller() {}

  /** Returns null if the session has no such subject, or no room to work out all its series. */
  static @Nullable SeriesTold tell(SeriesAsked asked, InstantReports reports, Session session) {
    int number = session.checker().layout().numberOf(asked.subject());
    if (number < 0 || !asked.subject().combination().keepsServersApart()) {
      return null;
    }
    @Nullable Listing[] listings = new Listing[session.checker().layout().size()];
    listings[number] = Listing.ALL;
    Tallies tallies = session.checker().tally(reports, listings).all();
    KeyedSummary all = KeyedSummary.of(tallies.values(), number);
    if (all.hasRest()) {
      return null;
    }
    Map<String, List<SeriesTold.Series>> byServer = new HashMap<>();
    for (KeyedValue value : all.listed()) {
      byServer
          .computeIfAbsent(value.key().values().get(0), first -> new ArrayList<>())
          .add(new SeriesTold.Series(value.key(), value.range(), value.surely() > 0));
    }
    BitSet known = new BitSet();
    asked.subject().sources().within(reports.present()).addTo(known);
    tallies.unknown(number).stream()
        .filter(some -> some.reason() != Unknown.NO_SERIES)
        .forEach(some -> some.sources().stream().forEach(known::clear));

    List<String> servers = new ArrayList<>();
    List<SeriesTold.Series> series = new ArrayList<>();
    int position = known.nextSetBit(asked.firstPosition());
    while (position >= 0 && servers.size() < MAX_SERVERS && series.size() < MAX_SERIES) {
      String server = session.assignment().sources().get(position).id();
      servers.add(server);
      series.addAll(byServer.getOrDefault(server, List.of()));
      position = known.nextSetBit(position + 1);
    }
    return new SeriesTold(
        session.assignment().session(),
        asked.query(),
        asked.instantUs(),
        servers,
        series,
        Math.max(0, position));
  }
}
