package io.leeway.coordinator.admission;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.Command.Refuse;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.catalog.state.WriteKey;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Specialiser;
import io.leeway.model.query.StepSource;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.datagram.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks a put before it goes to the catalog, so that a refused query's text is never logged.
 *
 * <p>The catalog itself knows nothing of costs, so a put that was once accepted is accepted at
 * every replay, whatever the version or the heap. Puts through different coordinators can race and
 * overshoot a limit. {@link QueryBudget} then suspends the excess.
 */
public final class Admission {
  /** Puts wait in memory, for as long as the catalog takes to answer. */
  private static final int MAX_WAITING_CHARACTERS = 4 << 20;

  private static final Outcome OVERLOADED =
      Outcome.failed(Kind.UNCERTAIN, "too many puts are waiting; retry shortly");
  private static final Outcome UNCONFIRMED =
      Outcome.failed(Kind.UNCERTAIN, "the catalog did not answer in time; retry");

  /** The room for the steps of windows. */
  public interface StepRoom {
    /**
     * Returns why a query's windows do not fit, or null if they do.
     *
     * @param groups predicts the groups of a hidden query that has had no step yet, by its id
     */
    @Nullable String problemWith(Query query, String owner, ToIntFunction<String> groups);
  }

  private final CatalogReplica replica;
  private final StepRoom stepRoom;
  private final QueryBudget budget;
  private final PutPacer pacer;

  /** The puts that have been admitted here, and have no outcome yet. */
  private final Ledger pending = new Ledger();

  private int waitingCharacters;

  public Admission(CatalogReplica replica, QueryBudget budget, PutPacer pacer, StepRoom stepRoom) {
    this.stepRoom = stepRoom;
    this.pacer = pacer;
    this.replica = replica;
    this.budget = budget;
  }

  public MemoryUse use() {
    return budget.use();
  }

  public List<BudgetUse> budgets() {
    return budget.budgets();
  }

  /** The catalog must have no problem with the query's expression. */
  public Quote quote(Query query, String owner) {
    long forOwner = budget.limitOf(owner) - budget.registeredBy(owner).bytes();
    long inAll = budget.capacityBytes() - budget.servedInAll().bytes();
    return new Quote(costOf(query).aloneBytes(), Math.max(0, Math.min(forOwner, inAll)));
  }

  /**
   * Why no token could register a query as things stand, or null if one could. The query's names
   * must have been resolved.
   */
  public @Nullable String problemWith(Query query) {
    if (budget.searches().isTooCostly(query, replica.catalog().rosters().latest())) {
      return "the selectors cost too much for labels with so many values; use fewer and shorter regular expressions, or give those sources a label";
    }
    if (query.expression().isGrouped() && TimeBudget.isTooCostly(query, costOf(query))) {
      return "this query would take too long at each beat; group by fewer labels, shorten it, or split it into several";
    }
    String problem = replica.catalog().problemWith(query.expression());
    return problem != null ? problem : impossibleValueIn(query);
  }

  /** Makes the checks that a put will meet, so that its caller can tell how long they take. */
  public void rehearse(PutQuery put) {
    Query query;
    try {
      query = compile(put.query(), null);
    } catch (QuerySyntaxException refusedWhenSubmitted) {
      return;
    }
    if (problemWith(query, put.owner()) == null) {
      costOf(query);
    }
  }

  /**
   * Returns the refusal of a new query for which there is no time, or null. It takes no search of
   * the roster, so that clients which retry do not use up the time that they are waiting for.
   */
  public @Nullable Outcome refusalForTime(PutQuery put) {
    return replica.catalog().queries().containsKey(put.id()) ? null : refusalByPacer(put);
  }

  private @Nullable Outcome refusalByPacer(PutQuery put) {
    boolean isCritical = replica.catalog().settings().isCritical(put.query(), put.owner());
    return pacer.refusalOf(put.owner(), isCritical);
  }

  /** As {@link CatalogReplica#submit}. */
  public void submit(WriteKey key, PutQuery put, Consumer<Outcome> done) {
    Outcome busy = refusalForTime(put);
    if (busy != null) {
      done.accept(busy);
      return;
    }
    int characters = put.query().toString().length() + put.metadata().characters();
    if (waitingCharacters + characters > MAX_WAITING_CHARACTERS) {
      done.accept(OVERLOADED);
      return;
    }
    waitingCharacters += characters;
    // A new query is paced only here. It may wait for a far catalog until the spare time is over.
    boolean isPaced = !replica.catalog().queries().containsKey(put.id());
    Runnable ended = isPaced ? pacer.onAdmitted(put.owner()) : () -> {};
    Consumer<Outcome> finish =
        outcome -> {
          ended.run();
          waitingCharacters -= characters;
          done.accept(outcome);
        };
    boolean isOfGauges = replica.catalog().areGauges(put.query().expression());
    if (!isOfGauges || trySubmit(key, put, isPaced, finish) != null) {
      // This copy of the catalog may not have heard of a metric, a source or a deletion yet.
      replica.whenCurrent(
          current -> {
            if (current) {
              submitOrRefuse(key, put, isPaced, finish);
            } else {
              finish.accept(UNCONFIRMED);
            }
          });
    }
  }

