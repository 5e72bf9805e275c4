package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerAssembler;
import io.leeway.coordinator.answer.Assessment;
import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.membership.InstantRuns;
import io.leeway.coordinator.membership.NeededZones;
import io.leeway.coordinator.membership.UndescribedMembers;
import io.leeway.coordinator.membership.ZoneLists;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Found;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.profile.ProfileView;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Need;
import io.leeway.model.query.Pick;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes one instant's answers, and is the only class that can give an answer an interval. It
 * promises anything of the true value only once the catalog has been confirmed after the instant,
 * and under the roster that the catalog gives for it. Other code decides when to ask, and which
 * answers to hold back.
 *
 * <p>A quorum or all the coordinators confirm every query. Witnesses confirm only the queries that
 * need no other zones than theirs.
 */
public final class Certifier {
  /** The catalog, as this coordinator's replica has it. */
  public interface CatalogView {
    Catalog catalog();

    /**
     * Calls back with true once the catalog holds all that was acknowledged before this call, and
     * {@linkplain Catalog#knowsRosterAt knows the roster}.
     */
    void whenCurrent(Consumer<Boolean> done);

    ZoneLists zoneLists();

    NeededZones neededZones();

    ProfileView profiles();

    /** Returns what is known at an instant of each of a query's lookups. */
    List<Found> lookUp(Query query, long instantUs, WorkMeter meter);
  }

  /** One value that a query asks for: a group of its members, or all of them. */
  public interface Group {
    SortedMap<String, String> labels();

    List<? extends ResolvedTerm> terms();

    /** Returns the same object each time, which no other group has. */
    GroupQuery groupQuery();

    /** Returns whether its terms are its expression's {@linkplain Pick shared} ones. */
    default boolean isSharing() {
      return false;
    }
  }

  /**
   * A group whose only members are undescribed runs. It has no past, and nothing is planned for it.
   */
  private record GroupOfRuns(
      SortedMap<String, String> labels, List<ResolvedTerm> terms, GroupQuery groupQuery)
      implements Group {}

  /** A lender's terms, and those of them whose reporting members count in the borrower. */
  private record Loan(List<? extends ResolvedTerm> terms, List<? extends ResolvedTerm> lending) {}

  /** For merging the partials of one term of one group. */
  private static final long STEPS_PER_TERM = 15;

  /** A query with {@code by} is unavailable while more servers are joining it, or more groups. */
  private static final int MOST_GROUPED_RUNS = 1_000;

  private static final int MOST_GROUPS_OF_RUNS = 20;

  private final long instantUs;
  private final PartialMerger merger;
  private final CatalogView view;
  private final CommonRanges commonRanges;
  private final RosterScanner scanner;

  /** Null until the catalog has been confirmed, if only for some zones. */
  private @Nullable Roster roster;

  private boolean isWhollyConfirmed;
  private final BitSet witnessed = new BitSet();

  private Timetable timetable;

  private InstantRuns runs = InstantRuns.NONE;
  private Drafts drafts = new Drafts();

  /** The {@link ZoneLists#changes} that the runs were found after. */
  private long changesSeen = -1;

  public Certifier(
      long instantUs,
      PartialMerger merger,
      CatalogView view,
      OutlierRegistry outliers,
      RosterScanner scanner) {
    this.scanner = scanner;
    this.instantUs = instantUs;
    this.merger = merger;
    this.view = view;
    this.commonRanges = new CommonRanges(outliers);
    this.timetable = view.catalog().settings().timetable();
  }

  /** Confirms the catalog, and if that succeeds calls back with the instant's roster. */
  public void confirm(TimeFix now, Consumer<Roster> done) {
    if (now.time().earliestUs() < instantUs) {
      throw new IllegalStateException("a confirmation before the instant would prove nothing");
    }
    view.whenCurrent(current -> onReply(current, done));
  }

  /**
   * Takes a revision of the same history that holds all that was acknowledged by the instant, and
   * by a time that may be later.
   */
  public void confirmByPeer(long revision, long asOfUs, TimeFix now, Consumer<Roster> done) {
    if (hasReached(revision, asOfUs, now)) {
      onReply(/* current= */ true, done);
    }
  }

