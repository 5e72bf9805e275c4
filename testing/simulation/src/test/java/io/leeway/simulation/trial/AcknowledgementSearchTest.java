package io.leeway.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** {@link PlantedBugsTest} shows that the search finds a write that is acknowledged too soon. */
class AcknowledgementSearchTest {
  @Test
  void noInterleavingAnswersWithoutAnAcknowledgedWrite() {
    AcknowledgementSearch search = new AcknowledgementSearch();

    search.run();

    System.out.printf("searched %,d states%n", search.states());
    assertThat(search.acknowledgedThroughWitnesses()).isPositive();
  }
}
