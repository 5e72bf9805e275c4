package io.leeway.link.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Digest.Update;
import io.leeway.link.evidence.GroupReport.Extremum;
import io.leeway.link.evidence.GroupReport.Subtotal;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Sides;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a session's digests claim of one instant. A coordinator answers from this class, and a relay
 * checks this same class against its sources' readings before it sends a digest.
 */
public final class Claims {
  /**
   * What was reported of a group, which holds until more of its members have values.
   *
   * @param members how many of them had values
   * @param knownValues how many values of the metric the zone had: until it has more, no group has
   *     more
   */
  private record Reported<T>(int members, int knownValues, T value) {}

  private final SessionState state;
  private final BitSet present = new BitSet();
  private final BitSet updated = new BitSet();

  /** By metric. A source that is absent has no known value. */
  private final ZoneValues[] values;

  private final Map<SourceSet, Reported<Subtotal>> subtotals = new HashMap<>();
  private final Map<GroupExtreme, Reported<Extremum>> extrema = new HashMap<>();

  private final Map<SourceSet, Reported<List<Interval>>> ranked = new HashMap<>();

  public Claims(SessionState state) {
    this.state = state;
    this.values = new ZoneValues[state.metrics()];
    Arrays.setAll(values, metric -> new ZoneValues(state.sources()));
  }

  /** Two true claims about one value overlap, so a relay whose claims do not has a fault. */
  public static Interval intersect(@Nullable Interval one, @Nullable Interval other) {
    WireReader.require(
        one != null && other != null && one.overlaps(other),
        "two claims about one value do not overlap");
    return requireNonNull(one).intersection(requireNonNull(other));
  }

  /** Takes in a digest that the session's state has just applied. */
  public void add(BitSet nowPresent, List<Update> updates, List<GroupReport> groups) {
    BitSet arrived = (BitSet) nowPresent.clone();
    arrived.andNot(present);
    arrived.stream().forEach(source -> claim(source, Sample::filter));
    for (Update update : updates) {
      claim(update.position(), Sample::reading);
      updated.set(update.position());
    }
    for (GroupReport report : groups) {
      if (subtotals.size() + extrema.size() + ranked.size() < state.maxGroupValues()) {
        claim(report);
      }
    }
  }

  public boolean isPresent(int source) {
    return present.get(source);
  }

  /** Whether the source's readings for this instant have been passed on. */
  public boolean isUpdated(int source) {
    return updated.get(source);
  }

  public boolean areAllUpdated(SourceSet group) {
    return group.sources().allIn(updated);
  }

  /** Where a source's value was, or null if nothing is claimed. */
  public @Nullable Interval value(int source, int metric) {
    return values[metric].get(source);
  }

  /** The members of a group whose values are known. */
  public Positions known(SourceSet group) {
    return values[group.metric()].knownAmong(group.sources());
  }

  /** The sides on which some member's value has saturated. */
  public Sides openSides(SourceSet group) {
    return Sides.openIn(values[group.metric()].hullWithZero(group.sources()));
  }

  /** Null unless one has been reported that counts all of the group's known values. */
  public @Nullable Subtotal subtotal(SourceSet group) {
    return current(subtotals.get(group), group);
  }

  /** Likewise. */
  public @Nullable Extremum extremum(GroupExtreme of) {
    return current(extrema.get(of), of.group());
  }

  /** Likewise: where the group's smallest value is, its second smallest, and so on. */
  public @Nullable List<Interval> ranked(SourceSet group) {
    return current(ranked.get(group), group);
  }

  /** Where the sum of a group's known values is, going by its members and by its subtotal. */
  public Interval sum(SourceSet group) {
    Interval ofMembers = values[group.metric()].sumOf(group.sources());
    Subtotal reported = subtotal(group);
    return reported == null ? ofMembers : intersect(ofMembers, reported.sum());
  }

  /** Likewise, for their max or min. Null if none is known. */
  public @Nullable Interval extreme(GroupExtreme of) {
    Interval ofMembers = values[of.group().metric()].extremeOf(of.group().sources(), of.extreme());
    Extremum reported = extremum(of);
    return reported == null ? ofMembers : intersect(ofMembers, reported.value());
  }

  /** Its reported ranks, sharpened by the readings that have come since. Null if it has none. */
  public @Nullable List<Interval> rankedWithReadings(SourceSet group) {
    List<Interval> reported = ranked(group);
    return reported == null ? null : Ranks.intersectByRank(reported, valuesOf(group));
  }

  /** Where the max or min of a group's known values is, if the latest digest says it is kept. */
  public Interval extremeIfKept(GroupExtreme of) {
    return state.filter(of);
  }

  /**
   * Where the sum of a pool's known values is, if the latest digest says that the pool is kept.
   * Readings count as they are, and the other members as their centres, give or take the slack.
   */
  public Interval sumIfKept(Pool pool) {
    SourceSet group = pool.group();
    Positions members = known(group);
    long total = 0;
    long readingWidths = 0;
    boolean anyCentre = false;
    for (int i = 0; i < members.size(); i++) {
      int source = members.get(i);
      if (isUpdated(source)) {
        Interval reading = requireNonNull(value(source, group.metric()));
        total += reading.lo();
        readingWidths += reading.width();
      } else {
        total += state.centre(source, group.metric());
        anyCentre = true;
      }
    }
    long slack = anyCentre ? pool.slackAt(total) : 0;
    return new Interval(total - slack, total + readingWidths + slack);
  }

  private void claim(int source, Function<Sample, Interval> part) {
    for (int metric = 0; metric < values.length; metric++) {
      Sample sample = state.last(source, metric);
      Interval value = sample == null ? null : part.apply(sample);
      if (values[metric].isKnown(source)) {
        values[metric].set(source, intersect(values[metric].get(source), value));
      } else if (value != null) {
        values[metric].set(source, value);
      }
    }
    present.set(source);
  }

  private void claim(GroupReport report) {
    for (Subtotal subtotal : report.subtotals()) {
      SourceSet group = report.groupOf(subtotal);
      intersect(sum(group), subtotal.sum());
      subtotals.put(group, reported(group, subtotal));
    }
    for (Extremum extremum : report.extrema()) {
      GroupExtreme of = report.groupOf(extremum);
      intersect(extreme(of), extremum.value());
      extrema.put(of, reported(of.group(), extremum));
    }
    for (Ranks ranks : report.ranks()) {
      SourceSet group = new SourceSet(ranks.metric(), report.sources());
      List<Interval> members = Objects.requireNonNullElseGet(ranked(group), () -> valuesOf(group));
      ranked.put(group, reported(group, ranks.sharpen(members)));
    }
  }

  private List<Interval> valuesOf(SourceSet group) {
    return values[group.metric()].listOf(group.sources());
  }

  private <T> Reported<T> reported(SourceSet group, T value) {
    return new Reported<>(known(group).size(), values[group.metric()].knownCount(), value);
  }

  private <T> @Nullable T current(@Nullable Reported<T> reported, SourceSet group) {
    if (reported == null) {
      return null;
    }
    boolean holds =
        reported.knownValues() == values[group.metric()].knownCount()
            || reported.members() == known(group).size();
    return holds ? reported.value() : null;
  }
}
