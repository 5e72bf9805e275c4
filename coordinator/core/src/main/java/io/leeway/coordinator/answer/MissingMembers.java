package io.leeway.coordinator.answer;

import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The members that a value lacks. Their names are looked up only when asked for, on any thread.
 *
 * @param count each member once. It is more than the parts have if a partial did not list them all
 */
public record MissingMembers(int count, List<Part> parts) {
  public static final MissingMembers NONE = new MissingMembers(0, List.of());

  /** An answer names this many. */
  public static final int MAX_NAMES = 100;

  /** Members of one zone that lack a value of one metric or expression, for one reason. */
  public record Part(Zone zone, Positions sources, Reason reason, Assumption assumed) {
    public String id(int member) {
      return zone.members().get(sources.get(member)).id();
    }

    @Override
    public String toString() {
      return ids().toList() + " " + reason;
    }

    private Stream<String> ids() {
      return IntStream.range(0, sources.size()).mapToObj(this::id);
    }
  }

  /** Of values that have no member in common. */
  static MissingMembers ofDisjoint(List<MissingMembers> all) {
    return new MissingMembers(
        all.stream().mapToInt(MissingMembers::count).sum(),
        all.stream().flatMap(missing -> missing.parts.stream()).toList());
  }

  /** The first {@link #MAX_NAMES} ids. */
  public List<String> names() {
    return parts.isEmpty()
        ? List.of()
        : parts.stream().flatMap(Part::ids).distinct().limit(MAX_NAMES).toList();
  }

  /** Whether a source is among them, or could be one of those that are not listed. */
  public boolean mayInclude(String source) {
    return parts.stream().mapToInt(part -> part.sources().size()).sum() < count
        || parts.stream().flatMap(Part::ids).anyMatch(source::equals);
  }

  /** The gravest reason. There must be some missing. */
  Reason reason() {
    return parts.stream()
        .map(Part::reason)
        .max(Comparator.naturalOrder())
        .orElse(Reason.SOURCE_SILENT);
  }

  /** Those that any lacks, of so many members in all. Any that is not listed may count twice. */
  static MissingMembers ofOverlapping(List<MissingMembers> all, int members) {
    MissingMembers both = ofDisjoint(all);
    Map<Zone, BitSet> distinct = new IdentityHashMap<>();
    int listed = 0;
    for (Part part : both.parts) {
      part.sources().addTo(distinct.computeIfAbsent(part.zone(), zone -> new BitSet()));
      listed += part.sources().size();
    }
    int listedTwice = listed - distinct.values().stream().mapToInt(BitSet::cardinality).sum();
    return new MissingMembers(Math.min(members, both.count - listedTwice), both.parts);
  }
}
