package io.leeway.coordinator.zone;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/**
 * Limits the heap that one zone's relays can take at every coordinator by enrolling sources. It
 * goes by the roster, so neither a restart nor a move of the zone gives a relay any more.
 */
final class RosterLimits {
  /** The largest zone needs under half of this if its servers share their names and values. */
  private static final long MAX_ZONE_BYTES = 64 << 20;

  /** No member that fits a hello takes more than this. */
  private static final long MAX_MEMBER_BYTES = 12 << 10;

  private static final int MEMBER_BYTES = 250;
  private static final int MAP_ENTRY_BYTES = 40;
  private static final int REFERENCE_BYTES = 4;
  private static final int STRING_BYTES = 52;

  private final Map<Zone, Long> bytesByZone = new WeakHashMap<>();

  /** Whether an agent's hello could have led to this application. */
  static boolean fitsAHello(Member applicant) {
    WireWriter encoded = new WireWriter();
    applicant.write(encoded);
    return applicant.metrics().declared().size() <= Datagram.MAX_GAUGES
        && applicant.metrics().former().isEmpty()
        && encoded.toBytes().length <= Datagram.MAX_BYTES;
  }

  boolean isFull(Zone zone) {
    return zone.size() * MAX_MEMBER_BYTES > MAX_ZONE_BYTES
        && bytesByZone.computeIfAbsent(zone, RosterLimits::measure) > MAX_ZONE_BYTES;
  }

  /** Members intern their strings, so each counts once. */
  private static long measure(Zone zone) {
    Set<String> strings = Collections.newSetFromMap(new IdentityHashMap<>());
    long bytes = 0;
    for (Member member : zone.members()) {
      Map<String, Double> limits = member.limits().byMetric();
      bytes += MEMBER_BYTES + member.id().length();
      bytes += (long) MAP_ENTRY_BYTES * (member.labels().size() + limits.size());
      bytes += (long) REFERENCE_BYTES * member.metrics().declared().size();
      Stream.of(
              member.labels().keySet(),
              member.labels().values(),
              limits.keySet(),
              member.metrics().declared())
          .forEach(strings::addAll);
    }
    return bytes + strings.stream().mapToLong(text -> STRING_BYTES + text.length()).sum();
  }
}
