package io.leeway.workload.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.Fleet;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnnamedZonesTest {
  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void theUnnamedMissingMustHaveRoomForAllOfTheNewcomersSite(int unnamed, boolean isExcused) {
    Fleet fleet =
        new Fleet(
            Stream.of("a-new", "a1", "a2", "a3", "b1", "b2", "b3")
                .map(id -> new Server(id, 0, Map.of(Server.SITE, id.substring(0, 1))))
                .toList());
    Span always = new Span(0, Span.NEVER);
    Span never = new Span(Span.NEVER, Span.NEVER);
    Tenure newcomer =
        new Tenure(0, 0, fleet.server(0), always, never, always, always, 0, Span.NEVER, never);
    Membership membership = new Membership(fleet, List.of(newcomer));
    Attendance said =
        new Attendance(
            6, 1 + unnamed, List.of("b1"), null, Attendance.Claim.CURRENT, /* actOn= */ false);

    assertThat(
            membership
                .mayBeInUnnamedZone(membership.select(Selector.EVERYONE), 1, said)
                .test(newcomer))
        .isEqualTo(isExcused);
  }
}
