package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.Pages;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.formula.Labels;
import io.leeway.protocol.time.CatalogTimes;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The store of the firings that the catalog is not known to record. Only the catalog empties it: a
 * firing leaves when its page has ended since, or when a copy that was confirmed after it has it in
 * a row, or has deleted its alert. Snapshots, edits and changes of thread do not touch it.
 *
 * <p>A firing is <em>sent</em> once it can wait no longer for its row. From then on it pages, is
 * saved, and is told to every other thread and coordinator. Each has its own copy of the store, and
 * copies merge alike in any order.
 */
public final class Firings {
  private record Key(String query, Labels group) {}

  private final Supplier<Catalog> catalog;
  private final LongSupplier latestTimeUs;
  private final FiringRules rules = new FiringRules();
  private final SortedMap<String, SortedMap<Labels, Firing>> byQuery = new TreeMap<>();

  /** The sent firings that this thread has changed since it last told of them. */
  private final Map<Key, Firing> ownChanges = new LinkedHashMap<>();

  /** Those that are new or excuse fewer, whoever saw that. A later date alone is no news. */
  private final Map<Key, Firing> news = new LinkedHashMap<>();

  /** The number that each firing's page has been given here, unless that is 0. */
  private final Map<Key, Integer> writtenNumbers = new HashMap<>(0);

  private long sentBytes;
  private long confirmedUs = Long.MIN_VALUE;

  Firings(Supplier<Catalog> catalog, LongSupplier latestTimeUs) {
    this.catalog = catalog;
    this.latestTimeUs = latestTimeUs;
  }

  /** Takes an instant after which the whole catalog has been confirmed, which no witness can do. */
  public void onConfirmed(long instantUs) {
    if (instantUs > confirmedUs || instantUs < confirmedUs - CatalogTimes.WRONG_PAGE_US) {
      confirmedUs = instantUs;
      List.copyOf(byQuery.keySet()).forEach(this::dropCovered);
    }
  }

  /** Takes firings from another thread or coordinator, or from the file of an earlier run. */
  public void merge(List<Firing> others) {
    others.forEach(this::store);
  }

  /**
   * Takes up a page that Alertmanager holds and nobody knows of. It may have been any server's, so
   * it excuses none.
   */
  public void adopt(String query, SortedMap<String, String> group) {
    StandingQuery alert = catalog.get().queries().get(query);
    if (alert != null) {
      long beatUs = catalog.get().settings().timetable().beatAtOrBefore(latestTimeUs.getAsLong());
      Page page =
          AlertPages.labelled(
              Page.none(group).opened(beatUs, Excused.NOBODY, 0), alert, catalog.get());
      send(new Firing(query, Long.MIN_VALUE, "", page, Excused.NOBODY, false), alert);
    }
  }

  /** Returns the firings that are sent, which the host saves. */
  public List<Firing> sent() {
    return byQuery.values().stream()
        .flatMap(groups -> groups.values().stream())
        .filter(Firing::isSent)
        .toList();
  }

  /** Returns the ids of the alerts that have firings here. */
  public Set<String> queries() {
    return Collections.unmodifiableSet(byQuery.keySet());
  }

  /** Returns the pages of an alert's sent firings, each of {@link Page#UNRECORDED} version. */
  public List<Page> pagesOf(String query) {
    StandingQuery alert = byQuery.containsKey(query) ? catalog.get().queries().get(query) : null;
    return alert == null
        ? List.of()
        : of(query).stream()
            .filter(one -> one.isSent() && !rules.hasEnded(one, alert, catalog.get()))
            .map(one -> one.page().unrecorded())
            .toList();
  }

  /** Returns, once, the sent firings that this thread has changed in any way. */
  public List<Firing> takeOwnChanges() {
    return take(ownChanges);
  }

  /** Returns, once, the sent firings of which other copies may lack more than the date. */
  public List<Firing> takeNews() {
    return take(news);
  }

  Collection<Firing> of(String query) {
    SortedMap<Labels, Firing> groups = byQuery.get(query);
    return groups == null ? List.of() : groups.values();
  }

  @Nullable Firing of(String query, Labels group) {
    SortedMap<Labels, Firing> groups = byQuery.get(query);
    return groups == null ? null : groups.get(group);
  }

  /** Returns a row that is to be written, with the number under which it is or would be sent. */
  Page numberedAsSent(String query, Page row) {
    Firing firing = of(query, row.labels());
    StandingQuery alert = firing == null ? null : catalog.get().queries().get(query);
    int number = 0;
    if (firing != null && alert != null) {
      number = firing.isSent() ? firing.page().number() : numberFor(firing, alert);
    }
    return row.stored(row.version(), row.excused(), number);
  }

  FiringRules rules() {
    return rules;
  }

  /** A time that a wrong clock has given would never be confirmed. */
  boolean isConfirmedAfter(long instantUs) {
    return instantUs <= confirmedUs
        || instantUs > latestTimeUs.getAsLong() + CatalogTimes.WRONG_PAGE_US;
  }

  /** Takes a firing that this thread has seen. */
  void add(Firing firing) {
    Firing before = of(firing.query(), firing.page().labels());
    Firing stored = store(firing);
    if (stored != null && stored.isSent() && !stored.equals(before)) {
      ownChanges.put(keyOf(stored), stored);
    }
  }