  /** Puts a question. It is a {@link Kind#CONFLICT} if all that it lacks is room. */
  public void submitQuestion(PutQuery put, Consumer<Outcome> done) {
    String problem =
        hasRoomForQuestions()
            ? trySubmit(WriteKey.unchecked(""), put, /* isPaced= */ false, done)
            : "the standing queries leave no room for questions";
    if (problem != null) {
      done.accept(Outcome.failed(isPossible(put.query()) ? Kind.CONFLICT : Kind.INVALID, problem));
    }
  }

  /** As {@link QueryBudget#hasRoomForQuestions}. */
  public boolean hasRoomForQuestions() {
    return budget.hasRoomForQuestions();
  }

  private boolean isPossible(Query asTyped) {
    try {
      return problemWith(replica.catalog().resolve(asTyped)) == null;
    } catch (QuerySyntaxException refused) {
      return false;
    }
  }

  private void submitOrRefuse(WriteKey key, PutQuery put, boolean isPaced, Consumer<Outcome> done) {
    String problem = trySubmit(key, put, isPaced, done);
    if (problem != null) {
      Outcome refusal = Outcome.failed(Kind.INVALID, problem);
      replica.submit(
          key,
          new Refuse(),
          outcome -> done.accept(outcome.kind() == Kind.INVALID ? refusal : outcome));
    }
  }

  /**
   * Returns why it cannot be submitted, or null if it has been, or has been told to wait.
   *
   * @param isPaced whether the pacer has admitted it already
   */
  private @Nullable String trySubmit(
      WriteKey key, PutQuery asTyped, boolean isPaced, Consumer<Outcome> done) {
    return tryAdmit(
        asTyped,
        (put, release) ->
            submitIfThereIsTime(
                key,
                put,
                isPaced,
                outcome -> {
                  release.run();
                  done.accept(outcome);
                }));
  }

  private void submitIfThereIsTime(
      WriteKey key, PutQuery put, boolean isPaced, Consumer<Outcome> done) {
    StandingQuery old = replica.catalog().queries().get(put.id());
    if (isPaced || (old != null && costsNoMore(put, old))) {
      replica.submit(key, put, done);
      return;
    }
    Outcome busy = refusalByPacer(put);
    if (busy == null) {
      Runnable ended = pacer.onAdmitted(put.owner());
      replica.submit(
          key,
          put,
          outcome -> {
            ended.run();
            done.accept(outcome);
          });
    } else {
      done.accept(busy);
    }
  }

  /** Returns why a put would be refused as things stand, or null if it would be admitted. */
  public @Nullable String refusalOf(PutQuery asTyped) {
    List<PutQuery> admitted = new ArrayList<>();
    String problem =
        tryAdmit(
            asTyped,
            (put, release) -> {
              release.run();
              admitted.add(put);
            });
    return problem != null ? problem : replica.catalog().problemWith(admitted.get(0));
  }

  /**
   * Returns why a put is refused, or null if it is admitted.
   *
   * @param admitted takes the compiled put, and what releases the room that is held for it
   */
  private @Nullable String tryAdmit(PutQuery asTyped, BiConsumer<PutQuery, Runnable> admitted) {
    StandingQuery old = replica.catalog().queries().get(asTyped.id());
    PutQuery put;
    try {
      put =
          new PutQuery(
              asTyped.id(), compile(asTyped.query(), old), asTyped.owner(), asTyped.metadata());
    } catch (QuerySyntaxException e) {
      return e.getMessage();
    }
    if (old != null && costsNoMore(put, old)) {
      admitted.accept(withOwnerThatHasRoom(put, old), () -> {});
      return null;
    }
    String problem = problemWith(put.query(), put.owner());
    problem = problem == null ? problemWithWindows(put) : problem;
    if (problem != null) {
      return problem;
    }
    Cost cost = costWithHidden(put.query()).with(put.metadata());
    pending.add(put.owner(), cost);
    problem = lackOfRoom(put, cost, old);
    if (problem != null) {
      pending.remove(put.owner(), cost);
      return problem;
    }
    budget.expressions().add(put.query(), put.owner());
    admitted.accept(
        put,
        () -> {
          budget.expressions().remove(put.query(), put.owner());
          pending.remove(put.owner(), cost);
        });
    return null;
  }

  /**
   * A query whose expression is unchanged keeps its terms, and an alert on the same metrics goes on
   * listing only its offenders.
   */
  private Query compile(Query asTyped, @Nullable StandingQuery old) {
    Query query = replica.catalog().resolve(asTyped);
    Expression before = old == null ? null : old.query().expression();
    if (before != null
        && before.schema().listsOffenders()
        && before.metrics().equals(query.expression().metrics())) {
      query =
          query.withSchema(Schema.SERIES.withDeclared(query.expression().schema().isDeclared()));
    }
    return query.sharing(
        before != null && before.terms().equals(query.expression().terms())
            ? before.schema().sharedLabel()
            : budget.expressions().crowds().labelFor(query, replica.catalog().rosters().latest()));
  }

