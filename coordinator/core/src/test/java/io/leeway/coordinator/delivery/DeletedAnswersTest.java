package io.leeway.coordinator.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeInterval;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletedAnswersTest implements AnswerListener {
  private static final TimeInterval NOW = new TimeInterval(900, 900);

  private final LatestAnswers answers = new LatestAnswers(this, Clock.SYSTEM, () -> 0);

  @Test
  void aDeletionHoldsBackOnlyItsOwnId() {
    answers.serve(putAt("deleted", 500), NOW);

    answers.delete("deleted");

    assertThat(answers.serve(putAt("other", 100), NOW).timestampUs()).isEqualTo(100);
    assertThat(answers.serve(putAt("deleted", 100), NOW).timestampUs()).isEqualTo(500);
  }

  @Override
  public void onAnswers(List<Answer> given) {}

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onDeleted(String query) {}

  private static StandingQuery putAt(String id, long sinceUs) {
    return new StandingQuery(id, Query.parse("sum(load) within 1"), 1, sinceUs, "");
  }
}
