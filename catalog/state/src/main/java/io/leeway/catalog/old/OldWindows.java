package io.leeway.catalog.old;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.protocol.wire.WireReader;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The maintenance windows of an old catalog. */
public final class OldWindows {
  private static final int MAX_WINDOWS = 10_000;
  private static final long LONGEST_US = TimeUnit.DAYS.toMicros(30);
  private static final long LONGEST_DEPLOY_US = TimeUnit.HOURS.toMicros(2);
  private static final int DEPLOYS_PERCENT_OF_ZONE = 25;
  private static final int DEPLOYS_PERCENT_OF_FLEET = 10;

  /**
   * One window.
   *
   * @param owner the deploy token that started it, or empty for an administrator
   */
  public record Window(String name, List<String> sources, long untilUs, String owner) {
    static Window read(WireReader in) {
      return new Window(in.text(), in.texts(), in.signed(), in.text());
    }

    private Window withSources(Stream<String> others) {
      return new Window(name, others.distinct().toList(), untilUs, owner);
    }

    private boolean isDeploy() {
      return !owner.isEmpty();
    }
  }

  /** The command that started a window. */
  record Start(
      String name, List<String> sources, @Nullable String selector, long durationUs, String owner) {
    static Start read(WireReader in) {
      return new Start(
          in.text(), in.texts(), in.optional(WireReader::text), in.signed(), in.text());
    }
  }

  private final OldFleet fleet;
  private final Map<String, Window> byName = new TreeMap<>();

  /** The zone whose share each source of a deploy counts against. */
  private final Map<String, String> chargedZones = new HashMap<>();

  // These let the windows of a clock that was ahead be put right.
  private final Map<String, Window> expired = new TreeMap<>();
  private final Map<String, Long> startsUs = new HashMap<>();

  private Map<String, Long> untilUsBySource = Map.of();
  private long changes;

  OldWindows(OldFleet fleet) {
    this.fleet = fleet;
  }

  public Collection<Window> all() {
    return byName.values();
  }

  void read(WireReader in, int version) {
    in.list(Window::read).forEach(window -> byName.put(window.name, window));
    untilUsBySource = untilUsBySource();
    if (version >= 6) {
      chargedZones.putAll(in.labels());
      in.list(Window::read).forEach(window -> expired.put(window.name, window));
      startsUs.putAll(Fields.readMap(in, WireReader::signed));
    }
  }

  List<String> withoutThoseHeld(List<String> sources) {
    Set<String> held = sourcesOf(window -> true).collect(Collectors.toSet());
    return sources.stream().filter(id -> !held.contains(id)).toList();
  }

  boolean start(Start start, Occasion now) {
    List<Matcher> matchers =
        start.selector == null ? null : Selector.parseStored(start.selector).matchers();
    if (matchers != null && !fleet.isCheap(matchers, now)) {
      return false;
    }
    Stream<String> selected =
        matchers == null
            ? Stream.empty()
            : fleet.select(matchers, now.version()).map(OldSource::id);
    List<String> sources = Stream.concat(start.sources.stream(), selected).distinct().toList();
    Window window =
        new Window(
            start.name, sources, now.beatAfter(now.startUs() + start.durationUs - 1), start.owner);
    boolean isAccepted =
        mayChange(byName.get(start.name), start.owner)
            && start.sources.stream().allMatch(fleet::has)
            && !sources.isEmpty()
            && start.durationUs > 0
            && start.durationUs <= (window.isDeploy() ? LONGEST_DEPLOY_US : LONGEST_US)
            && (byName.size() < MAX_WINDOWS || byName.containsKey(start.name))
            && (!window.isDeploy() || fitsSharesOfDeploys(window));
    if (isAccepted) {
      put(window, now);
    }
    return isAccepted;
  }

  private boolean fitsSharesOfDeploys(Window window) {
    List<String> out =
        Stream.concat(
                window.sources.stream(),
                sourcesOf(other -> other.isDeploy() && !other.name.equals(window.name)))
            .toList();
    return out.size() <= OldFleet.share(DEPLOYS_PERCENT_OF_FLEET, fleet.size())
        && window.sources.stream()
            .filter(fleet::has)
            .map(fleet::zoneOf)
            .distinct()
            .allMatch(zone -> fitsShareOf(zone, out));
  }

  private boolean fitsShareOf(String zone, List<String> out) {
    long present =
        out.stream().filter(id -> fleet.has(id) && fleet.zoneOf(id).equals(zone)).count();
    long retired = chargedTo(zone, out).filter(id -> !fleet.isEnrolled(id)).count();
    return present + retired
        <= OldFleet.share(DEPLOYS_PERCENT_OF_ZONE, fleet.sizeOf(zone) + retired);
  }

