package io.leeway.agent.series;

import io.leeway.agent.series.FeedConfig.NewCounters;
import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.value.Origins;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one scrape says of each selected sample, besides its value. */
public final class SampleNotes {
  public static final long NO_STAMP = Origins.NO_TIME;

  private static final List<String> SUFFIXES = List.of("_total", "_count", "_sum", "_bucket");

  private final Scrape scrape;
  private final String metric;
  private final String creationMetric;
  private final Family family;
  private final int[] indexes;
  private final boolean needsResults;
  private @Nullable Map<Labels, Double> creations;

  /** Takes the index that each selected series has in its metric's family. */
  public SampleNotes(
      Scrape scrape, String metric, String creationMetric, int[] indexes, boolean needsResults) {
    this.creationMetric = creationMetric;
    this.needsResults = needsResults;
    this.scrape = scrape;
    this.metric = metric;
    this.family = scrape.family(metric);
    this.indexes = indexes;
  }

  /** Returns the metric in which OpenMetrics says when each series of a counter began. */
  public static String creationMetricOf(String metric) {
    int suffix = SUFFIXES.stream().filter(metric::endsWith).findAny().orElse("").length();
    return (metric.substring(0, metric.length() - suffix) + "_created").intern();
  }

  /** Returns a digest of a family's times of creation, which is 0 if it has none. */
  public static long digestOf(Family creations) {
    long digest = 0;
    for (int i = 0; i < creations.series().size(); i++) {
      digest = (digest ^ Double.doubleToLongBits(creations.values()[i])) * 0x9e37_79b9_7f4a_7c15L;
      digest ^= digest >>> 32;
    }
    return digest;
  }

  public long creationsDigest() {
    return digestOf(scrape.family(creationMetric));
  }

  /** Returns false if the scrape only fills a window, whose results at it nothing will read. */
  public boolean needsResults() {
    return needsResults;
  }

  public boolean hasResiduals() {
    return !family.residuals().isEmpty();
  }

  /** Returns what rounding has taken from a total, or null if it has taken nothing. */
  public @Nullable Range residual(int series) {
    return hasResiduals() ? family.residuals().get(indexes[series]) : null;
  }

  /** Returns what it means that a counter was not in the feed's scrape before. */
  public NewCounters newCounters(ScrapeContext context) {
    return context.followsLoss() || scrape.mayBeOld().contains(metric)
        ? NewCounters.MAY_BE_OLD
        : context.feed().config().newCounters();
  }

  /** Returns how often a sample counts. One that has a timestamp of its own counts once. */
  public long weightOf(int series, ScrapeContext context) {
    return stampUs(series) == NO_STAMP ? context.intervals() : 1;
  }

  public boolean hasStamps() {
    return !family.stampsUs().isEmpty();
  }

  /** Returns a sample's own timestamp, or {@link #NO_STAMP}. */
  public long stampUs(int series) {
    Long stampUs =
        hasStamps() && series < indexes.length ? family.stampsUs().get(indexes[series]) : null;
    return stampUs == null ? NO_STAMP : stampUs;
  }

  /** Returns when a counter began, in seconds since 1970, or NaN if the scrape does not say. */
  public double createdS(int series) {
    if (creations == null) {
      Family created = scrape.family(creationMetric);
      creations = new HashMap<>();
      for (int i = 0; i < created.series().size(); i++) {
        creations.put(created.series().get(i), created.values()[i]);
      }
    }
    if (creations.isEmpty()) {
      return Double.NaN;
    }
    Labels labels = family.series().get(indexes[series]);
    return creations.getOrDefault(labels.with(NumericLabels.EDGE, ""), Double.NaN);
  }
}
