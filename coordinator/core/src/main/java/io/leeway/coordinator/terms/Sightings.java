package io.leeway.coordinator.terms;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.Servers;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.RecordedName;
import io.leeway.model.query.Term;
import io.leeway.protocol.expression.NameDigests;
import io.leeway.protocol.expression.NameSeries;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The groups that a {@linkplain RecordedName#watch watch} has lately had. One that goes just as
 * some servers go missing counts until those report or leave.
 */
public final class Sightings {
  /** With more groups than this, a name stops its readers whatever they test. */
  private static final int MOST_TESTED = 128;

  private static final class Sighting {
    /** Whether each reader may read the group, so that its patterns are tried only once. */
    final Map<RecordedName, Boolean> readers = new WeakHashMap<>(0);

    long instantUs;

    /** Those that were missing when it was last reported. */
    Servers wereMissing = Servers.NONE;

    /** The missing servers that may have it, or null while it is reported. */
    @Nullable Servers suspects;
  }

  private final Map<String, Map<Labels, Sighting>> byWord = new HashMap<>();

  /** The words that stand for many names. */
  private final Set<String> digests = new HashSet<>(0);

  /** Those of them that may include each reader's name. */
  private final Map<RecordedName, Set<String>> digestsByReader = new WeakHashMap<>(0);

  private long lifetimeUs;
  private boolean isWarm;

  /**
   * Takes a result, whose groups count for the instants that are within the lifetime of its own.
   */
  public void add(Term watch, TermResult result, long newLifetimeUs) {
    long instantUs = result.instantUs();
    lifetimeUs = newLifetimeUs;
    isWarm |= result.missing() == 0;
    byWord.values().forEach(seen -> seen.values().removeIf(one -> !isNear(one, instantUs)));
    byWord.values().removeIf(Map::isEmpty);
    if (digests.retainAll(byWord.keySet())) {
      digestsByReader.values().forEach(words -> words.removeIf(word -> !digests.contains(word)));
    }
    List<Labels> groups = result.reportedGroups(watch);
    if (groups.isEmpty() && byWord.isEmpty()) {
      return;
    }
    Servers missing = Servers.of(result.missingMembers(), any -> true);
    renewThoseOf(missing, instantUs);
    for (Labels group : groups) {
      String word = group.get(NameSeries.WORD);
      if (NameDigests.areIn(word) && digests.add(word)) {
        digestsByReader.forEach((reader, words) -> addIfItMayInclude(word, reader, words));
      }
      Sighting sighting =
          byWord
              .computeIfAbsent(word, first -> new HashMap<>())
              .computeIfAbsent(group, first -> new Sighting());
      sighting.instantUs = instantUs;
      sighting.wereMissing = missing;
      sighting.suspects = null;
    }
  }

  /** Returns whether all the servers have answered the watch at some instant. */
  public boolean isWarm() {
    return isWarm;
  }

  boolean include(RecordedName name, long instantUs) {
    return include(name, name.word(), instantUs)
        || (!digests.isEmpty()
            && digestsByReader.computeIfAbsent(name, this::digestsOf).stream()
                .anyMatch(word -> include(name, word, instantUs)));
  }

  private boolean include(RecordedName name, String word, long instantUs) {
    Map<Labels, Sighting> seen = byWord.getOrDefault(word, Map.of());
    return seen.entrySet().stream()
        .filter(one -> isNear(one.getValue(), instantUs))
        .anyMatch(
            one ->
                seen.size() > MOST_TESTED
                    || one.getValue()
                        .readers
                        .computeIfAbsent(name, it -> it.mayRead(one.getKey())));
  }

  private Set<String> digestsOf(RecordedName name) {
    Set<String> words = new HashSet<>(0);
    digests.forEach(word -> addIfItMayInclude(word, name, words));
    return words;
  }

  private static void addIfItMayInclude(String word, RecordedName name, Set<String> words) {
    if (NameDigests.mayInclude(word, name.word())) {
      words.add(word);
    }
  }

  /** Renews those that a missing server may have. Most share their sets of servers. */
  private void renewThoseOf(Servers missing, long instantUs) {
    IdentityHashMap<Servers, Servers> newlyMissing = new IdentityHashMap<>();
    IdentityHashMap<Servers, Servers> stillMissing = new IdentityHashMap<>();
    for (Map<Labels, Sighting> seen : byWord.values()) {
      for (Sighting one : seen.values()) {
        one.suspects =
            one.suspects == null
                ? newlyMissing.computeIfAbsent(one.wereMissing, missing::without)
                : stillMissing.computeIfAbsent(one.suspects, some -> some.within(missing));
        if (!one.suspects.isEmpty()) {
          one.instantUs = instantUs;
        }
      }
    }
  }

  private boolean isNear(Sighting sighting, long instantUs) {
    return Math.abs(sighting.instantUs - instantUs) <= lifetimeUs;
  }
}
