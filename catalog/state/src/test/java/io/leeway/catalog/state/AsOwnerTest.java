package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Command.Retire;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** One zone, which coordinator a owns at first. */
class AsOwnerTest {
  private static final Retire RETIRE = new Retire(List.of("s"));

  private final RosterScanner scanner = new RosterScanner(Progress.IGNORED);
  private Catalog catalog = new Catalog(scanner);

  @Test
  void anOwnersCommandIsVoidOnceTheZoneHasMovedEvenIfItComesBack() {
    begin();
    Command old = asOwner(RETIRE);

    hand("a", "b");
    assertThat(apply(old).kind()).isEqualTo(Kind.CONFLICT);
    hand("b", "a");
    catalog = Catalog.fromSnapshot(catalog.toSnapshot(), scanner);
    assertThat(apply(old).kind()).isEqualTo(Kind.CONFLICT);
    assertThat(catalog.rosters().isEnrolled("s")).isTrue();

    assertThat(apply(asOwner(RETIRE)).kind()).isEqualTo(Kind.DONE);
    assertThat(catalog.rosters().isEnrolled("s")).isFalse();
  }

  private void begin() {
    List.of("a", "b").forEach(id -> apply(new Command.Announce(id, id, id)));
    apply(new Command.Activate("a"));
    apply(new Enrol("z", List.of(new Member("s", new TreeMap<>()))));
  }

  private void hand(String from, String to) {
    apply(new Command.Activate(to));
    long seenAt = requireNonNull(catalog.placement().coordinator(from)).seenAt();
    apply(new Command.Evict(to, from, seenAt, false));
    assertThat(catalog.placement().owns(to, 0)).isTrue();
  }

  private Command asOwner(Command command) {
    return AsOwner.ofZones(catalog.rosters().latest().zones(), command, catalog);
  }

  private Outcome apply(Command command) {
    byte[] entry = new LogEntry(0, 0, List.of(new Request("", command))).encode();
    return catalog.apply(LogEntry.decode(entry).requests().get(0), 0);
  }
}