  /**
   * Takes a revision of the same history that holds all that some zones' witnesses required, when
   * they were asked. It calls back with the instant's roster if that confirms the zones.
   */
  public void confirmByWitnesses(
      BitSet zones, long revision, long askedUs, TimeFix now, Consumer<Roster> done) {
    if (askedUs >= instantUs && !isWhollyConfirmed && hasReached(revision, askedUs, now)) {
      Roster confirmed = takeRoster();
      if (confirmed != null) {
        witnessed.or(zones);
        done.accept(confirmed);
      }
    }
  }

  private boolean hasReached(long revision, long asOfUs, TimeFix now) {
    Catalog catalog = view.catalog();
    long nowUs = now.time().latestUs();
    return catalog.revision() >= revision
        && (catalog.knowsRosterAt(instantUs, nowUs)
            || catalog.knowsRosterAt(Math.max(instantUs, asOfUs), nowUs));
  }

  public boolean isWhollyConfirmed() {
    return isWhollyConfirmed;
  }

  /** Returns whether some query may be confirmed. */
  public boolean isAnyConfirmed() {
    return roster != null;
  }

  public boolean isConfirmed(StandingQuery query) {
    return isWhollyConfirmed
        || (roster != null
            && view.neededZones()
                .areAllAmong(witnessed, query.query().expression(), view.catalog()));
  }

  /** Returns the zones whose witnesses have confirmed the catalog. */
  public BitSet witnessedZones() {
    return (BitSet) witnessed.clone();
  }

  public long expiresUs() {
    return timetable.expiryOf(instantUs);
  }

  /**
   * Starts on some answers from the partials as they are now.
   *
   * @param lastKnown the roster to go by until the catalog has been confirmed
   */
  public Batch batch(Roster lastKnown, AbsentZones absentZones) {
    return new Batch(roster == null ? lastKnown : roster, runs().members(), absentZones);
  }

  /** Returns whether a list has changed since the {@link #runs} were last found. */
  public boolean hasNewsOfRuns() {
    return roster != null && changesSeen != view.zoneLists().changes();
  }

  /**
   * Returns the undescribed runs by the lists that have come, or none until the catalog is
   * confirmed.
   */
  public InstantRuns runs() {
    if (roster != null && hasNewsOfRuns()) {
      changesSeen = view.zoneLists().changes();
      runs = InstantRuns.at(instantUs, roster, view.zoneLists(), view.catalog());
      drafts = new Drafts();
    }
    return runs;
  }

  private void onReply(boolean current, Consumer<Roster> done) {
    Roster confirmed = current && !isWhollyConfirmed ? takeRoster() : null;
    if (confirmed != null) {
      isWhollyConfirmed = true;
      done.accept(confirmed);
    }
  }

  /** Each confirmation may rest on more of the log than the last, and so on another roster. */
  private @Nullable Roster takeRoster() {
    Roster confirmed = view.catalog().rosters().inForceAt(instantUs);
    if (confirmed == null) {
      return null;
    } else if (roster == null || roster.version() != confirmed.version()) {
      roster = confirmed;
      changesSeen = -1;
    }
    timetable = view.catalog().settings().timetable();
    return roster;
  }

  /** Whether the zones that nobody has spoken for may still come. */
  public enum AbsentZones {
    AWAITED,
    SILENT
  }

  /** Answers that share their terms' results. It must not be kept while partials arrive. */
  public final class Batch {
    private final boolean hasItsRoster = isAnyConfirmed();
    private final Drafts drafts = Certifier.this.drafts;
    private final UndescribedMembers undescribed;
    private final BitSet relabelled;
    private final AbsentZones absentZones;
    private final Roster answeredBy;
    private final TermResults results;
    private final HolderCount.Known holders = new HolderCount.Known(view.profiles());
    private final Map<Group, Evaluation> evaluations = new IdentityHashMap<>();
    private final Map<Group, List<Group>> lenders = new IdentityHashMap<>();
    private final Map<Loan, Integer> membersOfLoans = new HashMap<>();
    private final Map<Group, Evaluation> withLoans = new IdentityHashMap<>();

    private final Map<Expression, BitSet> moversByExpression = new IdentityHashMap<>();

    /** By the runs that they leave out. */
    private final Map<BitSet, Batch> withoutMovers = new HashMap<>();

