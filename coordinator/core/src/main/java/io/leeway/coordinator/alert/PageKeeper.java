package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.Pages.Edition;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.evidence.LastReportStore;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.share.AnsweredQueries;
import io.leeway.link.evidence.ReplaysAsked;
import io.leeway.link.evidence.ReplaysTold;
import io.leeway.link.evidence.SeriesTold;
import io.leeway.link.evidence.StreakAsked;
import io.leeway.link.evidence.StreakTold;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Alert;
import io.leeway.protocol.datagram.ForgottenValues;
import io.leeway.protocol.time.CatalogTimes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reviews every answer to an alert before clients get it, and writes the rows that follow from it.
 * Each that answers it does, and all but the first write of a row do nothing. No answer waits: one
 * that a row or a missing value leaves unknown is offered again when that has come.
 */
public final class PageKeeper implements AnsweredQueries.Pages {
  /** One write is under way at a time, and it takes no more rows once it has this much of them. */
  private static final long BYTES_PER_WRITE = 100_000;

  private static final int FEW_GROUPS = 20;

  private static final class Followed {
    final long sinceUs;
    final AlertPages pages;
    final FirstFirings firstFirings = new FirstFirings();

    /** As the evidence alone has it. */
    Answer latest;

    /** That of the rows that it was last held against. */
    @Nullable Edition reviewed;

    Followed(long sinceUs, AlertPages pages, Answer latest) {
      this.sinceUs = sinceUs;
      this.pages = pages;
      this.latest = latest;
    }
  }

  private final CatalogReplica replica;
  private final String self;
  private final LastReportStore lastReports;
  private final GapInquiries gaps;
  private final SeriesTurns turns;
  private final ReplayInquiries replays;
  private final LongSupplier latestTimeUs;
  private final FailureListener failures;
  private final Map<String, Followed> byQuery = new HashMap<>();
  private final Absentees.Steps absenteesSteps = new Absentees.Steps();

  /** The queries whose rows have changed since they were reviewed. */
  private final Set<String> stale = new LinkedHashSet<>();

  /** The rows to be written, by query, in the order of their turns. */
  private final Map<String, Deque<PageChange.Row>> due = new LinkedHashMap<>();

  /** The progress of waits that another coordinator is expected to write first, by query. */
  private final Map<String, List<PageChange.Row>> leftToAnother = new LinkedHashMap<>();

  /** When those are written after all, on the monotonic clock. */
  private long leftUntilUs = Long.MAX_VALUE;

  /** The queries that have been reviewed since their writes were last stood in for. */
  private final Set<String> awaitingRows = new LinkedHashSet<>();

  private final Firings firings;
  private boolean isWriting;
  private boolean isAnnotating;
  private boolean isReconsidering;

  /** Takes a clock that gives the latest that the time may be. */
  public PageKeeper(
      CatalogReplica replica,
      String self,
      Links links,
      LastReportStore lastReports,
      LongSupplier latestTimeUs,
      FailureListener failures) {
    this.replica = replica;
    this.self = self;
    this.lastReports = lastReports;
    this.gaps = new GapInquiries(self, links);
    this.replays = new ReplayInquiries(self, links, failures);
    this.turns = new SeriesTurns(self, links, replays);
    this.latestTimeUs = latestTimeUs;
    this.failures = failures;
    this.firings = new Firings(replica::catalog, latestTimeUs);
  }

  public Firings firings() {
    return firings;
  }

