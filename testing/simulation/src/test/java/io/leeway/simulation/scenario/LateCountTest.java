package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A server may evaluate a query's count of partial windows later than its value (bug 1757). */
class LateCountTest {
  private static final String SUM = "sum(max_over_time(depth[10s]))";
  private static final String CLAUSES = " within 0.1 tolerate 1 missing allow partial windows";

  @Test
  void theReportedValueIncludesNoServerThatIsNamedAsMissing() {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.show(fleet.addServer("quick", "a"), "depth", "queue", Map.of("x", 1.0));
    SourceHost slow = fleet.addServer("slow", "a");
    fleet.show(slow, "depth", "queue", Map.of("x", 2.0));
    fleet.put("older", SUM + " / sum(max_over_time(depth[12s]))" + CLAUSES);
    fleet.runBeats(12);

    // The slow server goes on reporting the sum, but is not told of the new count.
    fleet.world.network().impair((from, to) -> to == slow, Conditions.CUT);
    assertThat(fleet.submit(new Command.PutQuery("newer", Query.parse(SUM + CLAUSES)))).isTrue();
    List<Answer> withoutIt =
        fleet.answers("newer", 4).stream()
            .filter(answer -> answer.missingSources().equals(List.of("slow")))
            .toList();

    assertThat(withoutIt)
        .isNotEmpty()
        .allMatch(
            answer -> answer.reported() == null || answer.reported().contains(Range.exactly(1)));
  }
}
