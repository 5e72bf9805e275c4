package io.leeway.coordinator.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.formula.Labels;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each query's latest answer. Everything that clients are told passes here, and so stays in order.
 */
public final class LatestAnswers {
  /** An answer that has yet to be given, and when it was offered, on the monotonic clock. */
  private record Offered(Answer answer, long atUs, boolean endsAFiring) {
    Offered withoutUnconfirmedMembers(@Nullable StandingQuery query) {
      Reason reason = answer.reason();
      if (query == null || reason != Reason.CATALOG_UNCONFIRMED) {
        return this;
      }
      Answer none = Answer.unavailable(query, answer.timestampUs(), answer.expiresUs(), reason);
      return new Offered(none, atUs, endsAFiring);
    }
  }

  /** How long an answer had waited when it was given. */
  private record Delay(long lengthUs, long givenAtUs) {
    /** The longer stands for a while, since a firing is as late as the first answer that has it. */
    Delay then(long waitedUs, long nowUs) {
      return waitedUs < lengthUs && nowUs - givenAtUs < CatalogTimes.HELD_FIRING_SHOWN_US
          ? this
          : new Delay(Math.min(waitedUs, CatalogTimes.LONGEST_HOLD_US), nowUs);
    }
  }

  private final AnswerListener answerListener;
  private final List<AnswerRecorder> recorders;
  private final Map<String, Answer> latest = new HashMap<>();
  private final Clock clock;
  private final IntSupplier steps;
  private int stepsSeen;

  /** By query, on the monotonic clock, so that setting the wall clock back revives no answer. */
  private final Map<String, Long> expiresAtUs = new HashMap<>();

  /** By query, a firing answer that the recorders may hold back, and those that came after it. */
  private final Map<String, Deque<Offered>> waiting = new LinkedHashMap<>();

  /** The delay of the latest answers, for each query that has had to wait and may be firing. */
  private final Map<String, Delay> delays = new HashMap<>();

  private List<Answer> unrecorded = new ArrayList<>();
  private List<Answer> batch = new ArrayList<>();

  /** The latest timestamp given to any deleted query, since its id may be put again. */
  private long floorUs = Long.MIN_VALUE;

  private long latestTimestampUs = Long.MIN_VALUE;

  /**
   * Creates one that keeps no answer current through a step of the clock, which it counts by {@code
   * steps}. The listener is the clients'.
   */
  public LatestAnswers(
      AnswerListener answerListener, Clock clock, IntSupplier steps, AnswerRecorder... recorders) {
    this.steps = steps;
    this.recorders = List.of(recorders);
    this.clock = clock;
    this.answerListener = answerListener;
  }

  /**
   * The answer to give a client now. It is unavailable if there is none, or it has expired, or it
   * was for another expression. A query's first unavailable answer is recorded, so that no later
   * answer has an earlier timestamp.
   */
  public Answer serve(StandingQuery query, TimeInterval now) {
    long nowUs = now.latestUs();
    Answer answer = latest.get(query.id());
    if (answer != null && isCurrent(answer, query, nowUs)) {
      return answer;
    }
    // A query that a wrong clock has dated ahead must not hold back the answers until then.
    long sinceUs = Math.min(query.sinceUs(), now.earliestUs());
    long timestampUs = answer == null ? Math.max(floorUs, sinceUs) : answer.timestampUs();
    Answer none = Answer.unavailable(query, timestampUs, nowUs, Reason.NO_CURRENT_ANSWER);
    latest.putIfAbsent(query.id(), none);
    answerListener.onLapsed(query.id());
    return none;
  }

  /** Null if there is none, or it has expired, or it was for another expression. */
  public @Nullable Answer current(StandingQuery query, long nowUs) {
    Answer answer = latest.get(query.id());
    return answer != null && isCurrent(answer, query, nowUs) ? answer : null;
  }

  /** Whether the query's latest answer, however old, is widened or unavailable. */
  public boolean fellShort(String query) {
    Answer last = lastOffered(query);
    return last != null && last.status() != Status.BOUNDED;
  }

