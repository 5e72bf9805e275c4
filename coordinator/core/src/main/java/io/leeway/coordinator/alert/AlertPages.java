package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.Origin;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.Pages;
import io.leeway.catalog.state.SenderCount;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.alert.UnlistedSeries.Offender;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.UnlistedAlerts;
import io.leeway.coordinator.evidence.LastReportStore;
import io.leeway.link.evidence.SeriesTold;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Query;
import io.leeway.model.query.ResultForm;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Holds one alert's latest answer against its rows, and says what to tell and what to write. */
final class AlertPages {
  /**
   * The answer that clients may be given, and the rows that should replace the catalog's.
   *
   * @param named the rows that should name other servers
   * @param counted the rows that should have higher counts of senders
   */
  record Review(Answer told, List<Page> writes, List<Page> named, List<Page> counted) {}

  private static final int MAX_HOLDING_SERVERS = 5;

  private final Absentees absentees;
  private final SilentTargets silentTargets;
  private final @Nullable UnlistedSeries unlistedSeries;
  private final UnlistedWaits unlistedWaits;
  private final RowlessWaits rowlessWaits = new RowlessWaits();
  private final Firings firings;

  /** The text of the query, which its firings keep. */
  private final String asked;

  /** Since when each silent target has found no room for a row. */
  private Map<Labels, Long> roomlessSinceUs = Map.of();

  /**
   * The latest beat at which each group was seen to fail, while its row overlooks that. It is
   * written again until the row has it, since others may have missed the beat.
   */
  private final Map<Labels, Long> unwrittenFailuresUs = new TreeMap<>();

  /**
   * The groups whose failures have been noted at the latest instant. Each is noted once, or this
   * thread and one that finds the same instant firing would rewrite the row in turn without end.
   */
  private final Set<Labels> notedFailures = new HashSet<>(0);

  private long notedAtUs;

  /** When each row that is closing was first seen here, by its version. */
  private final Map<Long, Long> closingSinceUs = new HashMap<>();

  /** When the condition of each page last held, if the alert has a "keep_firing_for". */
  private final Map<Labels, Long> heldAtUs = new HashMap<>(0);

  private final ForgottenSenders senders;
  private final Successors successors;
  private final @Nullable LastHolders lastHolders;
  private long lackedAGroupAtUs;

  /** Until then nobody has reported, so its beats show as little as those before it started. */
  private boolean hasSeenABeat;

  /** The row that was last seen to end. */
  private @Nullable Page lastEnded;

  AlertPages(
      Query query,
      LastReportStore lastReports,
      SeriesTurns turns,
      GapInquiries agents,
      ForgottenSenders senders,
      Absentees absentees,
      Firings firings) {
    this.firings = firings;
    this.asked = query.storedText();
    this.absentees = absentees;
    this.senders = senders;
    this.lastHolders = LastHolders.of(query, turns);
    this.successors = new Successors(turns);
    this.unlistedSeries = UnlistedSeries.of(query, turns);
    this.unlistedWaits = new UnlistedWaits(agents);
    this.silentTargets = new SilentTargets(lastReports);
  }

  /** Must see every version of a row. */
  void onRow(Page row, long nowUs) {
    if (row.phase() == Page.Phase.GONE) {
      boolean isOlder =
          lastEnded != null && row.atUs() < lastEnded.atUs() && lastEnded.atUs() <= nowUs;
      lastEnded = isOlder ? lastEnded : row;
    } else if (row.phase() == Page.Phase.CLOSING) {
      closingSinceUs.merge(row.version(), nowUs, Math::min);
    }
  }

  /** Returns the latest instant at which some row's group may have had no members. */
  long lackedAGroupAtUs() {
    return lackedAGroupAtUs;
  }

  void onSeriesTold(int zone, SeriesTold reply) {
    if (unlistedSeries != null) {
      unlistedSeries.onTold(zone, reply);
    }
  }

  @Nullable SupposedSeries supposed() {
    return unlistedSeries == null ? null : unlistedSeries.supposed();
  }

  RowlessWaits rowlessWaits() {
    return rowlessWaits;
  }

  boolean hasUnwrittenFailures() {
    return !unwrittenFailuresUs.isEmpty();
  }

