package io.leeway.model.formula;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.keyed.Key;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the groups of an expression at one instant: PromQL's instant vector. Each listed
 * group has a place. The place after the last stands for each of any number of other groups, such
 * as those that a silent server may have.
 */
public final class Vector {
  public static final Vector EMPTY = new Vector(Map.of(), null);

  private final GroupNames names;
  private final Sample[] samples;
  private final @Nullable Sample unlisted;

  /** Takes null as the unlisted groups' sample if there are none. */
  public Vector(Map<Labels, Sample> listed, @Nullable Sample unlisted) {
    this(
        new GroupNames(listed.keySet().toArray(new Labels[0])),
        listed.values().toArray(new Sample[0]),
        unlisted);
  }

  private Vector(GroupNames names, Sample[] samples, @Nullable Sample unlisted) {
    this.names = names;
    this.samples = samples;
    this.unlisted = unlisted;
  }

  /** Returns a vector with one value and no labels, or an empty one if the value is null. */
  public static Vector of(@Nullable Sample only) {
    return only == null ? EMPTY : new Vector(GroupNames.UNLABELLED, new Sample[] {only}, null);
  }

  /** Returns a group for each cell of a summary. Different keys must be given different labels. */
  public static Vector of(
      KeyedSummary cells, Function<Key, Labels> naming, IntFunction<Sample> sampleOfCell) {
    Sample[] samples = new Sample[cells.size()];
    for (int cell = 0; cell < samples.length; cell++) {
      samples[cell] = sampleOfCell.apply(cell);
    }
    return new Vector(
        new GroupNames(cells, naming),
        samples,
        cells.hasRest() ? sampleOfCell.apply(cells.rest()) : null);
  }

  /** Returns how many groups are listed. */
  public int size() {
    return samples.length;
  }

  public Labels labels(int place) {
    return names.get(place);
  }

  /** Returns a group's key. The vector must have been made from a summary. */
  Key key(int place) {
    return names.key(place);
  }

  /** Returns the sample of a listed group. */
  public Sample sample(int place) {
    return samples[place];
  }

  /** Returns the sample at a place that may be the unlisted groups'. */
  public @Nullable Sample at(int place) {
    return place < samples.length ? samples[place] : unlisted;
  }

  /** Returns its own place for one of another vector's listed groups. */
  public int placeOf(Vector other, int place) {
    return names.placeOf(other.names, place);
  }

  /** Returns a view of the listed groups by their labels, in the order of their places. */
  public Map<Labels, Sample> listed() {
    return new AbstractMap<>() {
      @Override
      public @Nullable Sample get(Object group) {
        int place = names.placeOf((Labels) group);
        return place < samples.length ? samples[place] : null;
      }

      @Override
      public int size() {
        return samples.length;
      }

      @Override
      public Set<Entry<Labels, Sample>> entrySet() {
        Object[] entries = new Object[samples.length];
        Arrays.setAll(entries, place -> Map.entry(labels(place), samples[place]));
        return new ObjectArraySet<>(entries);
      }
    };
  }

  public @Nullable Sample unlisted() {
    return unlisted;
  }

  /** Returns null if the group certainly does not exist. */
  public @Nullable Sample get(Labels group) {
    return at(names.placeOf(group));
  }

  /** Stands for any one of its groups, or for none. Null if it has none. */
  public @Nullable Sample anyGroup() {
    return Sample.anyOf(samples());
  }

  /** Whether some group certainly has series behind it. */
  public boolean hasSeries() {
    for (Sample sample : samples) {
      if (sample.exists() == Truth.TRUE) {
        return true;
      }
    }
    return false;
  }

  /** As it would be if each closed range were known to be its middle. */
  public Vector atMiddles() {
    return map(Sample::atMiddle);
  }

  /** The groups that are NaN fail here, as they do a threshold, a ranking, a max and a min. */
  public Vector withoutNaN() {
    for (Sample one : samples) {
      if (one.isNaN()) {
        return map(sample -> sample.isNaN() ? sample.onlyIf(Truth.FALSE) : sample);
      }
    }
    return this;
  }

  /** Those of the other groups, listed or not. */
  public List<Sample> samplesBesides(Set<Labels> groups) {
    List<Sample> others = new ArrayList<>(samples.length + 1);
    for (int place = 0; place < samples.length; place++) {
      if (groups.isEmpty() || !groups.contains(labels(place))) {
        others.add(samples[place]);
      }
    }
    if (unlisted != null) {
      others.add(unlisted);
    }
    return others;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Vector that
        && listed().equals(that.listed())
        && Objects.equals(unlisted, that.unlisted);
  }

  @Override
  public int hashCode() {
    return Objects.hash(listed(), unlisted);
  }

  @Override
  public String toString() {
    return listed() + " and " + unlisted;
  }

  long stepsToRead() {
    return names.stepsToRead();
  }

  /** The listed ones, and the one that stands for the rest. */
  List<Sample> samples() {
    return samplesBesides(Set.of());
  }

  Vector map(UnaryOperator<Sample> change) {
    Sample[] changed = new Sample[samples.length];
    Arrays.setAll(changed, place -> change.apply(samples[place]));
    return new Vector(names, changed, unlisted == null ? null : change.apply(unlisted));
  }

  /** Divides the groups by their values of these labels. An unlisted group may be in any part. */
  Map<Labels, Vector> partition(List<String> labels) {
    return partition(group -> group.only(labels));
  }

  Map<Labels, Vector> partition(LabelChoice choice) {
    return partition(group -> group.only(choice));
  }

  private Map<Labels, Vector> partition(UnaryOperator<Labels> partOf) {
    Map<Labels, Map<Labels, Sample>> members = new HashMap<>();
    listed()
        .forEach(
            (group, sample) ->
                members
                    .computeIfAbsent(partOf.apply(group), key -> new HashMap<>())
                    .put(group, sample));
    Map<Labels, Vector> parts = new HashMap<>();
    members.forEach((key, part) -> parts.put(key, new Vector(part, unlisted)));
    return parts;
  }

  /** Makes one sample of each part. The function is never given an empty vector. */
  Vector reduceBy(List<String> labels, Function<Vector, Sample> reduce) {
    if (labels.isEmpty()) {
      return samples.length == 0 && unlisted == null ? EMPTY : of(reduce.apply(this));
    }
    return reduce(partition(labels), reduce);
  }

  Vector reduceBy(LabelChoice choice, Function<Vector, Sample> reduce) {
    return choice.mode() == LabelChoice.Mode.ONLY
        ? reduceBy(choice.labels(), reduce)
        : reduce(partition(choice), reduce);
  }

  private Vector reduce(Map<Labels, Vector> parts, Function<Vector, Sample> reduce) {
    Map<Labels, Sample> reduced = new HashMap<>();
    parts.forEach((key, part) -> reduced.put(key, reduce.apply(part)));
    return new Vector(
        reduced, unlisted == null ? null : reduce.apply(new Vector(Map.of(), unlisted)));
  }

  /** Whether PromQL's result would have any group. */
  public Truth presence() {
    return holdsOfAny(Sample::presence);
  }

  /** Whether there are series behind any group. */
  Truth existence() {
    return holdsOfAny(Sample::exists);
  }

  private Truth holdsOfAny(Function<Sample, Truth> test) {
    Truth any = unlisted == null ? Truth.FALSE : test.apply(unlisted);
    for (Sample sample : samples) {
      any = any.or(test.apply(sample));
    }
    return any;
  }
}