    private Batch(Roster answeredBy, UndescribedMembers undescribed, AbsentZones absentZones) {
      this.undescribed = undescribed;
      this.relabelled = undescribed.relabelled();
      this.absentZones = absentZones;
      this.answeredBy = answeredBy;
      this.results =
          new TermResults(
              instantUs,
              answeredBy,
              rosterOfSessions(answeredBy),
              undescribed,
              merger,
              commonRanges,
              absentZones);
    }

    /** Between beats, relays may already have the roster of the next beat. */
    private Roster rosterOfSessions(Roster atInstant) {
      return timetable.isBeat(instantUs)
          ? atInstant
          : requireNonNullElse(
              view.catalog().rosters().expectedAt(timetable.beatAfter(instantUs)), atInstant);
    }

    public boolean isConfirmed(StandingQuery query) {
      return hasItsRoster && Certifier.this.isConfirmed(query);
    }

    /** Returns what the partials show of a query. It reads no page, and no alert's history. */
    public Assessment assess(
        StandingQuery standing, List<? extends Group> groups, WorkMeter meter) {
      return batchFor(standing.query())
          .assemble(standing, groups, this, isConfirmed(standing), meter)
          .map(answer -> notCountingIncoming(standing, answer));
    }

    /**
     * Returns what they would show of an alert that is not confirmed, if its rule and the roster
     * were still as this copy has them. That may start a page, and must never be given to a client.
     */
    public Assessment assessByLastKnownRule(
        StandingQuery alert, List<? extends Group> groups, WorkMeter meter) {
      return batchFor(alert.query()).assemble(alert, groups, this, hasItsRoster, meter);
    }

    private Answer notCountingIncoming(StandingQuery standing, Answer answer) {
      if (relabelled.isEmpty() || !answer.missesAnyOf(undescribed.zone(), relabelled)) {
        return answer;
      }
      // A relabelled server widens a query that only its new labels select, and is not counted
      // there.
      BitSet incoming = (BitSet) relabelled.clone();
      incoming.andNot(undescribed.movingBetweenGroupsOf(standing.query().expression()));
      return answer.notCounting(undescribed.zone(), incoming);
    }

    /** A server that is moving between a query's groups makes no new one, and counts once. */
    private Batch batchFor(Query query) {
      if (!query.expression().isGrouped()) {
        return this;
      }
      BitSet movers =
          moversByExpression.computeIfAbsent(
              query.expression(), undescribed::movingBetweenGroupsOf);
      return movers.isEmpty()
          ? this
          : withoutMovers.computeIfAbsent(
              movers, first -> new Batch(answeredBy, undescribed.besides(movers), absentZones));
    }

