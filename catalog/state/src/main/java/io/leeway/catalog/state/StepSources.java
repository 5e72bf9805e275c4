package io.leeway.catalog.state;

import static java.util.Comparator.comparing;

import io.leeway.model.query.Lookup;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.query.StepSource;
import io.leeway.model.query.Tolerance;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one hidden query for each {@link StepSource} that some query reads. No command puts or
 * deletes those, since every replica derives them from their readers.
 */
public final class StepSources {
  /** This annotation of a hidden query says how far back its windows look. */
  private static final String REACH = "reach_us";

  /** This one has the instant since when its steps have been kept. */
  private static final String FIRST_PUT = "first_put_us";

  /** A stretch of a hidden query's steps that some window reads. */
  public record Span(
      String source, long stepUs, long lengthUs, long offsetUs, Tolerance tolerance) {}

  private record Reading(StandingQuery reader, StepSource source) {}

  /**
   * The readers of a recorded name may differ, as while it is edited. The last of these decides.
   */
  private static final Comparator<Reading> PRECEDENCE =
      comparing((Reading one) -> one.reader().query().usesFallback())
          .thenComparing(one -> !one.source().tolerance().isNone())
          .thenComparingLong(one -> one.reader().revision())
          .thenComparing(one -> one.reader().id());

  /** By the source's id, and then by the reader's. */
  private final SortedMap<String, Map<String, Reading>> readings = new TreeMap<>();

  private final SortedSet<String> touched = new TreeSet<>();
  private final SortedMap<String, List<Span>> spansByReader = new TreeMap<>();
  private @Nullable List<Span> spans;

  /** Returns the instant before which a hidden query is not expected to have steps. */
  public static long beginningOf(StandingQuery hidden) {
    return firstPutOf(hidden) + StepSource.warmUpUs(hidden.query().expression());
  }

  /** A wrong clock may have dated it too late, which only {@code sinceUs} is corrected for. */
  private static long firstPutOf(StandingQuery hidden) {
    String stored = hidden.metadata().annotations().get(FIRST_PUT);
    return stored == null ? hidden.sinceUs() : Math.min(Long.parseLong(stored), hidden.sinceUs());
  }

  /** Throws unless they can be read as a hidden query's, since a backup may have been edited. */
  static void checkAnnotations(Map<String, String> annotations) {
    for (String name : List.of(FIRST_PUT, REACH)) {
      if (!annotations.getOrDefault(name, "0").matches("-?\\d{1,17}")) {
        throw new IllegalArgumentException("the " + name + " of some steps is no whole number");
      }
    }
  }

  static StandingQuery withAnnotations(StandingQuery hidden, Map<String, String> restored) {
    Map<String, String> annotations = new HashMap<>(hidden.metadata().annotations());
    annotations.putAll(restored);
    return new StandingQuery(
        hidden.id(),
        hidden.query(),
        hidden.revision(),
        hidden.sinceUs(),
        hidden.owner(),
        Metadata.of(Map.of(), annotations));
  }

  int count() {
    return readings.size();
  }

  /** Returns the ids of the hidden queries. */
  public List<String> ids() {
    return List.copyOf(readings.keySet());
  }

  /** Returns what all the windows read, in the same list until any reader changes. */
  public List<Span> spans() {
    if (spans == null) {
      spans =
          new ArrayList<>(
              spansByReader.values().stream().flatMap(List::stream).distinct().toList());
    }
    return spans;
  }

  /** Returns what a query's windows would read. */
  public static List<Span> spansOf(Query reader) {
    return Lookup.windowsWithin(reader.expression().lookups())
        .map(window -> spanOf(window, reader.tolerance()))
        .toList();
  }

  private static Span spanOf(Lookup.Window window, Tolerance tolerance) {
    String source = StepSource.of(window, tolerance).id();
    return new Span(source, window.stepUs(), window.lengthUs(), window.offsetUs(), tolerance);
  }

  void add(StandingQuery reader) {
    List<Lookup> lookups = reader.query().expression().lookups();
    if (lookups.isEmpty() || reader.isOfSteps()) {
      return;
    }
    Tolerance tolerance = reader.query().tolerance();
    for (Lookup.Window window : Lookup.windowsWithin(lookups).toList()) {
      StepSource source = StepSource.of(window, tolerance);
      readings
          .computeIfAbsent(source.id(), first -> new HashMap<>())
          .putIfAbsent(reader.id(), new Reading(reader, source));
      spansByReader
          .computeIfAbsent(reader.id(), first -> new ArrayList<>())
          .add(spanOf(window, tolerance));
      touched.add(source.id());
      spans = null;
    }
  }

  void remove(StandingQuery reader) {
    for (Span span : spansByReader.getOrDefault(reader.id(), List.of())) {
      readings.computeIfPresent(
          span.source(),
          (id, byReader) -> {
            byReader.remove(reader.id());
            return byReader.isEmpty() ? null : byReader;
          });
      touched.add(span.source());
      spans = null;
    }
    spansByReader.remove(reader.id());
  }

  /** Returns the ids whose readers have changed since the last call. */
  List<String> takeTouched() {
    List<String> ids = new ArrayList<>(touched);
    touched.clear();
    return ids;
  }

  /** Returns what a hidden query is to be now, or null if nothing reads it. */
  @Nullable StandingQuery wanted(
      String id, @Nullable StandingQuery old, long revision, long stampUs) {
    Map<String, Reading> byReader = readings.get(id);
    if (byReader == null) {
      return null;
    }
    Reading last = Collections.max(byReader.values(), PRECEDENCE);
    Query query = last.source().query();
    long reachUs =
        byReader.keySet().stream()
            .flatMap(reader -> spansByReader.getOrDefault(reader, List.of()).stream())
            .filter(span -> span.source().equals(id))
            .mapToLong(span -> span.lengthUs() + span.offsetUs())
            .max()
            .orElseThrow();
    if (old != null
        && reachOf(old) == reachUs
        && old.query().toString().equals(query.toString())
        && byReader.values().stream().anyMatch(one -> one.reader().owner().equals(old.owner()))) {
      return old;
    }
    boolean isSame = old != null && old.query().meansTheSameAs(query);
    // Steps that no window reached may have been deleted, which a longer one must not take for a
    // loss.
    long firstPutUs =
        old == null
            ? stampUs
            : Math.max(
                firstPutOf(old), stampUs - reachOf(old) - StepSource.warmUpUs(query.expression()));
    return new StandingQuery(
        id,
        Query.parseStored(query.toString()),
        revision,
        old != null && isSame ? Math.max(old.sinceUs(), firstPutUs) : stampUs,
        last.reader().owner(),
        Metadata.of(
            Map.of(), Map.of(FIRST_PUT, Long.toString(firstPutUs), REACH, Long.toString(reachUs))));
  }

  private static long reachOf(StandingQuery hidden) {
    return Long.parseLong(hidden.metadata().annotations().getOrDefault(REACH, "0"));
  }
}