  private void dropWrittenFailures(StandingQuery query, Pages pages) {
    long forUs = requireNonNull(query.query().alert()).forUs();
    unwrittenFailuresUs
        .entrySet()
        .removeIf(
            failure -> {
              Page row = pages.of(query.id()).get(failure.getKey());
              return row == null || !PageRules.overlooksFailure(row, failure.getValue(), forUs);
            });
  }

  Review review(StandingQuery query, Answer answer, Catalog catalog, long nowUs) {
    Sightings sightings = new Sightings(query.query(), answer, catalog, absentees);
    List<Answer.Group> groups = sightings.groups();
    Collection<Page> rows = catalog.pages().of(query.id()).values();
    for (Page row : rows) {
      onRow(row, nowUs);
    }
    if (hasUnwrittenFailures()) {
      dropWrittenFailures(query, catalog.pages());
    }
    if (notedAtUs != answer.timestampUs()) {
      notedAtUs = answer.timestampUs();
      notedFailures.clear();
    }
    senders.follow(query.query(), answer, rows, catalog);
    successors.follow(answer, rows, catalog);
    if (lastHolders != null && groups.isEmpty()) {
      // An absent that has labels lists no group while its series is there.
      for (UnlistedAlerts.Others rest : answer.unlisted().others()) {
        Finding found = Finding.of(requireNonNull(rest.result().alertDecision()));
        lastHolders.follow(found, answer.timestampUs(), catalog);
      }
    }
    if (!closingSinceUs.isEmpty()) {
      closingSinceUs.keySet().retainAll(rows.stream().map(Page::version).collect(toSet()));
    }
    if (!heldAtUs.isEmpty()) {
      heldAtUs.keySet().retainAll(catalog.pages().of(query.id()).keySet());
    }
    firings.dropCovered(query.id());
    rememberUnlisted(query, answer, catalog, sightings);
    SilentTargets.Found silent =
        requireNonNull(query.query().alert()).countsSilence()
            ? silentTargets.find(
                query.query(), answer, catalog.pages().of(query.id()), catalog.profiles())
            : SilentTargets.Found.NOTHING;
    if (rows.isEmpty()
        && silent.equals(SilentTargets.Found.NOTHING)
        && firings.of(query.id()).isEmpty()
        && (lastEnded == null || !PageRules.wasActiveAt(lastEnded, answer.timestampUs()))
        && haveNoFindings(groups)) {
      absentees.stopFollowing();
      roomlessSinceUs = Map.of();
      rowlessWaits.onReview(List.of(), List.of());
      return new Review(Verdicts.checked(query, answer), List.of(), List.of(), List.of());
    } else if (!query.query().tolerance().isNone()) {
      absentees.follow(answer, catalog);
    }
    Review review = new Pass(query, answer, catalog, sightings).over(groups, silent);
    rowlessWaits.onReview(review.writes(), silent.withoutRows());
    return review;
  }

  private static boolean haveNoFindings(List<Answer.Group> groups) {
    for (Answer.Group group : groups) {
      if (!Finding.of(requireNonNull(group.result().alertDecision())).equals(Finding.NONE)) {
        return false;
      }
    }
    return true;
  }

  /** Takes note of the firings of the series that answers do not list. */
  private void rememberUnlisted(
      StandingQuery query, Answer answer, Catalog catalog, Sightings sightings) {
    // A formula has no value at all if every server with its series overflows.
    if (unlistedSeries == null
        || (sightings.hidesGroups() && answer.reason() != Reason.OVER_LIMIT)) {
      return;
    }
    List<Offender> found = unlistedSeries.follow(answer, catalog);
    Sighting whole = sightings.undecided();
    Map<String, Excused> withoutEach = new HashMap<>();
    for (Offender one : unlistedWaits.due(found, query, unlistedSeries.term(), answer, catalog)) {
      Page row = catalog.pages().rowOf(query.id(), one.group());
      if (row.phase() != Page.Phase.OPEN || !firings.isConfirmedAfter(answer.timestampUs())) {
        // The server may have gone missing since, and is not to be excused from its own page.
        Excused silent =
            whole.silent().contains(one.server())
                ? withoutEach.computeIfAbsent(one.server(), whole.silent()::without)
                : whole.silent();
        Page page = row.opened(one.instantUs(), silent, answer.members());
        remember(query, row.isActive() ? page : page.valued(one.value()), silent, catalog);
      }
    }
  }

