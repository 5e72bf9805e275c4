package io.leeway.server.http.gateway;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.server.series.History;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Hands answers to the history's thread. The further that falls behind, the fewer groups an answer
 * may bring, so the widest queries lose their groups' history and the others lose nothing.
 */
public final class HistoryFeed implements AnswerListener {
  /** About what the history can write in a beat, at its slowest. */
  private static final int MAX_WEIGHT = 200_000;

  /** One answer may take at most one such part of the room that is left. */
  private static final int PARTS_OF_ROOM = 20;

  private final Executor historian;
  private final History history;
  private final AnswerFeed feed;

  public HistoryFeed(Executor historian, History history) {
    this.historian = historian;
    this.history = history;
    this.feed = new AnswerFeed(historian, List.of(history), () -> {});
  }

  @Override
  public void onAnswers(List<Answer> answers) {
    int backlog = feed.backlog();
    if (backlog >= AnswerFeed.MAX_BACKLOG) {
      return;
    }
    List<Answer> kept = new ArrayList<>(answers.size());
    List<Answer> abridged = new ArrayList<>();
    for (Answer answer : answers) {
      boolean fits =
          backlog < MAX_WEIGHT / 2
              || answer.groups().isEmpty()
              || AnswerFeed.weightOf(answer) <= (MAX_WEIGHT - backlog) / PARTS_OF_ROOM;
      Answer passed = fits ? answer : answer.withoutGroups();
      kept.add(passed);
      backlog += AnswerFeed.weightOf(passed);
      if (!fits) {
        abridged.add(passed);
      }
    }
    if (!abridged.isEmpty()) {
      historian.execute(() -> abridged.forEach(history::noteIncomplete));
    }
    feed.onAnswers(kept);
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onCharged(String query, String owner) {
    historian.execute(() -> history.onCharged(query, owner));
  }

  @Override
  public void onDeleted(String query) {
    historian.execute(() -> history.onDeleted(query));
  }
}
