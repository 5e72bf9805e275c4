package io.leeway.coordinator.share;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.LogEntry;
import io.leeway.catalog.state.LoneReplica;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.protocol.time.Clock;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomesTest {
  private final IntList zones = IntArrayList.toList(IntStream.range(0, 100).map(n -> n * n));

  @Test
  void everyZoneIsAsLikelyHoweverItsNumberLies() {
    int[] drawn = new int[zones.size()];
    new Random(1).longs(100_000).forEach(seed -> drawn[zones.indexOf(Homes.draw(zones, seed))]++);

    assertThat(IntStream.of(drawn)).allMatch(times -> 850 < times && times < 1_150);
  }

  @Test
  void amongManyQueriesEachHasOneHomeWhileTheyFollowTheirMembersInTurns() {
    CatalogReplica replica = new LoneReplica(Clock.SYSTEM).replica;
    List<String> ids = List.of("a", "b");
    for (String id : ids) {
      apply(
          replica,
          new Command.Announce(id, id + ":1", id + ":2"),
          new Command.Activate(id),
          new Command.Enrol("of-" + id, List.of()));
    }
    apply(replica, new Command.Enrol("of-a", List.of(new Member("old", new TreeMap<>()))));
    TermRegistry registry = Fixtures.registry();
    for (int number = 0; number < 2_500; number++) {
      Query query = Query.parse("max(load{id!='s" + number + "'}) within 1");
      registry.put(new StandingQuery("q" + number, query, 1 + number, 0, ""));
    }
    List<Homes> homes = ids.stream().map(id -> new Homes(id, registry)).toList();
    assertThat(countAfter(1, homes, replica.catalog())).containsExactly(2_500, 0);

    apply(
        replica,
        new Command.Retire(List.of("old")),
        new Command.Enrol("of-b", List.of(new Member("new", new TreeMap<>()))));

    List<Integer> halfWay = countAfter(2, homes, replica.catalog());
    assertThat(halfWay.get(0)).isBetween(1_000, 1_500).isEqualTo(2_500 - halfWay.get(1));
    assertThat(countAfter(3, homes, replica.catalog())).containsExactly(0, 2_500);
  }

  @Test
  void fewHomesMoveWhenAZoneLosesItsLastMember() {
    IntList fewer = new IntArrayList(zones);
    fewer.removeInt(40);

    assertThat(
            new Random(1)
                .longs(10_000)
                .filter(seed -> Homes.draw(zones, seed) != Homes.draw(fewer, seed))
                .count())
        .isLessThan(600);
  }

  private static void apply(CatalogReplica replica, Command... commands) {
    replica.onEntry(replica.catalog().revision() + 1, LogEntry.encode(0, List.of(commands)));
  }

  private static List<Integer> countAfter(long beat, List<Homes> all, Catalog catalog) {
    for (Homes homes : all) {
      homes.onBeatClosed(beat, catalog.rosters().latest());
      homes.update(catalog.rosters().latest(), catalog.placement());
    }
    return all.stream().map(homes -> homes.queries().size()).toList();
  }
}
