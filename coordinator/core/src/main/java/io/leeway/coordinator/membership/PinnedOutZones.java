package io.leeway.coordinator.membership;

import io.leeway.catalog.state.Catalog;
import io.leeway.model.membership.Pins;
import io.leeway.model.query.Expression;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The zones whose pins rule out every member of one query, which therefore need not wait for them.
 */
public final class PinnedOutZones {
  private final Expression expression;
  private final BitSet numbers = new BitSet();
  private @Nullable Map<String, Pins> foundIn;

  public PinnedOutZones(Expression expression) {
    this.expression = expression;
  }

  /** Returns the zones' numbers. The caller must not change the set. */
  @SuppressWarnings("ReferenceEquality") // The catalog replaces the map whenever a pin changes.
  public BitSet in(Catalog catalog) {
    Map<String, Pins> pins = catalog.fleet().runs().pins();
    if (pins != foundIn) {
      foundIn = pins;
      numbers.clear();
      pins.forEach(
          (name, ofZone) -> {
            Zone zone = catalog.rosters().zoneNamed(name);
            if (zone != null
                && expression.terms().stream()
                    .noneMatch(term -> ofZone.allowsMemberOf(term.selector()))) {
              numbers.set(zone.number());
            }
          });
    }
    return numbers;
  }
}
