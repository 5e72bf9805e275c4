package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import org.junit.jupiter.api.Test;

class StepSourcesTest {
  private static final long HOUR_US = 3_600_000_000L;

  private Catalog catalog = new Catalog(new RosterScanner(Progress.IGNORED));
  private long nowUs = 1_800_000_000_000_000L;

  @Test
  void allTheReadersOfAnExpressionShareOneHiddenQueryUntilTheLastHasGone() {
    put("peak", "max_over_time(sum(load)[1h:]) > 5");
    StandingQuery first = hidden();
    put("mean", "2 * avg_over_time((sum(load))[10m:1m]) within 1%");

    assertThat(hidden()).isEqualTo(first);
    assertThat(catalog.countShownQueries()).isEqualTo(2);
    assertThat(apply(new DeleteQuery(first.id())).problem()).contains("steps of other queries");
    assertThat(put(first.id(), "sum(x) within 1").problem()).contains("steps of other queries");

    apply(new DeleteQuery("peak"));
    assertThat(hidden().sinceUs()).isEqualTo(first.sinceUs());
    apply(new DeleteQuery("mean"));
    assertThat(catalog.lastCompiled()).containsExactly(first.id());
    assertThat(catalog.queries()).isEmpty();
  }

  @Test
  void aRecordedNameKeepsItsStepsThroughAnEditAndASnapshot() {
    put("budget", "avg_over_time(sum(old)[30d:] as \"errors\") within 1%");
    StandingQuery first = hidden();
    nowUs += HOUR_US;

    put("budget", "avg_over_time(sum(new)[30d:] as \"errors\") within 1%");
    StandingQuery edited = hidden();
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), new RosterScanner(Progress.IGNORED));

    assertThat(hidden()).isEqualTo(edited);
    assertThat(edited.id()).isEqualTo(first.id());
    assertThat(edited.query().expression()).hasToString("sum(new)");
    assertThat(StepSources.beginningOf(edited)).isEqualTo(StepSources.beginningOf(first));
  }

  @Test
  void aLongerWindowExpectsOnlyTheStepsThatTheShorterOneKept() {
    put("hour", "max_over_time(sum(load)[1h:]) > 5");
    nowUs += 100 * HOUR_US;

    put("month", "max_over_time(sum(load)[30d:]) > 5");

    assertThat(StepSources.beginningOf(hidden())).isEqualTo(nowUs - HOUR_US);
  }

  @Test
  void eachLevelOfANestedWindowIsAHiddenQuery() {
    put("held", "max_over_time(min_over_time(sum(load)[10m:])[30m:15s]) > 5");

    assertThat(catalog.queries().values().stream().filter(StandingQuery::isOfSteps))
        .extracting(query -> query.query().expression().toString())
        .containsExactlyInAnyOrder("sum(load)", "min_over_time(sum(load)[10m:])");
  }

  private StandingQuery hidden() {
    assertThat(catalog.stepSources().ids()).hasSize(1);
    return requireNonNull(catalog.queries().get(catalog.stepSources().ids().get(0)));
  }

  private Outcome put(String id, String text) {
    return apply(new PutQuery(id, catalog.resolve(Query.parse(text))));
  }

  private Outcome apply(Command command) {
    return catalog.apply(new Request("", command), nowUs);
  }
}