  private @Nullable String problemWith(Query query, String owner) {
    String problem = problemWith(query);
    return problem != null
        ? problem
        : budget.expressions().problemWith(query, owner, replica.catalog().rosters().latest());
  }

  /** The hidden queries that a put would add must pass as if they were put themselves. */
  private @Nullable String problemWithWindows(PutQuery put) {
    Map<String, Cost> costs = new HashMap<>();
    for (StepSource source : StepSource.allOf(put.query())) {
      if (isNew(source)) {
        String problem = problemWith(source.query(), put.owner());
        if (problem != null) {
          return problem;
        }
        costs.put(source.id(), costOf(source.query()));
      }
    }
    return stepRoom.problemWith(
        put.query(),
        put.owner(),
        id -> {
          Cost cost = costs.getOrDefault(id, budget.costOf(id));
          return cost == null ? 1 : cost.groups();
        });
  }

  private Cost costWithHidden(Query query) {
    return StepSource.allOf(query).stream()
        .filter(this::isNew)
        .map(source -> costOf(source.query()))
        .reduce(costOf(query), Cost::with);
  }

  private boolean isNew(StepSource source) {
    StandingQuery hidden = replica.catalog().queries().get(source.id());
    return hidden == null || !hidden.query().meansTheSameAs(source.query());
  }

  /** A value that no server's label can have is a mistake, and would only fill the log. */
  private @Nullable String impossibleValueIn(Query query) {
    Roster roster = replica.catalog().rosters().latest();
    for (Term term : query.expression().terms()) {
      for (Matcher matcher : term.selector().matchers()) {
        if (matcher.namedValues().stream().anyMatch(value -> value.length() > Names.MAX_LENGTH)
            && !mayBeTriedOnSeries(matcher.label(), term, roster)) {
          return "a value of the label %s may have at most %d characters"
              .formatted(matcher.label(), Names.MAX_LENGTH);
        }
      }
    }
    return null;
  }

  /** A bound or a threshold can be changed however full the cluster is. */
  private static boolean costsNoMore(PutQuery put, StandingQuery old) {
    return put.metadata().storedBytes() <= old.metadata().storedBytes()
        && old.costsNoLessThan(put.query());
  }

  /** A token that changes another's query takes it over, but only if its own share allows. */
  private PutQuery withOwnerThatHasRoom(PutQuery put, StandingQuery old) {
    String owner = put.owner();
    if (owner.equals(old.owner())) {
      return put;
    }
    Cost cost = costOf(put.query()).with(put.metadata());
    pending.add(owner, cost);
    boolean hasRoom =
        budget.registeredBy(owner).fitsWith(pending.of(owner), budget.limitOf(owner))
            && problemWith(put.query(), owner) == null;
    pending.remove(owner, cost);
    return hasRoom ? put : new PutQuery(put.id(), put.query(), old.owner(), put.metadata());
  }

  /** The put must be among those pending. */
  private @Nullable String lackOfRoom(PutQuery put, Cost cost, @Nullable StandingQuery old) {
    String owner = put.owner();
    Cost oldCost = budget.costOf(put.id());
    Account owned = budget.registeredBy(owner);
    Cost freedByOwner = old != null && old.owner().equals(owner) ? oldCost : null;
    if (!fits(owned, freedByOwner, pending.of(owner), budget.limitOf(owner))) {
      String whose = owner.isEmpty() ? "administrators" : "the token " + owner;
      return noRoom(cost, whose, owned.bytes(), budget.limitOf(owner));
    }
    Account served = budget.servedInAll();
    Cost freed = budget.hasMemory(put.id()) ? oldCost : null;
    if (!fits(served, freed, pending.total(), budget.capacityBytes())) {
      return noRoom(cost, "the whole cluster", served.bytes(), budget.capacityBytes());
    }
    return null;
  }

  private static boolean fits(Account held, @Nullable Cost freed, Account coming, long limitBytes) {
    if (freed == null) {
      return held.fitsWith(coming, limitBytes);
    }
    held.remove(freed);
    boolean fits = held.fitsWith(coming, limitBytes);
    held.add(freed);
    return fits;
  }

  private Cost costOf(Query query) {
    return budget.costIn(replica.catalog().rosters().latest(), query);
  }

  private static String noRoom(Cost cost, String whose, long usedBytes, long limitBytes) {
    return String.format(
        Locale.ROOT,
        "no room: this query needs %.3f MB at each coordinator, and the queries of %s use %.1f of"
            + " %.1f MB; delete some, select fewer members or groups, or give every coordinator a"
            + " larger heap",
        cost.aloneBytes() / 1e6,
        whose,
        usedBytes / 1e6,
        limitBytes / 1e6);
  }

  private static boolean mayBeTriedOnSeries(String label, Term term, Roster roster) {
    return (roster.sources() == 0 || !roster.commonNames().allHave(label))
        && !roster.commonNames().allGiveGaugeTo(term)
        && Specialiser.of(term, List.of(label)) != null;
  }
}
