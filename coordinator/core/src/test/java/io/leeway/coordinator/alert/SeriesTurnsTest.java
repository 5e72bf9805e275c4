package io.leeway.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.evidence.Subjects;
import io.leeway.link.Frame;
import io.leeway.link.evidence.SeriesAsked;
import io.leeway.link.evidence.Subject;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeriesTurnsTest implements Links {
  private final List<String> asked = new ArrayList<>();

  @Test
  void everyAlertGetsATurnInEveryZoneAndNoBeatHasMoreThanItsShare() {
    SeriesTurns turns =
        new SeriesTurns("c1", this, new ReplayInquiries("c1", this, (work, e) -> {}));
    Subject subject =
        new Subjects(Query.parse("used > 90").expression().terms().get(0))
            .of(Zone.empty(0, "ams"), Positions.NONE);
    for (long beat = 1; beat <= 5; beat++) {
      long atUs = beat;
      for (int alert = 0; alert < 10; alert++) {
        String query = "q" + alert;
        for (int zone = 0; zone < 8; zone++) {
          turns.ask(query, zone, atUs, () -> new SeriesAsked(query, atUs, subject, 0));
        }
      }
      assertThat(asked).hasSize((int) beat * SeriesTurns.PER_BEAT);
    }

    assertThat(asked).hasSize(80).doesNotHaveDuplicates();
  }

  @Override
  public void sendToZone(int zone, Frame frame) {
    asked.add(((SeriesAsked) frame).query() + " in " + zone);
  }

  @Override
  public void sendToPeer(String peer, Frame frame) {
    throw new AssertionError("only a zone's owner asks");
  }
}
