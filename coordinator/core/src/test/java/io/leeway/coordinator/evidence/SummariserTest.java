package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.number.Range;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SummariserTest {
  private static final int SERVERS = 1_000;

  @Test
  void aQuantileKeepsOnlyTheBinsNearItsWindowAndStillHoldsEveryValue() {
    KeyedSummary bins =
        summarise(Listing.ofBins(new Range(495, 505), Range.ALL, Distribution.USUAL_BITS));

    assertThat(bins.size()).isEqualTo(31 + 2);
    assertThat(valueOfRank(500, bins)).isEqualTo(Range.exactly(500));
    assertThat(IntStream.rangeClosed(1, SERVERS))
        .allMatch(rank -> valueOfRank(rank, bins).contains(Range.exactly(rank)));
  }

  @Test
  void withoutAWindowItKeepsThemAll() {
    assertThat(summarise(Listing.ALL).size()).isEqualTo(SERVERS);
  }

  private static Range valueOfRank(int rank, KeyedSummary bins) {
    return requireNonNull(new Distribution(bins).quantile(BigDecimal.valueOf(rank, 3))).range();
  }

  /** Each server has a bin of its own, and its rank as its value. */
  private static KeyedSummary summarise(Listing listing) {
    Term term = Query.parse("quantile(0.5, x) within 1").expression().terms().get(0);
    ResolvedTerm resolved =
        new ResolvedTerm(term, new MemberSetCache(term.selector(), new RosterScanner(() -> {})));
    Combiner relay = new Combiner(resolved.combination());
    IntStream.rangeClosed(1, SERVERS).forEach(rank -> relay.addServer(0, rank, rank));
    TermSummary fine =
        new TermSummary(
            SERVERS, resolved.combination(), relay.uncut(), Double.NaN, true, List.of());
    Summariser summariser = new Summariser();
    Summaries result = new Summaries();
    summariser.begin(resolved.combination());
    summariser.add(new Summaries().add(term.key(), fine), 0);
    summariser.finish(resolved, listing, 0, result);
    return result.get(0).values();
  }
}
