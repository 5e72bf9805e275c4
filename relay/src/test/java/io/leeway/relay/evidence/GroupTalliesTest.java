package io.leeway.relay.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyPool;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupTalliesTest {
  private static final int KEYS = 500;
  private static final int TERMS = 200;
  private static final long GREEDY = 1;
  private static final long MODEST = 2;

  private final ExpressionReading reading =
      ExpressionReading.of(
          IntStream.range(0, KEYS)
              .mapToObj(n -> KeyedValue.of(Key.of("key-" + (KEYS + n)), 1, 1))
              .toList());

  private final GroupTallies tallies =
      new GroupTallies(new OnlyTheFirstSource(), new OutlierFinder(List.of()));

  @Test
  void aReadingThatManyTermsShareIsCombinedOnlyForTheFirstAndCostsOtherReadingsNothing() {
    IntStream.range(0, TERMS).forEach(term -> addTerm(term, GREEDY));
    IntStream.range(TERMS, TERMS + 3).forEach(term -> addTerm(term, MODEST));

    List<Boolean> combined =
        new TallyDecoder()
            .decode(tallies.digest(new TallyEncoder(1), 0), new KeyPool()).stream()
                .map(GroupTalliesTest::hasEveryKey)
                .toList();

    assertThat(combined.subList(0, 10)).containsOnly(true);
    assertThat(combined.subList(TERMS / 4, TERMS)).containsOnly(false);
    assertThat(combined.subList(TERMS, TERMS + 3)).containsOnly(true);
  }

  /** Each term has the first source, and another that is its own. */
  private void addTerm(int term, long expression) {
    BitSet sources = new BitSet();
    sources.set(0);
    sources.set(1 + term);
    tallies.addGroup(
        Positions.of(sources), Map.of(new Question(expression, Combination.SUM), Listing.ALL));
  }

  private static boolean hasEveryKey(Group group) {
    boolean hasAll = group.tallies().get(0).summary().listed().size() == KEYS;
    assertThat(group.tallies().get(0).unknown()).hasSize(hasAll ? 0 : 1);
    return hasAll;
  }

  private final class OnlyTheFirstSource implements GroupTallies.Reports {
    @Override
    public boolean isPresent(int source) {
      return source == 0;
    }

    @Override
    public String idOf(int source) {
      return "s" + source;
    }

    @Override
    public LongFunction<ExpressionReading> readingsOf(int source) {
      return expression -> reading;
    }
  }
}
