package io.leeway.coordinator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.query.Query;
import io.leeway.model.work.WorkMeter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryQueueTest {
  private final TermRegistry registry = Fixtures.registry();
  private final QueryQueue queue = new QueryQueue();

  @Test
  void lighterTokensGoFirstAndLongQueriesLastEvenIfTheyAreWatchedOrShareATerm() {
    queue.markWatched(put("long", 1, 500_000).number());
    queue.markWatched(put("greedy", 400, 25_000).number());
    put("busy", 100, 25_000);
    put("light", 10, 25_000);
    queue.addAll(registry.numbers());

    List<String> owners = new ArrayList<>();
    while (!queue.isEmpty()) {
      queue.takeSome(registry).forEach(query -> owners.add(query.standing().owner()));
    }

    assertThat(owners).hasSize(511);
    assertThat(List.of("light", "busy", "greedy", "long").stream().map(owners::indexOf))
        .containsExactly(0, 10, 110, 510);
  }

  @Test
  void aQueryThatIsTooWideIsTakenAgainOnlyAtItsOwnTime() {
    LiveQuery early = put("early", 1, 0);
    LiveQuery late = put("late", 1, 0);
    LiveQuery mended = put("mended", 1, 0);
    queue.markTooWide(early.number());
    queue.markTooWide(late.number());
    queue.addIfTooWideAt(10, early.number());
    queue.addIfTooWideAt(10, mended.number());
    queue.addIfTooWideAt(20, late.number());

    queue.addDue(15);

    assertThat(queue.takeSome(registry)).containsExactly(early);
    assertThat(queue.nextDueUs()).isEqualTo(20);
  }

  /** Returns the last of them. */
  private LiveQuery put(String owner, int queries, long steps) {
    List<LiveQuery> added = new ArrayList<>();
    for (int n = 0; n < queries; n++) {
      StandingQuery standing =
          new StandingQuery(owner + n, Query.parse("sum(m) within 1"), 1, 0, owner);
      added.add(registry.put(standing));
      WorkMeter meter = registry.time().meterFor(standing);
      meter.charge(steps);
      registry.time().record(standing, meter);
    }
    return added.get(queries - 1);
  }
}
