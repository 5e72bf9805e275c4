package io.leeway.fuzz;

import io.leeway.link.evidence.UnknownSources;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * The updates of a digest are refused, or their values can be combined in every way and passed on.
 */
final class TallyTarget implements Target {
  private static final List<Listing> LISTINGS =
      List.of(Listing.ALL, Listing.of(1), Listing.of(2, Set.of(Key.of("x")), new Range(0, 2)));

  @Override
  public void accept(byte[] input) {
    List<Update> updates;
    try {
      updates = Update.decode(Bytes.of(input));
    } catch (MalformedMessageException refused) {
      return;
    }
    updates.forEach(TallyTarget::combineAndPassOn);
  }

  @Override
  public List<byte[]> seeds() {
    return Arrays.stream(Combination.values()).map(TallyTarget::seed).toList();
  }

  private static void combineAndPassOn(Update update) {
    for (Combination combination : Combination.values()) {
      for (Listing listing : LISTINGS) {
        Combiner combiner = new Combiner(combination);
        combiner.add(update.values());
        combiner.add(update.values());
        KeyedSummary merged = combiner.summary(listing);
        Update.decode(encode(merged, update.unknown(), update.peak()));
        var unused = new Distribution(merged).quantile(new BigDecimal("0.5"));
      }
    }
  }

  private static byte[] seed(Combination combination) {
    KeyTable keys = new KeyTable();
    Rows servers = new Rows(keys);
    servers.add(keys.numberOf(Key.of("x")), 1, 1, 1, 1);
    servers.add(KeyTable.NONE, -3, 0.1, 1, 1);
    servers.close(0);
    servers.add(keys.numberOf(Key.of("y")), 2.5, Double.POSITIVE_INFINITY, 0, 1);
    servers.close(1);
    Combiner combiner = new Combiner();
    combiner.begin(keys, combination, Listing.ALL);
    combiner.addServer(keys.numberOf(Key.of("a")), servers, 0);
    combiner.addServer(keys.numberOf(Key.of("b")), servers, 1);
    UnknownSources unknown = new UnknownSources(Unknown.NOT_EVALUATED, Positions.only(0));
    KeyedSummary summary = combiner.summary(Listing.of(2));
    return encode(summary, List.of(unknown), 7).toArray();
  }

  private static Bytes encode(KeyedSummary values, List<UnknownSources> unknown, double peak) {
    return Update.encode(
        List.of(new Update(0, Updates.Kind.WHOLE, values, unknown, peak, RowCodec.COARSEST_BITS)));
  }
}
