package io.leeway.server.series;

import io.leeway.model.work.WorkMeter;
import io.leeway.server.series.Recall.Shown;
import io.leeway.server.series.Row.Track;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Goes through what was recalled step by step, and notes what its reader should be warned of. */
final class Sampling {
  private static final int MAX_VALUES = 250_000;
  private static final int MAX_WARNINGS = 10;

  /** Is shown one track's point at each step at which it has one. */
  interface Sampler {
    void accept(long instantUs, Shown shown, Track track, Point point);
  }

  private final Recall recall;
  private final Steps steps;
  private final WorkMeter meter;
  private final Set<String> warnings = new LinkedHashSet<>();
  private final List<Shown> shownFirst = new ArrayList<>();
  private long summarisedUntilUs = Long.MIN_VALUE;
  private boolean hasMixed;
  private boolean hasHoles;
  private int values;

  Sampling(Recall recall, Steps steps, WorkMeter meter) {
    this.recall = recall;
    this.steps = steps;
    this.meter = meter;
  }

  /** Samples one query. The function gives null for a track that is not selected. */
  void sample(String query, Function<TrackName, @Nullable Sampler> samplerOf) {
    Map<TrackName, @Nullable Sampler> samplers = new HashMap<>();
    @Nullable Shown[] byStep = recall.at(query, steps);
    meter.charge(byStep.length / 4);
    int lastRecorded = -1;
    for (int step = 0; step < byStep.length; step++) {
      Shown shown = byStep[step];
      if (shown == null) {
        continue;
      }
      long atUs = steps.instantUs(step);
      if (!shown.isExpired()) {
        hasHoles |= lastRecorded >= 0 && lastRecorded < step - 1;
        lastRecorded = step;
      }
      note(shown, atUs);
      meter.charge(shown.row().tracks().size());
      for (Track track : shown.row().tracks()) {
        if (!samplers.containsKey(track.name())) {
          samplers.put(track.name(), samplerOf.apply(track.name()));
        }
        Sampler sampler = samplers.get(track.name());
        Point point = sampler == null ? null : shown.of(track, atUs);
        if (sampler != null && point != null) {
          hasMixed |= point.isMixed();
          sampler.accept(atUs, shown, track, point);
        }
      }
    }
  }

  /** Adds a value to a series, and refuses too many in all. */
  void add(List<PromSelector.Value> series, long instantUs, double value) {
    if (++values > MAX_VALUES) {
      throw new IllegalArgumentException(
          "that is over " + MAX_VALUES + " values; select fewer queries, or give a longer step");
    } else if (series.isEmpty() || series.get(series.size() - 1).instantUs() < instantUs) {
      series.add(new PromSelector.Value(instantUs, value));
    }
  }

  /** Returns what spoke for the first step, for each query that had anything then. */
  List<Shown> shownFirst() {
    return shownFirst;
  }

  /**
   * Returns the warnings.
   *
   * @param summaries what a value from a summary is, such as "the means"
   */
  List<String> warnings(String summaries) {
    List<String> all = new ArrayList<>(warnings);
    if (!recall.unanswered().isEmpty()) {
      all.add(
          "some history may be lacking, since these coordinators did not give all of theirs: "
              + String.join(", ", recall.unanswered()));
    }
    if (hasHoles) {
      all.add("some steps have no record, since no coordinator answered then or kept its answer");
    }
    if (summarisedUntilUs != Long.MIN_VALUE) {
      Instant until = Instant.EPOCH.plus(summarisedUntilUs, ChronoUnit.MICROS);
      all.add(
          "values until %s are %s of up to a minute or an hour of answers%s"
              .formatted(
                  until.truncatedTo(ChronoUnit.SECONDS),
                  summaries,
                  hasMixed ? ", of which some were not usable or differed in status" : ""));
    }
    return all;
  }

  private void note(Shown shown, long atUs) {
    if (atUs == steps.startUs()) {
      shownFirst.add(shown);
    }
    if (shown.row().isAbridged() && warnings.size() < MAX_WARNINGS) {
      warnings.add("the history had no room for some series of the query " + shown.row().query());
    }
    if (shown.whole().revision() == 0) {
      warnings.add("some values are from before the catalog was restored or replaced");
    }
    if (shown.row().resolution() != Resolution.BEAT) {
      summarisedUntilUs = Math.max(summarisedUntilUs, atUs);
    }
  }
}
