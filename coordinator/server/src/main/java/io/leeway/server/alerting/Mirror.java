package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.ClusterLabels;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageEnds;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.formula.Labels;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.server.alerting.AlertmanagerClient.Fate;
import io.leeway.server.alerting.PageFacts.Facts;
import io.leeway.server.series.LabelOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out what to post so that one Alertmanager has the catalog's active pages and no others. It
 * goes by what this coordinator has posted, and by what Alertmanager held when it was last read.
 */
final class Mirror {
  /** Everything is posted this often, since Alertmanager may have restarted and forgotten it. */
  static final Duration RESEND_INTERVAL = Duration.ofSeconds(15);

  /** An alert is posted this often while a proxy may yet repeat an end that had its labels. */
  private static final Duration GUARD_INTERVAL = Duration.ofSeconds(2);

  /** A page that has not been renewed for this long has no sender with a current catalog. */
  private static final Duration NEGLECT = Duration.ofHours(12);

  /** A start that is posted this near to when its page may end could arrive after the end. */
  private static final Duration NEAR_THE_END = Duration.ofSeconds(4);

  /** These bits of a post's id are those of its receiver's hash. */
  private static final long BITS_OF_RECEIVER = 0xFF_FFFF;

  private static final String AGAIN = " again";

  /** No more alerts are posted that often, or a wide relapse would flood Alertmanager. */
  private static final int MAX_GUARDED = 1_000;

  /**
   * The latest post of an alert.
   *
   * @param isStarted whether Alertmanager has taken a start, and no end since
   * @param mayReviveUntil until when a start that had no reply may still arrive, and undo an end
   */
  private record Posted(
      AlertmanagerAlert alert, Instant at, Fate fate, boolean isStarted, Instant mayReviveUntil) {
    boolean isEnd() {
      return !alert.endsAt().isAfter(at);
    }

    boolean needsEnd(Instant now) {
      return !isEnd() || fate != Fate.TAKEN || isOld(at, now);
    }
  }

  private final String receiver;
  private final String receiverOfRepeats;
  private final Set<String> otherReceivers;
  private final Map<String, String> clusterLabels;
  private final Supplier<String> consoleUrl;
  private final AlertMessages messages;
  private final OwnAlerts ownAlerts;
  private final Map<Map<String, String>, Posted> posted = LabelOrder.newMap();

  /** Until when a copy of each end that was posted may arrive, by its labels. */
  private final Map<Map<String, String>, Instant> mayEndUntil = LabelOrder.newMap();

  private final EndRepeats repeats;
  private final StrayPages strays = new StrayPages();
  private final HeldEnds heldEnds = new HeldEnds();

  /** The pages that were posted from here, and have since vanished without an end. */
  private List<AlertmanagerAlert> vanished = List.of();

  /** The pages that Alertmanager held, by their labels, or null if the latest read failed. */
  private @Nullable Map<Map<String, String>, AlertmanagerAlert> held;

  /** Since when each page has been due that it held, and that was never posted from here. */
  private final Map<Map<String, String>, Instant> deferredSince = LabelOrder.newMap();

  private Instant startedAt = Instant.MAX;

  /** When this coordinator last did not answer for its region alone. */
  private Instant uncutAt = Instant.MIN;

  Mirror(String receiver, AlertingOptions options, Supplier<String> consoleUrl) {
    this.receiver = receiver;
    this.otherReceivers =
        options.alertmanagers().stream()
            .map(AlertmanagerClient::nameOf)
            .filter(name -> !name.equals(receiver))
            .collect(toSet());
    this.receiverOfRepeats = receiver + AGAIN;
    this.repeats = new EndRepeats(receiver, receiverOfRepeats);
    this.clusterLabels = options.labels();
    this.consoleUrl = consoleUrl;
    this.messages = new AlertMessages(options.labels(), consoleUrl);
    this.ownAlerts = new OwnAlerts(messages, options.unknownAfter());
  }

  static boolean isOld(Instant postedAt, Instant now) {
    return now.isBefore(postedAt) || !now.isBefore(postedAt.plus(RESEND_INTERVAL));
  }

