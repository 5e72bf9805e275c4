package io.leeway.server.http.gateway;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Hands the coordinator's answers, notices and deletions to listeners on another thread. */
public final class AnswerFeed implements AnswerListener {
  /** About what an answer, or one of its groups, takes of the heap. */
  private static final int BYTES_PER_RESULT = 300;

  /** In results: four beats of 50,000 plain answers, or an eighth of the heap if that is more. */
  public static final int MAX_BACKLOG =
      (int) Math.max(200_000, Runtime.getRuntime().maxMemory() / 8 / BYTES_PER_RESULT);

  private final Executor loop;
  private final List<AnswerListener> followers;
  private final Runnable onGap;
  private final AtomicInteger backlog = new AtomicInteger();
  private boolean dropping;

  /**
   * Each event goes to the followers in their order.
   *
   * @param onGap runs on the loop in place of events that were dropped because the loop fell behind
   */
  public AnswerFeed(Executor loop, List<AnswerListener> followers, Runnable onGap) {
    this.loop = loop;
    this.followers = followers;
    this.onGap = onGap;
  }

  @Override
  public void onAnswers(List<Answer> answers) {
    List<Answer> batch = List.copyOf(answers);
    pass(
        batch.stream().mapToInt(AnswerFeed::weightOf).sum(), follower -> follower.onAnswers(batch));
  }

  @Override
  public Stream<String> watchedQueries() {
    return followers.stream().flatMap(AnswerListener::watchedQueries);
  }

  @Override
  public boolean isWatched(String query) {
    for (AnswerListener follower : followers) {
      if (follower.isWatched(query)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void onNotice(Notice notice) {
    pass(1, follower -> follower.onNotice(notice));
  }

  @Override
  public boolean wantsEstimates(String query) {
    return isWatched(query);
  }

  @Override
  public void onEstimates(List<Estimate> estimates) {
    List<Estimate> batch = List.copyOf(estimates);
    pass(batch.size(), follower -> follower.onEstimates(batch));
  }

  @Override
  public void onCharged(String query, String owner) {
    loop.execute(() -> followers.forEach(follower -> follower.onCharged(query, owner)));
  }

  @Override
  public void onDeleted(String query) {
    pass(1, follower -> follower.onDeleted(query));
  }

  private static int weightOf(Answer answer) {
    int weight = 1 + answer.result().ranking().size();
    for (Answer.Group group : answer.groups()) {
      weight += 1 + group.result().ranking().size();
    }
    return weight;
  }

  private void pass(int items, Consumer<AnswerListener> news) {
    boolean wasDropping = dropping;
    dropping = backlog.get() >= MAX_BACKLOG;
    // Both ends of a gap are marked, for the sake of a stream that opens in between.
    if (dropping != wasDropping) {
      loop.execute(onGap);
    }
    if (!dropping) {
      backlog.addAndGet(items);
      loop.execute(
          () -> {
            backlog.addAndGet(-items);
            followers.forEach(news);
          });
    }
  }
}