  /**
   * The query now asks something else. A put that was committed late, or stamped by a slow clock,
   * is dated before the last answer to the former question, which must not pass for current.
   */
  public void withdraw(StandingQuery query) {
    waiting.remove(query.id());
    delays.remove(query.id());
    Answer last = latest.get(query.id());
    if (last != null && last.timestampUs() >= query.sinceUs()) {
      latest.put(
          query.id(),
          Answer.unavailable(
              query, last.timestampUs(), last.timestampUs(), Reason.NO_CURRENT_ANSWER));
    }
  }

  /**
   * The roster has changed. An unconfirmed answer that is still waiting may now go by one that is
   * known to be out of date, so it becomes unavailable, as it would be if it were made now.
   */
  public void onRosterChanged(Map<String, StandingQuery> queries) {
    waiting.replaceAll(
        (id, answers) ->
            answers.stream()
                .map(offered -> offered.withoutUnconfirmedMembers(queries.get(id)))
                .collect(toCollection(ArrayDeque::new)));
  }

  public void delete(String query) {
    Answer last = latest.remove(query);
    expiresAtUs.remove(query);
    waiting.remove(query);
    delays.remove(query);
    floorUs = last == null ? floorUs : Math.max(floorUs, last.timestampUs());
    answerListener.onDeleted(query);
    recorders.forEach(recorder -> recorder.onDeleted(query));
  }

  /** Whether the latest answer is for the query's present expression, and is available. */
  public boolean hasInterval(StandingQuery query) {
    Answer last = lastOffered(query.id());
    return last != null
        && last.timestampUs() >= query.sinceUs()
        && last.status() != Status.UNAVAILABLE;
  }

  /** Whether there is such an answer, and it had no member missing. */
  public boolean hadAllMembers(StandingQuery query) {
    return hasInterval(query) && requireNonNull(lastOffered(query.id())).missing() == 0;
  }

  /** Returns the latest timestamp of any answer that has been given. */
  public long latestTimestampUs() {
    return latestTimestampUs;
  }

  public Stream<String> watchedQueries() {
    return answerListener.watchedQueries();
  }

  public void offer(Answer answer) {
    expireAllIfStepped();
    String query = answer.query();
    Answer last = lastOffered(query);
    if (follows(answer, last)) {
      unrecorded.add(answer);
      if (isFiring(answer.result()) || waiting.containsKey(query) || delays.containsKey(query)) {
        waiting
            .computeIfAbsent(query, unused -> new ArrayDeque<>())
            .add(new Offered(answer, clock.monotonicUs(), endsAFiring(answer, last)));
      } else {
        give(answer);
      }
    }
  }

  /**
   * Tells of the answers that need not wait, and returns when to be called again.
   *
   * @param deliveryUs how long before an answer expires the next must be on its way to clients
   */
  public long flush(TimeFix now, long deliveryUs) {
    expireAllIfStepped();
    if (!unrecorded.isEmpty()) {
      List<Answer> answers = unrecorded;
      unrecorded = new ArrayList<>();
      recorders.forEach(recorder -> recorder.onAnswers(answers));
    }
    long nextUs = Long.MAX_VALUE;
    for (Deque<Offered> answers : waiting.values()) {
      nextUs = Math.min(nextUs, release(answers, now, deliveryUs));
    }
    waiting.values().removeIf(Deque::isEmpty);
    if (!batch.isEmpty()) {
      batch.forEach(one -> expiresAtUs.put(one.query(), now.monotonicBefore(one.expiresUs())));
      answerListener.onAnswers(batch);
      batch = new ArrayList<>();
    }
    return nextUs;
  }