  /** Returns an alert's answer as clients may be given it. */
  public Answer review(Answer answer) {
    StandingQuery query = replica.catalog().queryOrQuestion(answer.query());
    if (query != null && query.isQuestion()) {
      return answer;
    }
    Followed followed = query == null ? null : follow(query, answer);
    if (query == null || followed == null) {
      return undecided(answer);
    }
    try {
      AlertPages.Review review =
          followed.pages.review(
              query,
              followed.firstFirings.withoutHasty(query, answer),
              replica.catalog(),
              latestTimeUs.getAsLong());
      queue(query, review.writes());
      followed.reviewed = replica.catalog().pages().editionOf(query.id());
      long beatUs = replica.catalog().settings().timetable().beatUs();
      if (!firings.isConfirmedAfter(answer.timestampUs() - beatUs)) {
        // A firing under a row that cannot be confirmed asks for no write that could stall.
        firings.send(query);
      }
      if (!review.writes().isEmpty()) {
        awaitingRows.add(query.id());
      }
      annotate(query, review.named(), PageChange.NameServers::new);
      annotate(query, review.counted(), PageChange.CountSenders::new);
      if (query.query().waitsOnEachSeries()) {
        gaps.askAbout(query.query(), answer, replica.catalog());
      }
      if (requireNonNull(query.query().alert()).forUs() > 0) {
        replays.askAbout(answer, followed.pages.lackedAGroupAtUs(), replica.catalog());
      }
      return review.told();
    } catch (RuntimeException e) {
      // A relay's last values are not checked as its digests are, and must cost only this alert.
      failures.onFailure("reviewing the alert " + query.id(), e);
      return undecided(answer);
    }
  }

  /**
   * Starts the pages of an alert that cannot be confirmed. It writes nothing, so it ends none, and
   * each gets its row once an answer is confirmed.
   *
   * @param asLastKnown the answer that it would have if its rule and the roster had not changed
   */
  void pageWithoutRows(Answer unconfirmed, Answer asLastKnown) {
    Catalog catalog = replica.catalog();
    StandingQuery query = catalog.queries().get(unconfirmed.query());
    Followed followed = query == null ? null : follow(query, unconfirmed);
    if (query == null || followed == null) {
      return;
    }
    due.remove(query.id());
    leftToAnother.remove(query.id());
    followed.reviewed = null;
    Answer certain =
        asLastKnown.withAlerts(group -> overHeardZones(group.result()), PageKeeper::overHeardZones);
    long nowUs = latestTimeUs.getAsLong();
    followed.pages.review(
        query, followed.firstFirings.withoutHasty(query, certain), catalog, nowUs);
    followed.pages.rowlessWaits().standIn();
    firings.send(query);
  }

  /** A tolerance counts only if every zone of the group is heard. */
  private static AlertDecision overHeardZones(Result result) {
    AlertDecision decision = requireNonNull(result.alertDecision());
    return decision.basis() == Basis.REPORTED
            && result.coverage().missing().parts().stream()
                .anyMatch(part -> part.reason() == Reason.ZONE_SILENT)
        ? AlertDecision.UNKNOWN
        : decision;
  }

  /** Takes an answer as the alert's latest. It returns null if the answer is out of date. */
  private @Nullable Followed follow(StandingQuery query, Answer answer) {
    if (query.revision() != answer.revision() || answer.timestampUs() < query.sinceUs()) {
      return null;
    }
    Followed followed = byQuery.get(query.id());
    if (followed == null || followed.sinceUs != query.sinceUs()) {
      followed =
          new Followed(
              query.sinceUs(),
              new AlertPages(
                  query.query(),
                  lastReports,
                  turns,
                  gaps,
                  sendersOf(query.id()),
                  new Absentees(absenteesSteps),
                  firings),
              answer);
      byQuery.put(query.id(), followed);
    } else if (answer.timestampUs() < followed.latest.timestampUs()) {
      return null;
    }
    followed.latest = answer;
    return followed;
  }

  /**
   * Has a server's agent give up its silent senders. It calls back at most once, with whether the
   * agent knows how to, and never if the request or its reply is lost.
   */
  public void dropSilentSenders(String server, int zone, Consumer<Boolean> done) {
    long nowUs = latestTimeUs.getAsLong();
    replays.askOfSenders(
        ForgottenValues.requestToDrop(server, self, zone, nowUs),
        nowUs,
        replica.catalog().settings().timetable(),
        reply -> done.accept(!reply.isNone()));
  }

