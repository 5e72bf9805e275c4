package io.leeway.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Episode;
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
  private static final Query TOLERANT = Query.parse("max(load) > 5 for 1s tolerate 1 missing");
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

  /** Beat 2 fails over those that report, and then holds once a late report is in. */
  @Test
  void anAlertThatFiredOverAllIsNotPendingOverThoseThatReport() {
    Coverage lacking = new Coverage(2, new MissingMembers(1, List.of()), true, 0);
    Value silent =
        new Value(
            Labels.NONE,
            Result.unavailable(Reason.SOURCE_SILENT, lacking),
            new Condition(Truth.UNKNOWN, Truth.FALSE, Truth.FALSE));
    Value fails = new Value(Labels.NONE, ANY, Condition.FALSE);
    stateAt(0, fails);
    stateAt(1, holding("x"));
    stateAt(2, silent);
    stateAt(2, silent);
    stateAt(2, holding("x"));
    assertThat(stateAt(3, holding("x"))).isEqualTo(AlertState.FIRING);

    assertThat(stateAt(4, silent)).isEqualTo(AlertState.UNKNOWN);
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
              .decide(query, value, beat * Timetable.DEFAULT.beatUs(), Timetable.DEFAULT)
              .state();
    }

    assertThat(state).isEqualTo(AlertState.UNKNOWN);
  }

  @Test
  void aMemberThatIsNotExcusedIsAwaitedUntilTheEpisodeEnds() {
    Condition fails = new Condition(Truth.UNKNOWN, Truth.FALSE, Truth.FALSE);
    Value value = new Value(holding("x").labels(), lacking("b"), fails);
    Episode episode = Episode.after(null, value.labels().toMap(), 0, Map.of());
    decide(0, List.of(value));

    deciders.follow(Map.of(value.labels(), episode), null);
    assertThat(decide(1, List.of(value)).result().alert()).isEqualTo(AlertState.UNKNOWN);

    deciders.follow(Map.of(), null);
    assertThat(decide(2, List.of(value)).result().alert()).isEqualTo(AlertState.CLEAR);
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

  private AlertState stateAt(int beat, Value value) {
    long instantUs = beat * Timetable.DEFAULT.beatUs();
    return decider.decide(TOLERANT, value, instantUs, Timetable.DEFAULT).state();
  }

  private Evaluation decide(int beat, List<Value> values) {
    Value rest = new Value(Labels.NONE, ANY, Condition.UNKNOWN);
    Evaluation evaluation = new Evaluation(values, rest, new BitSet());
    return deciders.decide(QUERY, evaluation, beat * Timetable.DEFAULT.beatUs(), Timetable.DEFAULT);
  }

  private static Value holding(String app) {
    return new Value(Labels.of(new TreeMap<>(Map.of("app", app))), ANY, HOLDS);
  }
}
