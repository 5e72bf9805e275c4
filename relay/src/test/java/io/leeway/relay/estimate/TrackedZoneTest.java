package io.leeway.relay.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Assignment;
import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.Frame;
import io.leeway.link.Moves;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Fingerprint;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrackedZoneTest {
  private static final TimeInterval WHEN = new TimeInterval(1_000, 1_001);

  @Test
  void aSpikeThatWaitsIsNotPassedOnForTheSourceThatTakesItsPosition() {
    TrackedSource leaving = new TrackedSource();
    TrackedSource staying = new TrackedSource();
    TrackedZone zone = new TrackedZone(assignmentOf("a", "b"), List.of(leaving, staying), 0);
    zone.onMove(
        leaving, List.of("load"), new Move("a", 1, 0, 900, WHEN, true), new TimeFix(0, WHEN));
    zone.onMove(
        staying, List.of("load"), new Move("b", 1, 0, 800, WHEN, true), new TimeFix(0, WHEN));

    zone.reassign(assignmentOf("c", "b"), List.of(new TrackedSource(), staying));
    List<Frame> sent = new ArrayList<>();
    zone.poll(0, sent::add);

    assertThat(((Moves) sent.get(0)).sources())
        .extracting(Moves.OfSource::position)
        .containsExactly(1);
  }

  private static Assignment assignmentOf(String... ids) {
    return new Assignment(
        1,
        true,
        Timetable.DEFAULT,
        0,
        List.of(new Metric("load", "", 0, 1_000, 0.1)),
        Stream.of(ids).map(id -> new Enrolled(id, Fingerprint.NONE, Limits.NONE)).toList());
  }
}
