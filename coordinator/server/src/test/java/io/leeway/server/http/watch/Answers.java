package io.leeway.server.http.watch;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.number.Range;
import java.util.List;

public final class Answers {
  static final long SHELF_LIFE_US = 3_000_000;

  private Answers() {}

  static Answer bounded(String query, long timestampUs) {
    return new Answer(
        query,
        7,
        timestampUs,
        timestampUs + SHELF_LIFE_US,
        new Result(
            Status.BOUNDED,
            new Range(1, 2.5),
            2,
            new Coverage(3, MissingMembers.NONE, true, 0),
            null,
            null,
            true,
            Basis.ALL,
            null,
            null,
            List.of(),
            null),
        List.of());
  }
}