  /** Takes a write that the catalog has applied, whether or not its rows counted. */
  public void onWritten(PageChange.Write write) {
    long nowUs = latestTimeUs.getAsLong();
    for (PageChange.Row written : write.rows()) {
      firings.onWritten(written.query(), written.page().labels());
      Followed followed = byQuery.get(written.query());
      if (followed != null) {
        Page row = rowReplacedBy(written);
        followed.pages.onRow(row, nowUs);
        if (isNews(written, row, followed)) {
          stale.add(written.query());
        }
      }
    }
  }

  /**
   * Returns whether a review could now come out otherwise. Most writes only repeat another
   * coordinator's, or say how far a wait has come. A write that loses to such progress is news
   * itself.
   */
  private boolean isNews(PageChange.Row written, Page row, Followed followed) {
    boolean foundNoRoom = row.version() == written.page().version();
    return foundNoRoom
        || (!isProgress(written.page())
            && !replica.catalog().pages().editionOf(written.query()).equals(followed.reviewed));
  }

  /** Returns whether a write would only add to a wait that its row already records. */
  private static boolean isProgress(Page next) {
    return next.phase() == Page.Phase.WAITING
        && next.sinceUs() < next.atUs()
        && next.servers().isEmpty();
  }

  /**
   * A firing or a failure is followed until it is written. A wait of "for" is followed by every
   * coordinator, so that a client finds its state at whichever it turns to. So is an alert on each
   * series that has rows, since only a zone's owner reads the series that no answer lists.
   */
  @Override
  public boolean mustFollow(StandingQuery query) {
    Alert alert = query.query().alert();
    if (alert == null) {
      return false;
    }
    return hasUnwritten(query)
        || (!replica.catalog().pages().of(query.id()).isEmpty()
            && (alert.forUs() > 0 || UnlistedSeries.areReadOf(query.query())));
  }

  /** Returns whether an alert has a firing, or a failure seen here, that no row records yet. */
  public boolean hasUnwritten(StandingQuery query) {
    Followed followed = byQuery.get(query.id());
    return (followed != null && followed.pages.hasUnwrittenFailures())
        || !firings.of(query.id()).isEmpty();
  }

  @Override
  public void forget(String query) {
    byQuery.remove(query);
    due.remove(query);
    leftToAnother.remove(query);
    awaitingRows.remove(query);
    firings.dropCovered(query);
    StandingQuery alert = replica.catalog().queries().get(query);
    if (alert != null) {
      // This thread will not write their rows, so the others must learn of them.
      firings.send(alert);
    }
  }

  /** The whole catalog has been replaced, so the rows that were followed here may be gone. */
  public void onReplaced() {
    byQuery.clear();
    due.clear();
    leftToAnother.clear();
  }

  /**
   * Returns the catalog's rows of an alert, and the waits that run here without a row. A waiting
   * row keeps the names of its {@link LastHolders} only while they are in maintenance.
   */
  SortedMap<Labels, Page> rowsOf(String query) {
    SortedMap<Labels, Page> rows = replica.catalog().pages().of(query);
    Page only = rows.size() == 1 ? rows.get(rows.firstKey()) : null;
    if (only != null
        && !only.isActive()
        && !only.servers().isEmpty()
        && !LastHolders.areRestingFor(only, replica.catalog())) {
      rows = new TreeMap<>(Map.of(only.labels(), only.naming(List.of())));
    }
    Followed followed = byQuery.get(query);
    return followed == null ? rows : followed.pages.rowlessWaits().beside(rows);
  }

