package io.leeway.coordinator.membership;

import io.leeway.catalog.state.Catalog;
import io.leeway.model.membership.Pins;
import io.leeway.model.roster.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The catalog's pins by the numbers of their zones, which all queries share. */
public final class ZonePins {
  private @Nullable Map<String, Pins> foundIn;
  private @Nullable Pins[] byNumber = {};

  /** Returns a new array once any pins have changed, in which the others are the same objects. */
  @SuppressWarnings("ReferenceEquality") // The catalog replaces the map whenever a pin changes.
  @Nullable Pins[] in(Catalog catalog) {
    Map<String, Pins> pins = catalog.fleet().runs().pins();
    if (pins != foundIn) {
      foundIn = pins;
      List<Zone> zones = catalog.rosters().latest().zones();
      byNumber = Arrays.copyOf(byNumber, zones.size());
      for (Zone zone : zones) {
        if (!Objects.equals(byNumber[zone.number()], pins.get(zone.name()))) {
          byNumber[zone.number()] = pins.get(zone.name());
        }
      }
    }
    return byNumber;
  }
}
