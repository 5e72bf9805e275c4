package io.leeway.link;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.roster.Roster;
import org.junit.jupiter.api.Test;

class MovesTest {
  @Test
  void onlyTheFirstOfAMillionMovesAreRead() {
    Moves flood =
        new Moves(
            1,
            0,
            0,
            0,
            nCopies(1_000_000, new Moves.OfSource(0, 0, 1, 0, null)),
            nCopies(1_000_000, new Moves.OfZone(0, 1)));

    Moves read = flood.checked(1, 1);

    assertThat(read.sources().size()).isEqualTo(10_000);
    assertThat(read.zone().size()).isEqualTo(Roster.MAX_METRICS);
  }
}
