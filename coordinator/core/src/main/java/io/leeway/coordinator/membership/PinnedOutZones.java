package io.leeway.coordinator.membership;

import io.leeway.catalog.state.Catalog;
import io.leeway.model.membership.Pins;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Term;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The zones whose pins rule out every member of one query, which therefore need not wait for them.
 */
public final class PinnedOutZones {
  private final Expression expression;
  private final BitSet numbers = new BitSet();
  private final ZonePins zonePins;
  private @Nullable Pins[] foundIn = {};

  public PinnedOutZones(Expression expression, ZonePins zonePins) {
    this.zonePins = zonePins;
    this.expression = expression;
  }

  /** Returns the zones' numbers. The caller must not change the set. */
  @SuppressWarnings("ReferenceEquality") // Pins that have not changed are the same objects.
  public BitSet in(Catalog catalog) {
    @Nullable Pins[] pins = zonePins.in(catalog);
    if (pins.length > 2 * foundIn.length) {
      numbers.set(0, pins.length);
      expression.terms().forEach(term -> numbers.and(zonePins.rulingOut(term.selector())));
      foundIn = pins;
    } else if (pins != foundIn) {
      numbers.clear(pins.length, Math.max(pins.length, foundIn.length));
      for (int zone = 0; zone < pins.length; zone++) {
        if (zone >= foundIn.length || pins[zone] != foundIn[zone]) {
          numbers.set(zone, ruleOut(pins[zone]));
        }
      }
      foundIn = pins;
    }
    return numbers;
  }

  private boolean ruleOut(@Nullable Pins pins) {
    for (Term term : expression.terms()) {
      if (pins == null || pins.allowsMemberOf(term.selector())) {
        return false;
      }
    }
    return pins != null;
  }
}
