package io.leeway.server.alerting;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Excused;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.ScriptedEvidence;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.server.alerting.ScriptedCluster.Heard;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A page costs the same however many servers are silent. */
class ManySilentServersTest {
  /** Bug 5154. Long ids give a few servers the list of thousands. */
  @Test
  void rowsThatShareALongListAreWrittenTogether() {
    ScriptedCluster cluster =
        new ScriptedCluster("max(load) by (site) > 90 tolerate 1000 missing", 2_000);
    Set<String> silent = IntStream.range(0, 1_000).mapToObj("%099d"::formatted).collect(toSet());
    cluster.nextBeat();

    cluster
        .node(0)
        .answer(
            IntStream.range(0, 50)
                .mapToObj(site -> new Heard(Map.of("site", "s" + site), silent, true))
                .toList());
    cluster.node(0).commit();

    assertThat(cluster.ownRows()).hasSize(50).allMatch(row -> row.excused().ids().equals(silent));
  }

  /** Bugs 5154 and 5503. */
  @Test
  void whatFollowsFromTheSilentAndAListIsWorkedOutOnceForAllItsPages() {
    Set<String> ids = IntStream.range(0, 30).mapToObj("s%02d"::formatted).collect(toSet());
    MissingMembers missing =
        new MissingMembers(ids.size(), ids.stream().map(ScriptedEvidence::silent).toList());
    Expression expression = Query.parse("max(load) > 90").expression();
    List<String> excused = List.of("s00", "s02", "heard");

    assertThat(missing.excusable(expression).among(Excused.of(excused)))
        .isEqualTo(Excused.of(List.of("s00", "s02")))
        .isSameAs(missing.excusable(expression).among(Excused.of(excused)));
    MissingMembers.Unexcused holders = missing.besides(Excused.of(excused));
    assertThat(holders).isSameAs(missing.besides(Excused.of(excused)));
    assertThat(holders.count()).isEqualTo(28);
    assertThat(holders.first()).hasSize(20).startsWith("s01", "s03").endsWith("s21");
  }
}
