package io.leeway.daemon.input;

import static java.util.stream.Collectors.joining;

import io.leeway.agent.series.Claim;
import io.leeway.agent.series.InputNotes;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.daemon.input.UnknownMetrics.Doubt;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an exporter says of its own failures. By convention it still serves a page then, with a flag
 * such as {@code nginx_up 0}, and without the series that it could not get. While a flag shows a
 * failure, what the page has had and now lacks is unknown, and not gone. If the flag has never
 * shown success, nothing tells what the page should have, so all that it could own is unknown.
 */
final class ExporterHealth implements InputNotes.Keeper {
  private static final int MAX_NAME_CHARACTERS = 2_000_000;

  /** Prometheus makes these for each target, whether or not it could be read. */
  private static final Set<String> MADE_BY_SCRAPERS =
      Set.of(
          PageParser.UP,
          "scrape_duration_seconds",
          "scrape_samples_scraped",
          "scrape_samples_post_metric_relabeling",
          "scrape_series_added");

  private static final Set<String> TYPES_OF_FLAGS = Set.of("gauge", "untyped", "unknown");

  /** What a metric last had. The series are listed only if a query needed them. */
  private record Had(int lines, List<Labels> series) {
    static final Had SOMETHING = new Had(1, List.of());
  }

  /** What a failure could have kept off the page: some metrics' series with a part's labels. */
  private record Owned(MetricNames metrics, Map<String, String> part) {}

  /** The metrics that failures could own, that the page lacks, and that the filter would keep. */
  private record Unseen(Set<Owned> owned, SeriesFilter filter, Set<String> present)
      implements Predicate<String> {
    @Override
    public boolean test(String metric) {
      // A feed asks about the empty name to learn whether a metric of any name may be the input's.
      return !present.contains(metric)
          && !metric.equals(PageParser.UP)
          && owned.stream()
              .filter(it -> it.metrics().test(metric))
              .anyMatch(it -> metric.isEmpty() || filter.mayKeep(metric, it.part()));
    }
  }

  /** Some metrics lack the series of devices or servers that have failed, which have the labels. */
  record FailedParts(MetricNames metrics, Labels labels) {
    static final FailedParts NONE = new FailedParts(new MetricNames(List.of()), Labels.NONE);

    boolean mayHaveHad(SeriesName selector) {
      return metrics.test(selector.name()) && !isOfAnother(labels, selector.labels());
    }
  }

  private final Map<String, Had> had = new ConcurrentHashMap<>();
  private final GivenNames givenNames = new GivenNames(had.keySet());
  private final Predicate<String> given = this::mayHaveGiven;
  private final PartHistory parts = new PartHistory();
  private final MetricNames expected;
  private final SeriesFilter filter;
  private final ExportersKernel kernel;
  private final Predicate<String> awaited;
  private volatile long nameCharacters;

  /** The metrics that are named as flags are, but whose types or values show that they count. */
  private final Set<String> counts = new HashSet<>();

  /** The flags on the last page that have shown success. */
  private Set<FailureFlag> haveWorked = Set.of();

  private List<FailureFlag> failures = List.of();
  private @Nullable Doubt unseen;
  private Set<String> failingNames = Set.of();
  private FailedParts failedParts = FailedParts.NONE;

  /** The metrics that the config names in full are awaited from any collector that fails. */
  ExporterHealth(MetricNames expected, SeriesFilter filter, ExportersKernel kernel) {
    this.filter = filter;
    this.kernel = kernel;
    this.expected = expected;
    this.awaited = expected.and(metric -> !metric.equals(PageParser.UP));
  }

  /** Takes what a page's {@code # TYPE} says of a metric. Only a gauge can be a flag. */
  void onType(String metric, String type) {
    if (FailureFlag.mayBe(metric)
        && !TYPES_OF_FLAGS.contains(type)
        && counts.size() < SeriesLimits.SERIES_PER_INPUT) {
      counts.add(metric);
    }
  }

  boolean mayBeAFlag(String metric) {
    return FailureFlag.mayBe(metric) && !counts.contains(metric);
  }

  boolean isJudgedBy(String metric) {
    return mayBeAFlag(metric) || metric.equals(ExportersKernel.BOOT_TIME);
  }

  /** Returns what is unknown before the first read has ended, when no input can be told apart. */
  Doubt beforeAnyRead() {
    return new Doubt(awaited, null, Labels.NONE, null);
  }

