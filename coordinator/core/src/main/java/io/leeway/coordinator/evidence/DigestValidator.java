package io.leeway.coordinator.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.GroupReport;
import io.leeway.link.evidence.Ranks;
import io.leeway.link.evidence.Sample;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Ticks;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a digest that no honest relay could have made. After it, every position is in the zone,
 * no sum of values can overflow, and the work that the digest causes is in proportion to the zone.
 */
final class DigestValidator {
  private DigestValidator() {}

  static void check(Digest digest, int sources, int metrics) {
    require(
        digest.present().length() <= sources && digest.twins().length() <= sources,
        "an unknown source");
    require(digest.scaleFactors().size() <= metrics, "more scale factors than metrics");
    require(digest.updates().size() <= sources, "more updates than sources");
    digest
        .scaleFactors()
        .forEach(factor -> require(factor.metric() < metrics, "an unknown metric"));
    for (Digest.Update update : digest.updates()) {
      require(digest.present().get(update.position()), "an update of an absent source");
      require(update.samples().size() == metrics, "an update of other metrics");
      update.samples().forEach(DigestValidator::check);
    }
    digest.groups().forEach(report -> check(report, sources, metrics));
  }

  private static void check(GroupReport report, int sources, int metrics) {
    require(report.sources().allBelow(sources), "a group of unknown sources");
    require(
        report.subtotals().size() + report.extrema().size() <= 3 * metrics
            && report.ranks().size() <= Ranks.MAX_PER_GROUP,
        "more values than a group has");
    for (GroupReport.Subtotal subtotal : report.subtotals()) {
      require(subtotal.metric() < metrics, "a sum of an unknown metric");
      require(
          Ticks.ALL.times(report.sources().size()).contains(subtotal.sum()), "a sum is too large");
    }
    for (GroupReport.Extremum extremum : report.extrema()) {
      require(extremum.metric() < metrics, "an extreme of an unknown metric");
      require(extremum.peak() == Ticks.clamp(extremum.peak()), "a peak is too large");
      checkAround(extremum.value(), extremum.filter());
    }
    for (Ranks ranks : report.ranks()) {
      require(ranks.metric() < metrics, "ranks of an unknown metric");
      require(
          (long) ranks.below() + ranks.within() + ranks.listed().size() <= sources,
          "too many members are ranked");
      require(
          Ticks.ALL.contains(ranks.window())
              && ranks.listed().stream().allMatch(Ticks.ALL::contains),
          "a value is too large");
    }
  }

  /** The centre and the noise only guide allocation, and are limited where they are used. */
  private static void check(@Nullable Sample sample) {
    if (sample != null) {
      checkAround(sample.reading(), sample.filter());
      checkAround(sample.reading(), sample.extremes());
    }
  }

  private static void checkAround(Interval reading, Interval outer) {
    require(Ticks.ALL.contains(outer), "a value is too large");
    require(outer.contains(reading), "a reading is outside its filter or its extremes");
  }
}
