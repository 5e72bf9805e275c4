package io.leeway.protocol.datagram;

import static io.leeway.protocol.datagram.ExpressionOrder.TOKEN_OF_QUESTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenSetTest {
  private final int[] tokens = new Random(1).ints(8, 0, TOKEN_OF_QUESTIONS).toArray();

  @Test
  void eachSetOfEightTokensHasItsOwnNumber() {
    assertThat(IntStream.range(0, 1 << tokens.length).map(this::numberOfSubset))
        .doesNotHaveDuplicates();
  }

  @Test
  void orderRepeatsAndQuestionsMakeNoDifference() {
    assertThat(numberOf(3, TOKEN_OF_QUESTIONS, 9, 3, 5, 9)).isEqualTo(numberOf(5, 9, 3));
    assertThat(numberOf(TOKEN_OF_QUESTIONS, 3, 3)).isEqualTo(3);
    assertThat(numberOf(TOKEN_OF_QUESTIONS)).isEqualTo(TOKEN_OF_QUESTIONS);
  }

  private int numberOfSubset(int bits) {
    return numberOf(
        IntStream.range(0, tokens.length)
            .filter(index -> ((bits >> index) & 1) == 1)
            .map(index -> tokens[index])
            .toArray());
  }

  private static int numberOf(int... members) {
    TokenSet set = new TokenSet();
    IntStream.of(members).forEach(set::add);
    return set.number();
  }
}
