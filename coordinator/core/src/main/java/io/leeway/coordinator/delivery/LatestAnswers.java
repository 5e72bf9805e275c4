package io.leeway.coordinator.delivery;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.StepSource;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each query's latest answer. Everything that clients are told passes here, and so stays in order.
 */
public final class LatestAnswers {
  private static final int DELETIONS_REMEMBERED = 10_000;

  private final AnswerListener answerListener;
  private final Map<String, Answer> latest = new HashMap<>();
  private final Clock clock;
  private final IntSupplier steps;
  private int stepsSeen;

  /** By query, on the monotonic clock, so that setting the wall clock back revives no answer. */
  private final Map<String, Long> expiresAtUs = new HashMap<>();

  private List<Answer> batch = new ArrayList<>();
  private List<Answer> batchAsShown = new ArrayList<>();
  private UnaryOperator<Answer> caveats = UnaryOperator.identity();

  /** By query, the latest answer as clients were given it, if that has caveats. */
  private final Map<String, Answer> shown = new HashMap<>();

  private Consumer<List<Answer>> observer = answers -> {};

  /** The last timestamp of each query that was lately deleted, since its id may be put again. */
  private final Map<String, Long> deletedAtUs = new LinkedHashMap<>();

  /** The latest timestamp of any that was deleted before those. */
  private long floorUs = Long.MIN_VALUE;

  private long latestTimestampUs = Long.MIN_VALUE;

  /**
   * Creates one that keeps no answer current through a step of the clock, which it counts by {@code
   * steps}. The listener is the clients'.
   */
  public LatestAnswers(AnswerListener answerListener, Clock clock, IntSupplier steps) {
    this.steps = steps;
    this.clock = clock;
    this.answerListener = answerListener;
  }

  /** Sets what is added to each answer for clients. Observers and decisions go without it. */
  public void setCaveats(UnaryOperator<Answer> addition) {
    caveats = addition;
  }

  /** Returns one of its latest answers as clients are given it. */
  public Answer asShown(Answer answer) {
    return answer.reason() == Reason.NO_CURRENT_ANSWER
        ? answer
        : shown.getOrDefault(answer.query(), answer);
  }

