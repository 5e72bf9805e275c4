package io.leeway.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.Summaries;
import io.leeway.coordinator.frame.PeerMoves;
import io.leeway.link.AgentAddresses;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.protocol.time.Timetable;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** An unexpected exception costs the zone or the query that caused it, and nothing else. */
class ContainedFailureTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();

  private final CoordinatorFixture rig = new CoordinatorFixture();

  @Test
  void aFrameThatThrowsCostsItsRelayTheLink() {
    rig.coordinator.onFrame(rig.toRelay, new AgentAddresses(throwingList()));

    assertThat(rig.toRelay.closed).isTrue();
    assertThat(rig.failures).containsExactly("handling a frame of zone z");
    assertThat(answersOfTheNextBeat()).containsKey("first");
  }

  @Test
  void aPeersFrameThatThrowsStopsTheCoordinatorRatherThanOnlyItsLink() {
    assertThatThrownBy(
            () -> rig.coordinator.onFrame(rig.fromPeer, new PeerMoves(throwingList(), List.of())))
        .isInstanceOf(Error.class)
        .hasRootCauseMessage("a bug");
  }

  @Test
  void aQueryThatThrowsIsUnavailableAndTheOthersAreAnswered() {
    Query top = Query.parse("topk(1, load) within 1");
    rig.submit(new Command.Enrol("y", List.of(member("s"), member("t"))));
    rig.submit(new Command.PutQuery("top", top));
    rig.run(2 * BEAT_US);
    long beatUs = Timetable.DEFAULT.beatAfter(rig.wallUs());
    rig.run(beatUs - rig.wallUs());
    // The summary counts more members than the term has.
    TermSummary tooMany =
        new TermSummary(3, Combination.SUM, KeyedSummary.EMPTY, Double.NaN, true, List.of());
    Summaries summaries = new Summaries().add(top.expression().terms().get(0).key(), tooMany);
    long version = rig.coordinator.coordinatorApi().catalog().rosters().latest().version();
    Partial partial = new Partial(beatUs, version, true, List.of(), summaries);

    rig.coordinator.onFrame(rig.fromPeer, partial);

    Map<String, Answer> answers = answersOfTheNextBeat();
    assertThat(answers).containsKey("first");
    assertThat(requireNonNull(answers.get("top")).result().reason())
        .isEqualTo(Reason.INTERNAL_ERROR);
    assertThat(rig.failures).contains("answering the query top");
  }

  private static Member member(String id) {
    return new Member(id, new TreeMap<>());
  }

  private Map<String, Answer> answersOfTheNextBeat() {
    rig.answers.clear();
    rig.run(BEAT_US);
    Map<String, Answer> byQuery = new HashMap<>();
    rig.answers.forEach(answer -> byQuery.put(answer.query(), answer));
    return byQuery;
  }

  private static <T> List<T> throwingList() {
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        throw new IllegalStateException("a bug");
      }

      @Override
      public int size() {
        return 1;
      }
    };
  }
}