  /** Takes what an alert without groups of servers was evaluated from, before its review. */
  void onEvidence(StandingQuery query, Silence evidence, long instantUs) {
    Followed followed = byQuery.get(query.id());
    SupposedSeries supposed =
        followed == null || followed.sinceUs != query.sinceUs() ? null : followed.pages.supposed();
    if (supposed != null) {
      supposed.onEvidence(evidence, instantUs, replica.catalog().settings().timetable());
    }
  }

  private void standInForRows() {
    for (String id : awaitingRows) {
      StandingQuery query = replica.catalog().queries().get(id);
      Followed followed = byQuery.get(id);
      if (query != null && followed != null && followed.sinceUs == query.sinceUs()) {
        followed.pages.rowlessWaits().standIn();
        firings.send(query);
      }
    }
    awaitingRows.clear();
  }

  /** Takes a relay's reply, which counts from the alert's next review. */
  public void onSeriesTold(int zone, SeriesTold reply) {
    Followed followed = byQuery.get(reply.query());
    if (followed != null && reply.instantUs() >= followed.sinceUs) {
      followed.pages.onSeriesTold(zone, reply);
    }
  }

  public void onStreakAsked(StreakAsked asked) {
    gaps.forward(asked);
  }

  public void onStreakTold(StreakTold reply) {
    gaps.onReply(reply);
  }

  public void onReplaysAsked(ReplaysAsked asked) {
    replays.forward(asked);
  }

  public void onReplaysTold(ReplaysTold replies) {
    replays.onReplies(replies);
  }

  /** Offers again each answer that is still current and may now be decided otherwise. */
  public void reconsider(LatestAnswers answers) {
    if (stale.isEmpty()) {
      return;
    }
    isReconsidering = true;

    List<String> ready = stale.stream().filter(id -> !awaitsItsWrites(id)).toList();
    for (String id : ready) {
      stale.remove(id);
      StandingQuery query = replica.catalog().queries().get(id);
      Followed followed = byQuery.get(id);
      Answer given = query == null ? null : answers.current(query, latestTimeUs.getAsLong());
      if (followed != null
          && given != null
          && given.timestampUs() == followed.latest.timestampUs()) {
        answers.offer(review(followed.latest));
      }
    }
    isReconsidering = false;
  }

  /**
   * Sends what the reviews have asked for, and returns when to be called again. Times are on the
   * monotonic clock.
   */
  public long flush(long nowUs) {
    if (leftUntilUs <= nowUs) {
      takeBackUnwritten();
    } else if (leftUntilUs == Long.MAX_VALUE && !leftToAnother.isEmpty()) {
      leftUntilUs = nowUs + CatalogTimes.WAIT_LEFT_TO_ANOTHER_US;
    }
    sendDue();
    return leftUntilUs;
  }

  private void takeBackUnwritten() {
    leftToAnother.forEach(
        (query, rows) -> {
          for (PageChange.Row row : rows) {
            if (mayCount(row)) {
              due.computeIfAbsent(query, first -> new ArrayDeque<>()).add(row);
            }
          }
        });
    leftToAnother.clear();
    leftUntilUs = Long.MAX_VALUE;
  }

  /** Queries take turns, so that none holds up another. */
  private void sendDue() {
    replays.send(replica.catalog().placement());
    if (!awaitingRows.isEmpty() && replica.isStalled()) {
      standInForRows();
    }
    if (isWriting || due.isEmpty()) {
      return;
    }
    List<PageChange.Row> rows = new ArrayList<>();
    Set<Excused> lists = new HashSet<>();
    long bytesOfLists = 0;
    for (long bytes = 0; !due.isEmpty() && bytes < BYTES_PER_WRITE; ) {
      String query = due.keySet().iterator().next();
      Deque<PageChange.Row> rest = requireNonNull(due.get(query));
      // A list is written once, so it counts apart, and leaves room for all the rows that have it.
      Excused list = rest.element().page().excused();
      if (bytesOfLists >= BYTES_PER_WRITE && list.bytes() > 0 && !lists.contains(list)) {
        break;
      }
      PageChange.Row row = rest.remove();
      if (mayCount(row)) {
        rows.add(row);
        bytes += row.page().bytes();
        bytesOfLists += lists.add(list) ? list.bytes() : 0;
      } else {
        stale.add(query);
      }
      due.remove(query);
      if (!rest.isEmpty()) {
        due.put(query, rest);
      }
    }
    if (!rows.isEmpty()) {
      isWriting = true;
      replica.submitUrgently(new PageChange.Write(rows), outcome -> isWriting = false);
    }
  }

