package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Servers whose labels are not what a backup, a window or a query was made for. */
class ChangedServersTest {
  private static final Command TO_VERSION_6 = new Command.Announce("c1", "c:1", "c:2");
  private static final long NOW_US = 1_800_000_000;

  private final RosterScanner scanner = new RosterScanner(Progress.IGNORED);
  private final Catalog catalog = new Catalog(scanner);

  ChangedServersTest() {
    apply(new Command.DeclareMetric(new Metric("load", "", 0, 100, 1)));
    apply(new Enrol("z", List.of(server("s0", "new"), server("s1", "new"))));
  }

  @Test
  void aRestoreLeavesAServerItsLabelsIfItsNewKeyWasMadeForItsIdAlone() {
    apply(TO_VERSION_6);
    Member old = server("s0", "old");
    Member saved = new Member(old.id(), old.labels(), old.limits(), old.metrics(), 7);

    apply(new FleetChange.RestoreSources("z", List.of(saved)));

    assertThat(catalog.rosters().member("s0")).isEqualTo(server("s0", "new"));
    assertThat(members()).isEqualTo(2);
  }

  private void apply(Command command) {
    catalog.apply(new Request("", command), NOW_US);
  }

  private int members() {
    Query query = Query.parse("sum(load) within 1");
    return scanner
        .findMembers(query.expression().terms().get(0), catalog.rosters().latest())
        .members();
  }

  private static Member server(String id, String pool) {
    return new Member(id, new TreeMap<>(Map.of("pool", pool)))
        .withMetrics(MemberMetrics.of(List.of("load")));
  }
}
