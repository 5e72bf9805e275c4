package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.SourceHost;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries that differ only in the value of a series' label share one term. */
class SharedTermsTest {
  private final ExporterFleet fleet = new ExporterFleet(2);
  private final SourceHost first = fleet.addServer("first", "a");
  private final SourceHost second = fleet.addServer("second", "b");

  @Test
  void aThousandQueriesOfOneTokenAreAllBounded() {
    fleet.show(first, "bytes", "customer", customers(0, 400));
    fleet.show(second, "bytes", "customer", customers(300, 700));
    fleet.runBeats(4);
    for (int customer = 0; customer < 1_000; customer++) {
      put("q" + customer, "sum(bytes{customer='c%d'}) within 1%%".formatted(customer));
    }
    fleet.world.coordinators().get(0).request(api -> api.keepAnswering(Set.of()));

    fleet.runBeats(4);

    for (int customer = 0; customer < 700; customer++) {
      assertBounded("q" + customer, (customer / 100 == 3 ? 2 : 1) * (customer + 1));
    }
    assertThat(fleet.latest("q700").reason()).isEqualTo(Reason.NO_SERIES);
  }

  @Test
  void aServerWithMoreSeriesThanItCanHoldIsAskedForThoseThatAreWanted() {
    fleet.runBeats(4);
    for (int customer = 0; customer < 20; customer++) {
      put("q" + customer, "sum(bytes{customer='c%d'}) within 1%%".formatted(customer));
    }
    for (int beat = 0; beat < 10; beat++) {
      Scrape.Builder page =
          new Scrape.Builder(any -> true, any -> true, 100_000)
              .siftingFor(first.feed(), any -> false);
      customers(0, 2_000)
          .forEach((name, bytes) -> page.add("bytes", Labels.of("customer", name), bytes));
      fleet.show(first, page.build());
      fleet.runBeats(1);
    }

    assertBounded("q19", 20);
  }

  @Test
  void aServerWithMoreKeysThanAReportHoldsIsAskedForThoseThatAreWanted() {
    fleet.show(first, "bytes", "customer", customers(0, 2_000));
    fleet.show(second, "bytes", "customer", customers(2_000, 2_100));
    fleet.runBeats(4);
    for (int customer = 1_050; customer < 2_050; customer++) {
      put("q" + customer, "sum(bytes{customer='c%d'}) within 1%%".formatted(customer));
    }
    fleet.world.coordinators().get(0).request(api -> api.keepAnswering(Set.of()));
    fleet.runBeats(6);
    IntStream.range(1_050, 2_050).forEach(customer -> assertBounded("q" + customer, customer + 1));

    put("late", "sum(bytes{customer='c6'}) or vector(0) within 1%");
    fleet.world.coordinators().get(0).request(api -> api.keepAnswering(Set.of()));
    assertThat(fleet.answers("late", 4))
        .allMatch(answer -> answer.range() == null || answer.range().contains(Range.exactly(7)));
    assertBounded("late", 7);
  }

  @Test
  void aQueryOfEveryKeyDoesNotCostThemAServerThatHasTooMany() {
    crowd();
    fleet.show(first, "bytes", "customer", customers(0, 600));
    put("q", "sum(bytes{customer='c99'}) within 1%");
    fleet.runBeats(6);

    put("every", "sum by (customer) (bytes) within 1%");

    for (int beat = 0; beat < 6; beat++) {
      fleet.runBeats(1);
      assertBounded("q", 100);
    }
  }

