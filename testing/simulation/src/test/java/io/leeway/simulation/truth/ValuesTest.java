package io.leeway.simulation.truth;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ValuesTest {
  @Test
  void aValueThatIsReplacedInTheSameMicrosecondWasHeldButDoesNotStand() {
    Values values = new Values();
    Values.Series series = values.open("s1", 0);
    series.add("load", 0, 1);
    series.add("load", 10, 9);
    series.add("load", 10, 2);

    assertThat(values.held("s1", "load", 5, 15)).containsExactly(1.0, 9.0, 2.0);
    assertThat(values.held("s1", "load", 10, 10)).containsExactly(2.0);
    assertThat(values.held("s1", "load", 11, 15)).containsExactly(2.0);
  }
}