    /** A server that is moving to a group is missing from it, as {@code withMovers} has it. */
    private Assessment assemble(
        StandingQuery standing,
        List<? extends Group> groups,
        Batch withMovers,
        boolean confirmed,
        WorkMeter meter) {
      if (!standing.equals(view.catalog().queryOrQuestion(standing.id()))) {
        throw new IllegalArgumentException("the catalog has another revision of " + standing.id());
      }
      if (!confirmed && (groups.isEmpty() || isRosterOutOfDate())) {
        return Assessment.of(
            standing,
            Answer.unavailable(standing, instantUs, expiresUs(), Reason.CATALOG_UNCONFIRMED));
      }
      Expression expression = standing.query().expression();
      Collection<? extends Group> all = withGroupsOfRuns(expression, groups);
      if (all == null || undescribed.mayHaveUnnamedIn(expression)) {
        return Assessment.of(
            standing, Answer.unavailable(standing, instantUs, expiresUs(), Reason.NOT_ENROLLED));
      } else if (confirmed
          && Liveness.needsALabelOfNoServer(standing.query(), answeredBy::lacksLabel)) {
        return Assessment.of(
            standing, Answer.unavailable(standing, instantUs, expiresUs(), Reason.NO_MEMBERS));
      }
      Guards guards = new Guards(expression, all, this::resultOf);
      Result unguarded = guards.failure();
      if (unguarded != null) {
        return Assessment.of(
            standing, Answer.unavailable(standing, instantUs, expiresUs(), unguarded));
      }
      List<AnswerAssembler.Part> parts = new ArrayList<>(all.size());
      List<AnswerAssembler.Part> withoutGuests = new ArrayList<>(all.size());
      Overlaps overlaps =
          Overlaps.arePossible(expression, all)
              ? new Overlaps(expression, all, withMovers::resultOf, meter)
              : null;
      boolean hasGuests = overlaps != null;
      AnswerAssembler assembler = new AnswerAssembler(standing, instantUs, expiresUs());
      for (Group group : all) {
        List<TermResult> merged =
            overlaps == null
                ? null
                : overlaps.resultsOf(
                    group, withMovers.lenders.computeIfAbsent(group, overlaps::lendersTo));
        boolean isUnlisted = expression.isGrouped() && hasNothing(expression, group, merged);
        if (isUnlisted || merged != null) {
          assembler.noteUnlistedData(
              group.labels(),
              term ->
                  term < group.terms().size()
                      && resultOf(group.terms().get(term)).hasReportedSeries());
        }
        if (isUnlisted) {
          continue;
        }
        AnswerAssembler.Part own = partOf(group, ownEvaluationOf(standing, group, meter));
        MissingMembers guests = guards.guestsOf(group);
        withoutGuests.add(own);
        if (overlaps != null && merged != null) {
          Evaluation borrowing =
              withMovers.evaluateWithLoans(standing, group, merged, overlaps, meter);
          withMovers.withLoans.put(group, borrowing);
          parts.add(withMovers.partOf(group, borrowing));
        } else if (guests.count() > 0) {
          parts.add(partOf(group, withMovers.evaluate(standing, group, guests, meter)));
          hasGuests = true;
        } else if (withMovers != this && withMovers.countRunsIn(group) > countRunsIn(group)) {
          parts.add(partOf(group, withMovers.ownEvaluationOf(standing, group, meter)));
          hasGuests = true;
        } else {
          parts.add(own);
        }
      }

      Assessment assessment = confirmed ? assembler.confirmed(parts) : assembler.unconfirmed(parts);
      return hasGuests
          ? assessment.map(answer -> assembler.withMembersOf(withoutGuests, answer))
          : assessment;
    }

    private int countRunsIn(Group group) {
      return group.terms().stream()
          .mapToInt(term -> undescribed.missedBy(term.term()).size())
          .sum();
    }

    /** What one of a query's groups comes to, whether or not the catalog is confirmed. */
    public Evaluation evaluationOf(StandingQuery standing, Group group, WorkMeter meter) {
      Evaluation merged = withLoans.isEmpty() ? null : withLoans.get(group);
      return merged != null
          ? merged
          : batchFor(standing.query()).ownEvaluationOf(standing, group, meter);
    }

    /** Returns the groups that have {@linkplain Overlaps lent} series to one in its last answer. */
    public List<Group> lendersTo(Group group) {
      return lenders.isEmpty() ? List.of() : lenders.getOrDefault(group, List.of());
    }

    private Evaluation ownEvaluationOf(StandingQuery standing, Group group, WorkMeter meter) {
      Evaluation known = evaluations.get(group);
      if (known == null) {
        Query query = standing.query();
        known =
            hasItsRoster && query.expression().isGrouped()
                ? drafts.of(
                    query,
                    group,
                    results,
                    meter,
                    () -> evaluate(standing, group, MissingMembers.NONE, meter))
                : evaluate(standing, group, MissingMembers.NONE, meter);
        evaluations.put(group, known);
      }
      return known;
    }

    /** Whether the terms of a group's formula lack the same ones of the members that they share. */
    public boolean termsAgree(Query query, Group group) {
      // A lone term may have others beside it that only show that there are series.
      if (query.expression().formula() instanceof Formula.Leaf
          && group.labels().size() == query.expression().by().size()) {
        return lacksAllThatCountsLack(query.expression(), group);
      }
      boolean lacksAny = false;
      for (ResolvedTerm term : group.terms()) {
        lacksAny |= resultOf(term).missing() > 0;
      }
      if (!lacksAny) {
        return true;
      }
      List<Term> terms = new ArrayList<>(group.terms().size());
      List<TermResult> all = new ArrayList<>(group.terms().size());
      for (ResolvedTerm term : group.terms()) {
        terms.add(term.term());
        all.add(resultOf(term));
      }
      return !undescribed.divide(terms) && Reporters.agree(all, membersOf(group.terms()));
    }

