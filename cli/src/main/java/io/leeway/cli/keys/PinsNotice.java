package io.leeway.cli.keys;

import static java.util.stream.Collectors.joining;

import io.leeway.security.Identity.Pin;
import java.util.List;

/** Tells the operator which labels a zone's servers may claim. */
final class PinsNotice {
  private PinsNotice() {}

  static String of(String zone, List<Pin> pins) {
    List<Pin> ofLabels = pins.stream().filter(pin -> !pin.equals(Pin.UNTRUSTED)).toList();
    return ofLabels(zone, ofLabels) + (pins.contains(Pin.UNTRUSTED) ? " It is untrusted." : "");
  }

  private static String ofLabels(String zone, List<Pin> pins) {
    return pins.isEmpty()
        ? "warning: zone %s has no pins, so its servers can join any site's queries. Run 'leeway keys zone %s --region REGION --site SITE'."
            .formatted(zone, zone)
        : "Zone %s enrols only servers with these labels: %s."
            .formatted(zone, pins.stream().map(Pin::toString).collect(joining(", ")));
  }
}
