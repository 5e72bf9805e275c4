package io.leeway.coordinator.zone;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.LoneReplica;
import io.leeway.link.RosterRequests;
import io.leeway.model.roster.Member;
import io.leeway.protocol.time.ManualClock;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RosterRequestFloodTest {
  private final LoneReplica lone = new LoneReplica(new ManualClock());
  private final CatalogReplica replica = lone.replica;
  private final RosterUpdater rosterUpdater = new RosterUpdater(replica, 0);

  @Test
  void aRelayThatAppliesWithoutEndDoesNotCrowdOutAnotherZone() {
    for (int number = 0; number < 60_000; number++) {
      apply("greedy", "g" + number, 0);
    }
    apply("modest", "m", 0);
    apply("greedy", "later", 1_000_000);

    replica.poll(0);
    replica.onEntry(1, lone.appended.get(0));

    assertThat(replica.catalog().rosters().zoneOf("m")).isNotNull();
    assertThat(replica.catalog().rosters().zoneOf("later")).isNotNull();
    assertThat(replica.catalog().rosters().latest().sources()).isEqualTo(202);
  }

  @Test
  void aRelayThatAppliesWithLongLabelsPutsLimitedBytesInTheLog() {
    SortedMap<String, String> labels = new TreeMap<>();
    IntStream.range(0, 12).forEach(label -> labels.put("l" + label, "x".repeat(100)));
    List<Member> joining =
        IntStream.range(0, 300).mapToObj(number -> new Member("g" + number, labels)).toList();
    for (int repeat = 0; repeat < 200; repeat++) {
      rosterUpdater.onApplications("greedy", new RosterRequests(joining, List.of()), 0);
    }

    for (int index = 0; replica.poll(0) != Long.MAX_VALUE; index++) {
      replica.onEntry(index + 1, lone.appended.get(index));
    }

    assertThat(lone.appended.stream().mapToInt(entry -> entry.length).sum())
        .isBetween(30 << 20, 33 << 20);
  }

  private void apply(String zone, String id, long nowUs) {
    List<Member> joining = List.of(new Member(id, new TreeMap<>()));
    rosterUpdater.onApplications(zone, new RosterRequests(joining, List.of()), nowUs);
  }
}