  /**
   * The answer to give a client now, but for its caveats. It is unavailable if there is none, or it
   * has expired, or it was for another expression. A query's first unavailable answer is recorded,
   * so that no later answer has an earlier timestamp.
   */
  public Answer serve(StandingQuery query, TimeInterval now) {
    long nowUs = now.latestUs();
    Answer answer = latest.get(query.id());
    if (answer != null && isCurrent(answer, query, nowUs)) {
      return answer;
    }
    // A query that a wrong clock has dated ahead must not hold back the answers until then.
    long sinceUs = Math.min(query.sinceUs(), now.earliestUs());
    long timestampUs =
        answer == null ? Math.max(floorOf(query.id()), sinceUs) : answer.timestampUs();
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

  /** Whether the query's latest answer, however old, may not be acted on. */
  public boolean fellShort(String query) {
    Answer last = latest.get(query);
    return last != null && !last.mayBeActedOn();
  }

  /**
   * The query now asks something else. A put that was committed late, or stamped by a slow clock,
   * is dated before the last answer to the former question, which must not pass for current.
   */
  public void withdraw(StandingQuery query) {
    Answer last = latest.get(query.id());
    if (last != null && last.timestampUs() >= query.sinceUs()) {
      latest.put(
          query.id(),
          Answer.unavailable(
              query, last.timestampUs(), last.timestampUs(), Reason.NO_CURRENT_ANSWER));
    }
  }

  public void delete(String query) {
    Answer last = latest.remove(query);
    expiresAtUs.remove(query);
    shown.remove(query);
    if (last != null) {
      deletedAtUs.merge(query, last.timestampUs(), Math::max);
    }
    if (deletedAtUs.size() > DELETIONS_REMEMBERED) {
      Iterator<Long> oldest = deletedAtUs.values().iterator();
      floorUs = Math.max(floorUs, oldest.next());
      oldest.remove();
    }
    answerListener.onDeleted(query);
  }

  /** Adds to those who are shown each batch of answers as it is given. */
  public void addObserver(Consumer<List<Answer>> another) {
    observer = observer.andThen(another);
  }

  public void onPut(StandingQuery query) {
    answerListener.onCharged(query.id(), query.owner());
  }

  /** Whether the latest answer is for the query's present expression, and is available. */
  public boolean hasInterval(StandingQuery query) {
    return withInterval(query) != null;
  }

  private @Nullable Answer withInterval(StandingQuery query) {
    Answer last = latest.get(query.id());
    return last != null
            && last.timestampUs() >= query.sinceUs()
            && last.status() != Status.UNAVAILABLE
        ? last
        : null;
  }

  /** Whether there is such an answer, and it had no member missing. */
  public boolean hadAllMembers(StandingQuery query) {
    return missedFewer(query, 1);
  }

  /** Returns whether there is such an answer, and it had fewer than so many members missing. */
  public boolean missedFewer(StandingQuery query, int missing) {
    Answer last = withInterval(query);
    return last != null && last.missing() < missing;
  }

  /** Returns whether there is such an answer, and it could be acted on. */
  public boolean wasUsable(StandingQuery query) {
    Answer last = withInterval(query);
    return last != null && last.result().actOn() != null;
  }

  /** Returns whether the query's last answer was given without the catalog's confirmation. */
  public boolean wasUnconfirmed(StandingQuery query) {
    Answer last = latest.get(query.id());
    return last != null && last.reason() == Reason.CATALOG_UNCONFIRMED;
  }

  /** Returns whether the query has been answered for an instant, or for a later one. */
  public boolean hasAnswered(StandingQuery query, long instantUs) {
    Answer last = withInterval(query);
    return last != null && last.timestampUs() >= instantUs;
  }

  /** Returns the latest timestamp of any answer that has been given. */
  public long latestTimestampUs() {
    return latestTimestampUs;
  }

  public Stream<String> watchedQueries() {
    return answerListener.watchedQueries();
  }

  @SuppressWarnings("ReferenceEquality") // An answer with no caveats is not copied.
  public void offer(Answer answer) {
    expireAllIfStepped();
    if (follows(answer, latest.get(answer.query()))) {
      latest.put(answer.query(), answer);
      Answer whole = caveats.apply(answer);
      shown.compute(answer.query(), (query, last) -> whole == answer ? null : whole);
      batch.add(answer);
      batchAsShown.add(whole);
      latestTimestampUs = Math.max(latestTimestampUs, answer.timestampUs());
    }
  }

  /**
   * Tells of the answers that have been offered since the last call, but for those that expired
   * while they were being made.
   */
  public void flush(TimeFix now) {
    expireAllIfStepped();
    long madeAtUs = clock.monotonicUs();
    batch.forEach(one -> expiresAtUs.put(one.query(), now.monotonicBefore(one.expiresUs())));
    batch.removeIf(one -> now.monotonicBefore(one.expiresUs()) <= madeAtUs);
    batchAsShown.removeIf(one -> now.monotonicBefore(one.expiresUs()) <= madeAtUs);
    if (!batch.isEmpty()) {
      observer.accept(batch);
      answerListener.onAnswers(batchAsShown);
      batch = new ArrayList<>();
      batchAsShown = new ArrayList<>();
    }
  }

  private long floorOf(String query) {
    return Math.max(floorUs, deletedAtUs.getOrDefault(query, floorUs));
  }

  private boolean follows(Answer answer, @Nullable Answer last) {
    return last == null
        ? answer.timestampUs() >= floorOf(answer.query())
        : supersedes(answer, last);
  }

  /** The host may have slept for any time, and neither clock need show how long. */
  private void expireAllIfStepped() {
    if (stepsSeen != steps.getAsInt()) {
      stepsSeen = steps.getAsInt();
      expiresAtUs.replaceAll((query, atUs) -> Long.MIN_VALUE);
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
   * fewer unknowns, or by the first that says who is missing. A step is also replaced by a probed
   * one.
   */
  private static boolean supersedes(Answer answer, Answer last) {
    if (answer.timestampUs() != last.timestampUs()) {
      return answer.timestampUs() > last.timestampUs();
    } else if (answer.status() != last.status()) {
      return answer.status().compareTo(last.status()) < 0;
    }
    // An alert may skip a beat that lacks evidence, so clients are told who was missing then.
    boolean namesTheMissing = last.members() == 0 && answer.missing() > 0;
    return answer.revision() > last.revision()
        || answer.doubts() < last.doubts()
        || namesTheMissing
        || (StepSource.isId(answer.query())
            && answer.doubts() == last.doubts()
            && !answer.equals(last));
  }
}
