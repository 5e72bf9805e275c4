package io.leeway.model.membership;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The values that some servers may have of some labels. A label that is not pinned may have any,
 * and an absent label is empty.
 */
public record Pins(SortedMap<String, List<String>> byLabel) {
  public static final Pins NONE = new Pins(Collections.emptySortedMap());

  /** The pins of an untrusted zone whose servers may have any labels. */
  public static final Pins UNTRUSTED =
      new Pins(
          Collections.unmodifiableSortedMap(
              new TreeMap<>(Map.of(Names.UNTRUSTED_LABEL, List.of("")))));

  /** Returns the pins of the labels on which some members all agree. There must be at least one. */
  static Pins sharedBy(List<Member> members) {
    SortedMap<String, List<String>> shared = new TreeMap<>();
    members
        .get(0)
        .labels()
        .forEach(
            (label, value) -> {
              if (members.stream().allMatch(member -> value.equals(member.labels().get(label)))) {
                shared.put(label, List.of(value));
              }
            });
    return new Pins(shared);
  }

  /** Returns the pins of some labels to the values that a zone's members have. */
  public static Pins toValuesIn(Zone zone, List<String> labels) {
    SortedMap<String, List<String>> values = new TreeMap<>();
    for (String label : labels) {
      values.put(label, List.copyOf(zone.byValueOf(label).keySet()));
    }
    return new Pins(values);
  }

  /** Returns the pins that these and some others have in common. */
  Pins sharedWith(Pins others) {
    SortedMap<String, List<String>> shared = new TreeMap<>(byLabel);
    shared.entrySet().retainAll(others.byLabel.entrySet());
    return new Pins(shared);
  }

  /** Returns these pins, with those of some others for the labels that these leave open. */
  Pins over(Pins others) {
    SortedMap<String, List<String>> both = new TreeMap<>(others.byLabel);
    both.putAll(byLabel);
    return new Pins(both);
  }

  /** Returns whether the zone's relays are to be told nothing of other zones' values. */
  public boolean isUntrusted() {
    return byLabel.containsKey(Names.UNTRUSTED_LABEL);
  }

  /** Returns whether they limit some label that a server can have. */
  public boolean limitAnyLabel() {
    return byLabel.size() > (isUntrusted() ? 1 : 0);
  }

  /** Returns whether they leave some label no value, as those of a zone that is gone do. */
  public boolean allowNobody() {
    return byLabel.containsValue(List.of());
  }

  /** Returns pins of the same labels that leave them no value. An untrusted zone stays so. */
  public Pins allowingNobody() {
    SortedMap<String, List<String>> none = new TreeMap<>(byLabel);
    none.replaceAll((label, values) -> label.equals(Names.UNTRUSTED_LABEL) ? values : List.of());
    return new Pins(none);
  }

  public boolean allows(Member member) {
    return byLabel.keySet().stream().allMatch(label -> allowsValue(label, member));
  }

  /** Returns whether a server could be allowed that has a member's labels, and perhaps more. */
  public boolean allowsSomeoneLike(Member member) {
    return byLabel.keySet().stream()
        .allMatch(label -> valueOf(label, member).isEmpty() || allowsValue(label, member));
  }

  /** Returns the member with the first allowed value in place of each that is ruled out. */
  Member confine(Member member) {
    Map<String, String> allowed = new HashMap<>();
    byLabel.forEach(
        (label, values) ->
            allowed.put(
                label, allowsValue(label, member) ? valueOf(label, member) : values.get(0)));
    return member.withLabels(allowed);
  }

  /**
   * Returns whether a selector can pick an allowed server, whose series may have a label that it
   * lacks.
   */
  public boolean allowsMemberOf(Selector selector) {
    for (Matcher matcher : selector.matchers()) {
      if (!mayPass(matcher)) {
        return false;
      }
    }
    return true;
  }

  private boolean mayPass(Matcher matcher) {
    String label = matcher.label();
    List<String> values = byLabel.get(label);
    if (values == null || Member.isIdLabel(label)) {
      return true;
    }
    for (String value : values) {
      if (value.isEmpty() || matcher.accepts(value)) {
        return true;
      }
    }
    return false;
  }

  private boolean allowsValue(String label, Member member) {
    return byLabel.getOrDefault(label, List.of()).contains(valueOf(label, member));
  }

  private static String valueOf(String label, Member member) {
    return member.labels().getOrDefault(label, "");
  }

  public void write(WireWriter out) {
    out.list(byLabel.entrySet(), (pin, to) -> to.text(pin.getKey()).texts(pin.getValue()));
  }

  public static Pins read(WireReader in) {
    SortedMap<String, List<String>> byLabel = new TreeMap<>();
    for (int left = in.length(); left > 0; left--) {
      byLabel.put(in.text(), in.texts());
    }
    return new Pins(byLabel);
  }
}
