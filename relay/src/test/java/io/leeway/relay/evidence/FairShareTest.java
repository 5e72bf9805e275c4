package io.leeway.relay.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.ExpressionOrder;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import org.junit.jupiter.api.Test;

class FairShareTest {
  @Test
  void questionsGetOnlyWhatTheOtherTokensLeave() {
    int questions = ExpressionOrder.TOKEN_OF_QUESTIONS;

    Int2IntMap limits =
        FairShare.byToken(new int[] {80, 30, 30}, new int[] {1, questions, questions}, 100);

    assertThat(limits.get(1)).isEqualTo(FairShare.UNLIMITED);
    assertThat(limits.get(questions)).isEqualTo(10);
  }
}
