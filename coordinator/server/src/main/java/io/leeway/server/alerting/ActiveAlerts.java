package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Expression;
import io.leeway.model.query.ServerRanking;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The alerts that are firing or unknown at one coordinator, for people to read. Each group is one.
 *
 * @param rules how many queries are alerts
 * @param alerts those that fire and then the unknown, each the oldest first. If they are not all,
 *     they are the newest
 */
public record ActiveAlerts(int rules, int firing, int unknown, List<Item> alerts) {
  private static final AlertMessages MESSAGES = new AlertMessages(Map.of(), () -> "");

  /** The newest last, so that alerts which come and go do not move the others. */
  private static final Comparator<Found> ORDER =
      Comparator.comparingLong(Found::sinceUs).thenComparing(found -> found.entry().query().id());

  /**
   * One group of one alert.
   *
   * @param timestampUs of the answer from which the annotations and the state come
   * @param reason why it is unknown, unless its value is only too near the threshold
   * @param firingSinceUs kept while it is unknown, if it was firing before
   * @param serversTotal how many servers are at fault, unless they are still being counted
   * @param groupsTotal for how many series the condition holds, if the query lists only some
   * @param serversQuestion the question that lists the servers at fault, if some may not be named
   * @param alsoAtFault the servers in the search that are at fault, and that it does not name
   * @param perhapsAtFault those of which the fleet could not tell
   */
  public record Item(
      String query,
      Map<String, String> group,
      AlertState state,
      @Nullable Reason reason,
      long timestampUs,
      @Nullable Long firingSinceUs,
      @Nullable Long unknownSinceUs,
      Map<String, String> labels,
      Map<String, String> annotations,
      List<String> servers,
      @Nullable Integer serversTotal,
      @Nullable Integer groupsTotal,
      @Nullable String serversQuestion,
      @JsonInclude(Include.NON_EMPTY) List<String> alsoAtFault,
      @JsonInclude(Include.NON_EMPTY) List<String> perhapsAtFault) {}

  private record OfQuery(PageFacts facts, Map<Labels, Page> pages) {
    static OfQuery of(AlertSnapshot.Entry alert, AlertSnapshot snapshot) {
      Map<Labels, Page> pages = new TreeMap<>();
      alert.pages().forEach(page -> pages.put(page.labels(), page));
      return new OfQuery(new PageFacts(alert, snapshot), pages);
    }

    Page pageOf(Answer.Group group) {
      return pages.getOrDefault(Labels.of(group.labels()), Page.none(group.labels()));
    }
  }

  private record Found(
      AlertSnapshot.Entry entry,
      Answer.Group group,
      AlertOnsets.Onset onset,
      Map<String, Truth> unnamed) {
    List<String> unnamedWith(Truth verdict) {
      return unnamed.keySet().stream().filter(id -> unnamed.get(id) == verdict).toList();
    }

    AlertState state() {
      return requireNonNull(group.result().alert());
    }

    /** A group that a full list has no room for is not read at every beat. */
    @Nullable Reason whyUnknown() {
      List<Answer.Group> listed = entry.answer().groups();
      boolean isBeyond =
          listed.size() >= TopK.MAX_K
              && listed.stream().noneMatch(one -> one.labels().equals(group.labels()));
      return isBeyond && !group.labels().isEmpty()
          ? Reason.TOO_MANY_GROUPS
          : group.result().reason();
    }

    long sinceUs() {
      Long sinceUs = state() == AlertState.FIRING ? onset.firingUs() : onset.unknownUs();
      return Objects.requireNonNullElse(sinceUs, Long.MAX_VALUE);
    }

    List<String> wordsLacked(List<String> words, OfQuery known) {
      StandingQuery query = entry.query();
      Page page = known.pageOf(group);
      String text =
          query.id()
              + group.labels()
              + labelsOf(query, page)
              + PageFacts.serversOf(page)
              + group.result().missingSources();
      return words.stream().filter(not(text.toLowerCase(Locale.ROOT)::contains)).toList();
    }

    /** A cut list of series leaves out whole groups, so any of its groups may lead to a server. */
    boolean mayBlame(Member server, OfQuery known) {
      StandingQuery query = entry.query();
      Expression expression = query.query().expression();
      return state() == AlertState.FIRING
          && expression.terms().stream().anyMatch(server::isMemberOf)
          && (ServerRanking.isOfEachSeries(query.query())
              ? ServerRankings.listsTooFew(entry)
              : group
                      .labels()
                      .entrySet()
                      .containsAll(Grouping.groupOf(server, expression).entrySet())
                  && serversQuestionOf(query, known.pageOf(group), known.facts()) != null);
    }
  }

  /**
   * Counts those that have each word of the search in their id, their labels or the servers that
   * they name, or may have it at fault.
   *
   * @param limit the most that are listed of each state
   */
  public static ActiveAlerts of(
      AlertSnapshot snapshot, AlertOnsets onsets, String search, long limit) {
    return of(snapshot, onsets, id -> true, search, question -> Truth.UNKNOWN, 0, limit);
  }

