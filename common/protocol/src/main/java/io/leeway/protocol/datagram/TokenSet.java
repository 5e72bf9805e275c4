package io.leeway.protocol.datagram;

import static io.leeway.protocol.datagram.ExpressionOrder.TOKEN_OF_QUESTIONS;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works out the number to charge for what several tokens all need. Each set has a share of its own,
 * which holds only what all its tokens need, so none can overfill it alone.
 */
public final class TokenSet {
  /** No single token's number has this bit. */
  private static final int OF_SEVERAL_TOKENS = 1 << 28;

  private int number = TOKEN_OF_QUESTIONS;

  /** Null while there is at most one, which is then the set's number. */
  private @Nullable Set<Integer> several;

  /** Takes the number of a token, or of a set. Questions are charged only if no token is. */
  public void add(int token) {
    if (token == TOKEN_OF_QUESTIONS || (several == null && token == number)) {
      return;
    } else if (number == TOKEN_OF_QUESTIONS) {
      number = token;
      return;
    } else if (several == null) {
      several = new HashSet<>(Set.of(number));
    }
    if (several.add(token)) {
      number = ((number + token) & (OF_SEVERAL_TOKENS - 1)) | OF_SEVERAL_TOKENS;
    }
  }

  /** Returns the same whatever the order of the tokens, and however often they were repeated. */
  public int number() {
    return number;
  }
}