  private void remember(StandingQuery query, Page page, Excused silentInAll, Catalog catalog) {
    Page labelled = labelled(page, query, catalog);
    firings.add(new Firing(query.id(), query.sinceUs(), asked, labelled, silentInAll, false));
  }

  /** Gives a rule's open page the labels that its server has now, if it is on the roster. */
  static Page labelled(Page row, StandingQuery query, Catalog catalog) {
    if (!query.metadata().isOfRuleFile() || row.phase() != Page.Phase.OPEN) {
      return row;
    }
    String server = row.labels().get(Schema.INSTANCE);
    Zone zone = catalog.rosters().homeOf(server);
    if (zone == null) {
      return row;
    }
    SortedMap<String, String> kept = new TreeMap<>(zone.member(zone.positionOf(server)).labels());
    kept.keySet().removeAll(row.group().keySet());
    kept.keySet()
        .removeIf(label -> !ResultForm.keepsServerLabel(query.query().expression(), label));
    return row.labelled(kept);
  }

  /** One review. A group that has no row of its own is judged under the query's overflow too. */
  private final class Pass {
    private final StandingQuery query;
    private final Answer answer;
    private final Catalog catalog;
    private final Pages pages;
    private final Sightings sightings;
    private final OwnServers ownServers;
    private final Page overflow;
    private final Map<Labels, Page> writes = new TreeMap<>();
    private final List<Page> named = new ArrayList<>(0);
    private final List<Page> counted = new ArrayList<>(0);
    private final int sentWithoutRows;
    private boolean isOverflowClear;

    Pass(StandingQuery query, Answer answer, Catalog catalog, Sightings sightings) {
      this.query = query;
      this.answer = answer;
      this.catalog = catalog;
      this.pages = catalog.pages();
      this.sightings = sightings;
      this.ownServers = new OwnServers(query.query(), answer, catalog, unlistedSeries);
      this.overflow = pages.rowOf(query.id(), Page.OVERFLOW);
      this.sentWithoutRows = firings.countSentWithoutRows(query.id());
    }

    Review over(List<Answer.Group> groups, SilentTargets.Found silent) {
      boolean areAllSeen = silent.equals(SilentTargets.Found.NOTHING);
      isOverflowClear = areAllSeen;
      Map<Labels, AlertDecision> decisions = new HashMap<>(2 * groups.size());
      for (Answer.Group group : groups) {
        decisions.put(Labels.of(group.labels()), decide(group));
      }
      Answer told =
          answer.withAlerts(
              group -> decisions.getOrDefault(Labels.of(group.labels()), AlertDecision.UNKNOWN),
              unlisted ->
                  ownServers.firesUnlisted(unlisted)
                      ? fireUnlisted()
                      : areAllSeen
                          ? tell(
                              sightings.of(unlisted), underOverflow(sightings.ofUnlisted(unlisted)))
                          : AlertDecision.UNKNOWN);
      long instantUs = answer.timestampUs();
      hasSeenABeat |= answer.members() == 0 || answer.missing() < answer.members();
      boolean showsGroups = hasSeenABeat && answer.reason() != Reason.CATALOG_UNCONFIRMED;
      for (Page row : pages.of(query.id()).values()) {
        if (row.equals(overflow) && !sightings.hidesGroups()) {
          advance(row, isOverflowClear ? Sighting.clear(instantUs) : sightings.undecided());
        } else if (!decisions.containsKey(row.labels())) {
          OptionalLong endUs =
              answer.reason() == Reason.OVER_LIMIT && supposed() != null
                  ? ownServers.endOf(row)
                  : OptionalLong.empty();
          advance(
              row, endUs.isPresent() ? Sighting.clear(endUs.getAsLong()) : sightings.ofAbsent(row));
          lackedAGroupAtUs = showsGroups ? instantUs : lackedAGroupAtUs;
        }
      }
      awaitSilent(silent);
      writeFirings();
      writeFailures();
      return new Review(
          Verdicts.checked(query, told),
          answer.reason() == Reason.CATALOG_UNCONFIRMED ? List.of() : List.copyOf(writes.values()),
          named,
          counted);
    }