    private List<MemberSet> membersOf(List<? extends ResolvedTerm> terms) {
      List<MemberSet> members = new ArrayList<>(terms.size());
      for (ResolvedTerm term : terms) {
        members.add(term.resolveMembers(answeredBy));
      }
      return members;
    }

    /**
     * A value over those that reported must not include a server that the answer names as missing.
     */
    private boolean lacksAllThatCountsLack(Expression expression, Group group) {
      for (int index = 1; index < expression.termsBeforeGuards(); index++) {
        MissingMembers ofCount = resultOf(group.terms().get(index)).missingMembers();
        if (ofCount.count() > 0 && !(expression.terms().get(0).reduction() instanceof TopK)) {
          MissingMembers ofValue = resultOf(group.terms().get(0)).missingMembers();
          if (!ofCount.areListedAs(ofValue)
              && !ofCount.servers().without(ofValue.servers()).isEmpty()) {
            return false;
          }
        }
      }
      return true;
    }

    public TermResult resultOf(ResolvedTerm term) {
      return results.of(term);
    }

    /**
     * The result that a term's home has merged, if it is of the same zones. No answer is made from
     * it.
     */
    public @Nullable TermResult resultOf(ResolvedTerm term, TermSummary merged) {
      return results.of(term, merged);
    }

    /** Returns a guess at that result, whatever zones it is of. It serves only for a plan. */
    public TermResult guessAt(ResolvedTerm term, TermSummary merged) {
      return results.guess(term, merged);
    }

    /** Returns null if that would be more work than an answer may take unplanned. */
    private @Nullable Collection<? extends Group> withGroupsOfRuns(
        Expression expression, List<? extends Group> groups) {
      if (!expression.isGrouped()) {
        return groups;
      }
      MemberSet.Slice joining = undescribed.joiningGroupsOf(expression);
      int applying = joining.positions().size();
      if (applying == 0 || applying > MOST_GROUPED_RUNS) {
        return applying == 0 ? groups : null;
      }
      Set<SortedMap<String, String>> added = Grouping.groupsIn(joining, expression);
      for (Group group : groups) {
        added.remove(group.labels());
      }
      if (added.isEmpty() || added.size() > MOST_GROUPS_OF_RUNS) {
        return added.isEmpty() ? groups : null;
      }
      SortedMap<SortedMap<String, String>, Group> all = new TreeMap<>(Grouping.BY_VALUES);
      groups.forEach(group -> all.put(group.labels(), group));
      for (SortedMap<String, String> labels : added) {
        List<ResolvedTerm> terms =
            expression.ofGroup(labels).terms().stream()
                .map(term -> new ResolvedTerm(term, new MemberSetCache(term.selector(), scanner)))
                .toList();
        all.put(labels, new GroupOfRuns(labels, terms, new GroupQuery()));
      }
      return all.values();
    }

    /** The round may have begun while the replica was still reading the log, as after a restart. */
    private boolean isRosterOutOfDate() {
      Roster known = view.catalog().rosters().inForceAt(instantUs);
      return known == null || known.version() != answeredBy.version();
    }

    private AnswerAssembler.Part partOf(Group group, Evaluation measured) {
      int excluded = countExcluded(group);
      Evaluation evaluation =
          excluded == 0 ? measured : measured.map(result -> result.withExcluded(excluded));
      if (evaluation.isAnyTooWide()
          && group.terms().stream()
              .anyMatch(term -> term.term().isOfGauge() && resultOf(term).hasWideReadings())) {
        evaluation = evaluation.map(Result::blamingClocks);
      }
      boolean isAnyLate = hasLateMember(group);
      for (Group lender : lendersTo(group)) {
        isAnyLate |= hasLateMember(lender);
      }
      if (isAnyLate) {
        evaluation = evaluation.map(Result::withLateMember);
      }
      return new AnswerAssembler.Part(group.labels(), evaluation);
    }

    private boolean hasLateMember(Group group) {
      for (ResolvedTerm term : group.terms()) {
        if (merger.hasLateMember(term, answeredBy)) {
          return true;
        }
      }
      return false;
    }

    private int countExcluded(Group group) {
      int most = 0;
      for (ResolvedTerm term : group.terms()) {
        most = Math.max(most, term.countExcluded(answeredBy) + resultOf(term).summary().withNone());
      }
      return most;
    }

