package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.model.query.Selector;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.StandIns;
import io.leeway.protocol.datagram.Names;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A stand-in's id names its server, whose own id is as long as any. */
class StandInIdsTest {
  private static final Member SERVER = new Member("s".repeat(Names.MAX_LENGTH), new TreeMap<>());

  private final RosterScanner scanner = new RosterScanner(Progress.IGNORED);
  private Catalog catalog = new Catalog(scanner);

  static Stream<String> zones() {
    return Stream.of("z", "a@b", "@".repeat(Names.MAX_LENGTH));
  }

  @ParameterizedTest
  @MethodSource("zones")
  void aStandInIsSelectedByItsServersIdHoweverLong(String zone) {
    apply(new Command.Announce("c", "c:1", "c:2"));
    List<String> ids = StandIns.idsOf(SERVER.id(), zone);

    apply(new Enrol(zone, ids.stream().map(id -> StandIns.named(id, SERVER)).toList()));
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);

    assertThat(selectedByItsId()).isEqualTo(ids.size());
    apply(new Enrol(zone, List.of(SERVER)));
    assertThat(selectedByItsId()).isOne();
  }

  @Test
  void noTwoZonesHaveAStandInWithOneId() {
    assertThat(
            Stream.of("a", "a~2", "a%7E2", "a@b", "a%40b")
                .flatMap(zone -> StandIns.idsOf("s", zone).stream()))
        .doesNotHaveDuplicates();
  }

  private int selectedByItsId() {
    Selector selector = Selector.parseStored("{instance=\"" + SERVER.id() + "\"}");
    return scanner.findMembers(selector, catalog.rosters().latest()).members();
  }

  private void apply(Command command) {
    byte[] entry = new LogEntry(0, 0, List.of(new Request("", command))).encode();
    catalog.apply(LogEntry.decode(entry).requests().get(0), 0);
  }
}
