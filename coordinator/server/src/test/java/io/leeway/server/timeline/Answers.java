package io.leeway.server.timeline;

import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Makes answers as a coordinator would give them. */
final class Answers {
  static final long SECOND = 1_000_000;
  static final long MINUTE = 60 * SECOND;
  static final long HOUR = 60 * MINUTE;
  static final long DAY = 24 * HOUR;
  static final long BEAT = 1_800_000;

  /** A midnight in 2027. */
  static final long START = 20_830 * DAY;

  private Answers() {}

  static Result bounded(double value) {
    return bounded(value, 1);
  }

  static Result bounded(double value, double margin) {
    return result(Status.BOUNDED, new Range(value - margin, value + margin));
  }

  static Result widened(double value) {
    return result(Status.WIDENED, new Range(value - 500, value + 500));
  }

  /** Returns a widened result that may be acted on. */
  static Result tolerated(double value) {
    return tolerated(value, MissingMembers.NONE);
  }

  /** Returns the same, without one of its members. */
  static Result lackingOne(double value) {
    return tolerated(value, new MissingMembers(1, List.of()));
  }

  private static Result tolerated(double value, MissingMembers missing) {
    return new Result(
        Status.WIDENED,
        Range.ALL,
        2,
        new Coverage(9, missing, true, 0),
        Reason.SOURCE_SILENT,
        new Range(value - 1, value + 1),
        true,
        Basis.REPORTED,
        null,
        null,
        List.of(),
        null);
  }

  static Result firing(Result result, boolean fires) {
    return result.withAlert(
        new AlertDecision(fires ? AlertState.FIRING : AlertState.CLEAR, Basis.ALL));
  }

  static Answer.Group site(String name, Result result) {
    return new Answer.Group(new TreeMap<>(Map.of("site", name)), result);
  }

  static Answer answer(String query, long atUs, Result result, Answer.Group... groups) {
    return new Answer(query, 7, atUs, atUs + 3 * SECOND, result, List.of(groups));
  }

  private static Result result(Status status, Range range) {
    boolean isBounded = status == Status.BOUNDED;
    return new Result(
        status,
        range,
        2,
        new Coverage(9, MissingMembers.NONE, true, 0),
        isBounded ? null : Reason.TOO_WIDE,
        null,
        isBounded,
        isBounded ? Basis.ALL : null,
        null,
        null,
        List.of(),
        null);
  }
}