    /**
     * Returns whether a group is not to be listed, since its servers have said that they have none
     * of any of its metrics, or none of one that it needs and that is nobody's gauge.
     */
    private boolean hasNothing(
        Expression expression, Group group, @Nullable List<TermResult> merged) {
      boolean hasAny = false;
      BitSet empty = new BitSet(0);
      for (int index = 0; index < group.terms().size(); index++) {
        ResolvedTerm term = group.terms().get(index);
        if (term.term().gaugeLabels() == null) {
          return index > 0 && (!hasAny || !empty.isEmpty());
        }
        TermResult own = resultOf(term);
        if (own.members() > 0 || (merged != null && merged.get(index).summary().reporting() > 0)) {
          hasAny = true;
        } else if (own.summary().withNone() > 0
            && term.isOfUnknownGauge(answeredBy)
            && expression.ofGroup(group.labels()).uses().get(index).need() == Need.REQUIRED) {
          empty.set(index);
        }
      }
      return !hasAny
          || (!empty.isEmpty()
              && !expression
                  .ofGroup(group.labels())
                  .formula()
                  .mayHaveResult(term -> !empty.get(term)));
    }

    /** The guests are {@linkplain Guards missing members of other groups}. */
    private Evaluation evaluate(
        StandingQuery standing, Group group, MissingMembers guests, WorkMeter meter) {
      Query query = standing.query();
      Query asked = withFound(group.groupQuery().of(query, group), meter);
      if (group.isSharing()) {
        return evaluatePicks(standing, group, meter);
      }
      List<TermResult> terms = new ArrayList<>(group.terms().size());
      for (int index = 0; index < asked.expression().termsBeforeGuards(); index++) {
        terms.add(results.withGuests(group.terms().get(index), guests));
      }
      int members =
          countMembers(group.terms().subList(0, terms.size()), group.groupQuery().widestTerm())
              + guests.count();
      return evaluate(
          asked,
          group,
          terms,
          () -> ownSilence(asked, group, terms, answeredBy),
          members,
          termsAgree(query, group),
          meter);
    }

    private Query withFound(Query query, WorkMeter meter) {
      return query.expression().lookups().isEmpty()
          ? query
          : query.withFound(view.lookUp(query, instantUs, meter), instantUs);
    }

    /** Returns whether a query's answer for this instant is kept as a step. */
    public boolean isStepOf(Query query) {
      long stepUs = query.manner().stepUs();
      return stepUs > 0
          && timetable.isBeat(instantUs)
          && Math.floorMod(-instantUs, stepUs) < timetable.beatUs();
    }

    /** An undescribed run that has the picked value as a label is missing, as a guest. */
    private Evaluation evaluatePicks(StandingQuery standing, Group group, WorkMeter meter) {
      Query query = standing.query();
      Expression expression = query.expression();
      boolean mayHaveGuests = undescribed.anyHasLabel(expression.schema().sharedLabel());
      List<TermResult> terms = new ArrayList<>(group.terms().size());
      for (int index = 0; index < group.terms().size(); index++) {
        Term own = expression.terms().get(index);
        ResolvedTerm read = group.terms().get(index);
        Pick pick = expression.picks().get(own);
        if (pick != null && !answeredBy.allows(pick)) {
          throw new IllegalArgumentException(read.term() + " lacks members of " + own);
        }
        TermResult result =
            results.withGuests(
                read, mayHaveGuests ? results.runsBeyond(own, read) : MissingMembers.NONE);
        terms.add(pick == null ? result : result.ofKey(pick.key()));
      }
      int members = countMembers(group.terms(), group.groupQuery().widestTerm());
      boolean agree = termsAgree(query, group);
      if (mayHaveGuests) {
        members +=
            undescribed.countInAny(expression.terms())
                - undescribed.countInAny(expression.sharedTerms());
        agree &= !undescribed.divide(expression.terms());
      }
      return evaluate(
          query,
          group,
          terms,
          () -> ownSilence(query, group, terms, answeredBy),
          members,
          agree,
          meter);
    }