  /**
   * Returns all that is to be posted but the catalog's ends, the longest due first.
   *
   * @param isConfirmed whether the rows are known to be current. Otherwise only the pages that fire
   *     in a region that is cut off are posted
   */
  List<AlertmanagerAlert> due(AlertSnapshot snapshot, boolean isConfirmed) {
    Instant now = snapshot.now();
    startedAt = startedAt.isAfter(now) ? now : startedAt;
    uncutAt = snapshot.firingInRegion() == null ? now : uncutAt;
    mayEndUntil.values().removeIf(now::isAfter);
    Map<Map<String, String>, AlertmanagerAlert> wanted = LabelOrder.newMap();
    ownAlerts.after(snapshot).forEach(alert -> wanted.put(alert.labels(), alert));
    Map<Map<String, String>, Instant> closing = LabelOrder.newMap();
    Collection<AlertSnapshot.Entry> paging =
        isConfirmed
            ? snapshot.alerts().values()
            : requireNonNullElse(snapshot.firingInRegion(), List.of());
    paging.stream()
        .filter(alert -> !alert.pages().isEmpty())
        .map(alert -> isConfirmed ? alert : withoutPagesBeyondTheCut(alert, snapshot))
        .flatMap(alert -> pagesOf(alert, snapshot, closing))
        .forEach(page -> wanted.put(page.labels(), page));
    List<AlertmanagerAlert> due = new ArrayList<>(wanted.values());
    due.removeIf(alert -> isUpToDate(alert, closing.containsKey(alert.labels()), now));
    due.removeIf(alert -> awaitsItsEnd(alert, closing.get(alert.labels()), now));
    if (isConfirmed) {
      deferredSince.keySet().retainAll(wanted.keySet());
      due.removeIf(alert -> isLeftToOthers(alert, now));
    }
    vanished = List.of();
    if (isConfirmed
        && snapshot.problem() == null
        && !wanted.keySet().containsAll(posted.keySet())) {
      due.addAll(endsWithoutRows(wanted, snapshot));
    }
    due.sort(
        Comparator.comparing(
            alert ->
                Optional.ofNullable(posted.get(alert.labels()))
                    .map(Posted::at)
                    .orElse(Instant.MIN)));
    return Batches.inTurns(due, AlertmanagerAlert::query);
  }

  /**
   * Returns the ends that the catalog does not record: those of Leeway's own alerts, and of pages
   * that go on under other labels. No page is ended just because it is no longer known here.
   */
  private List<AlertmanagerAlert> endsWithoutRows(
      Map<Map<String, String>, AlertmanagerAlert> wanted, AlertSnapshot snapshot) {
    Instant now = snapshot.now();
    Map<Map<String, String>, Posted> left = LabelOrder.newMap();
    left.putAll(posted);
    wanted.keySet().forEach(left::remove);
    left.keySet().removeIf(labels -> snapshot.pagingElsewhere().contains(queryOf(labels)));
    left.keySet().removeIf(labels -> !snapshot.mayWrite() && !queryOf(labels).isEmpty());
    snapshot.ends().forEach(end -> left.remove(labelsOf(end)));
    Predicate<AlertmanagerAlert> goesOn = goesOnUnderOtherLabels(snapshot);
    List<AlertmanagerAlert> ends = new ArrayList<>();
    vanished = new ArrayList<>();
    for (Posted last : left.values()) {
      AlertmanagerAlert alert = last.alert;
      if (snapshot.isShared() && OwnAlerts.isOfCause(alert.labels())) {
        // The cause may still hold up alerts that others answer, so its alert is left to lapse.
        posted.remove(alert.labels());
      } else if (last.isEnd() || alert.query().isEmpty() || goesOn.test(alert)) {
        if (last.needsEnd(now)) {
          ends.add(last.isEnd() ? alert : alert.endingAt(now));
        }
      } else if (now.isBefore(last.at.plus(StrayPages.ABANDONED_AFTER.multipliedBy(2)))) {
        vanished.add(alert);
      } else {
        posted.remove(alert.labels());
      }
    }
    return ends;
  }

