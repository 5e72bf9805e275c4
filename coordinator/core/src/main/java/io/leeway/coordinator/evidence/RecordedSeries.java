package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.evidence.Holders.Sources;
import io.leeway.coordinator.evidence.LostSeries.Held;
import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.AnswerTimes;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds out from their relays which series of one term some missing members last had. */
final class RecordedSeries {
  /** One term keeps no more records than this. */
  private static final int MOST_SERVERS = 1_000;

  /** One server, for as long as it is missing. */
  private static final class Absentee {
    final int zone;
    final int position;
    long awaitedUntilUs;
    long askAtUs = Long.MIN_VALUE;
    boolean isAnswered;

    /** Whether it has no record, but had the term's metrics. */
    boolean isNamed;

    @Nullable List<KeyedValue> given;
    @Nullable KeyedSummary values;

    /** These are its values, but with one key for all the cells of a histogram. */
    @Nullable KeyedSummary series;

    Absentee(int zone, int position) {
      this.zone = zone;
      this.position = position;
    }

    void onReply(Optional<Recalled.LastValue> last) {
      isAnswered = true;
      isNamed = last.filter(Recalled.LastValue::isOnlyNamed).isPresent();
      // A server that has given this relay nothing may have given another some series.
      given = last.filter(value -> value.count() > 0).map(Recalled.LastValue::values).orElse(null);
    }

    void addTo(Map<Integer, BitSet> byZone) {
      byZone.computeIfAbsent(zone, first -> new BitSet()).set(position);
    }
  }

  private final int term;
  private final Map<String, Absentee> byServer = new HashMap<>(0);

  RecordedSeries(int term) {
    this.term = term;
  }

  /** Forgets the servers that are no longer missing. */
  void keepOnly(Servers missing) {
    byServer.values().removeIf(one -> !missing.contains(one.zone, one.position));
  }

  /**
   * Asks for the records of some missing members, and reads those that have come.
   *
   * @param suspects those that a count accuses. An earlier session's record may be older than that
   *     count, so it cannot clear them
   * @param areSmall whether each record should have only a few series
   */
  void fetch(
      Servers uncounted, Servers suspects, boolean areSmall, long instantUs, Sources sources) {
    Servers wanted = uncounted.with(suspects);
    Silence silence = sources.silence().get();
    for (Silence.Origin origin : silence.originsOf(term)) {
      for (MissingMembers.Part part : origin.missing().parts()) {
        if (part.reason() == Reason.ZONE_SILENT || part.zone().isOfUnenrolled()) {
          continue;
        }
        int zone = part.zone().number();
        for (int place = 0; place < part.sources().size(); place++) {
          int position = part.sources().get(place);
          Absentee absentee =
              wanted.contains(zone, position) ? absenteeOf(part.id(place), zone, position) : null;
          if (absentee == null) {
            continue;
          }
          String id = part.id(place);
          if (absentee.given != null) {
            KeyedSummary series = silence.seriesOf(term, origin, id, absentee.given);
            absentee.values = series;
            absentee.series =
                origin.term().isOfHistogram() ? HistogramCells.holdersOf(series) : series;
            absentee.given = null;
          } else if (!absentee.isAnswered && instantUs >= absentee.askAtUs) {
            if (absentee.askAtUs == Long.MIN_VALUE) {
              // The wait for a turn is no part of the wait for a reply.
              absentee.awaitedUntilUs = instantUs + AnswerTimes.RECALL_US;
            }
            Recall.Item latest = new Recall.Item(id, origin.question().apply(part.zone()).key());
            Recall.Item item = suspects.contains(zone, position) ? latest : latest.inAnySession();
            if (sources
                .relays()
                .ask(sources.query(), instantUs, zone, item, areSmall, absentee::onReply)) {
              absentee.askAtUs = instantUs + AnswerTimes.RECALL_US;
            }
          }
        }
      }
    }
  }

  /** Returns the servers whose records should come soon. */
  Servers awaitedAt(long instantUs) {
    return those(one -> !one.isAnswered && instantUs < one.awaitedUntilUs);
  }

  /** Returns the servers whose records show no series. */
  Servers withNone() {
    return those(one -> one.series != null && one.series.size() == 0);
  }

  /** Returns the last values of those of some servers whose records have come. */
  List<KeyedSummary> valuesOf(Servers servers) {
    return byServer.values().stream()
        .filter(one -> servers.contains(one.zone, one.position))
        .map(one -> one.values)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns what the records say is lost, with the counted loss if they do not explain it. */
  LostSeries correct(LostSeries counted, Servers missing, Held held, int reporting) {
    LostSeries unexplained =
        held.isCounted() && counted.suspects().without(those(one -> one.series != null)).isEmpty()
            ? LostSeries.NONE
            : counted.clearing(withNone());
    if (!held.isCounted()) {
      return unexplained;
    }
    Map<Integer, BitSet> holders = new HashMap<>();
    Map<Key, Integer> byKey = new HashMap<>();
    int cells = 0;
    for (Absentee absentee : byServer.values()) {
      KeyedSummary series = absentee.series;
      if (!missing.contains(absentee.zone, absentee.position)
          || unexplained.suspects().contains(absentee.zone, absentee.position)) {
        continue;
      }
      if (absentee.isNamed) {
        // Its keys are not known, so it is taken to have had as many as the others.
        absentee.addTo(holders);
        cells += held.keysOfEach(reporting);
      } else if (series != null && series.size() > 0) {
        absentee.addTo(holders);
        cells += held.cells() == held.servers() && !held.hasGroups() ? 1 : series.size();
        for (int cell = 0; held.hasGroups() && cell < series.size(); cell++) {
          byKey.merge(series.key(cell), 1, Integer::sum);
        }
      }
    }
    return unexplained.plus(new LostSeries(new Servers(holders), cells, byKey));
  }

  private Servers those(Predicate<Absentee> test) {
    Map<Integer, BitSet> byZone = new HashMap<>();
    byServer.values().stream().filter(test).forEach(one -> one.addTo(byZone));
    return new Servers(byZone);
  }

  private @Nullable Absentee absenteeOf(String id, int zone, int position) {
    Absentee known = byServer.get(id);
    if (known == null && byServer.size() < MOST_SERVERS) {
      known = new Absentee(zone, position);
      byServer.put(id, known);
    }
    return known;
  }
}