  /**
   * Returns the claim of the page itself, which may have any metric only while it has shown none.
   */
  Claim ofThePage() {
    return new Claim(metric -> !had.isEmpty(), expected, Set.of());
  }

  /** Returns what is unknown while every read so far has failed. */
  Doubt withoutAnyPage() {
    return new Doubt(awaited, null, Labels.NONE, new Claim(given, expected, Set.of()));
  }

  /**
   * Builds a page's scrape, in which the metrics that a failure may have cut are withheld.
   *
   * @param unpublished the series that health is judged by, and that the filter has left out
   */
  synchronized Scrape judge(
      Scrape.Builder builder, Scrape unpublished, ToIntFunction<String> linesOf) {
    Scrape built = builder.build();
    Scrape page = built.withWholeSelections();
    List<FailureFlag> failing = failingFlags(page, unpublished);
    parts.onPage(page, haveWorked, Set.copyOf(failing));
    failures = failing.stream().filter(this::isFailure).toList();
    failingNames = failing.stream().map(FailureFlag::name).collect(Collectors.toUnmodifiableSet());
    List<String> cut = new ArrayList<>();
    if (!failing.stream().allMatch(FailureFlag::isAboutAPart)) {
      expected.wholeNames().stream()
          .filter(metric -> linesOf.applyAsInt(metric) == 0)
          .forEach(builder::withhold);
    }
    page.metrics().keySet().forEach(this::remember);
    had.replaceAll(
        (metric, before) -> {
          int lines = linesOf.applyAsInt(metric);
          boolean hasGoneWithAPart =
              lines == 0 && failing.stream().anyMatch(it -> it.isAboutAPart() && it.covers(metric));
          if (hasGoneWithAPart
              || (isCovered(metric) && lacksSome(before, lines, page.family(metric)))) {
            builder.withhold(metric);
            cut.add(metric);
            return before;
          }
          return lines == 0 ? Had.SOMETHING : new Had(lines, page.family(metric).series());
        });
    // A part may be down for good while others come and go, so no earlier page says what it lacks.
    List<FailureFlag> neverWorked =
        failing.stream()
            .filter(it -> it.isAboutAPart() || (it.isAboutCollecting() && !haveWorked.contains(it)))
            .filter(it -> !hasNothingToRead(it, page) && !hasNothingToRead(it, unpublished))
            .toList();
    page.metrics()
        .forEach(
            (metric, family) -> {
              if ((page.isSifted(metric) || mayHaveMore(metric, family))
                  && neverWorked.stream().anyMatch(flag -> flag.mayHaveCutShort(metric))) {
                builder.withhold(metric);
              }
            });
    Unseen lacking = unseenIn(page, neverWorked);
    unseen =
        lacking == null ? null : new Doubt(lacking, neverSeenOf(neverWorked), Labels.NONE, claim());
    // A job's own failure, as in backup_success 0, is the input's only while it costs series.
    failures =
        failures.stream()
            .filter(flag -> flag.isAboutCollecting() || cut.stream().anyMatch(flag::covers))
            .toList();
    failedParts = failedPartsOf(page, neverWorked);
    if (failures.isEmpty() && neverWorked.isEmpty()) {
      givenNames.onHealthyPage();
    }
    return failing.isEmpty() ? built : builder.build();
  }

  /**
   * Returns the metrics that the last page may lack though it has never had them, or null if there
   * are none. An agent that starts during a failure has seen no healthy page.
   */
  @Nullable Doubt unseen() {
    return unseen;
  }

  /** Returns what the last page's failed devices or servers leave unknown, if anything. */
  @Nullable Doubt ofFailedParts() {
    if (failedParts.equals(FailedParts.NONE)) {
      return null;
    }
    Unseen kept = new Unseen(Set.of(new Owned(failedParts.metrics(), Map.of())), filter, Set.of());
    return new Doubt(kept, failedParts.metrics(), failedParts.labels(), claim());
  }

  @Override
  public synchronized void writeNotes(WireWriter out) {
    out.list(had.entrySet(), (it, to) -> to.text(it.getKey()).unsigned(it.getValue().lines()));
    out.list(haveWorked, (it, to) -> to.text(it.name()).labels(new TreeMap<>(it.labels().toMap())));
  }