  /** Tests whether the group of a page that is not open has another row, or its overflow has. */
  private static Predicate<AlertmanagerAlert> goesOnUnderOtherLabels(AlertSnapshot snapshot) {
    Map<String, Set<Labels>> recorded = new HashMap<>();
    return page -> {
      AlertSnapshot.Entry alert = snapshot.alerts().get(page.query());
      if (alert == null) {
        return false;
      }
      Set<Labels> groups =
          recorded.computeIfAbsent(
              page.query(),
              first ->
                  alert.pages().stream()
                      .filter(row -> row.version() != Page.UNRECORDED)
                      .map(Page::labels)
                      .collect(toSet()));
      return page.group()
          .filter(
              group ->
                  groups.contains(Labels.of(group)) || groups.contains(Labels.of(Page.OVERFLOW)))
          .isPresent();
    };
  }

  /** Returns those of some alerts that are Leeway's own, or are pages that have not ended. */
  List<AlertmanagerAlert> stillOpen(List<AlertmanagerAlert> due, AlertSnapshot snapshot) {
    Predicate<Map<String, String>> isOpen = isOfOpenPage(snapshot);
    return due.stream()
        .filter(alert -> alert.query().isEmpty() || isOpen.test(alert.labels()))
        .toList();
  }

  /**
   * A page from before the cut may have been recorded and ended beyond it, though it has no row
   * here. So it is sent only once, unless some server of its group is heard here.
   */
  private AlertSnapshot.Entry withoutPagesBeyondTheCut(
      AlertSnapshot.Entry alert, AlertSnapshot snapshot) {
    StandingQuery query = alert.query();
    Map<Labels, Result> results = alert.results();
    List<Page> pages = new ArrayList<>(alert.pages());
    pages.removeIf(
        page -> {
          Posted last = posted.get(messages.labels(query.id(), query.metadata(), page));
          Result result = results.get(page.labels());
          return last != null
              && last.isStarted
              && !snapshot.pastInstantOf(page.sinceUs()).isAfter(uncutAt)
              && (result == null
                  || (result.alert() != AlertState.FIRING && result.missing() >= result.members()));
        });
    return new AlertSnapshot.Entry(query, alert.answer(), pages);
  }

  /**
   * Returns the pages to renew while the rows cannot be confirmed. Others may have ended any page,
   * so these are only the ones that Alertmanager still holds, and that nobody else is renewing.
   */
  List<AlertmanagerAlert> neglected(
      AlertSnapshot snapshot, Map<Map<String, String>, Instant> lapses) {
    return snapshot.alerts().values().stream()
        .flatMap(alert -> pagesOf(alert, snapshot, LabelOrder.newMap()))
        .filter(
            page ->
                lapses
                    .getOrDefault(page.labels(), Instant.MAX)
                    .isBefore(page.endsAt().minus(NEGLECT)))
        .toList();
  }

  /** Returns the same for a coordinator that has no rows at all. A watchdog is left to lapse. */
  List<AlertmanagerAlert> neglectedAmong(List<AlertmanagerAlert> held, Instant now) {
    Instant renewed = now.plus(CatalogTimes.PAGE_VALIDITY_US, ChronoUnit.MICROS);
    return held.stream()
        .filter(messages::mayBePage)
        .filter(
            page ->
                page.endsAt().isAfter(now.plus(OwnAlerts.VALIDITY).plus(EndRepeats.MAX_CLOCK_LAG)))
        .filter(page -> page.endsAt().isBefore(renewed.minus(NEGLECT)))
        .map(page -> page.endingAt(renewed))
        .toList();
  }

  /**
   * Returns the ends that no coordinator has delivered, and those of pages that this one posted.
   */
  List<PageEnds.End> dueEnds(AlertSnapshot snapshot) {
    Set<String> queries = posted.keySet().stream().map(Mirror::queryOf).collect(toSet());
    Predicate<PageEnds.End> isOver = hasNoOpenPage(snapshot);
    List<PageEnds.End> due =
        snapshot.ends().stream()
            .filter(end -> !snapshot.pagingElsewhere().contains(end.query()))
            .filter(
                end -> {
                  Posted last = queries.contains(end.query()) ? posted.get(labelsOf(end)) : null;
                  boolean isDelivered = end.receivers().contains(receiver);
                  if (last == null || !isOver.test(end)) {
                    return !isDelivered;
                  }
                  // A later page that another has posted would be closed by one more copy.
                  return last.needsEnd(snapshot.now())
                      && !(isDelivered
                          && holdsLaterPage(end)
                          && !last.alert.isLaterThan(end.page()));
                })
            .toList();
    return heldEnds.released(due, snapshot, this::isOvertaken);
  }

