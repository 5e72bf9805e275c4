package io.leeway.coordinator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A fleet of 5,000 sources, in 250 racks. */
class RetriesTest implements AnswerListener {
  private static final int SOURCES = 5_000;
  private static final int RACK_SIZE = 20;

  private final TermRegistry registry = Fixtures.registry();
  private final LatestAnswers latestAnswers = new LatestAnswers(this, Clock.SYSTEM, () -> 0);
  private final Retries retries = new Retries(latestAnswers);
  private final Roster roster =
      Roster.EMPTY
          .withMetric(1, new Metric("load", "", 0, 1_000, 1))
          .withZone(2, 0, "z", IntStream.range(0, SOURCES).mapToObj(RetriesTest::member).toList());
  private final LiveQuery fleet = put("fleet", "max(load) within 1");
  private final List<LiveQuery> racks =
      IntStream.range(0, SOURCES / RACK_SIZE)
          .mapToObj(rack -> put("r" + rack, "max(load{rack='" + rack + "'}) within 1"))
          .toList();
  private long beatUs;

  @Test
  void howeverManyAnswersAreTooWideFewSourcesArePolled() {
    List<String> retried = beats(100, racks);

    assertThat(retried.size() * RACK_SIZE / 100).isBetween(SOURCES * 3 / 100, SOURCES * 5 / 100);
  }

  @Test
  void aQueryOverTheWholeFleetIsRetriedOnlyFromFullSavings() {
    assertThat(beats(10, List.of(fleet))).isEmpty();
    assertThat(beats(20, List.of(fleet))).containsExactly("fleet");
  }

  @Test
  void anotherCoordinatorsRetryIsChargedHereToo() {
    beats(30, List.of());
    retries.onRetry(fleet, roster);

    assertThat(beats(1, List.of(fleet))).isEmpty();
  }

  @Test
  void aQueryThatStaysTooWideIsRetriedAtOneBeatInFour() {
    beats(30, List.of());
    latestAnswers.offer(Answer.unavailable(racks.get(0).standing(), 0, 1, Reason.TOO_WIDE));

    assertThat(beats(8, racks.subList(0, 2)))
        .filteredOn("r0"::equals)
        .isEqualTo(Collections.nCopies(2, "r0"));
  }

  @Override
  public void onAnswers(List<Answer> answers) {}

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onDeleted(String query) {}

  /** Returns the ids that were retried, over beats at each of which these queries are too wide. */
  private List<String> beats(int count, List<LiveQuery> tooWide) {
    List<String> retried = new ArrayList<>();
    for (int beat = 0; beat < count; beat++) {
      beatUs += 1_800_000;
      retries.onBeat(beatUs);
      retries
          .worthTrying(tooWide)
          .forEach(query -> retries.propose(List.of(query), beatUs, roster));
      retried.addAll(retries.choose(roster));
    }
    return retried;
  }

  private LiveQuery put(String id, String query) {
    return registry.put(new StandingQuery(id, Query.parse(query), 1, 0, ""));
  }

  private static Member member(int number) {
    String rack = Integer.toString(number / RACK_SIZE);
    return new Member("s%04d".formatted(number), new TreeMap<>(Map.of("rack", rack)));
  }
}
