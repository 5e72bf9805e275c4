package io.leeway.model.membership;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One zone's undescribed runs at an instant. The list travels in the zone's digest, and then in its
 * owner's partial, so no answer has the zone's evidence without it.
 *
 * @param unnamed how many more there are, for which the list has no room
 * @param labelsOfUnnamed what is known of the labels of those
 * @param hasWrongTokens whether the relay has lately had join tokens that are not its zone's
 */
public record UndescribedRuns(
    List<UndescribedRun> named,
    int unnamed,
    Pins labelsOfUnnamed,
    Extent extent,
    boolean hasWrongTokens) {
  public static final int MAX_NAMED = 500;

  /** A list may name this many runs though another zone's list has taken all the room. */
  public static final int ALWAYS_NAMED = 5;

  private static final int MAX_NAMED_TOGETHER = 2 * MAX_NAMED;

  /** Once lists name so many together, the rest only count, however many zones there are. */
  private static final int MAX_NAMED_IN_ALL = 6 * MAX_NAMED;

  public static final UndescribedRuns NONE = of(List.of());

  /** How many of the zone's agents have had time to greet the relay. */
  public enum Extent {
    /** The relay has only just started, so its digest is no evidence. */
    UNGREETED,
    /** The relay has lately taken over, so the zone's last list stays in force beside this one. */
    SINCE_TAKEOVER,
    WHOLE
  }

  public static UndescribedRuns of(List<UndescribedRun> runs) {
    return new UndescribedRuns(runs, 0, Pins.NONE, Extent.WHOLE, false).namingAtMost(MAX_NAMED);
  }

  public boolean isEmpty() {
    return named.isEmpty() && unnamed == 0;
  }

  /** Returns the same runs, of which those beyond a number are only counted. */
  public UndescribedRuns namingAtMost(int most) {
    if (named.size() <= most) {
      return this;
    }
    List<Member> rest = named.stream().skip(most).map(UndescribedRun::member).toList();
    return naming(List.copyOf(named.subList(0, most)))
        .withUnnamed(rest.size(), Pins.sharedBy(rest));
  }

  /**
   * Returns as much of this list as may be sent beside others that name so many runs. Every
   * coordinator reads each named run, and matches it with every term.
   */
  public UndescribedRuns beside(int namedElsewhere) {
    return namingAtMost(roomBeside(namedElsewhere));
  }

  /** Returns how many runs a list may name beside others that name so many. */
  public static int roomBeside(int namedElsewhere) {
    return namedElsewhere >= MAX_NAMED_IN_ALL
        ? 0
        : Math.max(ALWAYS_NAMED, MAX_NAMED_TOGETHER - namedElsewhere);
  }

  /** Returns these runs, and those of another list that have other descriptions. */
  public UndescribedRuns and(UndescribedRuns others) {
    if (others.unnamed == 0
        && named.size() >= others.named.size()
        && named.subList(0, others.named.size()).equals(others.named)) {
      return this;
    }
    Map<Member, UndescribedRun> both = new LinkedHashMap<>();
    Stream.concat(named.stream(), others.named.stream())
        .forEach(
            run ->
                both.merge(
                    run.member(),
                    run,
                    (own, other) ->
                        own.listedUs() < other.listedUs() ? own.listedAt(other.listedUs()) : own));
    return naming(List.copyOf(both.values()))
        .withUnnamed(others.unnamed, others.labelsOfUnnamed)
        .namingAtMost(MAX_NAMED);
  }

  /** Returns the list of an instant as a later one takes it over, with a date on each run. */
  public UndescribedRuns datedAt(long instantUs) {
    return naming(
        named.stream().map(run -> run.listedAt(Math.min(run.listedUs(), instantUs))).toList());
  }

  /** Returns the same list without some of the runs that it names. */
  public UndescribedRuns besides(Predicate<UndescribedRun> gone) {
    List<UndescribedRun> left = new ArrayList<>(named);
    return left.removeIf(gone) ? naming(List.copyOf(left)) : this;
  }

  /** Returns the same list, beside which the zone's last one stays in force. */
  public UndescribedRuns asAddition() {
    return new UndescribedRuns(
        named, unnamed, labelsOfUnnamed, Extent.SINCE_TAKEOVER, hasWrongTokens);
  }

  /**
   * Returns the list as far as its zone may speak for it. A run with a label that the pins rule out
   * is missed under an allowed value, unless its record had that label before the pins came.
   */
  public UndescribedRuns confinedTo(Pins pins, Zone zone) {
    if (isEmpty() || pins.equals(Pins.NONE)) {
      return this;
    }
    List<UndescribedRun> confined = new ArrayList<>();
    for (UndescribedRun run : named) {
      Member member = run.member();
      int position = zone.positionOf(member.id());
      boolean keepsLabels = position >= 0 && zone.member(position).labels().equals(member.labels());
      confined.add(
          keepsLabels || pins.allows(member) ? run : run.describedAs(pins.confine(member)));
    }
    return new UndescribedRuns(
        confined, unnamed, pins.over(labelsOfUnnamed), extent, hasWrongTokens);
  }

  private UndescribedRuns naming(List<UndescribedRun> runs) {
    return new UndescribedRuns(runs, unnamed, labelsOfUnnamed, extent, hasWrongTokens);
  }

  private UndescribedRuns withUnnamed(int more, Pins labels) {
    if (more == 0) {
      return this;
    }
    Pins ofAll = unnamed == 0 ? labels : labels.sharedWith(labelsOfUnnamed);
    int count = (int) Math.min(Roster.MAX_SOURCES, (long) unnamed + more);
    return new UndescribedRuns(named, count, ofAll, extent, hasWrongTokens);
  }

  public void write(WireWriter out) {
    out.optional(equals(NONE) ? null : this, UndescribedRuns::writeFields);
  }

  private void writeFields(WireWriter out) {
    labelsOfUnnamed.write(out.list(named, UndescribedRun::write).unsigned(unnamed));
    out.choice(extent).flag(hasWrongTokens);
  }

  public static UndescribedRuns read(WireReader in) {
    return Objects.requireNonNullElse(in.optional(UndescribedRuns::readFields), NONE);
  }

  private static UndescribedRuns readFields(WireReader in) {
    return new UndescribedRuns(
        in.list(MAX_NAMED, UndescribedRun::read),
        in.index(),
        Pins.read(in),
        in.choice(Extent.values()),
        in.flag());
  }
}
