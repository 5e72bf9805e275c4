package io.leeway.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Probe;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.keyed.EncodedExpression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrafficCeilingTest {
  private static final long BEAT_US = 1_800_000;
  private static final int GROUPS = 120;

  private final TrafficCeiling ceiling = new TrafficCeiling(0);
  private long nowUs;
  private int sent;
  private int probes;
  private int moves;

  @Test
  void noDemandTakesAZoneOverItsCeiling() {
    run(200, GROUPS, 30, 500);

    assertThat(sent / 200.0).isBetween(1.45 * GROUPS, 1.55 * GROUPS);
    assertThat(moves).isLessThan(GROUPS);
  }

  @Test
  void anOrdinaryZoneIsNeverHeldBack() {
    run(200, GROUPS / 2, 2, 15);

    assertThat(probes).isEqualTo(400);
    assertThat(moves).isEqualTo(3_000);
  }

  @Test
  void aZoneSoonRecoversFromAnyExcess() {
    run(200, 3 * GROUPS, 30, 500);

    run(5, GROUPS / 4, 0, 0);

    assertThat(ceiling.allowsProbes()).isTrue();
    assertThat(ceiling.allowsMoves()).isTrue();
  }

  /** At each beat the zone sends a digest, and tries probes of nine groups and single moves. */
  private void run(int beats, int inDigest, int probesWanted, int movesWanted) {
    for (int beat = 0; beat < beats; beat++) {
      nowUs += BEAT_US;
      ceiling.advance(200, GROUPS, BEAT_US, nowUs);
      send(inDigest);
      for (int tried = 0; tried < probesWanted && ceiling.allowsProbes(); tried++, probes++) {
        send(9);
      }
      for (int tried = 0; tried < movesWanted && ceiling.allowsMoves(); tried++, moves++) {
        send(1);
      }
    }
  }

  private void send(int reports) {
    ceiling.onSent(reports);
    sent += 1 + reports;
  }

  @Test
  void oneTokensProbesLeaveRoomForAnothersButNotForQuestions() {
    List<Plan.Addition> subjects = new ArrayList<>();
    Question sum =
        new Question(EncodedExpression.of(SeriesSelector.of("load")), Combination.SUM, null);
    for (int number = 0; number < GROUPS; number++) {
      BitSet one = new BitSet();
      one.set(number);
      int token = number == 0 ? ExpressionOrder.TOKEN_OF_QUESTIONS : number < 10 ? 11 : 22;
      subjects.add(new Plan.Addition(number, new Subject(sum, Positions.of(one)), token));
    }
    Layout layout = new Layout(200, 200);
    layout.apply(new Plan(0, new BitSet(), subjects, 0, List.of(), null));

    int ofQuestions = 0;
    for (int beat = 0; beat < 200; beat++) {
      run(1, GROUPS, 0, 0);
      probe(layout, 10, GROUPS);
      assertThat(probe(layout, 1, 10)).as("at beat %d", beat).isEqualTo(9);
      ofQuestions += probe(layout, 0, 1);
    }

    assertThat(ofQuestions).isLessThan(20);
    assertThat(sent / 200.0).isBetween(1.45 * GROUPS, 1.55 * GROUPS);
  }

  /** Returns how many of a range of subjects are answered. */
  private int probe(Layout layout, int first, int end) {
    List<Probe.Request> requests =
        IntStream.range(first, end).mapToObj(n -> new Probe.Request(n, Listing.ALL)).toList();
    int answered = ceiling.admit(requests, layout).size();
    if (answered > 0) {
      send(answered);
    }
    return answered;
  }
}
