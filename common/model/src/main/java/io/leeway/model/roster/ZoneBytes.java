package io.leeway.model.roster;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The most heap that a zone's members take.
 *
 * @param excess how much of that may be for strings that are counted twice, or are gone
 */
record ZoneBytes(long most, long excess) {
  private static final int MEMBER_BYTES = 250;
  private static final int MAP_ENTRY_BYTES = 40;
  private static final int REFERENCE_BYTES = 4;
  private static final int STRING_BYTES = 52;

  /** The excess may be one part in so many. */
  private static final int TOLERANCE = 16;

  static ZoneBytes measure(Collection<Member> members) {
    return new ZoneBytes(
        members.stream().mapToLong(ZoneBytes::ownBytes).sum() + stringBytes(members), 0);
  }

  /** Returns null if the zone must be measured again. */
  @Nullable ZoneBytes after(List<SlotChange> changes) {
    long total = most;
    long doubt = excess;
    for (SlotChange change : changes) {
      long strings = stringBytes(List.of(change.member()));
      total += change.gain() * ownBytes(change.member()) + (change.joins() ? strings : 0);
      doubt += strings;
    }
    return doubt > total / TOLERANCE ? null : new ZoneBytes(total, doubt);
  }

  private static long ownBytes(Member member) {
    return MEMBER_BYTES
        + member.id().length()
        + (long) MAP_ENTRY_BYTES * (member.labels().size() + member.limits().byMetric().size())
        + (long) REFERENCE_BYTES * member.metrics().declared().size();
  }

  /** Members intern their strings, so each counts once. */
  private static long stringBytes(Collection<Member> members) {
    Set<String> strings = new HashSet<>();
    for (Member member : members) {
      member
          .labels()
          .forEach(
              (name, value) -> {
                strings.add(name);
                strings.add(value);
              });
      member.limits().byMetric().keySet().forEach(strings::add);
      member.metrics().declared().forEach(strings::add);
    }
    return strings.stream().mapToLong(text -> STRING_BYTES + text.length()).sum();
  }
}
