package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;

import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.Reduction;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A made-up fleet for one term: each member's true value, and an interval around it as evidence.
 * Values are whole ticks, and a tick is 1/256, so brute force in doubles is exact.
 */
final class Sampled {
  static final Metric METRIC = new Metric("m", "", -1_000, 1_000, 1);

  /** A member with no evidence has a true value all the same. */
  record Member(String id, long truth, @Nullable Interval evidence) {
    /** Every other member has a limit of its own, a little above its value. */
    Interval assumed() {
      Interval any = METRIC.anyValue();
      return truth % 2 == 0 ? any : new Interval(any.lo(), truth + 10);
    }

    double value() {
      return truth * METRIC.tick();
    }
  }

  final List<Member> members = new ArrayList<>();
  private final Random random;

  Sampled(Random random, boolean someMissing) {
    this.random = random;
    Interval any = METRIC.anyValue();
    // Sometimes whole units and few of them, for ties and for values on a threshold.
    long step = random.nextBoolean() ? 1 : 256;
    long span = random.nextBoolean() ? any.hi() / step : 4;
    long least = random.nextBoolean() ? -span : 1;
    for (int left = 1 + random.nextInt(random.nextBoolean() ? 8 : 300); left > 0; left--) {
      long truth = step * random.nextLong(least, span + 1);
      long reach = 1L << random.nextInt(20);
      Interval evidence =
          new Interval(
              Math.max(any.lo(), truth - random.nextLong(reach)),
              Math.min(any.hi(), truth + random.nextLong(reach)));
      boolean missing = someMissing && random.nextInt(5) == 0;
      members.add(new Member("s" + left, truth, missing ? null : evidence));
    }
  }

  List<Double> values() {
    return members.stream().map(Member::value).toList();
  }

  /** Gives exact readings in place of the intervals that are picked. */
  void probe(Predicate<Interval> picked) {
    members.replaceAll(
        member ->
            member.evidence() != null && picked.test(member.evidence())
                ? new Member(
                    member.id(), member.truth(), new Interval(member.truth(), member.truth()))
                : member);
  }

  /** Deals the members out to a few coordinators, and merges what they send each other. */
  TermResult find(Reduction reduction, Interval focus) {
    Map<Integer, List<Member>> dealt =
        members.stream()
            .filter(member -> member.evidence() != null)
            .collect(Collectors.groupingBy(member -> random.nextInt(4)));
    TermSummary merged = TermSummary.NOTHING;
    for (List<Member> own : dealt.values()) {
      PartialAggregate partial = reduction.reduce(List.of(new Zone(own)), METRIC, focus);
      WireWriter out = new WireWriter();
      new TermSummary(own.size(), partial, List.of()).write(out);
      merged =
          merged.with(
              WireReader.decode(ByteBuffer.wrap(out.toBytes()), TermSummary::read), reduction);
    }
    List<Readings> assumed =
        members.stream()
            .filter(member -> member.evidence() == null)
            .<Readings>map(member -> new AssumedValues(1, only -> member.assumed()))
            .toList();
    MissingMembers missing = new MissingMembers(assumed.size(), List.of());
    return new TermResult(0, 0, METRIC, members.size(), merged, missing, assumed, true);
  }

  private record Zone(List<Member> known) implements Readings {
    @Override
    public int size() {
      return known.size();
    }

    @Override
    public String id(int member) {
      return known.get(member).id();
    }

    @Override
    public Interval value(int member) {
      return requireNonNull(known.get(member).evidence());
    }

    @Override
    public Interval extremes(int member) {
      return value(member);
    }

    @Override
    public Interval sum() {
      return IntStream.range(0, size()).mapToObj(this::value).reduce(Interval.ZERO, Interval::plus);
    }
  }
}