  /** Moves a firing whose group finds no room to its alert's overflow. */
  void overflow(Firing firing) {
    remove(firing);
    add(firing.overflowed());
    Firing shared = of(firing.query(), Labels.of(Page.OVERFLOW));
    StandingQuery alert = catalog.get().queries().get(firing.query());
    if (firing.isSent() && shared != null && !shared.isSent() && alert != null) {
      send(shared, alert);
    }
  }

  /** Has an alert's firings page without their rows, as far as the catalog would have room. */
  void send(StandingQuery alert) {
    Pages pages = catalog.get().pages();
    int rowless = countSentWithoutRows(alert.id());
    for (Firing firing : List.copyOf(of(alert.id()))) {
      if (firing.isSent()) {
        continue;
      }
      Page row = pages.rowOf(alert.id(), firing.page().group());
      if (row.phase() != Page.Phase.GONE || hasRoomFor(alert, row, rowless)) {
        rowless += row.phase() == Page.Phase.GONE ? 1 : 0;
        send(firing, alert);
      }
    }
  }

  /** Returns whether a row could be written beside those of so many sent firings of its alert. */
  boolean hasRoomFor(StandingQuery alert, Page row, int rowless) {
    return catalog.get().pages().hasRoomFor(alert, row, rowless)
        && (sentBytes < Pages.MAX_BYTES || row.group().equals(Page.OVERFLOW));
  }

  int countSentWithoutRows(String query) {
    int count = 0;
    for (Firing one : of(query)) {
      if (one.isSent() && !catalog.get().pages().of(query).containsKey(one.page().labels())) {
        count++;
      }
    }
    return count;
  }

  void dropCovered(String query) {
    if (byQuery.containsKey(query)) {
      List.copyOf(of(query)).stream().filter(this::isCovered).forEach(this::remove);
    }
  }

  /** Must see every version of a row, or a firing that another wrote could be paged again. */
  void onWritten(String query, Labels group) {
    Firing firing = of(query, group);
    if (firing != null && isCovered(firing)) {
      remove(firing);
    }
  }

  private void send(Firing firing, StandingQuery alert) {
    Page page = firing.page();
    add(firing.sentAs(page.stored(page.version(), page.excused(), numberFor(firing, alert))));
  }

  /** The number never falls, since a write that has it may be on its way. */
  private int numberFor(Firing firing, StandingQuery alert) {
    Pages pages = catalog.get().pages();
    Page row = pages.rowOf(alert.id(), firing.page().group());
    if (row.isSent()) {
      return row.number();
    }
    int least = writtenNumbers.getOrDefault(keyOf(firing), 0);
    int number = pages.ends().nextNumber(alert, firing.page(), least, latestTimeUs.getAsLong());
    if (number > 0) {
      writtenNumbers.put(keyOf(firing), number);
    }
    return number;
  }

  /** Returns the group's firing with this one in it, or null if the catalog has all of both. */
  private @Nullable Firing store(Firing firing) {
    Firing known = of(firing.query(), firing.page().labels());
    if (isCovered(firing)) {
      return known;
    }
    Firing both = known == null ? firing : merged(known, firing);
    byQuery
        .computeIfAbsent(firing.query(), first -> new TreeMap<>())
        .put(firing.page().labels(), both);
    sentBytes += bytesOf(both) - bytesOf(known);
    if (both.isSent()
        && (known == null
            || !known.isSent()
            || known.sinceUs() != both.sinceUs()
            || !known.page().excused().equals(both.page().excused()))) {
      news.put(keyOf(both), both);
    }
    return both;
  }

  /** Who was heard for another question says nothing of who may be behind the present one. */
  private Firing merged(Firing known, Firing other) {
    StandingQuery alert = catalog.get().queries().get(known.query());
    if (alert != null && known.sinceUs() != other.sinceUs()) {
      if (rules.isOfAnotherQuestion(known, alert) && !rules.isOfAnotherQuestion(other, alert)) {
        return known.excusingEverybody().and(other);
      } else if (rules.isOfAnotherQuestion(other, alert)
          && !rules.isOfAnotherQuestion(known, alert)) {
        return known;
      }
    }
    return known.and(other);
  }

  private boolean isCovered(Firing firing) {
    Catalog copy = catalog.get();
    StandingQuery alert = copy.queries().get(firing.query());
    long firedUs = firing.page().atUs();
    if (alert == null) {
      // An alert that is merely absent, as before a restore, may yet come.
      return isConfirmedAfter(firedUs)
          && (copy.lacksQueryForGood(firing.query())
              || firedUs < latestTimeUs.getAsLong() - CatalogTimes.PAGE_VALIDITY_US);
    }
    return rules.hasEnded(firing, alert, copy)
        || (isConfirmedAfter(firedUs)
            && (alert.query().alert() == null || rules.isInItsRow(firing, alert, copy)));
  }

  private void remove(Firing firing) {
    byQuery.computeIfPresent(
        firing.query(),
        (same, groups) -> {
          sentBytes -= bytesOf(groups.remove(firing.page().labels()));
          return groups.isEmpty() ? null : groups;
        });
    ownChanges.remove(keyOf(firing));
    news.remove(keyOf(firing));
    writtenNumbers.remove(keyOf(firing));
  }

  private static List<Firing> take(Map<Key, Firing> untold) {
    List<Firing> all = untold.isEmpty() ? List.of() : List.copyOf(untold.values());
    untold.clear();
    return all;
  }

  private static long bytesOf(@Nullable Firing firing) {
    return firing == null || !firing.isSent() ? 0 : firing.page().bytes();
  }

  private static Key keyOf(Firing firing) {
    return new Key(firing.query(), firing.page().labels());
  }
}
