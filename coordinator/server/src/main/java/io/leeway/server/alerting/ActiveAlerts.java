package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.ServerRanking;
import io.leeway.model.roster.Grouping;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The alerts that are firing or unknown at one coordinator, for people to read. Each group is one.
 *
 * @param rules how many queries are alerts
 * @param alerts those that fire and then the unknown, each the oldest first. They may not be all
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
   * @param firingSinceUs kept while it is unknown, if it was firing before
   * @param serversTotal how many servers are at fault, unless they are still being counted
   * @param groupsTotal for how many series the condition holds, if the query lists only some
   * @param serversQuestion the question that lists the servers at fault, if some may not be named
   */
  public record Item(
      String query,
      Map<String, String> group,
      AlertState state,
      long timestampUs,
      @Nullable Long firingSinceUs,
      @Nullable Long unknownSinceUs,
      Map<String, String> labels,
      Map<String, String> annotations,
      List<String> servers,
      @Nullable Integer serversTotal,
      @Nullable Integer groupsTotal,
      @Nullable String serversQuestion) {}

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

  private record Found(AlertSnapshot.Entry entry, Answer.Group group, AlertOnsets.Onset onset) {
    AlertState state() {
      return requireNonNull(group.result().alert());
    }

    long sinceUs() {
      Long sinceUs = state() == AlertState.FIRING ? onset.firingUs() : onset.unknownUs();
      return Objects.requireNonNullElse(sinceUs, Long.MAX_VALUE);
    }

    boolean mentions(List<String> words, OfQuery known) {
      StandingQuery query = entry.query();
      Page page = known.pageOf(group);
      String text =
          query.id()
              + group.labels()
              + labelsOf(query, page)
              + PageFacts.serversOf(page)
              + group.result().missingSources();
      return words.stream().allMatch(text.toLowerCase(Locale.ROOT)::contains);
    }
  }

  /**
   * Counts those that have each word of the search in their id, their labels or the servers that
   * they name.
   *
   * @param limit the most that are listed of each state
   */
  public static ActiveAlerts of(
      AlertSnapshot snapshot, AlertOnsets onsets, String search, long limit) {
    return of(snapshot, onsets, id -> true, search, limit);
  }

  /** Does the same among the alerts whose ids pass a test. */
  public static ActiveAlerts of(
      AlertSnapshot snapshot,
      AlertOnsets onsets,
      Predicate<String> isWanted,
      String search,
      long limit) {
    List<Found> all = new ArrayList<>();
    for (AlertSnapshot.Entry entry : snapshot.alerts().values()) {
      if (!isWanted.test(entry.query().id())) {
        continue;
      }
      for (Answer.Group group : AlertOnsets.groupsNotClear(entry.answer())) {
        all.add(new Found(entry, group, onsets.of(entry.query().id(), group.labels())));
      }
    }
    List<String> words = List.of(search.toLowerCase(Locale.ROOT).split(" "));
    Map<String, OfQuery> byQuery = new HashMap<>();
    Function<Found, OfQuery> known =
        found ->
            byQuery.computeIfAbsent(
                found.entry().query().id(), id -> OfQuery.of(found.entry(), snapshot));
    if (!search.isBlank()) {
      all.removeIf(found -> !found.mentions(words, known.apply(found)));
    }
    all.sort(ORDER);
    List<Found> firing = withState(all, AlertState.FIRING);
    List<Found> unknown = withState(all, AlertState.UNKNOWN);
    List<Item> listed =
        Stream.concat(firing.stream().limit(limit), unknown.stream().limit(limit))
            .map(found -> itemOf(found, known.apply(found), snapshot))
            .toList();
    return new ActiveAlerts(snapshot.alerts().size(), firing.size(), unknown.size(), listed);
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
        found.entry().answer().timestampUs(),
        page.isActive() ? Long.valueOf(page.sinceUs()) : found.onset().firingUs(),
        found.onset().unknownUs(),
        labelsOf(query, page),
        annotations,
        hasFired ? PageFacts.serversOf(page) : List.of(),
        hasFired ? known.facts().serversInAll(page) : Integer.valueOf(0),
        known.facts().groupsInAll(),
        fires ? serversQuestionOf(query, page, known.facts()) : null);
  }

  private static @Nullable String serversQuestionOf(
      StandingQuery query, Page page, PageFacts facts) {
    Integer inAll = facts.serversInAll(page);
    boolean namesAll =
        inAll != null && inAll == PageFacts.serversOf(page).size() && facts.groupsInAll() == null;
    boolean areTooMany =
        Stream.of(inAll, facts.groupsInAll())
            .anyMatch(count -> count != null && count > Grouping.MAX_GROUPS);
    return namesAll || facts.blamesTheMissing(page)
        ? null
        : ServerRanking.questionOf(query.query(), page.group(), areTooMany).orElse(null);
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
