package io.leeway.catalog.state;

import io.leeway.model.formula.Labels;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One group of an alert has fired. The episode is open until there is evidence that its trouble has
 * ended, and every member that is missing holds it open, unless it is excused.
 *
 * @param group its labels, as an answer has them
 * @param version one more than that of the episode that it replaced, or else 1
 * @param afterUs when the group's previous episode ended, or {@link #NEVER} if none is known
 * @param firedUs an instant at which it fired, at or near its beginning
 * @param firedAgainUs a later such instant, or {@link #NEVER}. A member that was missing then is
 *     not innocent, since another coordinator may have heard it at fault
 * @param excused by a name for what they lack, the members that have lacked it ever since the alert
 *     first fired. Once it has ended, those of them that the end overlooked
 * @param omitsExcused whether there was no room to list them. Only a coordinator that saw the
 *     episode begin then knows who they are
 * @param endedUs the earliest instant whose evidence ended it, or {@link #OPEN}
 */
public record Episode(
    SortedMap<String, String> group,
    long version,
    long afterUs,
    long firedUs,
    long firedAgainUs,
    Map<String, Set<String>> excused,
    boolean omitsExcused,
    long endedUs) {
  public static final long OPEN = Long.MAX_VALUE;
  public static final long NEVER = Long.MIN_VALUE;

  /** An episode, and each text in it, takes about this much memory besides its characters. */
  private static final int BYTES_PER_EPISODE = 200;

  private static final int BYTES_PER_TEXT = 16;

  /** Returns an open episode that replaces the group's ended one, if it has one. */
  public static Episode after(
      @Nullable Episode ended,
      SortedMap<String, String> group,
      long firedUs,
      Map<String, Set<String>> excused) {
    return ended == null
        ? new Episode(group, 1, NEVER, firedUs, NEVER, excused, false, OPEN)
        : new Episode(
            group, ended.version + 1, ended.endedUs, firedUs, NEVER, excused, false, OPEN);
  }

  /** The latest instant at which an episode of its group has ended, or {@link #NEVER}. */
  public long lastEndUs() {
    return isOpen() ? afterUs : endedUs;
  }

  /** The latest instant at which it is known to have fired. */
  public long lastFiredUs() {
    return Math.max(firedUs, firedAgainUs);
  }

  /** Whether a coordinator has undone its group's last end, which did not know of some member. */
  public boolean isReopened() {
    return firedUs == afterUs;
  }

  public Labels labels() {
    return Labels.of(group);
  }

  public boolean isOpen() {
    return endedUs == OPEN;
  }

  public Episode excusing(Map<String, Set<String>> fewer) {
    return new Episode(
        group, version + 1, afterUs, firedUs, firedAgainUs, fewer, omitsExcused, OPEN);
  }

  /** Returns the next version of an open episode, whose group has fired at a later instant. */
  public Episode firedAgainAt(long instantUs, Map<String, Set<String>> stillExcused) {
    return new Episode(
        group, version + 1, afterUs, firedUs, instantUs, stillExcused, omitsExcused, OPEN);
  }

  /** Returns the end of an episode that overlooks nobody. */
  public Episode endedAt(long instantUs) {
    return new Episode(
        group, version + 1, afterUs, firedUs, firedAgainUs, Map.of(), false, instantUs);
  }

  public Episode endedAt(long instantUs, Map<String, Set<String>> overlooked) {
    return new Episode(
        group, version + 1, afterUs, firedUs, firedAgainUs, overlooked, omitsExcused, instantUs);
  }

  /** Returns the same version, without the list that takes most of its room. */
  public Episode omittingExcused() {
    return new Episode(group, version, afterUs, firedUs, firedAgainUs, Map.of(), true, endedUs);
  }

  /** Returns the same version, without the members that another does not excuse. */
  Episode excusingNoMoreThan(Episode other) {
    Map<String, Set<String>> both = new TreeMap<>();
    excused.forEach(
        (value, members) -> {
          Set<String> common = new TreeSet<>(members);
          common.retainAll(other.excused.getOrDefault(value, Set.of()));
          if (!common.isEmpty()) {
            both.put(value, common);
          }
        });
    return new Episode(group, version, afterUs, firedUs, firedAgainUs, both, true, endedUs);
  }

  /** What it counts for against the limits of {@link Episodes}, in bytes. */
  public long size() {
    long size = BYTES_PER_EPISODE + sizeOf(group.keySet()) + sizeOf(group.values());
    for (Set<String> members : excused.values()) {
      size += sizeOf(members);
    }
    return size + sizeOf(excused.keySet());
  }

  void write(WireWriter out) {
    out.list(group.entrySet(), (label, o) -> o.text(label.getKey()).text(label.getValue()));
    out.unsigned(version).fixed64(afterUs).signed(firedUs).fixed64(firedAgainUs);
    out.fixed64(endedUs).flag(omitsExcused);
    out.list(
        new TreeMap<>(excused).entrySet(),
        (lacking, o) -> o.text(lacking.getKey()).texts(new TreeSet<>(lacking.getValue())));
  }

  static Episode read(WireReader in) {
    SortedMap<String, String> group = mapOf(in.list(i -> Map.entry(i.text(), i.text())));
    long version = in.unsigned();
    long afterUs = in.fixed64();
    long firedUs = in.signed();
    long firedAgainUs = in.fixed64();
    long endedUs = in.fixed64();
    boolean omitsExcused = in.flag();
    Map<String, Set<String>> excused =
        mapOf(in.list(i -> Map.entry(i.text(), new TreeSet<>(i.texts()))));
    return new Episode(
        group, version, afterUs, firedUs, firedAgainUs, excused, omitsExcused, endedUs);
  }

  private static <T> SortedMap<String, T> mapOf(List<Map.Entry<String, T>> entries) {
    SortedMap<String, T> map = new TreeMap<>();
    entries.forEach(entry -> map.put(entry.getKey(), entry.getValue()));
    return map;
  }

  private static long sizeOf(Iterable<String> texts) {
    long size = 0;
    for (String text : texts) {
      size += BYTES_PER_TEXT + text.length();
    }
    return size;
  }
}