  /**
   * Does the same among the alerts whose ids pass a test.
   *
   * @param isAtFault answers a {@linkplain ServerRanking#questionOfOne question about one server}
   * @param skipped how many of the newest of each state are left out
   */
  public static ActiveAlerts of(
      AlertSnapshot snapshot,
      AlertOnsets onsets,
      Predicate<String> isWanted,
      String search,
      Function<String, Truth> isAtFault,
      long skipped,
      long limit) {
    List<Found> all = new ArrayList<>();
    for (AlertSnapshot.Entry entry : snapshot.alerts().values()) {
      if (!isWanted.test(entry.query().id())) {
        continue;
      }
      for (Answer.Group group : AlertOnsets.groupsNotClear(entry.answer())) {
        all.add(new Found(entry, group, onsets.of(entry.query().id(), group.labels()), Map.of()));
      }
    }
    List<String> words = List.of(search.toLowerCase(Locale.ROOT).split(" "));
    Map<String, OfQuery> byQuery = new HashMap<>();
    Function<Found, OfQuery> known =
        found ->
            byQuery.computeIfAbsent(
                found.entry().query().id(), id -> OfQuery.of(found.entry(), snapshot));
    if (!search.isBlank()) {
      all = matching(all, words, known, serversAmong(words, snapshot.roster()), isAtFault);
    }
    all.sort(ORDER);
    List<Found> firing = withState(all, AlertState.FIRING);
    List<Found> unknown = withState(all, AlertState.UNKNOWN);
    List<Item> listed =
        Stream.concat(newest(firing, skipped, limit), newest(unknown, skipped, limit))
            .map(found -> itemOf(found, known.apply(found), snapshot))
            .toList();
    return new ActiveAlerts(snapshot.alerts().size(), firing.size(), unknown.size(), listed);
  }

  /** Returns the servers whose ids are words of a search, in any case, by those words. */
  private static Map<String, Member> serversAmong(List<String> words, Roster roster) {
    Map<String, Member> found = new HashMap<>();
    for (Zone zone : roster.zones()) {
      for (Member member : zone.members()) {
        words.stream()
            .filter(member.id()::equalsIgnoreCase)
            .forEach(word -> found.put(word, member));
      }
    }
    return found;
  }

  /**
   * An alert on each series is found by an unnamed server only once, and only if no group has it.
   */
  private static List<Found> matching(
      List<Found> all,
      List<String> words,
      Function<Found, OfQuery> known,
      Map<String, Member> servers,
      Function<String, Truth> isAtFault) {
    List<Found> matches = new ArrayList<>();
    Map<Found, List<String>> others = new IdentityHashMap<>();
    for (Found found : all) {
      List<String> lacked = found.wordsLacked(words, known.apply(found));
      if (lacked.isEmpty()) {
        matches.add(found);
      } else if (servers.keySet().containsAll(lacked)) {
        others.put(found, lacked);
      }
    }
    Set<String> matched = new HashSet<>();
    matches.forEach(found -> matched.add(found.entry().query().id()));
    for (Found found : all) {
      StandingQuery query = found.entry().query();
      if (!others.containsKey(found)
          || (matched.contains(query.id()) && ServerRanking.isOfEachSeries(query.query()))) {
        continue;
      }
      Map<String, Truth> unnamed = new TreeMap<>();
      for (String word : others.get(found)) {
        Member server = requireNonNull(servers.get(word));
        unnamed.put(
            server.id(),
            found.mayBlame(server, known.apply(found))
                ? ServerRanking.questionOfOne(query.query(), server.id())
                    .map(isAtFault)
                    .orElse(Truth.FALSE)
                : Truth.FALSE);
      }
      if (!unnamed.containsValue(Truth.FALSE)) {
        matches.add(new Found(found.entry(), found.group(), found.onset(), unnamed));
        matched.add(query.id());
      }
    }
    return matches;
  }

  private static Stream<Found> newest(List<Found> all, long skipped, long limit) {
    long end = Math.max(0, all.size() - skipped);
    return all.stream().limit(end).skip(Math.max(0, end - limit));
  }

  private static List<Found> withState(List<Found> all, AlertState state) {
    return all.stream().filter(found -> found.state() == state).toList();
  }

  /** Annotations describe a condition that holds, so an unknown alert has none. */
  private static Item itemOf(Found found, OfQuery known, AlertSnapshot snapshot) {
    StandingQuery query = found.entry().query();
    Page page = known.pageOf(found.group());
    Map<String, String> annotations = new TreeMap<>();
    boolean fires = found.state() == AlertState.FIRING;
    if (fires) {
      annotations.putAll(
          MESSAGES
              .page(
                  query.id(),
                  query.metadata(),
                  page,
                  known.facts().of(page, PageFacts.Facts.NONE),
                  snapshot)
              .written()
              .get());
    }
    boolean hasFired = fires || page.isActive();
    return new Item(
        query.id(),
        found.group().labels(),
        found.state(),
        fires ? null : found.whyUnknown(),
        found.entry().answer().timestampUs(),
        page.isActive() ? Long.valueOf(page.sinceUs()) : found.onset().firingUs(),
        found.onset().unknownUs(),
        labelsOf(query, page),
        annotations,
        hasFired ? PageFacts.serversOf(page) : List.of(),
        hasFired ? known.facts().serversInAll(page) : Integer.valueOf(0),
        known.facts().groupsInAll(),
        fires ? serversQuestionOf(query, page, known.facts()) : null,
        found.unnamedWith(Truth.TRUE),
        found.unnamedWith(Truth.UNKNOWN));
  }

  private static @Nullable String serversQuestionOf(
      StandingQuery query, Page page, PageFacts facts) {
    Integer inAll = facts.serversInAll(page);
    boolean namesAll =
        inAll != null && inAll == PageFacts.serversOf(page).size() && facts.groupsInAll() == null;
    return namesAll || facts.blamesTheMissing(page)
        ? null
        : ServerRanking.questionOf(query.query(), page.group()).orElse(null);
  }

  /** A rule's labels are filled in, and its server's are among them. */
  private static Map<String, String> labelsOf(StandingQuery query, Page page) {
    if (!query.metadata().isOfRuleFile()) {
      return query.metadata().labels();
    }
    Map<String, String> labels = MESSAGES.labels(query.id(), query.metadata(), page);
    labels.entrySet().removeAll(page.group().entrySet());
    labels.remove(AlertmanagerAlert.QUERY_LABEL);
    return labels;
  }
}