  /**
   * Returns whether a later page has been posted since an end. One that was posted before it shows
   * nothing, since the page that ended may itself have had no row yet.
   */
  private boolean isOvertaken(PageEnds.End end) {
    AlertmanagerAlert page = held == null ? null : held.get(labelsOf(end));
    long lapseUs = end.page().atUs() + CatalogTimes.PAGE_VALIDITY_US;
    return page != null
        && isLater(page, end)
        && !page.endsAt().isBefore(Instant.EPOCH.plus(lapseUs, ChronoUnit.MICROS));
  }

  /** Returns whether Alertmanager was read to hold a page of an end's group that came after it. */
  private boolean holdsLaterPage(PageEnds.End end) {
    AlertmanagerAlert page = held == null ? null : held.get(labelsOf(end));
    return page != null && isLater(page, end);
  }

  /** Alertmanager keeps the first start of a page that it has merged with an earlier one. */
  private static boolean isLater(AlertmanagerAlert page, PageEnds.End end) {
    return page.isLaterThan(end.page())
        || page.startsAt().isAfter(Instant.EPOCH.plus(end.page().atUs(), ChronoUnit.MICROS));
  }

  /** Takes the pages that Alertmanager has just been found to hold, or null if it was not read. */
  void onRead(@Nullable List<AlertmanagerAlert> pages, AlertSnapshot snapshot) {
    Set<Long> undone = new HashSet<>();
    held = pages == null ? null : LabelOrder.newMap();
    Map<Map<String, String>, AlertmanagerAlert> unwanted = LabelOrder.newMap();
    Predicate<Map<String, String>> isOpen = isOfOpenPage(snapshot);
    for (AlertmanagerAlert page : requireNonNullElse(pages, List.<AlertmanagerAlert>of())) {
      requireNonNull(held).put(page.labels(), page);
      if (!isOpen.test(page.labels()) && !snapshot.pagingElsewhere().contains(page.query())) {
        unwanted.put(page.labels(), page);
      }
    }
    Set<String> queries = unwanted.keySet().stream().map(Mirror::queryOf).collect(toSet());
    for (PageEnds.End end : snapshot.ends()) {
      if (queries.contains(end.query())) {
        for (AlertmanagerAlert copy : copiesOf(List.of(end), snapshot)) {
          AlertmanagerAlert page = unwanted.get(copy.labels());
          if (page != null && !isLater(page, end)) {
            unwanted.remove(copy.labels());
            undone.add(end.page().version());
          }
        }
      }
    }
    repeats.onRead(pages == null ? null : undone);
    // Without a reading, the pages that were posted from here are all that is known to be there.
    Collection<AlertmanagerAlert> unknown = pages == null ? vanished : unwanted.values();
    strays.onRead(unknown.stream().filter(messages::mayBePage).toList(), snapshot.now());
    if (pages != null) {
      // The next read shows any start of a page that is still to arrive.
      posted
          .values()
          .removeIf(
              last -> last.isEnd() && last.fate == Fate.TAKEN && !last.alert.query().isEmpty());
    }
  }

  /** Returns the pages that the catalog does not know, and that nobody has renewed for long. */
  List<AlertmanagerAlert> abandoned(Instant now) {
    return strays.abandoned(now);
  }

  /** Returns the pages that were posted from here, and that the catalog neither has nor ended. */
  List<AlertmanagerAlert> vanished() {
    return vanished;
  }

  /**
   * Returns the ends of those whose alerts were removed, that go on under other labels, or whose
   * trouble is over. The catalog must have been confirmed.
   */
  List<AlertmanagerAlert> endsOfStrays(
      List<AlertmanagerAlert> abandoned, AlertSnapshot snapshot, StrayPages.Cluster cluster) {
    return ownAmong(abandoned, snapshot, cluster)
        .filter(isOver(snapshot, cluster))
        .map(page -> page.endingAt(snapshot.now()))
        .toList();
  }

