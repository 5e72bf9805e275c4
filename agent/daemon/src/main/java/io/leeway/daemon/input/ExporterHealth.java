package io.leeway.daemon.input;

import static java.util.stream.Collectors.joining;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.Scrape.Family;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an exporter says of its own failures. By convention it still serves a page then, with a flag
 * such as {@code nginx_up 0}, and without the series that it could not get. While a flag shows a
 * failure, what the page has had and now lacks is unknown, and not gone.
 */
final class ExporterHealth {
  private static final String COLLECTOR = "collector";
  private static final int MAX_NAME_CHARACTERS = 2_000_000;

  /** A flag with such a name is about collecting, whatever labels it has. */
  private static final Pattern ABOUT_COLLECTING =
      Pattern.compile("^([^_]+_)?up$|scrape|collect|exporter|probe|_device_error$");

  private record Flag(String name, Labels labels) {
    /** Whether it is about collecting, and not about some link, as {@code node_network_up} is. */
    boolean isAboutCollecting() {
      return ABOUT_COLLECTING.matcher(name).find()
          || !labels.get(COLLECTOR).isEmpty()
          || (name.endsWith("_up") && labels.equals(Labels.NONE));
    }

    /** Whether it is about all that the exporter reads. */
    boolean isAboutTheTarget() {
      return name.endsWith("_up") && labels.get(COLLECTOR).isEmpty() && isAboutCollecting();
    }

    /** Another flag of success, such as {@code backup_success}, covers only {@code backup_*}. */
    boolean covers(String metric) {
      return metric.regionMatches(0, name, 0, name.lastIndexOf('_') + 1) || isAboutCollecting();
    }
  }

  /** What a metric last had. The series are listed only if a query needed them. */
  private record Had(int lines, List<Labels> series) {
    static final Had SOMETHING = new Had(1, List.of());
  }

  /** The metrics that begin as a failed exporter's own do, and that its page lacks. */
  private record Unseen(MetricNames own, Set<String> present) implements Predicate<String> {
    @Override
    public boolean test(String metric) {
      return own.test(metric) && !present.contains(metric);
    }
  }

  private final Map<String, Had> had = new HashMap<>();
  private final List<String> expected;
  private long nameCharacters;

  /** The flags on the last page that have shown success. */
  private Set<Flag> haveWorked = Set.of();

  private List<Flag> failures = List.of();
  private @Nullable Unseen unseen;

  /** The metrics that the config names in full are awaited from any collector that fails. */
  ExporterHealth(MetricNames expected) {
    this.expected = expected.wholeNames();
  }

  static boolean mayBeFlag(String metric) {
    return metric.equals(PageParser.UP)
        || metric.endsWith("_up")
        || metric.endsWith("_success")
        || metric.endsWith("_scrape_error")
        || metric.endsWith("_device_error");
  }

  /** Builds a page's scrape, in which the metrics that a failure may have cut are withheld. */
  Scrape judge(Scrape.Builder builder, ToIntFunction<String> linesOf) {
    Scrape page = builder.build();
    List<Flag> failing = failingFlags(page);
    failures = failing.stream().filter(this::isFailure).toList();
    if (!failing.isEmpty()) {
      expected.stream()
          .filter(metric -> linesOf.applyAsInt(metric) == 0)
          .forEach(builder::withhold);
    }
    page.metrics().keySet().forEach(this::remember);
    had.replaceAll(
        (metric, before) -> {
          int lines = linesOf.applyAsInt(metric);
          if (isCovered(metric) && lacksSome(before, lines, page.family(metric))) {
            builder.withhold(metric);
            return before;
          }
          return lines == 0 ? Had.SOMETHING : new Had(lines, page.family(metric).series());
        });
    unseen = unseenIn(page);
    return failing.isEmpty() ? page : builder.build();
  }

  /**
   * Returns the metrics that the last page may lack though it has never had them, or null if there
   * are none. An agent that starts during a failure has seen no healthy page.
   */
  @Nullable Predicate<String> unseen() {
    return unseen;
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
   * A collector that has never worked is no failure. The node exporter has several on any host, for
   * hardware that is not there.
   */
  private boolean isFailure(Flag failing) {
    return haveWorked.contains(failing)
        || failing.isAboutTheTarget()
        || failing.labels().equals(Labels.NONE);
  }

  /** Returns the flags that show no success, and notes those that do. */
  private List<Flag> failingFlags(Scrape page) {
    Set<Flag> worked = new HashSet<>();
    List<Flag> failed = new ArrayList<>();
    page.metrics()
        .forEach(
            (name, family) -> {
              for (int i = 0; i < family.series().size() && mayBeFlag(name); i++) {
                Flag flag = new Flag(name, family.series().get(i));
                boolean works = (family.values()[i] == 0) == name.endsWith("_error");
                if (works || haveWorked.contains(flag)) {
                  worked.add(flag);
                }
                if (!works && (flag.isAboutCollecting() || name.endsWith("_success"))) {
                  failed.add(flag);
                }
              }
            });
    haveWorked = worked;
    return failed;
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

  private @Nullable Unseen unseenIn(Scrape page) {
    boolean hasForgottenSome = nameCharacters > MAX_NAME_CHARACTERS;
    List<String> own =
        failures.stream()
            .filter(flag -> hasForgottenSome || flag.isAboutTheTarget())
            .map(flag -> hasForgottenSome ? "*" : flag.name().replaceFirst("_.*", "_*"))
            .distinct()
            .toList();
    return own.isEmpty() ? null : new Unseen(new MetricNames(own), page.metrics().keySet());
  }
}
