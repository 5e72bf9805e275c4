package io.leeway.coordinator.profile;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Profiles;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.UnreadMembers;
import io.leeway.coordinator.profile.NewNames.Unread;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Lookup;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.NameSeries;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.NameList;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.time.Clock;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes answers show the members that may have more series in an exporter that has never answered.
 * Their agents go on with the other inputs, so that no page is lost, and their profiles say who
 * they are. It does no work for an answer while every exporter has been read.
 */
public final class UnreadInputs {
  /** An input that lists its metrics has more than this, and its agent speaks for those. */
  private static final NameList OF_UNLISTED_INPUT = NameList.of(List.of(FleetJobs.UP));

  /** The positions of one zone's servers with unread inputs, by those inputs' labels. */
  private record InZone(
      Zone zone,
      ZoneProfiles profiles,
      List<Unread> told,
      Map<SortedMap<String, String>, BitSet> byInput) {}

  private final CatalogReplica replica;
  private final UnwrittenNames news;
  private final Clock clock;
  private final FleetJobs jobs = new FleetJobs();

  private Profiles profiles = new Profiles();
  private long edition = -1;
  private long editionOfNews;
  private boolean isAnyUnread;

  /* These are of one roster and one edition of the profiles. */
  private Roster roster = Roster.EMPTY;
  private Map<Integer, InZone> byZone = Map.of();
  private final Map<SortedMap<String, String>, Map<Integer, BitSet>> byInput =
      new LinkedHashMap<>();
  private final Map<StandingQuery, UnreadMembers> byQuery = new IdentityHashMap<>();

  public UnreadInputs(CatalogReplica replica, UnwrittenNames news, Clock clock) {
    this.news = news;
    this.replica = replica;
    this.clock = clock;
  }

  /** Returns the same object unless the answer may lack such an exporter. */
  public Answer addTo(Answer answer) {
    StandingQuery query = queryIfInAnyDoubt(answer);
    return query == null || query.isOfSteps() ? answer : addTo(answer, query);
  }

  /** Returns whether the answer of a hidden query may lack one, which its step then says. */
  public boolean isInDoubt(Answer answer) {
    StandingQuery query = queryIfInAnyDoubt(answer);
    return query != null && !addTo(answer, query).result().equals(answer.result());
  }

  private @Nullable StandingQuery queryIfInAnyDoubt(Answer answer) {
    follow(replica.catalog(), answer.timestampUs());
    return byInput.isEmpty() && !hasStepsInDoubt(answer)
        ? null
        : replica.catalog().queryOrQuestion(answer.query());
  }

  private static boolean hasStepsInDoubt(Answer answer) {
    return answer.result().coverage().gaps().hasStepsInDoubt();
  }

  private Answer addTo(Answer answer, StandingQuery query) {
    Catalog catalog = replica.catalog();
    if (jobs.follow(profiles, clock.monotonicUs())
        || byQuery.size() > 2 * (catalog.queries().size() + catalog.questions().size())) {
      byQuery.clear();
    }
    UnreadMembers unread = byQuery.computeIfAbsent(query, this::find);
    return unread.isEmpty() && !hasStepsInDoubt(answer) ? answer : answer.withUnreadInputs(unread);
  }

  private void follow(Catalog catalog, long instantUs) {
    boolean isEdited =
        catalog.profiles() != profiles
            || profiles.edition() != edition
            || news.editionOfUnreadAt(instantUs) != editionOfNews;
    if (isEdited) {
      profiles = catalog.profiles();
      edition = profiles.edition();
      editionOfNews = news.editionOfUnreadAt(instantUs);
      isAnyUnread =
          editionOfNews != 0
              || profiles.distinct().anyMatch(profile -> !profile.unreadJobs().isEmpty());
    }
    Roster counting =
        isAnyUnread
            ? requireNonNullElse(catalog.rosters().inForceAt(instantUs), catalog.rosters().latest())
            : Roster.EMPTY;
    if (!isEdited && counting == roster) {
      return;
    }
    roster = counting;
    Map<Integer, InZone> earlier = byZone;
    byZone = new HashMap<>();
    byInput.clear();
    byQuery.clear();
    for (Zone zone : replica.scanner().scan(roster.zones())) {
      InZone found = earlier.get(zone.number());
      List<Unread> told = news.unreadIn(zone, instantUs);
      if (found == null
          || !found.told().equals(told)
          || found.zone() != zone
          || found.profiles() != profiles.of(zone)) {
        found = search(zone, profiles.of(zone), told);
      }
      byZone.put(zone.number(), found);
      found
          .byInput()
          .forEach(
              (input, servers) ->
                  byInput
                      .computeIfAbsent(input, first -> new TreeMap<>())
                      .put(zone.number(), servers));
    }
  }

