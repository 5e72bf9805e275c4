package io.leeway.model.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PastedQueryTest {
  @Test
  void aNoBreakSpaceIsASpaceOutsideQuotes() {
    assertThat(Query.parse("sum(m{a=\"x\u00a0y\"})\u00a0within\u00a01%").toString())
        .isEqualTo("sum(m{a=\"x\u00a0y\"}) within 1%");
  }
}
