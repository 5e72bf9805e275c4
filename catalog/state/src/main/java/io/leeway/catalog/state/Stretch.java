package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import io.leeway.protocol.time.StepTimes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The steps that a window reads of one hidden query, which may have been removed since.
 *
 * @param partners the hidden queries that made the other sides of its share in that time
 * @param beginningUs the steps are owed from this time on
 */
public record Stretch(
    String source,
    long stepUs,
    List<String> partners,
    long fromUs,
    long untilUs,
    long beginningUs) {

  /**
   * Returns a window's stretches, oldest first, or none if a hidden query is not there. The sides
   * of a share have the same times, which go back for as long as their steps were spaced alike.
   */
  public static List<Stretch> allOf(
      StepSources.Span span, Function<String, @Nullable StandingQuery> hidden) {
    List<String> ids = new ArrayList<>(span.partners());
    ids.add(0, span.source());
    if (ids.stream().anyMatch(id -> hidden.apply(id) == null)) {
      return List.of();
    }
    List<List<StepEra>> sides =
        ids.stream()
            .<List<StepEra>>map(
                id -> new ArrayList<>(StepSources.erasOf(requireNonNull(hidden.apply(id)))))
            .toList();
    List<Stretch> all = new ArrayList<>();
    for (long untilUs = Long.MAX_VALUE; untilUs > Long.MIN_VALUE; ) {
      List<StepEra> eras = sides.stream().map(side -> side.get(side.size() - 1)).toList();
      long eraFromUs = sides.stream().mapToLong(Stretch::startOfLast).max().orElseThrow();
      long fromUs = Math.max(eraFromUs, alikeFromUs(eras));
      StepEra own = eras.get(0);
      if (fromUs < untilUs && eras.stream().allMatch(era -> era.stepUs() == own.stepUs())) {
        List<String> partners = eras.stream().skip(1).map(StepEra::source).toList();
        all.add(
            new Stretch(own.source(), own.stepUs(), partners, fromUs, untilUs, own.beginningUs()));
      }
      sides.stream()
          .filter(side -> startOfLast(side) == eraFromUs)
          .forEach(side -> side.remove(side.size() - 1));
      untilUs = Math.min(untilUs, eraFromUs);
    }
    Collections.reverse(all);
    return all;
  }

  private static long startOfLast(List<StepEra> eras) {
    return eras.size() == 1 ? Long.MIN_VALUE : eras.get(eras.size() - 2).untilUs();
  }

  /** Agents fill a short window at once, but a long one covers only the time since its own put. */
  private static long alikeFromUs(List<StepEra> eras) {
    boolean areApart = eras.stream().anyMatch(era -> era.putUs() != eras.get(0).putUs());
    return eras.stream()
        .filter(era -> areApart && era.beginningUs() - era.putUs() > StepTimes.FILLED_AT_ONCE_US)
        .mapToLong(StepEra::beginningUs)
        .max()
        .orElse(Long.MIN_VALUE);
  }
}