  private static InZone search(Zone zone, ZoneProfiles profiles, List<Unread> told) {
    Map<SortedMap<String, String>, BitSet> found = new HashMap<>(0);
    BiConsumer<String, Profile> note =
        (server, profile) -> {
          for (Job job : profile.unreadJobs()) {
            int position = zone.positionOf(server);
            if (position >= 0 && OF_UNLISTED_INPUT.includesAll(job.names())) {
              found.computeIfAbsent(job.labels(), first -> new BitSet()).set(position);
            }
          }
        };
    profiles.byServer().forEach((server, record) -> note.accept(server, record.listed()));
    told.forEach(one -> note.accept(one.server(), one.inputs()));
    return new InZone(zone, profiles, told, found);
  }

  private UnreadMembers find(StandingQuery query) {
    UnreadMembers found = new UnreadMembers(query.query().expression());
    addMembers(query.query().expression(), found);
    return found;
  }

  /** The steps of a window hold only what was read, so it is in doubt whenever its subquery is. */
  private void addMembers(Expression expression, UnreadMembers found) {
    for (Lookup lookup : expression.lookups()) {
      if (lookup instanceof Lookup.Window window) {
        addMembers(window.inner(), found);
      }
    }
    for (Term term : expression.terms()) {
      for (ServerExpression part : term.expression().parts()) {
        if (part instanceof SeriesSelector selector && mayBeOnAPage(selector.metric())) {
          byInput.forEach(
              (input, servers) -> {
                if (!found.isFull() && mayHave(input, selector)) {
                  addMembers(term, selector.metric(), servers, found);
                }
              });
        }
      }
    }
  }

  /**
   * An agent gives some metrics itself, whatever becomes of its exporters. A gauge of the library
   * is in no profile, and is taken to be on no page unless one that has been read has it.
   */
  private boolean mayBeOnAPage(String metric) {
    return !(roster.anyoneDeclares(metric) && jobs.isOnNoPage(metric))
        && !metric.equals(FleetJobs.UP)
        && !metric.equals(Liveness.SOURCE_UP)
        && !metric.startsWith(NameSeries.PREFIX);
  }

  private boolean mayHave(SortedMap<String, String> input, SeriesSelector selector) {
    return !jobs.rulesOut(input.getOrDefault(Job.LABEL, ""), selector.metric())
        && selector.tests().stream()
            .allMatch(
                test -> {
                  String value = input.getOrDefault(test.label(), "");
                  return value.isEmpty() || test.compile(steps -> {}).test(value);
                });
  }

  private void addMembers(
      Term term, String metric, Map<Integer, BitSet> servers, UnreadMembers found) {
    MemberSetCache cache = replica.scanner().retain(term.selector());
    MemberSet members = cache.resolve(roster).countingFor(term);
    replica.scanner().release(cache);
    BitSet zones = new BitSet();
    servers.keySet().forEach(zones::set);
    for (MemberSet.Slice slice : members.slicesIn(zones)) {
      Zone zone = roster.versionOf(slice.zone());
      Positions unread = slice.positions().within(requireNonNull(servers.get(zone.number())));
      for (int at = 0; at < unread.size() && !found.isFull(); at++) {
        if (!zone.member(unread.get(at)).metrics().hasGauge(metric)) {
          found.add(zone, unread.get(at), metric);
        }
      }
      if (found.isFull()) {
        return;
      }
    }
  }
}