  /** Returns the others, each once. They are to get rows, and then end as any page does. */
  List<AlertmanagerAlert> straysToAdopt(
      List<AlertmanagerAlert> abandoned, AlertSnapshot snapshot, StrayPages.Cluster cluster) {
    return ownAmong(abandoned, snapshot, cluster)
        .filter(isOver(snapshot, cluster).negate())
        .filter(page -> snapshot.alerts().containsKey(page.query()))
        .filter(strays::adopt)
        .toList();
  }

  private Stream<AlertmanagerAlert> ownAmong(
      List<AlertmanagerAlert> abandoned, AlertSnapshot snapshot, StrayPages.Cluster cluster) {
    Predicate<Map<String, String>> isOpen = isOfOpenPage(snapshot);
    return abandoned.stream()
        .filter(page -> snapshot.problem() == null && !isOpen.test(page.labels()))
        .filter(page -> !snapshot.pagingElsewhere().contains(page.query()))
        .filter(page -> messages.isOwnPage(page, cluster.addresses(), snapshot));
  }

  private static Predicate<AlertmanagerAlert> isOver(
      AlertSnapshot snapshot, StrayPages.Cluster cluster) {
    return goesOnUnderOtherLabels(snapshot)
        .or(page -> cluster.withdrawn().contains(page.query()))
        .or(page -> StrayPages.isClear(page, snapshot));
  }

  /**
   * Returns the delivered ends that are due again. They are those whose pages Alertmanager still
   * holds, if it can be read.
   */
  List<PageEnds.End> endsToRepeat(AlertSnapshot snapshot) {
    return repeats.due(snapshot, heldEnds.inDoubt(snapshot)).stream()
        .filter(end -> !snapshot.pagingElsewhere().contains(end.query()))
        .filter(hasNoOpenPage(snapshot))
        .toList();
  }

  void onEndsTaken(List<PageEnds.End> ends, Instant now) {
    repeats.onTaken(ends, now);
  }

  /** Returns an id for a post of ends, by which any coordinator can tell where it went. */
  long idOfPost(long random) {
    return (random & ~BITS_OF_RECEIVER) | (receiver.hashCode() & BITS_OF_RECEIVER);
  }

  /** Returns whether others may have posted a page before this coordinator started. */
  boolean isOlderThanItsSender(AlertmanagerAlert page) {
    return page.startsAt().isBefore(startedAt);
  }

  /** Returns the name under which the catalog records that an end has been taken again. */
  String receiverOfRepeats() {
    return receiverOfRepeats;
  }

  /**
   * Returns the starts of those ended pages that Alertmanager is not known to have taken. A page
   * that ended before this coordinator started may have been delivered under another URL, so a
   * delivery to one that is no longer in use counts. A post of the end that may have gone here
   * always does.
   */
  List<AlertmanagerAlert> missedStarts(List<PageEnds.End> ends, AlertSnapshot snapshot) {
    return ends.stream()
        .filter(end -> !end.receivers().contains(receiver))
        .filter(end -> end.posts().keySet().stream().allMatch(this::isToAnother))
        .filter(
            end ->
                end.receivers().stream().allMatch(this::isOfAnother)
                    || snapshot.pastInstantOf(end.page().atUs()).isAfter(startedAt))
        .filter(hasNoOpenPage(snapshot))
        .filter(end -> Stream.ofNullable(posted.get(labelsOf(end))).noneMatch(Posted::isStarted))
        .map(end -> startOf(end, snapshot))
        .toList();
  }

  /**
   * Returns what to post for some ends, which is nothing for one whose page goes on in another row.
   */
  List<AlertmanagerAlert> endsOf(List<PageEnds.End> ends, AlertSnapshot snapshot) {
    List<AlertmanagerAlert> alerts =
        copiesOf(ends.stream().filter(hasNoOpenPage(snapshot)).toList(), snapshot);
    Predicate<Map<String, String>> isOpen = isOfOpenPage(snapshot);
    alerts.removeIf(end -> isOpen.test(end.labels()));
    return alerts;
  }