    private Evaluation evaluateWithLoans(
        StandingQuery standing,
        Group group,
        List<TermResult> terms,
        Overlaps overlaps,
        WorkMeter meter) {
      Query query = standing.query();
      int members = countMembers(group.terms(), -1);
      boolean agree = termsAgree(query, group);
      for (Group lender : lendersTo(group)) {
        Loan loan =
            new Loan(
                lender.terms(),
                lender.terms().stream().filter(term -> overlaps.countsIn(group, term)).toList());
        members += membersOfLoans.computeIfAbsent(loan, this::countLent);
        agree &= termsAgree(query, lender);
      }
      // Members that only lend must not dilute the share of a group's own.
      boolean isTolerated =
          group.terms().stream()
              .map(this::resultOf)
              .allMatch(own -> query.tolerance().allows(own.missing(), own.members()));
      Query asked = (isTolerated ? query : query.withoutTolerance()).ofGroup(group.labels());
      Supplier<Silence> silence =
          () -> {
            List<List<Silence.Origin>> origins = overlaps.originsOf(group, lendersTo(group));
            return new Silence(
                asked,
                terms,
                () -> origins,
                picksOf(group, asked),
                List::of,
                overlaps.witnessesOf(group, lendersTo(group), answeredBy));
          };
      return evaluate(asked, group, terms, silence, members, agree, meter);
    }

    private Evaluation evaluate(
        Query asked,
        Group group,
        List<TermResult> terms,
        Supplier<Silence> silence,
        int members,
        boolean agree,
        WorkMeter meter) {
      meter.charge(STEPS_PER_TERM * group.terms().size());
      Expression expression = asked.expression();
      BitSet empty = new BitSet(0);
      for (int index = 0; index < terms.size(); index++) {
        ResolvedTerm term = group.terms().get(index);

        if (terms.get(index).members() == 0) {
          boolean wasSought = resultOf(term).summary().withNone() > 0;
          boolean isNoZero =
              term.isOfUnknownGauge(answeredBy)
                  || (wasSought && term.testsLabelOfSeries(answeredBy));
          empty.set(index, isNoZero);
          if (isNoZero
              && (!wasSought || expression.uses().get(index).need() == Need.REQUIRED)
              && !expression.formula().mayHaveResult(other -> !empty.get(other))) {
            boolean isOfExporters = wasSought && !answeredBy.anyoneHas(term.term().metric());
            return Evaluation.lackingATerm(
                asked, terms, members, isOfExporters ? Reason.NO_SERIES : Reason.NO_MEMBERS);
          }
        }
      }
      ToleranceRule rule =
          new ToleranceRule(
              asked,
              terms,
              index -> holdersOf(group, expression, index),
              view.catalog().settings().passingLabels(),
              group.groupQuery().isNewAt(instantUs));
      ExcusedAbsence absence = group.groupQuery().absence();
      List<TermResult> doubted =
          absence == null
              ? terms
              : absence.doubted(
                  expression,
                  terms,
                  answeredBy,
                  view.profiles(),
                  timetable,
                  index -> wasInALastReport(asked, group, index));
      Evaluation evaluation = rule.evaluate(doubted, members, agree, meter);
      evaluation = doubted.equals(terms) ? evaluation : evaluation.map(Result::blamingMaintenance);
      List<Integer> unjudged = group.groupQuery().termsWithUnjudged(asked, terms);
      boolean hasFailed = !unjudged.isEmpty();
      boolean mayHideReboot = Unjudged.mayHideReboot(asked, terms);
      if (hasFailed || mayHideReboot) {
        evaluation =
            !mayHideReboot && Unjudged.spareTheUnlabelled(expression.formula(), unjudged)
                ? evaluation.clearingTheRestOnlyOverAll()
                : evaluation.clearingOnlyOverAll();
      }
      if (!hasFailed
          && (rule.hasShortTerm() ? rule.lacksOnlyWindows() : mayHideReboot)
          && terms.stream()
              .allMatch(term -> asked.tolerance().allows(term.missing(), term.members()))) {
        evaluation = evaluation.map(Result::blamingWindows);
      }
      for (int index = 0; index < terms.size(); index++) {
        if (hasOnlyRelabelled(terms.get(index))
            || hasOnlyUnlabelled(expression.terms().get(index), terms.get(index))) {
          evaluation = evaluation.withoutDataOf(index);
        }
      }
      if (asked.alert() == null) {
        return evaluation;
      }
      boolean omitsSomeSilent =
          !terms.isEmpty()
              && group.terms().get(0).isOfLeases
              && terms.get(0).overReported().hasRest()
              && Liveness.listsTheSilent(expression.terms().get(0));
      return evaluation.with(
          omitsSomeSilent
              ? silence.get().withUnheard(results.unheardOf(group.terms().get(0)))
              : silence.get());
    }

