package io.leeway.model.keyed;

import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What each of some servers is asked for, and how their values are combined.
 *
 * @param histogramQuantile if the values are a histogram's buckets, the quantile whose cells are
 *     wanted in their place
 * @param isPickedFrom whether it is that of a shared term. Such a term keeps its subjects apart
 *     from those that need every key, since a server may have too many to report
 */
public record Question(
    EncodedExpression expression,
    Combination combination,
    @Nullable Double histogramQuantile,
    boolean isPickedFrom) {
  public Question(
      EncodedExpression expression, Combination combination, @Nullable Double histogramQuantile) {
    this(expression, combination, histogramQuantile, false);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Question that
        && expression.id() == that.expression.id()
        && combination == that.combination
        && isPickedFrom == that.isPickedFrom
        && Objects.equals(histogramQuantile, that.histogramQuantile);
  }

  /** An enum's own hash differs from run to run, which would make a simulation unrepeatable. */
  @Override
  public int hashCode() {
    return 31 * expression.hashCode() + combination.ordinal() + Objects.hashCode(histogramQuantile);
  }

  public void write(WireWriter out) {
    out.shared(expression, EncodedExpression::write)
        .choice(combination)
        .optional(histogramQuantile, (q, to) -> to.float64(q))
        .flag(isPickedFrom);
  }

  public static Question read(WireReader in) {
    return new Question(
        in.shared(EncodedExpression.class, EncodedExpression::read),
        in.choice(Combination.values()),
        in.optional(WireReader::float64),
        in.flag());
  }

  /** Returns a number that is the same for questions to which a source gives the same values. */
  public long key() {
    return 31 * expression.id() + combination.ordinal();
  }
}