  /** Returns some ends under all the labels with which their pages may have been posted. */
  private List<AlertmanagerAlert> copiesOf(List<PageEnds.End> over, AlertSnapshot snapshot) {
    List<AlertmanagerAlert> alerts = new ArrayList<>();
    for (PageEnds.End end : over) {
      AlertmanagerAlert ended =
          startOf(end, snapshot).endingAt(snapshot.pastInstantOf(end.page().atUs()));
      alerts.add(ended);
      Map<String, String> former =
          messages.labelsBeforeUpgrade(end.query(), end.metadata(), end.page());
      if (!former.equals(ended.labels())) {
        alerts.add(ended.under(former));
      }
    }
    for (ClusterLabels other : snapshot.clusterLabels()) {
      if (!other.labels().equals(clusterLabels)) {
        alerts.addAll(endsUnder(other, over, snapshot));
      }
    }
    return alerts;
  }

  /** Returns the ends of the copies that coordinators with other labels may have posted. */
  private List<AlertmanagerAlert> endsUnder(
      ClusterLabels other, List<PageEnds.End> ends, AlertSnapshot snapshot) {
    AlertMessages theirs = new AlertMessages(other.labels(), consoleUrl);
    return ends.stream()
        .filter(end -> end.page().sinceUs() <= other.untilUs())
        .map(
            end ->
                theirs
                    .page(
                        end.query(),
                        end.metadata(),
                        end.page(),
                        PageFacts.ofEnded(end.page()),
                        snapshot)
                    .endingAt(snapshot.pastInstantOf(end.page().atUs())))
        .toList();
  }

  void onPosted(List<AlertmanagerAlert> alerts, Fate fate, Instant now) {
    for (AlertmanagerAlert alert : fate == Fate.UNSENT ? List.<AlertmanagerAlert>of() : alerts) {
      Posted last = posted.get(alert.labels());
      Instant until = last == null ? Instant.MIN : last.mayReviveUntil;
      Instant latestArrival = now.plus(CatalogTimes.LATEST_POST_US, ChronoUnit.MICROS);
      if (!alert.endsAt().isAfter(now)) {
        if (mayEndUntil.size() < MAX_GUARDED) {
          mayEndUntil.put(alert.labels(), latestArrival);
        }
      } else if (fate == Fate.IN_DOUBT) {
        until = latestArrival;
      }
      boolean isStarted =
          fate == Fate.TAKEN ? alert.endsAt().isAfter(now) : last != null && last.isStarted;
      Posted next = new Posted(alert, now, fate, isStarted, until);
      boolean isOver = !next.needsEnd(now) && until.isBefore(now);
      posted.compute(alert.labels(), (same, old) -> isOver ? null : next);
    }
  }

  /**
   * Tests whether no open page has an end's labels. Alertmanager knows a page by those alone, and
   * different rows of a query can have the same, as after an edit.
   */
  private Predicate<PageEnds.End> hasNoOpenPage(AlertSnapshot snapshot) {
    Predicate<Map<String, String>> isOpen = isOfOpenPage(snapshot);
    return end -> !isOpen.test(labelsOf(end));
  }

  private Predicate<Map<String, String>> isOfOpenPage(AlertSnapshot snapshot) {
    Set<String> queriesRead = new HashSet<>();
    Set<Map<String, String>> open = Collections.newSetFromMap(LabelOrder.newMap());
    return labels -> {
      String query = queryOf(labels);
      AlertSnapshot.Entry alert = snapshot.alerts().get(query);
      if (alert != null && queriesRead.add(query)) {
        alert
            .pages()
            .forEach(page -> open.add(messages.labels(query, alert.query().metadata(), page)));
      }
      return open.contains(labels);
    };
  }

