package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.function.Function.identity;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A dashboard's "All" lists every value of a label, in one regular expression. */
class LongListsTest {
  private final ExporterFleet fleet = new ExporterFleet(3);

  @ParameterizedTest
  @CsvSource({"=~, 33, 132", "=~, 1000, 4000", "!~, 1000, 800"})
  void agentsSelectByAListOfAnyUsualLength(String operator, int listed, double sum) {
    List<String> names =
        IntStream.range(0, 1_200).mapToObj("origin-%04d.ams.example.net"::formatted).toList();
    for (String zone : List.of("a", "b")) {
      fleet.show(
          fleet.addServer(zone + 1, zone),
          "sessions",
          "server",
          names.stream().collect(toMap(identity(), name -> 2.0)));
    }
    String list =
        names.stream().limit(listed).map(name -> name.replace(".", "\\\\.")).collect(joining("|"));
    fleet.put("all", "sum(sessions{server%s\"(%s)\"}) within 0.1".formatted(operator, list));
    fleet.runBeats(5);

    assertThat(fleet.latest("all").status()).isEqualTo(Status.BOUNDED);
    Range range = requireNonNull(fleet.latest("all").range());
    assertThat(sum).isBetween(range.lo(), range.hi());
  }

  @Test
  void oneTokenMayHaveHalfOfTheRoomForListsAndGetsItBackByDeleting() {
    fleet.runBeats(4);
    int accepted = 0;
    while (accepted < 100 && putsAListOf90Kb(accepted, "team")) {
      accepted++;
    }

    assertThat(accepted).isBetween(50, 60);
    assertThat(putsAListOf90Kb(100, "another")).isTrue();
    assertThat(fleet.submit(new PutQuery("short", Query.parse("sum(x) within 1"), "team")))
        .isTrue();
    assertThat(fleet.submit(new DeleteQuery("q0"))).isTrue();
    fleet.runBeats(1);
    assertThat(putsAListOf90Kb(101, "team")).isTrue();
  }

  private boolean putsAListOf90Kb(int number, String token) {
    String list =
        IntStream.range(number, number + 900).mapToObj("%099d"::formatted).collect(joining("|"));
    Query query = Query.parse("sum(sessions{server=~\"%s\"}) within 1".formatted(list));
    return fleet.submit(new PutQuery("q" + number, query, token));
  }
}
