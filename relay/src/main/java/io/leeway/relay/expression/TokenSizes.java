package io.leeway.relay.expression;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.keyed.Rows;
import io.leeway.relay.evidence.Columns;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Adds up how much of a report each token's expressions take. */
final class TokenSizes implements ReadingsDecoder.Sink {
  private final Rows values = new Rows(new KeyTable());
  private final Map<Integer, Long> byToken = new TreeMap<>();
  private final Columns plan;
  private final int source;
  private int token;

  private TokenSizes(Columns plan, int source) {
    this.plan = plan;
    this.source = source;
  }

  /**
   * Returns the token that takes most of a source's report. It returns nothing if that token is
   * alone, or if the report relies on names that came before it.
   */
  static Optional<Integer> largestOfSeveral(EncodedReadings report, Columns plan, int source) {
    TokenSizes sizes = new TokenSizes(plan, source);
    ReadingsDecoder.Readings readings = new ReadingsDecoder().accept(report);
    return readings != null && readings.read(sizes.values, sizes) && sizes.byToken.size() > 1
        ? sizes.byToken.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey)
        : Optional.empty();
  }

  @Override
  public boolean begin(long expression) {
    token = plan.charges().tokenOf(source, expression);
    return plan.isOrderedOf(source, expression);
  }

  @Override
  public @Nullable Object testOfKeys() {
    return null;
  }

  @Override
  public boolean accepts(Key key) {
    return true;
  }

  @Override
  public void end(@Nullable Unknown reason, int offset, int size, boolean isPlain) {
    if (reason != null) {
      values.discard();
    }
    values.close(0);
    byToken.merge(token, (long) KeyedSummary.weightOf(values, 0), Long::sum);
  }
}