  /** Returns an alert's pages, and notes from when each that is closing may end. */
  private Stream<AlertmanagerAlert> pagesOf(
      AlertSnapshot.Entry alert,
      AlertSnapshot snapshot,
      Map<Map<String, String>, Instant> closing) {
    PageFacts facts = new PageFacts(alert, snapshot);
    StandingQuery query = alert.query();
    // An alert such as vector(1) shows that alerting works, so it must not outlast its senders.
    boolean isWatchdog = query.query().expression().metrics().isEmpty();
    return alert.pages().stream()
        .map(
            page -> {
              Map<String, String> labels = messages.labels(query.id(), query.metadata(), page);
              if (page.phase() == Page.Phase.CLOSING) {
                long keepUs = requireNonNull(query.query().alert()).keepUs();
                closing.put(
                    labels, snapshot.pastInstantOf(page.atUs()).plus(keepUs, ChronoUnit.MICROS));
              }
              Posted last = posted.get(labels);
              Facts before = last == null || last.isEnd() ? Facts.NONE : last.alert.facts();
              return messages.page(
                  query.id(), query.metadata(), page, facts.of(page, before), snapshot);
            })
        .map(page -> isWatchdog ? page.endingAt(snapshot.now().plus(OwnAlerts.VALIDITY)) : page);
  }

  /**
   * Who is at fault must reach Alertmanager at once. A new value can wait for the next resend, and
   * so can any news of a page that is closing, since its post could arrive after the end.
   */
  private boolean isUpToDate(AlertmanagerAlert alert, boolean isClosing, Instant now) {
    Posted last = posted.get(alert.labels());
    if (last == null || last.isEnd() || isOld(last.at, now)) {
      return false;
    } else if (last.fate != Fate.TAKEN) {
      return last.fate == Fate.REJECTED;
    }
    boolean needsGuard =
        mayEndUntil.containsKey(alert.labels()) && !now.isBefore(last.at.plus(GUARD_INTERVAL));
    return isClosing
        || (!needsGuard
            && namesTheSame(last.alert.facts().annotations(), alert.facts().annotations()));
  }

  /**
   * A coordinator that has just started does not know yet whether a page is about to end, and its
   * start could arrive after that end. So it waits for one interval if Alertmanager has the page.
   */
  private boolean isLeftToOthers(AlertmanagerAlert page, Instant now) {
    return held != null
        && held.containsKey(page.labels())
        && !posted.containsKey(page.labels())
        && isOlderThanItsSender(page)
        && !isOld(deferredSince.computeIfAbsent(page.labels(), first -> now), now);
  }

  /** Returns whether a page is about to end, and Alertmanager probably has it already. */
  private boolean awaitsItsEnd(AlertmanagerAlert page, @Nullable Instant mayEndFrom, Instant now) {
    Posted last = posted.get(page.labels());
    return mayEndFrom != null
        && Duration.between(mayEndFrom, now).abs().compareTo(NEAR_THE_END) < 0
        && (last == null ? isOlderThanItsSender(page) : last.isStarted);
  }

  private boolean isOfAnother(String delivery) {
    return otherReceivers.stream()
        .anyMatch(other -> delivery.equals(other) || delivery.equals(other + AGAIN));
  }

  private boolean isToAnother(long post) {
    return !isTo(receiver, post) && otherReceivers.stream().anyMatch(other -> isTo(other, post));
  }

  private static boolean isTo(String name, long post) {
    return ((post ^ name.hashCode()) & BITS_OF_RECEIVER) == 0;
  }

  private static boolean namesTheSame(Map<String, String> before, Map<String, String> now) {
    return before.keySet().equals(now.keySet())
        && Stream.of(PageFacts.SERVERS, PageFacts.WAITING_FOR)
            .allMatch(name -> Objects.equals(before.get(name), now.get(name)));
  }

  private AlertmanagerAlert startOf(PageEnds.End end, AlertSnapshot snapshot) {
    Posted last = posted.get(labelsOf(end));
    return last != null
        ? last.alert
            .of(end.page())
            .endingAt(snapshot.now().plus(CatalogTimes.PAGE_VALIDITY_US, ChronoUnit.MICROS))
        : messages.page(
            end.query(), end.metadata(), end.page(), PageFacts.ofEnded(end.page()), snapshot);
  }

  private static String queryOf(Map<String, String> labels) {
    return labels.getOrDefault(AlertmanagerAlert.QUERY_LABEL, "");
  }

  private Map<String, String> labelsOf(PageEnds.End end) {
    return messages.labels(end.query(), end.metadata(), end.page());
  }
}
