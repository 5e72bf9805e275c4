package io.leeway.model.formula;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the groups of an expression at one instant: PromQL's instant vector.
 *
 * @param unlisted stands for each of any number of other groups, such as those that a silent server
 *     may have. It is null if there are none
 */
public record Vector(Map<Labels, Sample> listed, @Nullable Sample unlisted) {
  public static final Vector EMPTY = new Vector(Map.of(), null);

  /** With one value and no labels, or empty if that is null. */
  public static Vector of(@Nullable Sample only) {
    return only == null ? EMPTY : new Vector(Map.of(Labels.NONE, only), null);
  }

  /** Null if the group certainly does not exist. */
  public @Nullable Sample get(Labels group) {
    Sample sample = listed.get(group);
    return sample == null ? unlisted : sample;
  }

  /** Stands for any one of its groups, or for none. Null if it has none. */
  public @Nullable Sample anyGroup() {
    return Sample.anyOf(samples());
  }

  /** Whether some group certainly has series behind it. */
  public boolean hasSeries() {
    return listed.values().stream().anyMatch(sample -> sample.exists() == Truth.TRUE);
  }

  /** As it would be if each closed range were known to be its middle. */
  public Vector atMiddles() {
    return map(Sample::atMiddle);
  }

  /** The groups that are NaN fail here, as they do a threshold, a ranking, a max and a min. */
  public Vector withoutNaN() {
    boolean hasNaN = listed.values().stream().anyMatch(Sample::isNaN);
    return hasNaN ? map(sample -> sample.isNaN() ? sample.onlyIf(Truth.FALSE) : sample) : this;
  }

  /** Those of the other groups, listed or not. */
  public List<Sample> samplesBesides(Set<Labels> groups) {
    List<Sample> others = new ArrayList<>(listed.size() + 1);
    listed.forEach(
        (group, sample) -> {
          if (!groups.contains(group)) {
            others.add(sample);
          }
        });
    if (unlisted != null) {
      others.add(unlisted);
    }
    return others;
  }

  long stepsToRead() {
    long steps = 1;
    for (Labels group : listed.keySet()) {
      steps += group.stepsToRead();
    }
    return steps;
  }

  /** The listed ones, and the one that stands for the rest. */
  List<Sample> samples() {
    return samplesBesides(Set.of());
  }

  Vector map(UnaryOperator<Sample> change) {
    Map<Labels, Sample> changed = new HashMap<>();
    listed.forEach((group, sample) -> changed.put(group, change.apply(sample)));
    return new Vector(changed, unlisted == null ? null : change.apply(unlisted));
  }

  /** Divides the groups by their values of these labels. An unlisted group may be in any part. */
  Map<Labels, Vector> partition(List<String> labels) {
    Map<Labels, Map<Labels, Sample>> members = new HashMap<>();
    listed.forEach(
        (group, sample) ->
            members.computeIfAbsent(group.only(labels), key -> new HashMap<>()).put(group, sample));
    Map<Labels, Vector> parts = new HashMap<>();
    members.forEach((key, part) -> parts.put(key, new Vector(part, unlisted)));
    return parts;
  }

  /** Makes one sample of each part. The function is never given an empty vector. */
  Vector reduceBy(List<String> labels, Function<Vector, Sample> reduce) {
    if (labels.isEmpty()) {
      return equals(EMPTY) ? EMPTY : of(reduce.apply(this));
    }
    Map<Labels, Sample> reduced = new HashMap<>();
    partition(labels).forEach((key, part) -> reduced.put(key, reduce.apply(part)));
    return new Vector(
        reduced, unlisted == null ? null : reduce.apply(new Vector(Map.of(), unlisted)));
  }

  /** Whether PromQL's result would have any group. */
  Truth presence() {
    return samples().stream().map(Sample::presence).reduce(Truth.FALSE, Truth::or);
  }

  /** Whether there are series behind any group. */
  Truth existence() {
    return samples().stream().map(Sample::exists).reduce(Truth.FALSE, Truth::or);
  }
}