  @Test
  void aKeyThatLooksLikeAPatternIsAskedForAsItIs() {
    crowd();
    Map<String, Double> values = customers(0, 600);
    values.putAll(Map.of("a.b|c", 10.0, "a-b", 5.0, "c", 3.0));
    fleet.show(first, "bytes", "customer", values);
    put("q", "sum(bytes{customer='a.b|c'}) within 1%");
    fleet.runBeats(6);

    assertBounded("q", 10);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "max(bytes{customer='x'}); 30",
        "min(max_over_time(bytes{customer='x'}[2s]) * 2); 20",
        "avg(bytes{customer='x'}); 20",
        "count(bytes{customer='x'} > 15); 1",
        "sum(bytes{customer='x', site='b'}); 30",
        "sum(bytes{customer='x'}) / sum(bytes); 0.25",
        "sum(bytes{customer='y'}) - sum(bytes{customer='x'}); 80",
        "sum(bytes{customer='nobody'}) or vector(7); 7"
      })
  void aSharedTermMeansWhatItsOwnWould(String text, double truth) {
    crowd();
    put("q", text + " within 0.01");

    fleet.runBeats(6);

    assertThat(stored("q").expression().picks()).isNotEmpty();
    assertThat(Query.parseStored(stored("q").storedText())).isEqualTo(stored("q"));
    assertBounded("q", truth);
  }

  @Test
  void otherQueriesComeAndGoWithoutCostingABeat() {
    crowd();
    put("q", "sum(bytes{customer='x'}) within 1%");
    fleet.runBeats(3);

    for (int other = 0; other < 10; other++) {
      assertThat(fleet.submit(new Command.DeleteQuery("crowd" + other))).isTrue();
      put("new" + other, "sum(bytes{customer='n%d'}) within 1%%".formatted(other));
      fleet.runBeats(1);
      assertBounded("q", 40);
    }
  }

  @Test
  void aServerWithTheLabelCountsOnlyInTheQueryOfItsValue() {
    crowd();
    put("x", "sum(bytes{customer='x'}) within 1%");
    put("y", "sum(bytes{customer='y'}) within 1%");
    fleet.runBeats(3);

    SourceHost own = fleet.addServer("own", "a", config -> config.label("customer", "x"));
    fleet.show(own, "bytes", "code", Map.of("200", 1_000.0));

    for (int beat = 0; beat < 6; beat++) {
      fleet.runBeats(1);
      assertThat(fleet.latest("x").members()).isEqualTo(3);
      assertThat(fleet.latest("y").members()).isEqualTo(2);
      assertBounded("y", 120);
    }
    assertBounded("x", 1_040);
    own.kill();
    fleet.runBeats(3);
    assertThat(fleet.latest("x").status()).isEqualTo(Status.WIDENED);
    assertBounded("y", 120);
  }

  @Test
  void aSilentServerHoldsOnlyThePagesOfItsOwnKeys() {
    crowd();
    fleet.show(first, "bytes", "customer", Map.of("x", 1.0, "y", 900.0));
    fleet.show(second, "bytes", "customer", Map.of("x", 900.0, "y", 1.0));
    put("x", "sum(bytes{customer='x'}) > 500 tolerate 1");
    put("y", "sum(bytes{customer='y'}) > 500 tolerate 1");
    fleet.runBeats(4);
    assertThat(fleet.latest("x").result().alert()).isEqualTo(AlertState.FIRING);

    first.kill();
    fleet.show(second, "bytes", "customer", Map.of("x", 1.0, "y", 1.0));
    fleet.runBeats(6);

    assertThat(fleet.latest("x").result().alert()).isEqualTo(AlertState.CLEAR);
    assertThat(fleet.latest("y").result().alert()).isNotEqualTo(AlertState.CLEAR);
  }

  private void crowd() {
    fleet.show(first, "bytes", "customer", Map.of("x", 10.0, "y", 50.0));
    fleet.show(second, "bytes", "customer", Map.of("x", 30.0, "y", 70.0));
    fleet.runBeats(4);
    for (int other = 0; other < 10; other++) {
      put("crowd" + other, "sum(bytes{customer='c%d'}) within 1%%".formatted(other));
    }
  }

  private static Map<String, Double> customers(int from, int until) {
    Map<String, Double> values = new HashMap<>();
    IntStream.range(from, until).forEach(customer -> values.put("c" + customer, customer + 1.0));
    return values;
  }

  private void put(String id, String text) {
    assertThat(fleet.submit(new Command.PutQuery(id, Query.parse(text), "team"))).isTrue();
  }

  private Query stored(String id) {
    Catalog catalog = fleet.world.coordinators().get(0).coordinatorApi().catalog();
    return requireNonNull(catalog.queries().get(id)).query();
  }

  private void assertBounded(String id, double truth) {
    Answer answer = fleet.latest(id);
    assertThat(answer.status()).as("%s", answer).isEqualTo(Status.BOUNDED);
    Range range = requireNonNull(answer.range());
    assertThat(truth).isBetween(range.lo(), range.hi());
  }
}
