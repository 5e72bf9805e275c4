package io.leeway.model.profile;

import io.leeway.protocol.profile.Profile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The groups that some series fall into by some labels, as far as a profile tells. A group is a
 * value for each label. Only one thread may use it.
 */
public final class SoughtGroups {
  /** A server with more combinations of values than this is taken not to list them. */
  private static final int MOST_PER_SERVER = 256;

  private static final int MOST_PROFILES_KEPT = 1_000;

  /** What one profile says. The groups are null if it may have any. */
  private record Found(@Nullable List<List<String>> groups, boolean isNarrower) {}

  private final SoughtSeries series;
  private final List<String> labels;
  private final String text;
  private final Map<Long, Found> byProfile = new HashMap<>();

  SoughtGroups(SoughtSeries series, List<String> labels) {
    this.series = series;
    this.labels = List.copyOf(labels);
    this.text = series + " by " + labels;
  }

  List<String> labels() {
    return labels;
  }

  /**
   * Returns the groups that a holder with this profile may have, or null if it may have any. There
   * are none if its values say no more than that it is a holder.
   */
  public @Nullable List<List<String>> narrowerThanHoldersIn(Profile profile) {
    Found found = in(profile);
    return found.isNarrower() ? found.groups() : List.of();
  }

  List<List<String>> listedIn(Profile profile) {
    return Objects.requireNonNullElse(in(profile).groups(), List.of());
  }

  private Found in(Profile profile) {
    if (byProfile.size() == MOST_PROFILES_KEPT) {
      byProfile.clear();
    }
    return byProfile.computeIfAbsent(
        profile.key(),
        first -> new Found(find(profile), !labels.isEmpty() || series.testsValuesOf(profile)));
  }

  private @Nullable List<List<String>> find(Profile profile) {
    if (!series.mayBeAmongValuesOf(profile, gauge -> false)) {
      return List.of();
    }
    List<List<String>> groups = List.of(List.of());
    for (String label : labels) {
      Set<String> values = series.valuesIn(profile, label);
      if (values == null || groups.size() * values.size() > MOST_PER_SERVER) {
        return null;
      }
      List<List<String>> longer = new ArrayList<>();
      for (List<String> group : groups) {
        for (String value : values.isEmpty() ? Set.of("") : values) {
          List<String> next = new ArrayList<>(group);
          next.add(value);
          longer.add(next);
        }
      }
      groups = longer;
    }
    return groups;
  }

  /** Returns a text that is equal for all that seek the same. */
  @Override
  public String toString() {
    return text;
  }
}