    /** Returns whether a server that is now in maintenance last reported a term's series. */
    private boolean wasInALastReport(Query asked, Group group, int term) {
      KeyedSummary last = results.inMaintenance(group.terms().get(term));
      Pick pick = picksOf(group, asked).get(asked.expression().terms().get(term));
      return pick == null ? last.size() > 0 : last.get(pick.key()) != null;
    }

    private static Silence ownSilence(
        Query asked, Group group, List<TermResult> terms, Roster roster) {
      return Silence.ofOwnMembers(
          asked,
          terms,
          index -> group.terms().get(index).questions(),
          picksOf(group, asked),
          () ->
              group.terms().stream()
                  .limit(terms.size())
                  .map(term -> term.witnessesIn(roster))
                  .toList());
    }

    /** A query that reads a shared term has only the holders that its own selectors allow. */
    private HolderCount holdersOf(Group group, Expression asked, int index) {
      ResolvedTerm term = group.terms().get(index);
      SoughtSeries sought =
          group.isSharing() ? group.groupQuery().soughtBy(asked.terms().get(index)) : term.sought();
      return new HolderCount(sought, term.resolveMembers(answeredBy), holders, group.isSharing());
    }

    private static Map<Term, Pick> picksOf(Group group, Query asked) {
      return group.isSharing() ? asked.expression().picks() : Map.of();
    }

    /** Such servers are members of a gauge's term only because they may have series in it. */
    private static boolean hasOnlyUnlabelled(Term term, TermResult result) {
      if (!result.isBlank() || term.metricOfMembers() == null) {
        return false;
      }
      List<Matcher> tests = term.selector().matchers().stream().map(Matcher::asWritten).toList();
      return result.missingMembers().parts().stream()
          .flatMap(part -> part.sources().stream().mapToObj(part.zone()::member))
          .noneMatch(member -> tests.stream().allMatch(member::passes));
    }

    /** Such servers widen a term, but are not yet its members. */
    private boolean hasOnlyRelabelled(TermResult term) {
      return term.isBlank()
          && !relabelled.isEmpty()
          && term.missingMembers().parts().stream()
              .allMatch(
                  part ->
                      part.zone() == undescribed.zone()
                          && part.sources().stream().allMatch(relabelled::get));
    }

    private int countLent(Loan loan) {
      return (loan.lending().isEmpty() ? 0 : countMembers(loan.lending(), -1))
          + Reporters.countMissingBeyond(
              loan.terms().stream().map(this::resultOf).toList(),
              loan.lending().stream().map(this::resultOf).toList(),
              membersOf(loan.lending()));
    }

    /** Takes the index of a term that is known to have the members of all, or else -1. */
    private int countMembers(List<? extends ResolvedTerm> terms, int widest) {
      if (terms.size() == 1) {
        return resultOf(terms.get(0)).members();
      }
      List<TermResult> all = new ArrayList<>(terms.size());
      boolean haveAllReported = true;
      for (ResolvedTerm term : terms) {
        TermResult result = resultOf(term);
        all.add(result);
        haveAllReported &= result.missing() == 0 && result.summary().withNone() == 0;
      }
      if (widest >= 0 && haveAllReported) {
        return all.get(widest).members();
      }
      List<MemberSet> members = membersOf(terms);
      List<Term> asked = new ArrayList<>(terms.size());
      boolean anyHasNone = false;
      for (int index = 0; index < terms.size(); index++) {
        asked.add(terms.get(index).term());
        anyHasNone |= all.get(index).summary().withNone() > 0;
      }
      return (widest >= 0 ? members.get(widest).members() : MemberSet.countInAny(members))
          - (anyHasNone
              ? Reporters.countWithNone(all, members, answeredBy, undescribed.dividing(asked))
              : 0)
          + undescribed.countInAny(asked);
    }
  }
}
