package io.leeway.catalog.old;

import static java.util.Objects.requireNonNull;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The standing queries of an old catalog, and the limits by which it refused a put. */
public final class OldQueries {
  private static final int MAX_IN_ALL = 200_000;
  private static final int MAX_PER_OWNER = 10_000;
  private static final int MAX_GROUPS = 1_000;
  private static final int SPARE_REPORTS = 20_000;

  /** The selectors of a query that has an {@code every}, and the time between its answers. */
  private record Polling(List<List<Matcher>> selectors, long everyUs) {}

  private final OldFleet fleet;
  private final OldMetrics metrics;
  private final OldEpisodes episodes;
  private final Map<String, OldQuery> byId = new TreeMap<>();
  private final Map<String, Integer> countByOwner = new HashMap<>();
  private final Map<String, Polling> pollingById = new HashMap<>();
  private final Map<List<Matcher>, Long> knownMembers = new HashMap<>();
  private long fleetChangesKnown;

  /** These were dated by a roster's start, which may have been later than their dates here. */
  private final Set<String> inexactlyDated = new HashSet<>();

  OldQueries(OldFleet fleet, OldMetrics metrics, OldEpisodes episodes) {
    this.fleet = fleet;
    this.metrics = metrics;
    this.episodes = episodes;
  }

  public Collection<OldQuery> all() {
    return byId.values();
  }

  boolean has(String id) {
    return byId.containsKey(id);
  }

  /** Returns whether a change of episodes for the query of this date is for the present one. */
  boolean mayDateFrom(String id, long sinceUs) {
    OldQuery query = byId.get(id);
    return query != null
        && (query.sinceUs() == sinceUs
            || (inexactlyDated.contains(id) && query.sinceUs() <= sinceUs));
  }

  /** Brings back the queries up to a revision that a wrong clock has dated ahead. */
  void redate(long revision, Occasion now) {
    for (OldQuery query : List.copyOf(byId.values())) {
      if (query.revision() <= revision && query.sinceUs() > now.stampUs()) {
        addFromNow(query, now);
      }
    }
  }

  private void addFromNow(OldQuery query, Occasion now) {
    add(
        new OldQuery(
            query.id(),
            query.text(),
            query.revision(),
            now.stampUs(),
            query.owner(),
            query.labels(),
            query.annotations()));
    inexactlyDated.add(query.id());
  }

  boolean isUsers(String id) {
    OldQuery query = byId.get(id);
    return query != null && !query.isRanking();
  }

  boolean put(OldQuery put, Occasion now) {
    OldQuery old = byId.get(put.id());
    if (now.version() >= 6 && put.isRanking() && isUsers(put.id())) {
      return false;
    } else if (old != null
        && old.text().equals(put.text())
        && old.labels().equals(put.labels())
        && old.annotations().equals(put.annotations())) {
      return true;
    }
    Query query = OldQuery.parse(put.text());
    Query former = old == null ? null : OldQuery.parse(old.text());
    boolean costsNoMore =
        now.version() >= 6
            && former != null
            && query.expression().equals(former.expression())
            && query.everyUs() >= former.everyUs();
    if (!costsNoMore && !isWithinLimits(put, query, now)) {
      return false;
    }
    long sinceUs = now.stampUs();
    if (old != null && query.meansTheSameAs(requireNonNull(former))) {
      sinceUs = old.sinceUs();
    } else {
      episodes.forget(put.id());
    }
    String owner = old == null || hasRoomFor(put) ? put.owner() : old.owner();
    add(
        new OldQuery(
            put.id(), put.text(), now.revision(), sinceUs, owner, put.labels(), put.annotations()));
    return true;
  }

  void restore(OldQuery saved, Occasion now) {
    if (!has(saved.id()) || (now.version() >= 6 && !isUsers(saved.id()) && !saved.isRanking())) {
      addFromNow(saved, now);
    }
  }

  void add(OldQuery query) {
    remove(query.id());
    byId.put(query.id(), query);
    countByOwner.merge(query.owner(), 1, Integer::sum);
    long everyUs = OldQuery.parse(query.text()).everyUs();
    if (everyUs != Query.EVERY_BEAT) {
      pollingById.put(query.id(), new Polling(query.selectors(), everyUs));
    }
  }

  void delete(String id) {
    remove(id);
    episodes.forget(id);
  }

  private void remove(String id) {
    OldQuery old = byId.remove(id);
    if (old != null) {
      countByOwner.merge(old.owner(), -1, Integer::sum);
      pollingById.remove(id);
    }
  }

  /** Before version 6, only queries of gauges kept a metric from being deleted. */
  boolean anyUses(String metric, Occasion now) {
    return byId.values().stream()
        .filter(query -> query.text().contains(metric))
        .map(
            query ->
                now.version() >= 6
                    ? OldQuery.parse(query.text()).expression().metrics()
                    : query.gauges())
        .anyMatch(names -> names.contains(metric));
  }

  /**
   * From version 5 on, a put with too many groups or too costly a pattern never reached the log.
   */
  private boolean isWithinLimits(OldQuery put, Query query, Occasion now) {
    return hasRoomFor(put)
        && put.gauges().stream().allMatch(metrics::isDeclared)
        && (now.version() >= 5
            || (hasFewGroups(put, query.expression().by(), now)
                && put.selectors().stream().allMatch(selector -> fleet.isCheap(selector, now))))
        && (query.everyUs() >= now.beatUs()
            || fitsPollingBudget(put.id(), new Polling(put.selectors(), query.everyUs()), now));
  }

  private boolean hasRoomFor(OldQuery put) {
    OldQuery old = byId.get(put.id());
    boolean isOwn = old != null && old.owner().equals(put.owner());
    return (old != null || byId.size() < MAX_IN_ALL)
        && (isOwn
            || put.owner().isEmpty()
            || countByOwner.getOrDefault(put.owner(), 0) < MAX_PER_OWNER);
  }

  private boolean hasFewGroups(OldQuery put, List<String> by, Occasion now) {
    return by.isEmpty()
        || put.selectors().stream()
                .flatMap(selector -> fleet.select(selector, now.version()))
                .map(source -> by.stream().map(name -> source.label(name, now.version())).toList())
                .distinct()
                .count()
            <= MAX_GROUPS;
  }

  private boolean fitsPollingBudget(String id, Polling wanted, Occasion now) {
    long budget = fleet.size() + SPARE_REPORTS;
    Map<String, Polling> all = new HashMap<>(pollingById);
    all.remove(id);
    long spent = extraReports(all.values(), now);
    all.put(id, wanted);
    return extraReports(List.of(wanted), now) <= budget / 2
        && extraReports(all.values(), now) <= Math.max(budget, spent);
  }

  private long extraReports(Collection<Polling> queries, Occasion now) {
    Map<List<Matcher>, Integer> instants = new HashMap<>();
    for (Polling query : queries) {
      int parts = 1;
      while (now.beatUs() / parts > query.everyUs) {
        parts *= 2;
      }
      for (List<Matcher> selector : query.selectors) {
        instants.merge(selector, parts - 1, Math::max);
      }
    }
    return instants.entrySet().stream()
        .mapToLong(extra -> extra.getValue() * countMembers(extra.getKey(), now))
        .sum();
  }

  private long countMembers(List<Matcher> selector, Occasion now) {
    if (fleetChangesKnown != fleet.changes()) {
      fleetChangesKnown = fleet.changes();
      knownMembers.clear();
    }
    return knownMembers.computeIfAbsent(
        selector, first -> fleet.select(selector, now.version()).count());
  }
}