    /**
     * Gives each silent target a waiting row. One that finds no room waits here, and then
     * overflows.
     */
    private void awaitSilent(SilentTargets.Found silent) {
      if (roomlessSinceUs.isEmpty() && silent.withoutRows().isEmpty()) {
        return;
      }
      long instantUs = answer.timestampUs();
      Map<Labels, Long> roomless = new TreeMap<>(roomlessSinceUs);
      roomless
          .keySet()
          .removeIf(
              target ->
                  !answer.result().coverage().missing().mayInclude(target.get(Schema.INSTANCE)));
      for (Labels target : silent.withoutRows()) {
        Page row = pages.rowOf(query.id(), target.toMap());
        if (!lacksRoom(row)) {
          writes.put(target, row.waiting(instantUs, instantUs, Page.Waited.NOTHING));
        } else if (instantUs - roomless.merge(target, instantUs, Math::min)
            >= requireNonNull(query.query().alert()).forUs()) {
          Page page = overflow.opened(instantUs, Excused.NOBODY, answer.members());
          remember(query, page, Excused.NOBODY, catalog);
        }
      }
      roomlessSinceUs = roomless;
    }

    private AlertDecision fireUnlisted() {
      isOverflowClear = false;
      return new AlertDecision(AlertState.FIRING, Basis.ALL);
    }

    private AlertDecision decide(Answer.Group group) {
      Page row = pages.rowOf(query.id(), group.labels());
      Sighting seen =
          (ownServers.outlastsLastReport(row) || holdsByRestoredExcuses(row, group.result()))
                  && group.result().alert() != AlertState.FIRING
              ? sightings.undecided()
              : sightings.of(group.result());
      if (awaitsMaintenance(row, seen)) {
        return tell(seen, seen.fires() ? AlertState.UNKNOWN : under(row, seen));
      }
      rememberFailure(row, seen);
      SenderCount count = row.isActive() ? successors.countOf(row, catalog) : row.senders();
      if (!count.equals(row.senders())) {
        counted.add(row.having(count));
      }
      OptionalLong endUs = endOf(row, seen);
      boolean mayEnd =
          endUs.isPresent() || (seen.finding().holds() == Truth.FALSE && !seen.fires());
      if (row.isActive() && mayEnd && isHeldByASender(row, seen.finding())) {
        return AlertDecision.UNKNOWN;
      } else if (row.isActive() && seen.finding().holds() == Truth.UNKNOWN) {
        onDoubt(row, seen.finding());
      } else if (row.isActive() && seen.finding().holds() == Truth.TRUE) {
        senders.onHolding(row);
        successors.onHolding(row, seen.finding(), catalog);
      }
      advance(row, endUs.isPresent() ? Sighting.clear(endUs.getAsLong()) : seen);
      if (!row.isActive() && !writes.isEmpty()) {
        writes.computeIfPresent(
            row.labels(), (same, next) -> withSilentZones(next, group.result()));
      }
      if (lastHolders != null) {
        nameHolders(row, seen, lastHolders.follow(seen.finding(), seen.instantUs(), catalog));
      }
      if (row.isActive()) {
        return tell(seen, under(row, seen));
      }
      AlertState shared = underOverflow(seen);
      if (seen.fires()) {
        return tell(seen, lacksRoom(row) ? shared : AlertState.UNKNOWN);
      }
      return tell(seen, shared == AlertState.CLEAR ? under(row, seen) : AlertState.UNKNOWN);
    }

    /**
     * Returns an instant at which a group's trouble is over, where its verdict does not show it.
     */
    private OptionalLong endOf(Page row, Sighting seen) {
      Finding found = seen.finding();
      if (seen.fires() || found.holds() == Truth.TRUE || found.holdsOverAll() == Truth.FALSE) {
        return OptionalLong.empty();
      }
      return found.holds() == Truth.UNKNOWN
              && (sightings.hasLostItsSubject(row, seen)
                  || sightings.failsAsLastReported(row, seen))
          ? OptionalLong.of(seen.instantUs())
          : ownServers.endOf(row);
    }

