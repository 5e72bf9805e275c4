package io.leeway.model.formula;

import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The k highest or lowest groups. It can only be the outermost part of a formula. It evaluates to
 * all its operand's groups, from which the methods here then choose.
 *
 * @param direction 1 for topk and -1 for bottomk
 */
public record Ranking(int k, int direction, Formula operand) implements Formula {
  /** The worst rank of a group that any number of unlisted ones may be ahead of. */
  public static final int UNBOUNDED = Integer.MAX_VALUE;

  @Override
  public Vector compute(Inputs inputs) {
    return operand.evaluate(inputs).withoutNaN();
  }

  @Override
  public List<String> labels() {
    return List.of();
  }

  @Override
  public List<Formula> operands() {
    return List.of(operand);
  }

  /** Up to k groups that are certainly present and have a value, the foremost first. */
  public List<Labels> leaders(Vector groups) {
    Comparator<Map.Entry<Labels, Sample>> foremostFirst =
        Comparator.comparingDouble(entry -> -upwards(entry.getValue()).lo());
    double least = leastOfLeaders(groups);
    return groups.listed().entrySet().stream()
        .filter(entry -> mayLead(entry.getValue()) && upwards(entry.getValue()).lo() >= least)
        .sorted(foremostFirst.thenComparing(Map.Entry.comparingByKey()))
        .limit(k)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Holds the k-th value, or the last if there are fewer. No leader is behind it, and no other
   * group is ahead of it. There must be some leader.
   */
  public Range cutOff(Vector groups, List<Labels> leaders) {
    double lo = Double.POSITIVE_INFINITY;
    double hi = Double.POSITIVE_INFINITY;
    boolean full = leaders.size() == k;
    for (Labels leader : leaders) {
      Sample sample = groups.get(leader);
      full &= Sample.presenceOf(sample) == Truth.TRUE;
      lo = Math.min(lo, upwards(sample).lo());
      hi = Math.min(hi, upwards(sample).hi());
    }
    for (Sample other : possibleBesides(groups, Set.copyOf(leaders))) {
      hi = Math.max(hi, upwards(other).hi());
      lo = full ? lo : Math.min(lo, upwards(other).lo());
    }
    return direction > 0 ? new Range(lo, hi) : new Range(lo, hi).negated();
  }

  /** Returns whether any group may be present besides the {@link #leaders}. */
  public boolean mayHaveOthers(Vector groups) {
    return !possibleBesides(groups, Set.copyOf(leaders(groups))).isEmpty();
  }

  /** Leaves out the groups that are behind every leader, which changes no leader's ranks. */
  public Vector contenders(Vector groups, List<Labels> leaders) {
    double least =
        leaders.stream()
            .mapToDouble(leader -> upwards(groups.get(leader)).lo())
            .min()
            .orElseThrow();
    Map<Labels, Sample> contenders = new HashMap<>();
    groups
        .listed()
        .forEach(
            (group, sample) -> {
              if (upwards(sample).hi() >= least) {
                contenders.put(group, sample);
              }
            });
    return new Vector(contenders, groups.unlisted());
  }

  /** One more than the number of groups that are certainly ahead. */
  public int bestRank(Vector groups, Labels leader) {
    double most = upwards(groups.get(leader)).hi();
    int rank = 1;
    for (Sample other : groups.listed().values()) {
      rank += other.presence() == Truth.TRUE && upwards(other).lo() > most ? 1 : 0;
    }
    return rank;
  }

  /** One more than the number of groups that may be ahead, or {@link #UNBOUNDED}. */
  public int worstRank(Vector groups, Labels leader) {
    double least = upwards(groups.get(leader)).lo();
    Sample unlisted = groups.unlisted();
    if (Sample.presenceOf(unlisted) != Truth.FALSE && upwards(unlisted).hi() > least) {
      return UNBOUNDED;
    }
    int rank = 1;
    for (Map.Entry<Labels, Sample> other : groups.listed().entrySet()) {
      Sample sample = other.getValue();
      if (upwards(sample).hi() > least
          && sample.presence() != Truth.FALSE
          && !other.getKey().equals(leader)) {
        rank++;
      }
    }
    return rank;
  }

  /** The k-th of the lower ends, so that only a few groups need be sorted. */
  private double leastOfLeaders(Vector groups) {
    double[] lows = new double[groups.listed().size()];
    int count = 0;
    for (Sample sample : groups.listed().values()) {
      if (mayLead(sample)) {
        lows[count++] = upwards(sample).lo();
      }
    }
    Arrays.sort(lows, 0, count);
    return count < k ? Double.NEGATIVE_INFINITY : lows[count - k];
  }

  private static boolean mayLead(Sample sample) {
    return sample.presence() == Truth.TRUE && sample.range() != null;
  }

  private static List<Sample> possibleBesides(Vector groups, Set<Labels> left) {
    return groups.samplesBesides(left).stream()
        .filter(sample -> sample.presence() != Truth.FALSE)
        .toList();
  }

  /** With the sign that makes higher mean ahead. An undefined value may be anywhere. */
  private Range upwards(@Nullable Sample sample) {
    Range range = sample == null ? null : sample.range();
    if (range == null) {
      return Range.ALL;
    }
    return direction > 0 ? range : range.negated();
  }
}
