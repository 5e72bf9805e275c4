package io.leeway.model.reduction;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Sides;
import io.leeway.protocol.keyed.Dictionary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/** What a reduction keeps of some members: its result for them, and what a merge needs besides. */
public sealed interface PartialAggregate extends MessageCodec.Message {
  MessageCodec<PartialAggregate> WIRE =
      new MessageCodec<PartialAggregate>()
          .with(1, Total.class, in -> new Total(Interval.read(in), in.choice(Sides.values())))
          .with(2, Peaked.class, in -> new Peaked(Interval.read(in), in.signed()))
          .with(3, Spread.class, Spread::read)
          .with(4, Leaders.class, Leaders::read)
          .with(5, Keyed.class, Keyed::read);

  /** The result over these members alone. */
  Interval value();

  /** The intervals that an answer shows of it, each of which must meet the bound. */
  default List<Interval> intervals() {
    return List.of(value());
  }

  /**
   * Of a sum or a count.
   *
   * @param open the sides on which a saturated value went into it
   */
  record Total(Interval value, Sides open) implements PartialAggregate {
    public Total(Interval value) {
      this(value, Sides.NONE);
    }

    @Override
    public void write(WireWriter out) {
      value.write(out);
      out.choice(open);
    }
  }

  /**
   * Of a max or a min.
   *
   * @param peak the furthest that a member is known to have gone
   */
  record Peaked(Interval value, long peak) implements PartialAggregate {
    @Override
    public void write(WireWriter out) {
      value.write(out);
      out.signed(peak);
    }
  }

  /** Of a quantile: the lower ends of the members' intervals, and their upper ends. */
  record Spread(Interval value, SortedCounts lows, SortedCounts highs) implements PartialAggregate {
    @Override
    public void write(WireWriter out) {
      value.write(out);
      lows.write(out);
      highs.write(out);
    }

    private static Spread read(WireReader in) {
      Spread spread = new Spread(Interval.read(in), SortedCounts.read(in), SortedCounts.read(in));
      WireReader.require(spread.lows.size() == spread.highs.size(), "an interval has one end");
      return spread;
    }
  }

  /** Of a server expression. Its values are not in ticks, so it merges without a reduction. */
  record Keyed(Combination combination, KeyedSummary summary) implements PartialAggregate {
    @Override
    public Interval value() {
      throw new UnsupportedOperationException("a server expression has no ticks");
    }

    @Override
    public void write(WireWriter out) {
      Dictionary<Key> keys = new Dictionary<>();
      WireWriter values = new WireWriter(out.version());
      summary.write(keys, values);
      out.choice(combination).list(keys.from(0), Key::writeShared).append(values);
    }

    private static Keyed read(WireReader in) {
      return new Keyed(
          in.choice(Combination.values()), KeyedSummary.read(in, in.list(Key::readShared)));
    }
  }

  /** A member, by name. */
  record Leader(String source, Interval value) {}

  /**
   * Of a topk or a bottomk.
   *
   * @param named the furthest first
   * @param rest the furthest that any other may be, with signs turned so that further is greater
   */
  record Leaders(Interval value, List<Leader> named, long rest) implements PartialAggregate {
    @Override
    public List<Interval> intervals() {
      return Stream.concat(Stream.of(value), named.stream().map(Leader::value)).toList();
    }

    @Override
    public void write(WireWriter out) {
      value.write(out);
      out.list(named, (leader, o) -> leader.value().write(o.text(leader.source()))).signed(rest);
    }

    private static Leaders read(WireReader in) {
      return new Leaders(
          Interval.read(in), in.list(i -> new Leader(i.text(), Interval.read(i))), in.signed());
    }
  }
}
