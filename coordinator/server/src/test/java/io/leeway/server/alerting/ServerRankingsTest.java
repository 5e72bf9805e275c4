package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Query;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServerRankingsTest {
  private static final String ID = "servers-of:Hot";
  private static final Query RANKING = Query.parse("topk(10, load) within 5%");

  @Test
  void aRankingReplacesOnlyAnotherRanking() {
    Command put = new Command.PutQuery(ID, RANKING, StandingQuery.RANKING_OWNER);

    assertThat(ServerRankings.harmsUser(put, ownedBy(""))).isTrue();
    assertThat(ServerRankings.harmsUser(put, ownedBy(StandingQuery.RANKING_OWNER))).isFalse();
    assertThat(ServerRankings.harmsUser(put, Map.of())).isFalse();
  }

  private static Map<String, StandingQuery> ownedBy(String owner) {
    return Map.of(ID, new StandingQuery(ID, RANKING, 1, 0, owner));
  }
}