  private ForgottenSenders sendersOf(String query) {
    return new ForgottenSenders(
        (asked, atUs, reply) ->
            replays.askOfSenders(
                ForgottenValues.requestOf(
                    asked.server(), self, asked.zone(), asked.expression(), asked.sinceUs(), atUs),
                atUs,
                replica.catalog().settings().timetable(),
                reply),
        () -> stale.add(query));
  }

  /**
   * Writes what leaves the rows' versions as they are. One such write is under way at a time, and
   * each review asks again for what is still due.
   */
  private void annotate(
      StandingQuery query, List<Page> pages, Function<List<PageChange.Row>, PageChange> change) {
    if (!pages.isEmpty() && !isAnnotating) {
      isAnnotating = true;
      List<PageChange.Row> rows =
          pages.stream()
              .limit(FEW_GROUPS)
              .map(row -> PageChange.Row.of(query, row.stored(row.version(), Excused.NOBODY, 0)))
              .toList();
      replica.submitUrgently(change.apply(rows), outcome -> isAnnotating = false);
    }
  }

  /** Returns false if another write has replaced the row meanwhile, or has taken its room. */
  private boolean mayCount(PageChange.Row row) {
    StandingQuery query = replica.catalog().queries().get(row.query());
    Page old = rowReplacedBy(row);
    return query != null
        && old.version() == row.page().version()
        && (old.phase() != Page.Phase.GONE || replica.catalog().pages().hasRoomFor(query, old));
  }

  /** A wide alert waits for its last write, or each write would repeat the work of all. */
  private boolean awaitsItsWrites(String query) {
    Followed followed = byQuery.get(query);
    return due.containsKey(query)
        && followed != null
        && followed.latest.groups().size() + followed.latest.unlisted().gone().size() > FEW_GROUPS;
  }

  private Page rowReplacedBy(PageChange.Row row) {
    return replica.catalog().pages().rowOf(row.query(), row.page().group());
  }

  /**
   * An old answer adds to no wait, which a coordinator with a newer one may just have removed.
   * Every coordinator follows a wait, and no answer needs its progress, so one writes that first.
   */
  private void queue(StandingQuery query, List<Page> writes) {
    if (!isReconsidering) {
      leftToAnother.remove(query.id());
    }
    Deque<PageChange.Row> rows = null;
    for (Page next : writes) {
      if (isReconsidering && next.phase() == Page.Phase.WAITING && next.waited().heldUs() > 0) {
        continue;
      }
      PageChange.Row row = PageChange.Row.of(query, firings.numberedAsSent(query.id(), next));
      if (isProgress(next) && !recordsWaitsFirst()) {
        leftToAnother.computeIfAbsent(query.id(), first -> new ArrayList<>(1)).add(row);
      } else {
        rows = rows == null ? new ArrayDeque<>(writes.size()) : rows;
        rows.add(row);
      }
    }
    if (rows == null) {
      due.remove(query.id());
    } else {
      due.put(query.id(), rows);
    }
  }

  private boolean recordsWaitsFirst() {
    Iterator<CoordinatorEntry> all = replica.catalog().placement().coordinators().iterator();
    return !all.hasNext() || all.next().id().equals(self);
  }

  private static Answer undecided(Answer answer) {
    return answer.withAlerts(group -> AlertDecision.UNKNOWN, unlisted -> AlertDecision.UNKNOWN);
  }
}
