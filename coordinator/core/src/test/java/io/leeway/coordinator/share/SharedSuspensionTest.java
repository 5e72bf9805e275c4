package io.leeway.coordinator.share;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.time.AnswerTimes;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In a large cluster, each coordinator measures only the queries that it answers. */
class SharedSuspensionTest implements AnswerListener, AnsweredQueries.Pages {
  private static final long READ_LAPSES_US = 300_000_000;

  private final Placement placement = Fixtures.placementOf(7);
  private final TermRegistry registry = Fixtures.registry();
  private final AnsweredQueries answered =
      new AnsweredQueries("b", registry, this, this, () -> new AnswerTimes(0, 0, 0), changed -> {});

  @Test
  void queriesThatAReadMakesTooSlowHereAreStillSummarisedAndRecoverOnceItLapses() {
    List<LiveQuery> queries = IntStream.range(0, 21).mapToObj(this::put).toList();
    closeBeat(0);
    answered.keepAnswering(Set.of(), READ_LAPSES_US);
    closeBeat(1);
    WorkMeter costly = WorkMeter.unlimited();
    costly.charge(400_000);
    queries.forEach(query -> registry.time().record(query.standing(), costly));
    closeBeat(2);

    assertThat(queries).anyMatch(registry::isTooSlow);
    assertThat(registry.terms()).hasSameSizeAs(queries);

    closeBeat(2 * READ_LAPSES_US);

    assertThat(queries).noneMatch(registry::isTooSlow);
  }

  @Override
  public boolean mustFollow(StandingQuery alert) {
    return false;
  }

  @Override
  public void forget(String query) {}

  private LiveQuery put(int number) {
    Query query = Query.parse("count(load > " + number + ") within 1");
    return registry.put(new StandingQuery("q" + number, query, 1 + number, 0, "team"));
  }

  private void closeBeat(long nowUs) {
    answered.onBeatClosed(0, Roster.EMPTY);
    answered.update(Roster.EMPTY, placement, nowUs);
    registry.admit(Roster.EMPTY);
    registry.keepOnly(List.of(Roster.EMPTY));
  }

  @Override
  public void onAnswers(List<Answer> answers) {}

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onDeleted(String query) {}
}