    /**
     * A server that a restored page excuses may have come back since the backup, and died at fault.
     * So any that has a last report counts.
     */
    private boolean holdsByRestoredExcuses(Page row, Result result) {
      Origin origin = catalog.origin();
      if (!row.isActive()
          || row.excused().ids().isEmpty()
          || !(origin.isRestoring() || row.sinceUs() < origin.restoredAtUs())) {
        return false;
      }
      Finding found = Finding.of(requireNonNull(result.alertDecision()));
      Silence silence = found.silence();
      return silence != null
          && silence.byKnownReportsWithout(MissingMembers.NONE).of(found.series()) == Truth.TRUE;
    }

    /** An aggregate's waiting row lists one member of each zone that its condition held without. */
    private Page withSilentZones(Page row, Result result) {
      if (row.phase() != Page.Phase.WAITING || !row.labels().get(Schema.INSTANCE).isEmpty()) {
        return row;
      }
      List<String> members =
          result.coverage().missing().parts().stream()
              .filter(part -> part.reason() == Reason.ZONE_SILENT)
              .flatMap(part -> part.ids().limit(1))
              .toList();
      return members.isEmpty() ? row : row.excusing(Excused.of(members));
    }

    private boolean awaitsMaintenance(Page row, Sighting seen) {
      return lastHolders != null
          && LastHolders.areRestingFor(row, catalog)
          && (seen.finding().holds() != Truth.FALSE || lastHolders.isSeriesGone(seen.finding()));
    }

    /** Holders that took the series into maintenance get a row, though no wait has begun. */
    private void nameHolders(Page row, Sighting seen, List<String> holders) {
      Page next = writes.getOrDefault(row.labels(), row);
      if (holders.isEmpty() || seen.fires() || next.isActive() || !next.servers().isEmpty()) {
        return;
      }
      boolean isWaiting = next.phase() == Page.Phase.WAITING;
      long instantUs = seen.instantUs();
      Page naming =
          (isWaiting ? next : row.waiting(instantUs, instantUs, Page.Waited.NOTHING))
              .naming(holders);
      if (isWaiting
          || (!row.isActive() && !lacksRoom(row) && LastHolders.areRestingFor(naming, catalog))) {
        writes.put(row.labels(), naming);
      }
    }

    /** A page names the servers that hold it, which also tells other coordinators whom to ask. */
    private boolean isHeldByASender(Page row, Finding found) {
      ForgottenSenders.Hold hold = senders.holdOn(row, found, catalog);
      List<String> servers = hold.servers().stream().limit(MAX_HOLDING_SERVERS).toList();
      servers.forEach(server -> successors.onHeld(row, server, found, catalog));
      if (!hold.isAwaited()
          && !row.servers().containsAll(servers)
          && row.labels().get(Schema.INSTANCE).isEmpty()) {
        named.add(row.naming(servers));
      }
      return hold.keepsPage();
    }

    /** An agent lists the series of a sender that it has forgotten as doubtful. */
    private void onDoubt(Page row, Finding found) {
      String server = row.labels().get(Schema.INSTANCE);
      if (!server.isEmpty() && !answer.result().coverage().missing().mayInclude(server)) {
        successors.onHeld(row, server, found, catalog);
      }
    }

    private AlertState underOverflow(Sighting seen) {
      AlertState state = under(overflow, seen);
      isOverflowClear &=
          state == AlertState.CLEAR
              && (!overflow.isActive()
                  || PageRules.isAccountedFor(
                      overflow, seen, requireNonNull(query.query().alert()).forUs()));
      return state;
    }

    /** A firing that is still to be written keeps a tolerance from clearing its group. */
    private AlertState under(Page row, Sighting seen) {
      Firing earlier = seen.fires() ? null : firings.of(query.id(), row.labels());
      return PageRules.stateUnder(earlier == null ? row : after(row, earlier), seen);
    }

    /** An alert without a tolerance overlooks nobody, so its state depends on no row. */
    private AlertDecision tell(Sighting seen, AlertState underRow) {
      AlertState state = query.query().tolerance().isNone() ? seen.decision().state() : underRow;
      return state == AlertState.UNKNOWN
          ? AlertDecision.UNKNOWN
          : new AlertDecision(state, seen.decision().basis());
    }

