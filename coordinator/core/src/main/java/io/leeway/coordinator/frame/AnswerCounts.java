package io.leeway.coordinator.frame;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.stream.Stream;

/**
 * How many of some queries have a current answer of each kind. As a frame, they are the queries of
 * which the sender is the home.
 *
 * @param usable those that may be acted on, bounded or not. An alert may be once it is decided.
 *     Nobody acts on a ranking of an alert's servers, so one counts whatever its answer
 */
public record AnswerCounts(int bounded, int widened, int usable) implements Frame {

  public static final AnswerCounts NONE = new AnswerCounts(0, 0, 0);

  public static AnswerCounts of(Stream<Answer> answers) {
    return answers.map(AnswerCounts::ofOne).reduce(NONE, AnswerCounts::plus);
  }

  public AnswerCounts plus(AnswerCounts other) {
    return new AnswerCounts(
        bounded + other.bounded, widened + other.widened, usable + other.usable);
  }

  /**
   * While a query changes its home, or after it is deleted, the sum of the homes' counts can be too
   * high.
   */
  public AnswerCounts atMost(int queries) {
    int fewerBounded = Math.min(bounded, queries);
    return new AnswerCounts(
        fewerBounded, Math.min(widened, queries - fewerBounded), Math.min(usable, queries));
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(bounded).unsigned(widened).unsigned(usable);
  }

  static AnswerCounts read(WireReader in) {
    return new AnswerCounts(in.index(), in.index(), in.index());
  }

  private static AnswerCounts ofOne(Answer answer) {
    AlertState alert = answer.result().alert();
    boolean isUsable =
        answer.mayBeActedOn()
            || alert == AlertState.CLEAR
            || alert == AlertState.FIRING
            || answer.query().startsWith(StandingQuery.RANKING_PREFIX);
    return new AnswerCounts(
        answer.status() == Status.BOUNDED ? 1 : 0,
        answer.status() == Status.WIDENED ? 1 : 0,
        isUsable ? 1 : 0);
  }
}
