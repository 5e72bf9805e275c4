package io.leeway.server.http.question;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.model.roster.Roster;
import io.leeway.server.series.Steps;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** What each question has been answered since it was first asked. Any thread may call. */
public final class QuestionHistory implements AnswerListener {
  private record Kept(Midpoints answer, long bytes) {}

  private static final class Track {
    final Deque<Kept> answers = new ArrayDeque<>();
    long bytes;
  }

  private final Map<String, Track> byQuestion = new HashMap<>();
  private long freeBytes;
  private ServerLabels servers = new ServerLabels(Roster.EMPTY);

  /** Once the memory is used up, the question that has most of it loses its oldest answers. */
  public QuestionHistory(long maxBytes) {
    this.freeBytes = maxBytes;
  }

  /** Gives the roster of the answers that follow. */
  synchronized void onRoster(Roster roster) {
    servers = new ServerLabels(roster);
  }

  @Override
  public synchronized void onAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      Track track = byQuestion.computeIfAbsent(answer.query(), first -> new Track());
      Midpoints next = new Midpoints(answer);
      Kept last = track.answers.peekLast();
      long bytes = next.keepAfter(last == null ? null : last.answer(), servers);
      track.answers.add(new Kept(next, bytes));
      charge(track, bytes);
    }
    while (freeBytes < 0) {
      Track largest =
          Collections.max(byQuestion.values(), Comparator.comparingLong(track -> track.bytes));
      charge(largest, -largest.answers.remove().bytes());
    }
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public synchronized void onDeleted(String question) {
    Track track = byQuestion.remove(question);
    freeBytes += track == null ? 0 : track.bytes;
  }

  /** Returns the answer that was current at each step which had one, up to a question's latest. */
  public SortedMap<Long, Midpoints> at(Steps steps, Answer latest) {
    NavigableMap<Long, Midpoints> byTimestamp = new TreeMap<>();
    answersTo(latest.query())
        .forEach(kept -> byTimestamp.put(kept.answer().timestampUs(), kept.answer()));
    byTimestamp.put(latest.timestampUs(), new Midpoints(latest));
    SortedMap<Long, Midpoints> byStep = new TreeMap<>();
    for (long atUs = steps.startUs(); atUs <= steps.endUs(); atUs += steps.stepUs()) {
      Map.Entry<Long, Midpoints> last = byTimestamp.floorEntry(atUs);
      if (last != null && atUs < last.getValue().expiresUs()) {
        byStep.put(atUs, last.getValue());
      }
    }
    return byStep;
  }

  private void charge(Track track, long bytes) {
    track.bytes += bytes;
    freeBytes -= bytes;
  }

  private synchronized List<Kept> answersTo(String question) {
    Track track = byQuestion.get(question);
    return track == null ? List.of() : List.copyOf(track.answers);
  }
}
