package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Ticks;
import io.leeway.model.reduction.PartialAggregate.Leader;
import io.leeway.model.reduction.PartialAggregate.Leaders;
import io.leeway.protocol.datagram.HalfWidth;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Names the k members that are furthest in one direction, going by what each has certainly reached.
 * Its result is the cut-off: an interval that holds the k-th value, that every one of those named
 * has reached, and that none of the others goes beyond.
 *
 * @param direction 1 for the highest, or -1 for the lowest
 */
public record TopK(int k, int direction) implements BandedReduction {
  public static final int MAX_K = 100;

  /** Of the allowed width: a close filter's reach, and the band's room to move and tolerance. */
  private static final double CLOSE = 0.42;

  private static final double MARGIN = 0.5;
  private static final double TOLERANCE = 0.4;

  @Override
  public PartialAggregate reduce(List<Readings> zones, Metric metric, Interval focus) {
    BestSoFar bestSoFar = new BestSoFar();
    for (Readings zone : zones) {
      for (int member = 0; member < zone.size(); member++) {
        bestSoFar.offer(zone.id(member), zone.value(member));
      }
    }
    return bestSoFar.leaders();
  }

  @Override
  public PartialAggregate merge(PartialAggregate a, PartialAggregate b) {
    BestSoFar bestSoFar = new BestSoFar();
    for (Leaders part : List.of((Leaders) a, (Leaders) b)) {
      part.named().forEach(leader -> bestSoFar.offer(leader.source(), leader.value()));
      bestSoFar.rest = Math.max(bestSoFar.rest, part.rest());
    }
    return bestSoFar.leaders();
  }

  /** A missing member may be beyond them all, and if few are named it may be the k-th itself. */
  @Override
  public Interval withMissing(PartialAggregate reported, List<Readings> missing, Metric metric) {
    Interval cutOff = reported.value();
    boolean full = ((Leaders) reported).named().size() == k;
    long inner = inner(cutOff);
    long outer = outer(cutOff);
    for (Readings some : missing) {
      outer = Math.max(outer, outer(some.furthest(new Extreme(direction)).value()));
      if (!full) {
        inner = Math.min(inner, inner(some.furthest(new Extreme(-direction)).value()));
      }
    }
    return span(inner, outer);
  }

  @Override
  public Predicate<Interval> worthProbing(Interval result, double allowed, Metric metric) {
    return member -> outer(member) - inner(result) > allowed;
  }

  /** No filter is loose on the leaders' side, since each leader is shown with its own interval. */
  @Override
  public ExclusionBand band(Interval recent, AllowedWidth allowance, Metric metric) {
    double width = allowance.ticks();
    double tick = metric.tick();
    double edge = direction * (inner(recent) - MARGIN * width);
    HalfWidth close =
        HalfWidth.of(CLOSE * width * tick, recent.middle() * tick, allowance.relative());

    return direction > 0
        ? new ExclusionBand(edge, (double) Ticks.LIMIT, TOLERANCE * width, close)
        : new ExclusionBand((double) -Ticks.LIMIT, edge, TOLERANCE * width, close);
  }

  @Override
  public String spell(String series) {
    return (direction > 0 ? "topk(" : "bottomk(") + k + ", " + series + ")";
  }

  /** One more than the number of members that are certainly further out than a leader. */
  public int bestRank(Leader leader, Leaders all) {
    return 1 + count(all, other -> inner(other.value()) > outer(leader.value()));
  }

  /**
   * One more than the number that may be further out. Of those not named only the furthest is
   * known, so if it may be, they all are counted.
   */
  public int worstRank(Leader leader, Leaders all, int reporting, int missing) {
    long reached = inner(leader.value());
    int named = count(all, other -> !other.equals(leader) && outer(other.value()) > reached);
    return 1 + named + (all.rest() > reached ? reporting - all.named().size() : 0) + missing;
  }

  private static int count(Leaders all, Predicate<Leader> test) {
    return (int) all.named().stream().filter(test).count();
  }

  /** How far out a value certainly is, with signs turned so that further is greater. */
  private long inner(Interval value) {
    return direction > 0 ? value.lo() : -value.hi();
  }

  /** How far out it may be. */
  private long outer(Interval value) {
    return direction > 0 ? value.hi() : -value.lo();
  }

  private Interval span(long inner, long outer) {
    return direction > 0 ? new Interval(inner, outer) : new Interval(-outer, -inner);
  }

  /** The best k so far, in order. Of equals, the one that came first stays ahead. */
  private final class BestSoFar {
    private final List<Leader> named = new ArrayList<>();
    private long rest = Long.MIN_VALUE;

    void offer(String source, Interval value) {
      int place = named.size();
      while (place > 0 && inner(value) > inner(named.get(place - 1).value())) {
        place--;
      }
      if (place == k) {
        rest = Math.max(rest, outer(value));
        return;
      }
      named.add(place, new Leader(source, value));
      if (named.size() > k) {
        rest = Math.max(rest, outer(named.remove(k).value()));
      }
    }

    Leaders leaders() {
      Interval last = named.get(named.size() - 1).value();
      return new Leaders(span(inner(last), Math.max(outer(last), rest)), named, rest);
    }
  }
}