  /** Sources that have just joined a zone leave the deploys' windows if its share has no room. */
  void onJoined(List<String> joined, String zone) {
    Set<String> out = sourcesOf(Window::isDeploy).collect(Collectors.toSet());
    long retired = chargedTo(zone, out).filter(id -> !fleet.isEnrolled(id)).count();
    long room =
        OldFleet.share(DEPLOYS_PERCENT_OF_ZONE, fleet.sizeOf(zone) + retired)
            - chargedTo(zone, out).count();
    for (String id : joined) {
      boolean isUncharged = out.contains(id) && !zone.equals(chargedZones.get(id));
      if (isUncharged && room-- > 0) {
        chargedZones.put(id, zone);
      } else if (isUncharged) {
        byName.replaceAll(
            (name, window) ->
                window.isDeploy()
                    ? window.withSources(window.sources.stream().filter(other -> !other.equals(id)))
                    : window);
        untilUsBySource = untilUsBySource();
      }
    }
  }

  boolean end(String name, String owner) {
    if (!mayChange(byName.get(name), owner)) {
      return false;
    }
    if (mayChange(expired.get(name), owner)) {
      expired.remove(name);
    }
    byName.remove(name);
    onChanged();
    return true;
  }

  /** Returns the last end of the windows that are over by a time, if there are any. */
  OptionalLong lastEndBy(long byUs) {
    return byName.values().stream().mapToLong(Window::untilUs).filter(it -> it <= byUs).max();
  }

  /** Returns when the first of the roster's sources leaves maintenance, or the greatest time. */
  long firstEndUs() {
    return untilUsBySource.entrySet().stream()
        .filter(source -> fleet.has(source.getKey()))
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns a number that rises whenever the maintenance of one of the roster's sources changes.
   */
  long changes() {
    return changes;
  }

  void expire(long byUs, Occasion now) {
    byName.values().stream()
        .filter(window -> window.untilUs <= byUs && now.version() >= 6)
        .forEach(window -> expired.put(window.name, window));
    byName.values().removeIf(window -> window.untilUs <= byUs);
    onChanged();
  }

  void restore(Window part, Occasion now) {
    if (part.untilUs > now.startUs()) {
      List<String> earlier = byName.getOrDefault(part.name, part).sources;
      put(part.withSources(Stream.concat(earlier.stream(), part.sources.stream())), now);
    }
  }

  /**
   * Undoes the work of a clock that was ahead, and had counted the named windows from its start.
   */
  void reschedule(long wrongStartUs, List<String> named, Occasion wrong) {
    Occasion now = wrong.withoutRostersStart();
    for (Window window : List.copyOf(byName.values())) {
      long startUs =
          named.contains(window.name) ? wrongStartUs : startsUs.getOrDefault(window.name, 0L);
      if (startUs > now.startUs()) {
        long untilUs = now.beatAfter(window.untilUs - (startUs - now.startUs()) - 1);
        put(new Window(window.name, window.sources, untilUs, window.owner), now);
      }
    }
    for (Window window : List.copyOf(expired.values())) {
      if (startsUs.getOrDefault(window.name, 0L) <= now.startUs()
          && now.startUs() < window.untilUs
          && (!window.isDeploy() || fitsSharesOfDeploys(window))) {
        put(window, now);
      }
    }
  }

  private void put(Window window, Occasion now) {
    if (window.isDeploy() && now.version() >= 6) {
      window.sources.stream()
          .filter(fleet::isEnrolled)
          .forEach(id -> chargedZones.put(id, fleet.zoneOf(id)));
    }
    byName.put(window.name, window);
    expired.remove(window.name);
    if (now.version() >= 6) {
      startsUs.put(window.name, now.startUs());
    }
    onChanged();
  }

  private void onChanged() {
    Map<String, Long> before = untilUsBySource;
    untilUsBySource = untilUsBySource();
    chargedZones.keySet().retainAll(untilUsBySource.keySet());
    if (Stream.concat(before.keySet().stream(), untilUsBySource.keySet().stream())
        .anyMatch(
            id -> fleet.has(id) && !Objects.equals(before.get(id), untilUsBySource.get(id)))) {
      changes++;
    }
  }

  private Map<String, Long> untilUsBySource() {
    Map<String, Long> all = new HashMap<>();
    byName
        .values()
        .forEach(one -> one.sources.forEach(id -> all.merge(id, one.untilUs, Math::max)));
    return all;
  }

  private Stream<String> chargedTo(String zone, Collection<String> sources) {
    return sources.stream().filter(id -> zone.equals(chargedZones.get(id)));
  }

  private Stream<String> sourcesOf(Predicate<Window> chosen) {
    return byName.values().stream().filter(chosen).flatMap(window -> window.sources.stream());
  }

  private static boolean mayChange(@Nullable Window window, String owner) {
    return window == null || owner.isEmpty() || window.owner.equals(owner);
  }
}