    private void advance(Page row, Sighting seen) {
      if (awaitsMaintenance(row, seen)) {
        return;
      }
      long knownUs = closingSinceUs.getOrDefault(row.version(), Long.MAX_VALUE);
      Page next = PageRules.next(row, seen, knownUs, requireNonNull(query.query().alert()));
      next = keptFromItsLastFailure(row, next, seen);
      next = seen.fires() ? next : next.counted(answer.members());
      if (!seen.fires()) {
        if (!next.equals(row) && !lacksRoom(row)) {
          writes.put(row.labels(), next);
        }
      } else if (!next.equals(row) || !firings.isConfirmedAfter(seen.instantUs())) {
        // A row that is not confirmed may have ended already, so it stands for no firing.
        Excused silent = row.isActive() ? seen.silentAmong().apply(row.excused()) : seen.silent();
        Excused silentInAll =
            row.isActive()
                ? silent
                : sightings.excusableIn(answer.result()).among(Excused.EVERYBODY);
        remember(query, row.opened(seen.instantUs(), silent, seen.members()), silentInAll, catalog);
      } else if (!labelled(row, query, catalog).equals(row)) {
        writes.put(row.labels(), labelled(row, query, catalog));
      }
    }

    /** The condition may have held since a row began to close, while no write was taken. */
    private Page keptFromItsLastFailure(Page row, Page next, Sighting seen) {
      if (!row.isActive() || requireNonNull(query.query().alert()).keepUs() == 0) {
        return next;
      } else if (seen.finding().holds() == Truth.TRUE) {
        heldAtUs.put(row.labels(), seen.instantUs());
      }
      long beatUs = catalog.settings().timetable().beatUs();
      Long heldUs = heldAtUs.get(row.labels());
      return heldUs != null
              && row.phase() == Page.Phase.CLOSING
              && next.phase() != Page.Phase.OPEN
              && row.atUs() <= heldUs
              && heldUs < seen.instantUs()
          ? row.moved(Page.Phase.CLOSING, Math.min(heldUs + beatUs, seen.instantUs()))
          : next;
    }

    private void rememberFailure(Page row, Sighting seen) {
      long forUs = requireNonNull(query.query().alert()).forUs();
      long failedUs = seen.finding().restartedUs();
      if (forUs > 0
          && seen.decision().state() == AlertState.CLEAR
          && PageRules.overlooksFailure(row, failedUs, forUs)
          && notedFailures.add(row.labels())) {
        unwrittenFailuresUs.merge(row.labels(), failedUs, Math::max);
      }
    }

    private void writeFailures() {
      long forUs = requireNonNull(query.query().alert()).forUs();
      unwrittenFailuresUs.forEach(
          (group, failedUs) -> {
            Page next = writes.getOrDefault(group, pages.of(query.id()).get(group));
            if (next != null && PageRules.overlooksFailure(next, failedUs, forUs)) {
              writes.put(group, next.withoutItsWait(catalog.settings().timetable().beatUs()));
            }
          });
    }

    private void writeFirings() {
      for (Firing firing : List.copyOf(firings.of(query.id()))) {
        if (lacksRoom(pages.rowOf(query.id(), firing.page().group()))) {
          firings.overflow(firing);
        }
      }
      for (Firing firing : firings.of(query.id())) {
        Page row = pages.rowOf(query.id(), firing.page().group());
        Page next = labelled(after(row, firing), query, catalog);
        if (!next.equals(row)) {
          writes.put(row.labels(), next);
        }
      }
    }

    private Page after(Page row, Firing firing) {
      return firings.rules().after(row, firing, query, catalog, answer.expiresUs());
    }

    /** A firing that is sent has its room already, unless the catalog has since filled up. */
    private boolean lacksRoom(Page row) {
      if (row.phase() != Page.Phase.GONE) {
        return false;
      }
      Firing firing = firings.of(query.id(), row.labels());
      return firing != null && firing.isSent()
          ? !pages.hasRoomFor(query, row)
          : !firings.hasRoomFor(query, row, sentWithoutRows);
    }
  }
}
