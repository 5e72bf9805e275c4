package io.leeway.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Assumption;
import io.leeway.coordinator.answer.Condition;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Value;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AlertDecidersTest {
  private static final Query QUERY =
      Query.parse("sum by (app) (errors) > 5 for 1m").withSchema(Schema.SERIES);

  private static final Result ANY = Result.unavailable(Reason.TOO_MANY_GROUPS);
  private static final Condition HOLDS = new Condition(Truth.TRUE, Truth.TRUE, Truth.TRUE);

  private final AlertDeciders deciders = new AlertDeciders();
  private final AlertDecider decider = new AlertDecider();

  @Test
  void aFloodOfNewGroupsMakesNoOlderOneForgotten() {
    Evaluation decided = decide(0, List.of(holding("steady"), holding("hidden")));
    for (int beat = 1; beat <= 40; beat++) {
      List<Value> values = new ArrayList<>(List.of(holding("steady")));
      for (int key = 0; key < 500; key++) {
        values.add(holding(beat + "-" + key));
      }
      decided = decide(beat, values);
    }

    assertThat(decided.values().get(0).result().alert()).isEqualTo(AlertState.FIRING);
    assertThat(decided.gone())
        .hasSizeLessThanOrEqualTo(10_000)
        .extracting(Value::labels)
        .contains(holding("hidden").labels());
  }

  /** The list is cut short at beats 3 to 9, so the group may have been low then. */
  @Test
  void aServerThatWasDeadAllAlongDoesNotStopTheWaitOfAFor() {
    Query query = Query.parse("max(load) > 5 for 3s tolerate 1 missing");
    Result result = lacking("dead");
    AlertState state = AlertState.UNKNOWN;
    for (int beat = 0; beat <= 10; beat++) {
      Truth holds = beat < 3 || beat == 10 ? Truth.TRUE : Truth.UNKNOWN;
      Value value = new Value(Labels.NONE, result, new Condition(holds, holds, holds));
      state =
          decider
              .decide(
                  query,
                  value,
                  null,
                  new UnseenBeats(),
                  null,
                  beat * Timetable.DEFAULT.beatUs(),
                  Timetable.DEFAULT)
              .state();
    }

    assertThat(state).isEqualTo(AlertState.UNKNOWN);
  }

  private static Result lacking(String server) {
    Member member = new Member(server, new TreeMap<>());
    Zone zone = Roster.EMPTY.withZone(1, 0, "ams", List.of(member)).zones().get(0);
    Assumption assumed = new Assumption("load", any -> Range.ALL);
    MissingMembers.Part part =
        new MissingMembers.Part(zone, Positions.only(0), Reason.SOURCE_SILENT, assumed);
    return Result.unavailable(
        Reason.SOURCE_SILENT, new Coverage(2, new MissingMembers(1, List.of(part)), true, 0));
  }

  private Evaluation decide(int beat, List<Value> values) {
    Value rest = new Value(Labels.NONE, ANY, Condition.UNKNOWN);
    Evaluation evaluation = new Evaluation(values, rest, new BitSet());
    return deciders.decide(
        QUERY, evaluation, Map.of(), false, beat * Timetable.DEFAULT.beatUs(), Timetable.DEFAULT);
  }

  private static Value holding(String app) {
    return new Value(Labels.of(new TreeMap<>(Map.of("app", app))), ANY, HOLDS);
  }
}
