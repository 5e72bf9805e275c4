package io.leeway.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.workload.Change;
import io.leeway.workload.Fault;
import io.leeway.workload.Fleet;
import io.leeway.workload.Operation;
import io.leeway.workload.Server;
import io.leeway.workload.Workload;
import io.leeway.workload.series.Customers;
import io.leeway.workload.series.Exporter;
import io.leeway.workload.series.Family;
import io.leeway.workload.series.MetricName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LivingGeneratorTest {
  private static final Recipe OF_SERIES =
      SeriesGenerator.recipe(300, 100).withQueries(50, 1, false).withLiving(true);

  @TempDir Path folder;

  @Test
  void eachMinuteAHundredthIsReplacedAndAnotherRelabelled() throws IOException {
    Workload workload =
        Generator.write(
            Recipe.of(1_500, 120).withValues(1, Profile.EVERYDAY, 1).withLiving(true),
            List.of(),
            folder);
    Fleet fleet = workload.fleet();
    Map<Change.Kind, List<Change>> byKind =
        fleet.changes().stream().collect(Collectors.groupingBy(Change::kind));

    assertThat(byKind.get(Change.Kind.JOIN)).hasSize(30);
    assertThat(byKind.get(Change.Kind.RELABEL)).hasSize(30);
    assertThat(byKind.get(Change.Kind.LEAVE)).hasSize(20);
    assertThat(byKind.get(Change.Kind.CRASH))
        .hasSize(10)
        .allMatch(
            crash ->
                fleet
                    .changes()
                    .contains(new Change(crash.step() + 50, Change.Kind.RETIRE, crash.id())));
    assertThat(fleet.changes().get(0).step()).isZero();
    assertThat(fleet.servers()).extracting(Server::id).hasSize(1_530).doesNotHaveDuplicates();
    assertThat(workload.streamingMessagesPerSecond()).isEqualTo(5 * 1_500);
    assertThat(textsOf(workload)).allMatch(text -> text.endsWith(" tolerate 5% or 5 missing"));
  }

  @Test
  void seriesGainSlowReadingsAndAnAlertOfACustomerForEveryFiveQueries() throws IOException {
    Workload workload = SeriesGenerator.write(OF_SERIES, List.of(), folder);

    assertThat(workload.outline().readingMs()).isEqualTo(20);
    assertThat(workload.outline().readingBeganUs(10, 7)).isBetween(17_980_000L, 18_000_000L);
    assertThat(textsOf(workload))
        .filteredOn(text -> text.contains("{customer="))
        .hasSize(10)
        .first()
        .asString()
        .startsWith("sum(rate(bytes_sent_total{customer=\"customer-0\"}[10s])) > ");
  }

  @Test
  void anUnknownCustomerBecomesTheLargestOnAThirdOfTheFleetAndErrorsFollow() throws IOException {
    Workload workload = SeriesGenerator.write(OF_SERIES, List.of(), folder);
    Fault surge = workload.faults().get(0);
    int first = surge.step();
    Map<String, Double> before =
        totals(workload, first - 1, MetricName.BYTES_SENT, Customers.LABEL);
    Map<String, Double> overTheWindow =
        totals(workload, first, MetricName.BYTES_SENT, Customers.LABEL);
    totals(workload, first - 6, MetricName.BYTES_SENT, Customers.LABEL)
        .forEach((name, total) -> overTheWindow.merge(name, -total, Double::sum));

    assertThat(workload.fleet().select(surge.sources()).cardinality()).isEqualTo(100);
    assertThat(before).doesNotContainKey(Customers.UNKNOWN);
    assertThat(Collections.max(overTheWindow.entrySet(), Map.Entry.comparingByValue()).getKey())
        .isEqualTo(Customers.UNKNOWN);
    assertThat(errorsDuring(workload, first + 2)).isGreaterThan(10 * errorsDuring(workload, first));
  }

  @Test
  void changesThatNoServerCanMakeAreRefused() {
    List<Server> servers = List.of(new Server("s0", 0, Map.of()));
    Change crash = new Change(1, Change.Kind.CRASH, "s0");

    assertThatThrownBy(
            () -> new Fleet(servers, List.of(crash, new Change(2, Change.Kind.LEAVE, "s0"))))
        .hasMessageContaining("s0 cannot leave at step 2");
    assertThatThrownBy(() -> new Fleet(servers, List.of(new Change(1, Change.Kind.JOIN, "s1"))))
        .hasMessageContaining("does not list [s1]");
  }

  private static List<String> textsOf(Workload workload) {
    return workload.operations().stream().map(put -> ((Operation.Put) put).text()).toList();
  }

  private static double errorsDuring(Workload workload, int step) {
    return totals(workload, step, MetricName.REQUESTS, "code").getOrDefault("503", 0.0)
        - totals(workload, step - 1, MetricName.REQUESTS, "code").getOrDefault("503", 0.0);
  }

  /** Returns the counters of the first server, which the surge strikes, added up by a label. */
  private static Map<String, Double> totals(
      Workload workload, int step, MetricName metric, String label) {
    Exporter exporter = workload.exporters().orElseThrow().create(0);
    IntStream.rangeClosed(0, step).forEach(any -> exporter.advance());
    Family family =
        exporter.families().stream().filter(it -> it.metric() == metric).findAny().orElseThrow();
    return IntStream.range(0, family.values().length)
        .filter(i -> !Double.isNaN(family.values()[i]))
        .boxed()
        .collect(
            Collectors.toMap(
                i -> family.series().get(i).get(label),
                i -> family.values()[i],
                Double::sum,
                HashMap::new));
  }
}
