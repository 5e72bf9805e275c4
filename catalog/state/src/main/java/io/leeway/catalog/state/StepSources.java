package io.leeway.catalog.state;

import static java.util.Comparator.comparing;

import io.leeway.model.query.Lookup;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.query.StepSource;
import io.leeway.model.query.Tolerance;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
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

  /** This one lists the {@linkplain StepEra eras} before its own. */
  private static final String EARLIER = "earlier_steps";

  /**
   * The steps of a hidden query that some window reads.
   *
   * @param partners the hidden queries of the other sides of its share
   * @param isSpare whether its reader has a value without it
   */
  public record Span(
      String source,
      long stepUs,
      long lengthUs,
      long offsetUs,
      Tolerance tolerance,
      List<String> partners,
      boolean isSpare) {

    /** Returns the span of another side of its share. */
    public Span seenFrom(String side) {
      List<String> others =
          Stream.concat(Stream.of(source), partners.stream())
              .filter(id -> !id.equals(side))
              .sorted()
              .toList();
      return new Span(side, stepUs, lengthUs, offsetUs, tolerance, others, isSpare);
    }
  }

  private record Reading(StandingQuery reader, StepSource source, String family, boolean isNamed) {}

  /**
   * The readers of a recorded name may differ, as while it is edited. The last of these decides, so
   * no query that is put directly changes what a rule's name stands for.
   */
  private static final Comparator<Reading> PRECEDENCE =
      comparing((Reading one) -> one.reader().metadata().isOfRuleFile())
          .thenComparing(one -> one.reader().query().usesFallback())
          .thenComparing(one -> !one.source().tolerance().isNone())
          .thenComparingLong(one -> one.reader().revision())
          .thenComparing(one -> one.reader().id());

  /** By the source's id, and then by the reader's. */
  private final SortedMap<String, Map<String, Reading>> readings = new TreeMap<>();

  private final SortedSet<String> touched = new TreeSet<>();

  /** By family, the readings that have ended since the hidden queries were last followed. */
  private final Map<String, List<Reading>> ended = new HashMap<>();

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
    StepEra.parse(annotations.getOrDefault(EARLIER, ""));
  }

  static StandingQuery withAnnotations(StandingQuery hidden, Map<String, String> restored) {
    Map<String, String> annotations = new HashMap<>(hidden.metadata().annotations());
    annotations.remove(EARLIER);
    annotations.putAll(restored);
    return new StandingQuery(
        hidden.id(),
        hidden.query(),
        hidden.revision(),
        hidden.sinceUs(),
        hidden.owner(),
        Metadata.of(Map.of(), annotations));
  }

  /** Returns a hidden query's eras, of which the last is its own and has no end. */
  static List<StepEra> erasOf(StandingQuery hidden) {
    List<StepEra> eras = new ArrayList<>(earlierErasOf(hidden));
    long stepUs = hidden.query().manner().stepUs();
    eras.add(
        new StepEra(hidden.id(), stepUs, firstPutOf(hidden), beginningOf(hidden), Long.MAX_VALUE));
    return eras;
  }

  private static List<StepEra> earlierErasOf(StandingQuery hidden) {
    return StepEra.parse(hidden.metadata().annotations().getOrDefault(EARLIER, ""));
  }

  int count() {
    return readings.size();
  }

  /** Returns the ids of the hidden queries. */
  public List<String> ids() {
    return List.copyOf(readings.keySet());
  }

  /** Returns what all the windows read, in the same list until any reader or date changes. */
  public List<Span> spans() {
    if (spans == null) {
      spans =
          new ArrayList<>(
              spansByReader.values().stream().flatMap(List::stream).distinct().toList());
    }
    return spans;
  }

  /** Returns what a registered query's windows read. */
  public List<Span> spansReadBy(String reader) {
    return spansByReader.getOrDefault(reader, List.of());
  }

  void onRedated() {
    spans = null;
  }

  /** Returns what a query's windows would read. */
  public static List<Span> spansOf(Query reader) {
    return Lookup.windowsWithin(reader.expression().lookups())
        .map(window -> spanOf(window, reader.tolerance()))
        .toList();
  }

  /** Takes the tolerance of the query that has the window. */
  public static Span spanOf(Lookup.Window window, Tolerance tolerance) {
    String source = StepSource.of(window, tolerance).id();
    List<String> partners =
        window.partners().stream()
            .map(partner -> StepSource.of(partner, tolerance).id())
            .filter(id -> !id.equals(source))
            .distinct()
            .sorted()
            .toList();
    return new Span(
        source,
        window.stepUs(),
        window.lengthUs(),
        window.offsetUs(),
        tolerance,
        partners,
        window.isSpare());
  }

  void add(StandingQuery reader) {
    List<Lookup> lookups = reader.query().expression().lookups();
    if (lookups.isEmpty() || reader.isOfSteps()) {
      return;
    }
    Tolerance tolerance = reader.query().tolerance();
    for (Lookup.Window window : Lookup.windowsWithin(lookups).toList()) {
      StepSource source = StepSource.of(window, tolerance);
      String family = StepSource.familyOf(window, reader.query());
      readings
          .computeIfAbsent(source.id(), first -> new HashMap<>())
          .putIfAbsent(reader.id(), new Reading(reader, source, family, !window.name().isEmpty()));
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
            Reading last = byReader.remove(reader.id());
            if (last != null) {
              ended.computeIfAbsent(last.family(), first -> new ArrayList<>()).add(last);
            }
            return byReader.isEmpty() ? null : byReader;
          });
      touched.add(span.source());
      spans = null;
    }
    spansByReader.remove(reader.id());
  }

  /**
   * Returns what each hidden query whose readers have changed since the last call is to be now. It
   * is null if nothing reads it.
   */
  SortedMap<String, @Nullable StandingQuery> takeWanted(
      Map<String, StandingQuery> present, long revision, long stampUs) {
    SortedMap<String, @Nullable StandingQuery> all = new TreeMap<>();
    touched.forEach(id -> all.put(id, wanted(id, present, revision, stampUs)));
    touched.clear();
    ended.clear();
    return all;
  }

  private @Nullable StandingQuery wanted(
      String id, Map<String, StandingQuery> present, long revision, long stampUs) {
    StandingQuery old = present.get(id);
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
    Map<String, String> annotations =
        new HashMap<>(Map.of(FIRST_PUT, Long.toString(firstPutUs), REACH, Long.toString(reachUs)));
    StandingQuery forerunner = old == null ? forerunnerOf(byReader.values(), present) : old;
    List<StepEra> earlier =
        forerunner == null ? List.of() : erasLeftBy(forerunner, old == null, stampUs);
    if (!earlier.isEmpty()) {
      annotations.put(EARLIER, StepEra.toText(earlier));
    }
    return new StandingQuery(
        id,
        Query.parseStored(query.toString()),
        revision,
        old != null && isSame ? Math.max(old.sinceUs(), firstPutUs) : stampUs,
        last.reader().owner(),
        Metadata.of(Map.of(), annotations));
  }

  /**
   * Returns the hidden query whose steps a new one goes on from. That is the one that a reader has
   * just left, or else the oldest of the same name.
   */
  private @Nullable StandingQuery forerunnerOf(
      Collection<Reading> fresh, Map<String, StandingQuery> present) {
    Stream<Reading> left =
        fresh.stream()
            .flatMap(
                one ->
                    ended.getOrDefault(one.family(), List.of()).stream()
                        .filter(last -> last.reader().id().equals(one.reader().id())));
    Reading any = fresh.iterator().next();
    Stream<Reading> ofName =
        readings.values().stream()
            .filter(byReader -> any.isNamed())
            .map(byReader -> byReader.values().iterator().next())
            .filter(other -> other.family().equals(any.family()));
    return oldestOf(left, present).or(() -> oldestOf(ofName, present)).orElse(null);
  }

  private static Optional<StandingQuery> oldestOf(
      Stream<Reading> some, Map<String, StandingQuery> present) {
    return some.flatMap(one -> Stream.ofNullable(present.get(one.source().id())))
        .min(Comparator.comparingLong(StepSources::firstPutOf).thenComparing(StandingQuery::id));
  }

  /** Only the steps that its windows reached are still owed. */
  private static List<StepEra> erasLeftBy(StandingQuery hidden, boolean withOwn, long stampUs) {
    long keptFromUs = stampUs - reachOf(hidden);
    return (withOwn ? erasOf(hidden) : earlierErasOf(hidden))
        .stream()
            .filter(era -> era.untilUs() > keptFromUs)
            .map(
                era ->
                    era.between(
                        Math.max(era.beginningUs(), keptFromUs), Math.min(era.untilUs(), stampUs)))
            .toList();
  }

  private static long reachOf(StandingQuery hidden) {
    return Long.parseLong(hidden.metadata().annotations().getOrDefault(REACH, "0"));
  }
}
