package io.leeway.fuzz;

import io.leeway.link.evidence.Tally;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyPool;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/**
 * The body of an expression digest with one group is refused, or its tallies can be combined in
 * every way and passed on.
 */
final class TallyTarget implements Target {
  private static final List<Listing> LISTINGS = List.of(Listing.ALL, Listing.of(1).withBits(8));

  @Override
  public void accept(byte[] input) {
    List<Group> groups;
    try {
      groups = decode(new ExpressionDigest(1, 0, 1, Bytes.of(input), List.of()));
    } catch (MalformedMessageException refused) {
      return;
    }
    groups.forEach(group -> group.tallies().forEach(TallyTarget::combineAndPassOn));
  }

  @Override
  public List<byte[]> seeds() {
    return Arrays.stream(Combination.values()).map(TallyTarget::seed).toList();
  }

  private static void combineAndPassOn(Tally tally) {
    for (Combination combination : Combination.values()) {
      for (Listing listing : LISTINGS) {
        Combiner combiner = new Combiner(combination);
        combiner.add(tally.summary());
        combiner.add(tally.summary());
        KeyedSummary merged = combiner.summary(listing);
        decode(encode(new Tally(tally.question(), merged, tally.unknown())));
        var unused = new Distribution(merged).quantile(new BigDecimal("0.5"));
      }
    }
  }

  private static byte[] seed(Combination combination) {
    Combiner combiner = new Combiner(combination);
    combiner.add("a", List.of(KeyedValue.of(Key.of("x"), 1, 1), KeyedValue.of(Key.NONE, -3, 0.1)));
    combiner.add("b", List.of(KeyedValue.perhaps(Key.of("y"), 2.5, Double.POSITIVE_INFINITY)));
    UnknownSources unknown = new UnknownSources(Unknown.NOT_EVALUATED, Positions.only(0));
    KeyedSummary summary = combiner.summary(Listing.of(2));
    return encode(new Tally(new Question(1, combination), summary, List.of(unknown)))
        .body()
        .toArray();
  }

  private static ExpressionDigest encode(Tally tally) {
    Group group = new Group(Positions.only(0), Positions.only(1), List.of(tally));
    return new TallyEncoder(1).encode(0, List.of(group));
  }

  private static List<Group> decode(ExpressionDigest digest) {
    return new TallyDecoder().decode(digest, new KeyPool());
  }
}