  /** Gives those of a query's waiting answers that may be told, and returns when the rest must. */
  private long release(Deque<Offered> answers, TimeFix now, long deliveryUs) {
    while (!answers.isEmpty()) {
      Offered next = answers.element();
      String query = next.answer().query();
      long dueAtUs = dueAtUs(next, now, deliveryUs);
      if (now.monotonicUs() < dueAtUs) {
        delays.putIfAbsent(query, new Delay(0, now.monotonicUs()));
        return dueAtUs;
      }
      answers.remove();
      if (follows(next.answer(), latest.get(query))) {
        give(next.answer());
        expiresAtUs.put(query, now.monotonicBefore(next.answer().expiresUs()));
        delays.computeIfPresent(
            query,
            (same, before) -> before.then(now.monotonicUs() - next.atUs(), now.monotonicUs()));
      }
      if (answers.isEmpty() && !isFiring(next.answer().result())) {
        delays.remove(query);
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * A firing waits for the recorders, and the end of one is as late as that firing was, so that
   * clients and pages have as long to see it. Neither wait may let the latest answer lapse.
   */
  private long dueAtUs(Offered next, TimeFix now, long deliveryUs) {
    Answer answer = next.answer();
    long dueAtUs = Long.MIN_VALUE;
    if (recorders.stream().anyMatch(recorder -> recorder.holdsBack(answer))) {
      long replacedAtUs = now.monotonicBefore(answer.expiresUs()) - deliveryUs;
      dueAtUs =
          Math.min(
              next.atUs() + CatalogTimes.LONGEST_HOLD_US,
              replacedAtUs - CatalogTimes.HELD_FIRING_SHOWN_US);
    }
    if (next.endsAFiring() && delays.containsKey(answer.query())) {
      dueAtUs = Math.max(dueAtUs, next.atUs() + delays.get(answer.query()).lengthUs());
    }
    long lapsesAtUs = expiresAtUs.getOrDefault(answer.query(), Long.MIN_VALUE);
    return Math.min(
        dueAtUs,
        next.atUs() < lapsesAtUs
            ? lapsesAtUs - deliveryUs
            : next.atUs() + CatalogTimes.FIRST_ANSWER_HOLD_US);
  }

  private static boolean endsAFiring(Answer answer, @Nullable Answer last) {
    return last != null
        && isFiring(last.result())
        && !(isFiring(answer.result()) && firingGroups(answer).containsAll(firingGroups(last)));
  }

  private static Set<Labels> firingGroups(Answer answer) {
    return Stream.concat(answer.groups().stream(), answer.unlisted().gone().stream())
        .filter(group -> isFiring(group.result()))
        .map(group -> Labels.of(group.labels()))
        .collect(toCollection(TreeSet::new));
  }

  private static boolean isFiring(Result result) {
    return result.alert() == AlertState.FIRING;
  }

  private void give(Answer answer) {
    latest.put(answer.query(), answer);
    batch.add(answer);
    recorders.forEach(recorder -> recorder.onGiven(answer));
    latestTimestampUs = Math.max(latestTimestampUs, answer.timestampUs());
  }

  private @Nullable Answer lastOffered(String query) {
    Deque<Offered> answers = waiting.get(query);
    return answers == null ? latest.get(query) : answers.getLast().answer();
  }

  private boolean follows(Answer answer, @Nullable Answer last) {
    return last == null ? answer.timestampUs() >= floorUs : supersedes(answer, last);
  }

  /** The host may have slept for any time, and neither clock need show how long. */
  private void expireAllIfStepped() {
    if (stepsSeen != steps.getAsInt()) {
      stepsSeen = steps.getAsInt();
      expiresAtUs.replaceAll((query, atUs) -> Long.MIN_VALUE);
      waiting.clear();
    }
  }

  private boolean isCurrent(Answer answer, StandingQuery query, long nowUs) {
    expireAllIfStepped();
    return nowUs < answer.expiresUs()
        && clock.monotonicUs() < expiresAtUs.getOrDefault(answer.query(), Long.MAX_VALUE)
        && answer.timestampUs() >= query.sinceUs()
        && answer.reason() != Reason.NO_CURRENT_ANSWER;
  }

  /**
   * For one instant, an answer is replaced only by one with a better status, a newer revision or
   * fewer unknowns, or by the first that says who is missing.
   */
  private static boolean supersedes(Answer answer, Answer last) {
    if (answer.timestampUs() != last.timestampUs()) {
      return answer.timestampUs() > last.timestampUs();
    } else if (answer.status() != last.status()) {
      return answer.status().compareTo(last.status()) < 0;
    }
    // An alert may skip a beat that lacks its witnesses, so clients are told who was missing then.
    boolean namesTheMissing = last.members() == 0 && answer.missing() > 0;
    return answer.revision() > last.revision()
        || answer.doubts() < last.doubts()
        || namesTheMissing;
  }
}
