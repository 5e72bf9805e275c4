package io.leeway.model.roster;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Does the work on rosters that grows with the fleet: searching, encoding and decoding. A {@link
 * Roster} and a {@link MemberSet} are only values.
 *
 * <p>One scan of a large fleet can outlast a heartbeat, so it reports {@link Progress} after each
 * zone. It keeps an index for each label that it has searched by. Use it on one thread.
 */
public final class RosterScanner {
  private final Map<String, ZoneIndex> indexByLabel = new HashMap<>();
  private final Progress progress;

  public RosterScanner(Progress progress) {
    this.progress = progress;
  }

  public MemberSet findMembers(Term term, Roster roster) {
    return findMembers(term.selector(), roster).countingFor(term);
  }

  /** Whatever their metrics, and including those in maintenance. */
  public MemberSet findMembers(Selector selector, Roster roster) {
    return findMembers(selector, roster, MemberSet.NONE);
  }

  /**
   * Searches only the zones that differ between the two rosters.
   *
   * @param known the same selector's members in another roster, or {@link MemberSet#NONE}
   */
  public MemberSet findMembers(Selector selector, Roster roster, MemberSet known) {
    int[] toSearch =
        known == MemberSet.NONE
            ? findCandidateZones(selector, roster)
            : roster.zonesUnlike(known.roster());
    MemberSet.Update update = known.newUpdate();
    for (int number : toSearch) {
      Zone zone = roster.zone(number);
      update.replace(number, zone == null ? null : select(zone, selector));
      progress.onStep();
    }
    return update.build(roster);
  }

  /**
   * What it costs to find a selector's members: instructions, times the values that they run on.
   */
  public long matchingCost(Selector selector, Roster roster) {
    long cost = 0;
    for (Matcher matcher : selector.matchers()) {
      if (matcher.instructions() > 0) {
        for (Zone zone : scan(roster.zones())) {
          cost += (long) matcher.instructions() * zone.byValueOf(matcher.label()).size();
        }
      }
    }
    return cost;
  }

  /** For a loop that does the work of one zone for each item. Each turn is reported as progress. */
  public <T> Iterable<T> scan(List<T> perZone) {
    return () ->
        new Iterator<>() {
          private final Iterator<T> items = perZone.iterator();

          @Override
          public boolean hasNext() {
            return items.hasNext();
          }

          @Override
          public T next() {
            progress.onStep();
            return items.next();
          }
        };
  }

  public void write(Roster roster, WireWriter out) {
    out.unsigned(roster.version()).list(roster.metrics(), Metric::write);
    out.unsigned(roster.zones().size());
    scan(roster.zones()).forEach(zone -> zone.write(out));
  }

  /** Drops the indexes, since the new roster shares no zone with those that they were built for. */
  public Roster read(WireReader in) {
    long version = in.unsigned();
    List<Metric> metrics = in.list(Metric::read);
    Zone[] zones = new Zone[in.length()];
    for (int number = 0; number < zones.length; number++) {
      zones[number] = Zone.read(in);
      WireReader.require(zones[number].number() == number, "a zone is out of place");
      progress.onStep();
    }
    indexByLabel.clear();
    return new Roster(version, metrics, zones);
  }

  /** The numbers, rising, of some zones outside which the selector has no members. */
  int[] findCandidateZones(Selector selector, Roster roster) {
    IntList fewest = null;
    for (Matcher matcher : selector.matchers()) {
      String value = matcher.onlyValue();
      if (value != null && !roster.zones().isEmpty()) {
        IntList having = findZonesWith(matcher.label(), value, roster);
        fewest = fewest == null || having.size() < fewest.size() ? having : fewest;
      }
    }
    return fewest == null
        ? roster.zonesUnlike(Roster.EMPTY)
        : fewest.intStream().sorted().toArray();
  }

  /** An index is kept only for a label that some source has, since clients can make up names. */
  private IntList findZonesWith(String label, String value, Roster roster) {
    ZoneIndex index = indexByLabel.computeIfAbsent(label, ZoneIndex::new);
    index.moveTo(roster, this);
    if (index.hasOnlyEmptyValue()) {
      indexByLabel.remove(label);
    }
    return index.zonesWith(value);
  }

  private static @Nullable Slice select(Zone zone, Selector selector) {
    // Most selectors ask for one value, which most of thousands of zones do not have.
    for (Matcher matcher : selector.matchers()) {
      String value = matcher.onlyValue();
      if (value != null) {
        Positions having = zone.byValueOf(matcher.label()).get(value);
        if (having == null) {
          return null;
        } else if (selector.matchers().size() == 1) {
          return zone.sliceOf(having);
        }
      }
    }
    BitSet chosen = zone.select(selector);
    return chosen.isEmpty() ? null : zone.sliceOf(Positions.of(chosen));
  }
}
