package io.leeway.security;

import io.leeway.security.Identity.Pin;
import java.util.List;
import java.util.stream.Stream;

/**
 * A change to a zone's pins. It touches only the labels that it names.
 *
 * @param pinned all the values that each of their labels is to have
 * @param unpinned the labels that may then have any value
 */
public record PinChange(List<Pin> pinned, List<String> unpinned) {
  public PinChange {
    for (Pin pin : pinned) {
      if (unpinned.contains(pin.label())) {
        throw new IllegalArgumentException("either pin the label " + pin.label() + " or unpin it");
      }
    }
  }

  public List<Pin> applyTo(List<Pin> before) {
    for (String label : unpinned) {
      if (before.stream().noneMatch(pin -> pin.label().equals(label))) {
        throw new IllegalArgumentException("the label " + label + " is not pinned");
      }
    }
    Stream<Pin> kept = before.stream().filter(pin -> !names(pin.label()));
    return Stream.concat(kept, pinned.stream()).distinct().toList();
  }

  private boolean names(String label) {
    return unpinned.contains(label) || pinned.stream().anyMatch(pin -> pin.label().equals(label));
  }
}
