package io.leeway.catalog.old;

import io.leeway.protocol.wire.WireReader;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The episodes of an old catalog's alerts, which it kept from version 6 on. */
public final class OldEpisodes {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** One group of an alert has fired, and may have ended since. */
  public record Episode(
      SortedMap<String, String> group,
      long version,
      long firedUs,
      long lastFiredUs,
      long endedUs,
      List<String> excused) {
    private static Episode read(WireReader in) {
      SortedMap<String, String> group = in.labels();
      long version = in.unsigned();
      in.fixed64();
      long firedUs = in.signed();
      long lastFiredUs = Math.max(firedUs, in.fixed64());
      long endedUs = in.fixed64();
      in.flag();
      List<String> excused =
          Fields.readMap(in, WireReader::texts).values().stream().flatMap(List::stream).toList();
      return new Episode(group, version, firedUs, lastFiredUs, endedUs, excused);
    }

    private boolean isOpen() {
      return endedUs == Long.MAX_VALUE;
    }

    /** An episode that had ended may have been forgotten, and then versions began again. */
    private boolean follows(@Nullable Episode old) {
      return old == null
          ? version == 1
          : version == old.version + 1 || (version == 1 && firedUs > old.endedUs);
    }
  }

  /**
   * A coordinator's note that groups in some slots had fired, whose episodes were still to come.
   */
  private record Mark(long writer, long serial, long firedUs, BitSet slots) {
    static Mark read(WireReader in) {
      return new Mark(in.fixed64(), in.unsigned(), in.signed(), readSlots(in));
    }

    Mark with(Mark other) {
      BitSet both = (BitSet) slots.clone();
      both.or(other.slots);
      return new Mark(
          writer, Math.max(serial, other.serial), Math.max(firedUs, other.firedUs), both);
    }
  }

  private record Change(String query, long sinceUs, boolean isOverflow, Episode episode) {
    static Change read(WireReader in) {
      return new Change(
          in.text(), in.signed(), in.optional(OldEpisodes::readSlots) != null, Episode.read(in));
    }
  }

  private record Firing(
      String query, long sinceUs, long instantUs, Set<Long> groups, @Nullable Mark mark) {
    static Firing read(WireReader in) {
      return new Firing(
          in.text(),
          in.signed(),
          in.signed(),
          Set.copyOf(in.list(WireReader::unsigned)),
          in.optional(Mark::read));
    }
  }

  private record Lifting(String query, Mark mark) {}

  /** The contents of one command about episodes. */
  record Update(List<Change> changes, List<Firing> firings, List<Lifting> liftings) {
    static Update read(WireReader in) {
      return new Update(
          in.list(Change::read),
          in.list(Firing::read),
          in.list(each -> new Lifting(each.text(), Mark.read(each))));
    }
  }

  private static final class OfQuery {
    final Map<SortedMap<String, String>, Episode> byGroup = new LinkedHashMap<>();
    final Map<Long, Mark> marksByWriter = new HashMap<>();
    @Nullable Episode overflow;
  }

  private final Map<String, OfQuery> byQuery = new HashMap<>();

  OldEpisodes() {}

  public List<Episode> openOf(String query) {
    return of(query).byGroup.values().stream()
        .filter(Episode::isOpen)
        .sorted(Comparator.comparing(episode -> episode.group.toString()))
        .toList();
  }

  /** Returns when groups fired that have no episodes of their own, if any may still be open. */
  public OptionalLong unnamedFiredUs(String query) {
    return LongStream.concat(
            Stream.ofNullable(of(query).overflow)
                .filter(Episode::isOpen)
                .mapToLong(Episode::firedUs),
            of(query).marksByWriter.values().stream()
                .filter(mark -> !mark.slots.isEmpty())
                .mapToLong(Mark::firedUs))
        .min();
  }

  void read(WireReader in) {
    for (int left = in.length(); left > 0; left--) {
      OfQuery known = of(in.text());
      in.text();
      in.list(Episode::read).forEach(episode -> known.byGroup.put(episode.group, episode));
      in.list(Mark::read).forEach(mark -> known.marksByWriter.put(mark.writer, mark));
      known.overflow = in.optional(Episode::read);
      readSlots(in);
    }
  }

  /** Applies the parts of an update whose queries, by their ids and dates, are still current. */
  void apply(Update update, BiPredicate<String, Long> isCurrent) {
    update.changes.stream()
        .filter(one -> isCurrent.test(one.query, one.sinceUs))
        .forEach(this::change);
    update.firings.stream()
        .filter(one -> isCurrent.test(one.query, one.sinceUs))
        .forEach(this::fire);
    for (Lifting lifting : update.liftings) {
      Mark mark = of(lifting.query).marksByWriter.get(lifting.mark.writer);
      if (mark != null && mark.serial == lifting.mark.serial) {
        mark.slots.andNot(lifting.mark.slots);
      }
    }
  }

  void forget(String query) {
    byQuery.remove(query);
  }

  private void change(Change change) {
    OfQuery known = of(change.query);
    Episode next = change.episode;
    if (change.isOverflow && next.follows(known.overflow)) {
      known.overflow = next;
    } else if (!change.isOverflow && next.follows(known.byGroup.get(next.group))) {
      known.byGroup.put(next.group, next);
    }
  }

  /**
   * A firing gives each of its open episodes a new version, which voids an end that is on its way.
   */
  private void fire(Firing firing) {
    OfQuery known = of(firing.query);
    known.byGroup.replaceAll(
        (group, old) ->
            old.isOpen()
                    && old.lastFiredUs < firing.instantUs
                    && firing.groups.contains(hashOf(group))
                ? new Episode(
                    group, old.version + 1, old.firedUs, firing.instantUs, old.endedUs, old.excused)
                : old);
    if (firing.mark != null) {
      known.marksByWriter.merge(firing.mark.writer, firing.mark, Mark::with);
    }
  }

  private OfQuery of(String query) {
    return byQuery.computeIfAbsent(query, first -> new OfQuery());
  }

  private static BitSet readSlots(WireReader in) {
    in.texts();
    BitSet open = in.bits();
    in.bits();
    return open;
  }

  private static long hashOf(SortedMap<String, String> group) {
    long hash = 0;
    for (Map.Entry<String, String> label : group.entrySet()) {
      for (char next : (label.getKey() + "=" + label.getValue() + "\n").toCharArray()) {
        hash = (hash + next) * GOLDEN_RATIO;
      }
    }
    return hash >>> Integer.SIZE;
  }
}
