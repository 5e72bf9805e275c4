package io.leeway.coordinator.share;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The reads that wait for the first answers to queries which this coordinator has just taken on.
 */
final class PendingReads {
  private record Read(Queue<StandingQuery> unanswered, long giveUpAtUs, Runnable done) {}

  private final LatestAnswers latestAnswers;
  private final List<Read> reads = new ArrayList<>();

  /** The first answers to all the queries taken on so far are due by then. */
  private long dueAtUs = Long.MIN_VALUE;

  /**
   * By query, the timestamp of the answer that is left from before the query was taken on again.
   */
  private final Map<String, Long> leftOverUs = new HashMap<>();

  private long closedBeatUs = Long.MIN_VALUE;

  PendingReads(LatestAnswers latestAnswers) {
    this.latestAnswers = latestAnswers;
  }

  /** Reads now wait for this beat's answers, even if an earlier one has not expired. */
  void onBeatClosed(long beatUs) {
    closedBeatUs = beatUs;
    leftOverUs.clear();
  }

  /**
   * Its peers may have answered the present beat, so reads do not settle for what it had before.
   */
  void onTakenOn(StandingQuery query, long beatUs) {
    Answer last = latestAnswers.current(query, beatUs);
    if (last != null && last.timestampUs() < beatUs) {
      leftOverUs.put(query.id(), last.timestampUs());
    }
  }

  void expectAnswersBy(long atUs) {
    dueAtUs = Math.max(dueAtUs, atUs);
  }

  /** Calls back once each query has a current answer, or none is expected any longer. */
  void await(Collection<StandingQuery> queries, TimeFix now, Runnable done) {
    if (now.monotonicUs() >= dueAtUs) {
      done.run();
    } else {
      reads.add(new Read(new ArrayDeque<>(queries), dueAtUs, done));
    }
  }

  /** Returns when to be called again, unless there are new answers before. */
  long poll(TimeFix now) {
    List<Read> waiting = List.copyOf(reads);
    reads.clear();
    long nextUs = Long.MAX_VALUE;
    for (Read read : waiting) {
      if (now.monotonicUs() >= read.giveUpAtUs() || isAnswered(read, now)) {
        read.done().run();
      } else {
        reads.add(read);
        nextUs = Math.min(nextUs, read.giveUpAtUs());
      }
    }
    return nextUs;
  }

  private boolean isAnswered(Read read, TimeFix now) {
    Queue<StandingQuery> unanswered = read.unanswered();
    while (!unanswered.isEmpty() && hasAnswer(unanswered.element(), now)) {
      unanswered.remove();
    }
    return unanswered.isEmpty();
  }

  private boolean hasAnswer(StandingQuery query, TimeFix now) {
    Answer answer = latestAnswers.current(query, now.time().latestUs());
    return answer != null
        && answer.timestampUs() >= closedBeatUs
        && answer.timestampUs() > leftOverUs.getOrDefault(query.id(), Long.MIN_VALUE);
  }
}