  @Override
  public synchronized void readNotes(WireReader in) {
    for (Map.Entry<String, Integer> lines : in.list(one -> Map.entry(one.text(), one.index()))) {
      remember(lines.getKey());
      had.replace(lines.getKey(), new Had(lines.getValue(), List.of()));
    }
    haveWorked = Set.copyOf(in.list(one -> new FailureFlag(one.text(), Labels.of(one.labels()))));
  }

  /** Returns whether the page has had a metric, or too many to tell. Any thread may call. */
  private boolean mayHaveGiven(String metric) {
    return nameCharacters > MAX_NAME_CHARACTERS || givenNames.contains(metric);
  }

  private Claim claim() {
    return new Claim(given, expected, failingNames);
  }

  GivenNames givenNames() {
    return givenNames;
  }

  FailedParts failedParts() {
    return failedParts;
  }

  Optional<String> problem() {
    return failures.isEmpty()
        ? Optional.empty()
        : Optional.of(
            failures.stream()
                .limit(3)
                .map(flag -> flag.name() + (flag.labels().equals(Labels.NONE) ? "" : flag.labels()))
                .collect(joining(", ", "the exporter reports a failure in ", "")));
  }

  /**
   * A collector that has never worked has cut nothing that the page had. The node exporter has
   * several on any host, for hardware that is not there.
   */
  private boolean isFailure(FailureFlag failing) {
    return (haveWorked.contains(failing) && !failing.isAboutAPart())
        || failing.isAboutTheTarget()
        || failing.labels().equals(Labels.NONE);
  }

  private boolean hasNothingToRead(FailureFlag flag, Scrape page) {
    Family bootTime = page.family(ExportersKernel.BOOT_TIME);
    return flag.isAboutANodeCollector()
        && flag.part().isEmpty()
        && bootTime.series().equals(List.of(Labels.NONE))
        && kernel.hasNothingFor(flag.collector(), bootTime.values()[0]);
  }

  /** Returns the flags that show no success, and notes those that do. */
  private List<FailureFlag> failingFlags(Scrape page, Scrape unpublished) {
    Set<FailureFlag> worked = new HashSet<>();
    counts.removeIf(
        name -> !page.metrics().containsKey(name) && !unpublished.metrics().containsKey(name));
    List<FailureFlag> failed = failingAmong(page, worked);
    failingAmong(unpublished, worked).stream()
        .filter(flag -> !isAboutAPartThatIsLeftOut(flag, page))
        .forEach(failed::add);
    haveWorked = worked;
    return failed;
  }

  private List<FailureFlag> failingAmong(Scrape series, Set<FailureFlag> worked) {
    List<FailureFlag> failed = new ArrayList<>();
    series
        .metrics()
        .forEach(
            (name, family) -> {
              if (mayBeAFlag(name) && FailureFlag.isACount(name, family)) {
                counts.add(name);
              }
              for (int i = 0; i < family.series().size() && mayBeAFlag(name); i++) {
                FailureFlag flag = new FailureFlag(name, family.series().get(i));
                boolean works = (family.values()[i] == 0) == name.endsWith("_error");
                if (works || haveWorked.contains(flag)) {
                  worked.add(flag);
                }
                if (!works
                    && (flag.isAboutCollecting()
                        || flag.isAboutAPart()
                        || (name.endsWith("_success") && worked.contains(flag)))) {
                  failed.add(flag);
                }
              }
            });
    return failed;
  }

  /** A device or a server whose series would all be left out takes none with it when it fails. */
  private boolean isAboutAPartThatIsLeftOut(FailureFlag flag, Scrape page) {
    Map<String, String> part = flag.part();
    if (part.isEmpty()) {
      return false;
    }
    List<String> own =
        Stream.concat(had.keySet().stream(), page.metrics().keySet().stream())
            .filter(new MetricNames(flag.mayOwn(expected)))
            .toList();
    return !own.isEmpty() && own.stream().noneMatch(metric -> filter.mayKeep(metric, part));
  }

  private void remember(String metric) {
    if (nameCharacters <= MAX_NAME_CHARACTERS && had.putIfAbsent(metric, Had.SOMETHING) == null) {
      nameCharacters += metric.length();
    }
  }

  private boolean isCovered(String metric) {
    return !failures.isEmpty()
        && !metric.equals(PageParser.UP)
        && failures.stream().anyMatch(flag -> flag.covers(metric));
  }

