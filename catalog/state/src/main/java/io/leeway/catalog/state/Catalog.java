package io.leeway.catalog.state;

import static java.util.stream.Collectors.joining;

import io.leeway.catalog.state.Command.BeginWrite;
import io.leeway.catalog.state.Command.CompleteLeaseChange;
import io.leeway.catalog.state.Command.Configure;
import io.leeway.catalog.state.Command.DeclareMetric;
import io.leeway.catalog.state.Command.DeleteMetric;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Command.ForgetRelay;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.Command.RecordRelays;
import io.leeway.catalog.state.Command.Refuse;
import io.leeway.catalog.state.Command.RestoreQueries;
import io.leeway.catalog.state.Command.Retire;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.catalog.state.RosterHistory.Effect;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Lookup;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Selector;
import io.leeway.model.query.StepSource;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state that results from applying the log in order. Read it only on its coordinator's thread.
 */
public final class Catalog {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);

  /** A paused coordinator can wake with a write that its client has long since made elsewhere. */
  static final int OUTCOMES_KEPT = 100_000;

  /** In a refusal, of those that stand in the way. */
  private static final int QUERIES_NAMED = 5;

  /** Every coordinator stops to match a new selector. This is 40 instructions for 60,000 ids. */
  static final long MAX_MATCHING_COST = 2_400_000;

  private static final String FORMERLY_TOO_COSTLY =
      "the regular expressions cost too much for the release that took this write; send it again";

  private static final String HIDDEN =
      "this id is for the steps of other queries' windows; change those instead";

  private final RosterScanner scanner;
  private final Queries queries;
  private final LinkedHashMap<String, Outcome> outcomes = new LinkedHashMap<>();
  private final WriteOrder writeOrder = new WriteOrder();
  private final RosterHistory rosters;
  private final Fleet fleet;
  private final FleetChangeHandler fleetChanges;
  private final TimeChangeHandler timeChanges;
  private final Placement placement;
  private final KnownRelays knownRelays = new KnownRelays();
  private final Profiles profiles = new Profiles();
  private final Pages pages = new Pages();
  private final Origin origin = new Origin();
  private final ReadInstants readInstants = new ReadInstants();
  private final PendingWrites pending = new PendingWrites();
  private final HoldRules holdRules = new HoldRules(this, pending);
  private List<String> lastCompiled = List.of();
  private @Nullable List<String> idsByAge;
  private Settings settings;
  private @Nullable LeaseChange leaseChange;
  private long revision;

  Catalog(RosterScanner scanner) {
    this(0, Settings.DEFAULT, new RosterHistory(), new Placement(), scanner);
  }

  private Catalog(
      long revision,
      Settings settings,
      RosterHistory rosters,
      Placement placement,
      RosterScanner scanner) {
    this.scanner = scanner;
    this.queries = new Queries(new PollingBudget(scanner), profiles::mayIncludeName);
    this.revision = revision;
    this.settings = settings;
    this.rosters = rosters;
    this.fleet = new Fleet(rosters);
    this.fleetChanges = new FleetChangeHandler(fleet, rosters, scanner);
    this.timeChanges = new TimeChangeHandler(rosters, fleet, queries);
    this.placement = placement;
  }

  /**
   * Returns an empty catalog that numbers its revisions and writes after those of an earlier one.
   */
  static Catalog continuing(long revision, long writeSequence, RosterScanner scanner) {
    Catalog catalog = new Catalog(scanner);
    catalog.revision = revision;
    catalog.writeOrder.startAfter(writeSequence);
    return catalog;
  }

  /** Rises with each command that is applied. */
  public long revision() {
    return revision;
  }

  /** How many writes of clients it has had. */
  public long writeSequence() {
    return writeOrder.sequence();
  }

  /** By id, each compiled for the metrics that are declared now. */
  public SortedMap<String, StandingQuery> queries() {
    return queries.byId();
  }

  /** Returns how many queries there are besides the hidden ones of steps. */
  public int countShownQueries() {
    return queries.byId().size() - queries.stepSources().count();
  }

  /** Returns the queries that are alerts, and those that find the servers behind them. */
  public Collection<StandingQuery> alertsAndRankings() {
    return queries.alertsAndRankings();
  }

  /** Returns whether a query was deleted, or a restore has finished without it. */
  public boolean lacksQueryForGood(String id) {
    return !queries().containsKey(id)
        && (writeOrder.wasDeleted(Edit.ofQuery(id)) || origin.hasRestored());
  }

  /** Returns the queries' ids in the order in which they were last put. */
  public List<String> queryIdsByAge() {
    if (idsByAge == null) {
      idsByAge =
          queries().values().stream()
              .sorted(Comparator.comparingLong(StandingQuery::revision))
              .map(StandingQuery::id)
              .toList();
    }
    return idsByAge;
  }

  /** The one-off questions, by id. They are answered as queries are, and are not among them. */
  public SortedMap<String, StandingQuery> questions() {
    return queries.questions();
  }

  public @Nullable StandingQuery queryOrQuestion(String id) {
    return queries.queryOrQuestion(id);
  }

  /** The ids of the queries that the last command had compiled again, or derived from others. */
  public List<String> lastCompiled() {
    return lastCompiled;
  }

  /** No query has a later {@link StandingQuery#sinceUs} than this. */
  public long latestSinceUs() {
    return queries.latestSinceUs();
  }

  /** No right clock has given a change of the roster, or a query, a later start than this. */
  public long latestSoundStartUs(long nowUs) {
    long limitUs = CatalogTimes.latestSoundStartUs(nowUs, settings.timetable());
    // Until a change of the lease is complete, a start may rightly be as far off as the old beat.
    return leaseChange == null
        ? limitUs
        : Math.max(limitUs, CatalogTimes.latestSoundStartUs(nowUs, leaseChange.slowest()));
  }

  /**
   * Returns whether the settled roster is the one to go by, for a copy that was confirmed at an
   * instant. It is not while a change may yet be settled in time. Nor is it while a wrong clock has
   * dated a change far ahead, since every later one waits for that.
   */
  public boolean knowsRosterAt(long confirmedUs, long nowUs) {
    return (rosters.isSettledAt(confirmedUs) || rosters.isOverdueAt(confirmedUs))
        && rosters.latestStartUs() <= latestSoundStartUs(nowUs);
  }

  /** The queries whose {@code every} would poll too much, and the answers a beat that they get. */
  public Map<String, Integer> slowedQueries() {
    return queries.slowed(rosters.latest(), settings.timetable());
  }

  public RosterHistory rosters() {
    return rosters;
  }

  public Fleet fleet() {
    return fleet;
  }

  public Placement placement() {
    return placement;
  }

  public KnownRelays knownRelays() {
    return knownRelays;
  }

  /** Returns the relays that must all vouch for this copy in a zone, or none if no relay can. */
  public List<String> witnessesOf(String zone) {
    Zone known = rosters.zoneNamed(zone);
    return known == null ? List.of() : pending.witnessesOf(known.number());
  }

  public PendingWrites pending() {
    return pending;
  }

  /**
   * Returns a revision that every coordinator has applied, given one for each that is listed. It is
   * zero while one that has been forgotten may still answer.
   */
  public long appliedByAll(ToLongFunction<String> revisionOf) {
    long least = pending.beingForgotten().isEmpty() ? revision : 0;
    for (CoordinatorEntry listed : placement.coordinators()) {
      least = Math.min(least, revisionOf.applyAsLong(listed.id()));
    }
    return least;
  }

  /** Returns the things that a client's command writes, whose pending writes it must wait for. */
  public List<String> thingsOf(Command command) {
    if (command instanceof PutQuery put) {
      return List.of(Edit.ofQuery(put.id()));
    }
    return command instanceof BeginWrite
        ? List.of()
        : Edit.of(command, this).stream().map(Edit::thing).toList();
  }

  public ReadInstants readInstants() {
    return readInstants;
  }

  /** Returns the recorded names that the queries read. */
  public Set<String> recordedNames() {
    return queries.recordedNames();
  }

  public StepSources stepSources() {
    return queries.stepSources();
  }

  public Profiles profiles() {
    return profiles;
  }

  public Pages pages() {
    return pages;
  }

  public Origin origin() {
    return origin;
  }

  public Settings settings() {
    return settings;
  }

  /** Null unless one is under way. */
  public @Nullable LeaseChange leaseChange() {
    return leaseChange;
  }

  /**
   * Compiles a query that is about to be put. Throws {@link
   * io.leeway.model.query.QuerySyntaxException} if the present fleet could not answer it.
   */
  public Query resolve(Query query) {
    return compilerFor(query).get();
  }

  /** Returns the rest of {@link #resolve} as work that any thread may do. */
  public Supplier<Query> compilerFor(Query query) {
    Roster roster = rosters.latest();
    boolean isDeclared = areGauges(query.expression());
    boolean isOfExporters =
        !isDeclared
            || (roster.sources() > 0
                && !query.expression().metrics().stream().allMatch(roster::anyoneHas));
    return () -> {
      Query compiled = query.withSchema(new Schema(isDeclared, isOfExporters, ""));
      if (isOfExporters || !compiled.expression().isOfGauges()) {
        compiled.expression().checkLabelsOfSeries(roster::lacksLabel);
      }
      return compiled;
    };
  }

  /** Whether all its metrics are declared gauges in the latest roster. */
  public boolean areGauges(Expression expression) {
    return queries.areDeclared(expression);
  }

  /** Why an expression could not be registered as things stand, or null if it could. */
  public @Nullable String problemWith(Expression expression) {
    Roster roster = rosters.latest();
    for (Term term : expression.terms()) {
      if (term.isOfGauge() && roster.metricIndex(term.metric()) < 0) {
        return "no metric is named %s; declare it with `leeway metric add`, or use one of %s"
            .formatted(
                expression.metrics().get(0),
                roster.declaredMetrics().stream().map(Metric::name).toList());
      }
      if (scanner.matchingCost(term.selector(), roster) > MAX_MATCHING_COST) {
        return "the regular expressions cost too much for a label with so many values; shorten them, list the values as a|b|c, or give those sources a label";
      }
    }
    for (Lookup lookup : expression.lookups()) {
      String problem = lookup instanceof Lookup.Window window ? problemWith(window.inner()) : null;
      if (problem != null) {
        return problem;
      }
    }
    if (expression.isGrouped() && new Grouping(expression, scanner).areTooManyIn(roster)) {
      return "by (%s) makes more than %d groups; select fewer members, or use topk"
          .formatted(String.join(", ", expression.by()), Grouping.MAX_GROUPS);
    }
    return null;
  }

  Outcome apply(Request request, long stampUs) {
    return apply(request, stampUs, /* logsWrites= */ true);
  }

  Outcome apply(Request request, long stampUs, boolean logsWrites) {
    Outcome earlier = outcomes.get(request.key().id());
    if (earlier != null) {
      return earlier.recalled();
    }
    boolean isOfClient = request.key().check() != WriteKey.Check.NONE;
    List<Edit> edits = isOfClient ? Edit.of(request.command(), this) : List.of();
    Outcome refusal = writeOrder.refusalOf(request.key(), edits);
    if (refusal != null && !deletesNothing(request.command())) {
      if (!isAnothers(request.command())) {
        writeOrder.recordRefusal(request.key(), edits, stampUs);
      }
      return refusal;
    }
    revision++;
    idsByAge = null;
    pages.ends().limitAsIn(request.version());
    HoldRules.Before before = holdRules.before(request.command());
    boolean isOfRestore = origin.isRestoring() && request.key().check() == WriteKey.Check.PART;
    List<Long> held = isOfRestore ? measureContents() : List.of();
    Outcome outcome = applyOrRefuse(request, stampUs);
    if (isOfRestore
        && (request.command() instanceof PageChange || !held.equals(measureContents()))) {
      origin.onBrought();
    }
    if (request.version() >= Versions.OLDEST_WITH_WITNESSES) {
      holdRules.after(AsOwner.carriedOut(request.command(), outcome), outcome, before);
    }
    placement.placeNew(rosters.latest().zones(), stampUs);
    if (isOfClient && outcome.kind() == Kind.DONE) {
      writeOrder.record(request.key(), edits);
      if (logsWrites) {
        writeOrder.log(request.key(), edits, stampUs);
      }
    } else if (isOfClient && !isAnothers(request.command())) {
      writeOrder.recordFailure(request.key(), edits);
    }
    lastCompiled = queries.follow(rosters.latest().metrics(), profiles.takeNewsOfNames());
    List<String> hidden =
        origin.isRestoring() && request.command() instanceof RestoreQueries
            ? queries.followReaders(revision, restoredSinceUs(stampUs), origin.keptSteps())
            : queries.followReaders(revision, stampUs, Map.of());
    if (!hidden.isEmpty()) {
      lastCompiled = Stream.concat(hidden.stream(), lastCompiled.stream()).distinct().toList();
    }
    if (!request.key().isEmpty()) {
      outcomes.put(request.key().id(), outcome.withoutProblem());
      if (outcomes.size() > OUTCOMES_KEPT) {
        outcomes.remove(outcomes.keySet().iterator().next());
      }
    }
    return outcome;
  }

  /** Returns figures that change whenever a restore brings what another would not take away. */
  private List<Long> measureContents() {
    return List.of(
        rosters.latest().revision(),
        (long) fleet.inventory().size(),
        (long) fleet.maintenance().windows().size(),
        (long) fleet.retirements().unconfirmed().size(),
        (long) queries.byId().size());
  }

  /**
   * Returns why a write that is yet to be submitted is sure to be stale, or null if it is not, or
   * if the log has to hear of that.
   */
  public @Nullable Outcome certainRefusalOf(WriteKey key, Command command) {
    boolean canTell =
        key.check() == WriteKey.Check.STRICT
            && key.sequence() <= writeSequence()
            && !outcomes.containsKey(key.id());
    if (!canTell) {
      return null;
    }
    List<Edit> edits = Edit.of(command, this);
    return !isAnothers(command) && writeOrder.wouldCountRefusal(key, edits)
        ? null
        : writeOrder.refusalOf(key, edits);
  }

  /** Returns whether some try of a write has been applied. */
  public boolean hasOutcomeOf(WriteKey key) {
    return outcomes.containsKey(key.id());
  }

  /** Returns whether a write is to wait, because its token keeps making another's stale. */
  public boolean mustPause(WriteKey key, Command command, long nowUs) {
    return !outcomes.containsKey(key.id())
        && writeOrder.mustPause(key, Edit.of(command, this), nowUs);
  }

  /** A write of another token's maintenance window could never succeed, so it is owed no turn. */
  private boolean isAnothers(Command command) {
    Maintenance windows = fleet.maintenance();
    return (command instanceof FleetChange.StartMaintenance start
            && !windows.mayChange(start.name(), start.owner()))
        || (command instanceof FleetChange.ExtendMaintenance extend
            && !windows.mayChange(extend.name(), extend.owner()))
        || (command instanceof FleetChange.EndMaintenance end
            && !windows.mayChange(end.name(), end.owner()));
  }

  /** Such a write can undo nothing, so many clients may make it at once. */
  private boolean deletesNothing(Command command) {
    return command instanceof DeleteQuery delete && !queries.byId().containsKey(delete.id());
  }

  /**
   * A committed command comes back at every start, so an exception from it would stop the cluster
   * for good. Commands work out their result before they change anything, and every replica meets
   * the same exception, so it can stand as a refusal.
   */
  private Outcome applyOrRefuse(Request request, long stampUs) {
    try {
      if (takesUsersQueryForRanking(request)) {
        return Outcome.failed(Kind.CONFLICT, "a user's query has the id of this ranking");
      }
      if (changesHiddenQuery(request.command())) {
        return Outcome.failed(Kind.INVALID, HIDDEN);
      }
      if (request.command() instanceof FleetChange.StartMaintenance start
          && wasTooCostlyIn(request.version(), start.selector())) {
        return Outcome.failed(Kind.INVALID, FORMERLY_TOO_COSTLY);
      }
      if (request.command() instanceof Command.Announce announce
          && request.version() >= Versions.OLDEST_WITH_NEWCOMERS) {
        CoordinatorEntry listed = placement.coordinator(announce.coordinator());
        boolean isNew = listed == null || !listed.address().equals(announce.address());
        Outcome outcome = apply(announce, stampUs);
        if (isNew && outcome.kind() == Kind.DONE) {
          placement.addNewcomer(announce.coordinator(), listed, revision);
        }
        return outcome;
      }
      if (request.command() instanceof PageChange change) {
        pages.apply(change, queries.byId(), request.version(), stampUs);
        return Outcome.done(revision);
      }
      return request.command() instanceof PutQuery put
          ? put(put, request.key().writer(), request.version(), stampUs)
          : apply(request.command(), stampUs);
    } catch (RuntimeException e) {
      LOG.error("refused the command of revision {}, which could not be applied", revision, e);
      return Outcome.failed(Kind.INVALID, "it could not be applied: " + e.getMessage());
    }
  }

  private static boolean changesHiddenQuery(Command command) {
    return (command instanceof PutQuery put && StepSource.isId(put.id()))
        || (command instanceof DeleteQuery delete && StepSource.isId(delete.id()));
  }

  /** A coordinator puts and deletes rankings by its own copy, which may be behind. */
  private boolean takesUsersQueryForRanking(Request request) {
    if (request.command() instanceof PutQuery put) {
      return put.owner().equals(StandingQuery.RANKING_OWNER) && queries.isUsers(put.id());
    }
    return request.command() instanceof DeleteQuery delete
        && request.key().check() == WriteKey.Check.NONE
        && delete.id().startsWith(StandingQuery.RANKING_PREFIX)
        && queries.isUsers(delete.id());
  }

  private Outcome apply(Command command, long stampUs) {
    Effect effect = Effect.of(revision, stampUs, settings.timetable());
    if (command instanceof RestoreQueries backup) {
      return reinstate(backup, stampUs);
    } else if (command instanceof AsOwner own) {
      return placement.areCurrent(own.tenures())
          ? apply(own.command(), stampUs)
          : AsOwner.OVERTAKEN;
    } else if (command instanceof BeginWrite) {
      return Outcome.done(writeOrder.sequence() + 1);
    } else if (command instanceof Refuse) {
      return Outcome.failed(Kind.INVALID, "the query was not admitted");
    } else if (command instanceof DeleteQuery delete) {
      pages.onQueryChanged(
          delete.id(),
          queries.byId().get(delete.id()),
          null,
          Versions.STORED,
          stampUs,
          settings.timetable().beatUs());
      queries.remove(delete.id());
      return Outcome.done(revision);
    } else if (command instanceof RecordProfiles record) {
      profiles.apply(record, rosters, stampUs);
      return Outcome.done(revision);
    } else if (command instanceof OriginChange change) {
      return origin.apply(change, revision, stampUs);
    } else if (command instanceof RecordRead read) {
      readInstants.record(read, stampUs, settings.timetable());
      return Outcome.done(revision);
    } else if (command instanceof Configure configure) {
      return configure(configure.settings(), stampUs);
    } else if (command instanceof CompleteLeaseChange complete) {
      return complete(complete);
    } else if (command instanceof DeclareMetric declare) {
      return fleet.declare(declare.metric(), effect);
    } else if (command instanceof DeleteMetric delete) {
      return deleteMetric(delete.name(), effect);
    } else if (command instanceof Retire retire) {
      return fleet.retire(retire.sources(), effect.beatUs(), effect);
    } else if (command instanceof Enrol enrol) {
      return fleet.enrol(enrol, effect);
    } else if (command instanceof Acknowledge news) {
      pending.apply(news, revision);
      return Outcome.done(revision);
    } else if (command instanceof Command.Forget forget
        && (placement.forgetProcess(forget.coordinator())
            || pending.isBeingForgotten(forget.coordinator()))) {
      return Outcome.done(revision);
    } else if (command instanceof RecordRelays seen) {
      return knownRelays.record(seen, revision);
    } else if (command instanceof ForgetRelay gone) {
      return knownRelays.forget(gone, revision);
    } else if (command instanceof FleetChange change) {
      return fleetChanges.apply(change, settings.timetable(), effect);
    } else if (command instanceof TimeChange change) {
      return timeChanges.apply(change, stampUs, settings.timetable(), effect);
    }
    return placement.apply(command, rosters.latest().zones(), effect, stampUs);
  }

  private Outcome deleteMetric(String name, Effect effect) {
    List<String> users = queries.idsThatUse(name);
    return users.isEmpty()
        ? rosters.deleteMetric(name, effect)
        : Outcome.failed(
            Kind.CONFLICT,
            "delete or change the queries that use %s first: %s (%d in all)"
                .formatted(
                    name,
                    users.stream().limit(QUERIES_NAMED).collect(joining(", ")),
                    users.size()));
  }

  private Outcome configure(Settings next, long stampUs) {
    if (!next.timetable().equals(settings.timetable())) {
      LeaseChange change = new LeaseChange(revision, settings.timetable());
      leaseChange = leaseChange == null ? change : change.after(leaseChange);
      readInstants.onAnyRead(stampUs);
    }
    settings = next;
    return Outcome.done(revision);
  }

  private Outcome complete(CompleteLeaseChange command) {
    if (leaseChange != null && leaseChange.revision() == command.revision()) {
      leaseChange = null;
    }
    return Outcome.done(revision);
  }

  private Outcome put(PutQuery put, String token, int version, long stampUs) {
    Query query = put.query().withDeclared(areGauges(put.query().expression()));
    StandingQuery old = queries.queryOrQuestion(put.id());
    if (old != null
        && old.query().asWritten().equals(query)
        && old.metadata().equals(put.metadata())) {
      return Outcome.done(old.revision());
    }
    String problem = problemWith(put, version);
    if (problem != null) {
      return Outcome.failed(Kind.INVALID, problem);
    }
    long sinceUs = stampUs;
    if (old != null && old.query().meansTheSameAs(query)) {
      sinceUs = old.sinceUs();
    }
    // A token takes a query over only if it has room for one more.
    String owner = old != null && queries.problemWithCount(put) != null ? old.owner() : put.owner();
    queries.put(
        new StandingQuery(put.id(), query, revision, sinceUs, owner, put.metadata(), token));
    pages.onQueryChanged(
        put.id(),
        old,
        queries.byId().get(put.id()),
        version,
        stampUs,
        settings.timetable().beatUs());
    return Outcome.done(revision);
  }

  private boolean wasTooCostlyIn(int version, @Nullable Selector selector) {
    return version < Versions.OLDEST_WITH_BRACKETED_LISTS
        && selector != null
        && scanner.matchingCost(selector, rosters.latest(), Matcher::formerInstructions)
            > MAX_MATCHING_COST;
  }

  /**
   * Returns why a compiled put would be refused if it were applied now, or null if it would not.
   */
  public @Nullable String problemWith(PutQuery put) {
    return changesHiddenQuery(put) ? HIDDEN : problemWith(put, Versions.STORED);
  }

  private @Nullable String problemWith(PutQuery put, int version) {
    Expression expression = put.query().expression();
    StandingQuery old = queries.queryOrQuestion(put.id());
    if (old != null && old.costsNoLessThan(put.query().withDeclared(areGauges(expression)))) {
      return null;
    }
    if (expression.terms().stream().anyMatch(term -> wasTooCostlyIn(version, term.selector()))) {
      return FORMERLY_TOO_COSTLY;
    }
    String problem = problemWith(expression);
    return problem != null
        ? problem
        : queries.problemWith(put, version, rosters.latest(), settings.timetable());
  }

  /** No restored query, hidden or not, is answered before the restored roster takes effect. */
  private long restoredSinceUs(long stampUs) {
    return Math.max(stampUs, rosters.latestStartUs());
  }

  /** The limits are not checked again. */
  private Outcome reinstate(RestoreQueries backup, long stampUs) {
    long sinceUs = restoredSinceUs(stampUs);
    revision = Math.max(revision, backup.revision());
    for (StandingQuery saved : backup.queries()) {
      StandingQuery old = queries.byId().get(saved.id());
      if (!saved.isOfSteps()
          && (old == null || (old.isAlertRanking() && !saved.isAlertRanking()))) {
        queries.put(
            new StandingQuery(
                saved.id(),
                saved.query(),
                saved.revision(),
                sinceUs,
                saved.owner(),
                saved.metadata(),
                saved.changedBy()));
      }
    }
    return Outcome.done(revision);
  }

  /** What {@link CatalogLog#compact} keeps in place of the entries so far. */
  public byte[] toSnapshot() {
    return draftSnapshot().finish();
  }

  SnapshotDraft draftSnapshot() {
    SnapshotDraft draft = new SnapshotDraft();
    settings.writeNumbers(draft.now().octet(Versions.STORED).unsigned(revision));
    rosters.write(draft);
    placement.write(draft.now());
    draft.listLater(queries.withQuestions(), StandingQuery::write);
    draft.listLater(
        outcomes.entrySet(), (entry, o) -> entry.getValue().write(o.text(entry.getKey())));
    draft.now().optional(leaseChange, LeaseChange::write);
    fleet.write(draft);
    WireWriter out = draft.now();
    knownRelays.write(out);
    writeOrder.write(out);
    readInstants.write(out);
    pages.write(out);
    fleet.runs().writeRestored(draft);
    draft.now().list(List.<PageChange.ExplainAbsence>of(), PageChange.ExplainAbsence::write);
    settings.writeLists(draft.now());
    profiles.write(draft);
    placement.newcomers().write(draft.now());
    pending.write(draft);
    origin.write(draft.now());
    draft.now().texts(List.copyOf(fleet.unlisted()));
    return draft;
  }

  /** Only keeps the scanner for later, so any thread may call this. */
  static Catalog fromSnapshot(byte[] snapshot, RosterScanner scanner) {
    return WireReader.decode(ByteBuffer.wrap(snapshot), in -> read(in, scanner));
  }

  private static Catalog read(WireReader in, RosterScanner scanner) {
    in.requireVersion(Versions.OLDEST_UNCONVERTED, Versions.STORED);
    Catalog catalog =
        new Catalog(
            in.unsigned(),
            Settings.readNumbers(in),
            RosterHistory.read(in),
            Placement.read(in),
            scanner);
    catalog.queries.follow(catalog.rosters.latest().metrics(), /* hasNewsOfNames= */ false);
    StandingQuery.readMany(in).forEach(catalog.queries::put);
    for (int left = in.length(); left > 0; left--) {
      catalog.outcomes.put(in.text(), Outcome.read(in).withoutProblem());
    }
    catalog.leaseChange = in.optional(LeaseChange::read);
    catalog.fleet.read(in);
    catalog.knownRelays.read(in);
    catalog.writeOrder.read(in);
    catalog.readInstants.read(in);
    catalog.pages.read(in);
    if (in.hasRemaining()) {
      catalog.fleet.runs().readRestored(in);
    }
    if (in.hasRemaining()) {
      // Version 11 recorded here whose maintenance explained each alert, which profiles now tell.
      in.list(PageChange.ExplainAbsence::read);
    }
    if (in.hasRemaining()) {
      catalog.settings = catalog.settings.withLists(in);
    }
    if (in.hasRemaining()) {
      catalog.profiles.read(in);
      catalog.queries.follow(
          catalog.rosters.latest().metrics(), catalog.profiles.takeNewsOfNames());
    }
    if (in.hasRemaining()) {
      catalog.placement.newcomers().read(in);
      catalog.pending.read(in);
    }
    if (in.hasRemaining()) {
      catalog.origin.read(in);
    }
    if (in.hasRemaining()) {
      catalog.fleet.unlist(in.texts());
    }
    // The snapshot has the hidden queries already, unless an earlier release made it.
    catalog.queries.followReaders(catalog.revision, catalog.queries.latestSinceUs(), Map.of());
    return catalog;
  }
}
