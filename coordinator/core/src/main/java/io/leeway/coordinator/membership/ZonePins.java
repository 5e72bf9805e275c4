package io.leeway.coordinator.membership;

import io.leeway.catalog.state.Catalog;
import io.leeway.model.membership.Pins;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The catalog's pins by the numbers of their zones, which all queries share. */
public final class ZonePins {
  /** The zones that pin one label to values which are not empty, and those that allow each. */
  private record Pinned(BitSet zones, Map<String, BitSet> byValue) {}

  private final Map<String, Pinned> byLabel = new HashMap<>();
  private boolean isIndexed;
  private @Nullable Map<String, Pins> foundIn;
  private @Nullable Pins[] byNumber = {};

  /** Returns a new array once any pins have changed, in which the others are the same objects. */
  @SuppressWarnings("ReferenceEquality") // The catalog replaces the map whenever a pin changes.
  @Nullable Pins[] in(Catalog catalog) {
    Map<String, Pins> pins = catalog.fleet().runs().pins();
    if (pins != foundIn) {
      foundIn = pins;
      isIndexed = false;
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

  /** Returns the zones that can have no member of a selector, by the pins last asked for. */
  BitSet rulingOut(Selector selector) {
    if (!isIndexed) {
      index();
    }
    BitSet zones = new BitSet();
    for (Matcher matcher : selector.matchers()) {
      Pinned pinned = byLabel.get(matcher.label());
      if (pinned != null) {
        BitSet refusing = (BitSet) pinned.zones().clone();
        List<String> few = matcher.fewValues();
        for (String value : few.isEmpty() ? pinned.byValue().keySet() : few) {
          if (matcher.accepts(value)) {
            refusing.andNot(pinned.byValue().getOrDefault(value, new BitSet()));
          }
        }
        zones.or(refusing);
      }
    }
    return zones;
  }

  private void index() {
    isIndexed = true;
    byLabel.clear();
    for (int zone = 0; zone < byNumber.length; zone++) {
      for (var pin : Objects.requireNonNullElse(byNumber[zone], Pins.NONE).byLabel().entrySet()) {
        if (!Member.isIdLabel(pin.getKey()) && !pin.getValue().contains("")) {
          Pinned pinned =
              byLabel.computeIfAbsent(
                  pin.getKey(), first -> new Pinned(new BitSet(), new HashMap<>()));
          pinned.zones().set(zone);
          for (String value : pin.getValue()) {
            pinned.byValue().computeIfAbsent(value, first -> new BitSet()).set(zone);
          }
        }
      }
    }
  }
}