  private static boolean lacksSome(Had before, int lines, Family now) {
    return lines < before.lines()
        || (now.problem() == null && !new HashSet<>(now.series()).containsAll(before.series()));
  }

  /** A metric whose series has no labels is whole, and so are the flags themselves. */
  private boolean mayHaveMore(String metric, Family family) {
    return family.series().stream().anyMatch(labels -> !labels.equals(Labels.NONE))
        && !(mayBeAFlag(metric)
            && new FailureFlag(metric, family.series().get(0)).isAboutCollecting());
  }

  private FailedParts failedPartsOf(Scrape page, List<FailureFlag> neverWorked) {
    Set<String> metrics = new TreeSet<>();
    Map<String, String> shared = null;
    for (FailureFlag flag : neverWorked) {
      Map<String, String> part = flag.part();
      if (!part.isEmpty()) {
        lackingBecauseOf(flag, page).forEach(metrics::add);
        shared = shared == null ? part : shared;
        shared.entrySet().retainAll(part.entrySet());
      }
    }
    return shared == null || metrics.isEmpty()
        ? FailedParts.NONE
        : new FailedParts(
            new MetricNames(List.copyOf(metrics), MADE_BY_SCRAPERS), Labels.of(shared));
  }

  /** Returns the patterns of the metrics that may lack the series of the flag's part. */
  private Stream<String> lackingBecauseOf(FailureFlag flag, Scrape page) {
    Stream<String> present = page.metrics().keySet().stream();
    Map<String, String> part = flag.part();
    return flag.isAboutAFederatedTarget()
        ? Stream.concat(expected.patterns().stream(), present.filter(expected.negate()))
        : present
            .filter(new MetricNames(flag.mayOwn(expected)))
            .filter(metric -> page.isSifted(metric) || lacksPart(page.family(metric), part))
            .filter(metric -> !parts.hasDoneWithout(flag, metric));
  }

  /** Whether each of the metric's series has a label which says that it is of another part. */
  private static boolean lacksPart(Family family, Map<String, String> part) {
    return !family.series().isEmpty()
        && family.series().stream().allMatch(labels -> isOfAnother(labels, part));
  }

  private static boolean isOfAnother(Labels series, Map<String, String> part) {
    return part.keySet().stream()
        .anyMatch(
            label -> !series.get(label).isEmpty() && !series.get(label).equals(part.get(label)));
  }

  private @Nullable Unseen unseenIn(Scrape page, List<FailureFlag> neverWorked) {
    boolean hasForgottenSome = nameCharacters > MAX_NAME_CHARACTERS && !failures.isEmpty();
    Set<Owned> owned =
        hasForgottenSome
            ? Set.of(new Owned(MetricNames.ANY, Map.of()))
            : Stream.concat(
                    neverWorked.stream(), failures.stream().filter(FailureFlag::isAboutTheTarget))
                .map(this::ownedBy)
                .filter(it -> !it.metrics().patterns().isEmpty())
                .collect(Collectors.toUnmodifiableSet());
    return owned.isEmpty() ? null : new Unseen(owned, filter, page.metrics().keySet());
  }

  /** Only the labels that the filter tests are kept, so that many failed parts count as few. */
  private Owned ownedBy(FailureFlag flag) {
    Map<String, String> part = flag.part();
    part.keySet().removeIf(label -> !filter.tests(label));
    return new Owned(new MetricNames(patternsOwnedBy(Stream.of(flag))), part);
  }

  /** Returns the unseen metrics that no scrape can withhold, as their names are not known. */
  private @Nullable MetricNames neverSeenOf(List<FailureFlag> neverWorked) {
    List<String> own = patternsOwnedBy(neverWorked.stream());
    if (own.isEmpty()) {
      return null;
    }
    Set<String> known = new HashSet<>(had.keySet());
    known.add(PageParser.UP);
    return new MetricNames(own).except(known);
  }

  private boolean isUnfamiliar(FailureFlag flag) {
    return !haveWorked.contains(flag) && flag.leavesNoClueIn(had.keySet());
  }

  private List<String> patternsOwnedBy(Stream<FailureFlag> flags) {
    return flags
        .filter(flag -> !flag.isAboutAFederatedTarget() || flag.part().isEmpty())
        .flatMap(
            flag -> (isUnfamiliar(flag) ? expected.patterns() : flag.mayOwn(expected)).stream())
        .distinct()
        .toList();
  }
}
