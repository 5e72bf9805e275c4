package io.leeway.model.keyed;

import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** What each of some servers is asked for, and how their values are combined. */
public record Question(EncodedExpression expression, Combination combination) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Question that
        && expression.id() == that.expression.id()
        && combination == that.combination;
  }

  /** An enum's own hash differs from run to run, which would make a simulation unrepeatable. */
  @Override
  public int hashCode() {
    return 31 * expression.hashCode() + combination.ordinal();
  }

  public void write(WireWriter out) {
    out.shared(expression, EncodedExpression::write).choice(combination);
  }

  public static Question read(WireReader in) {
    return new Question(
        in.shared(EncodedExpression.class, EncodedExpression::read),
        in.choice(Combination.values()));
  }
}
