package io.leeway.model.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ListingTest {
  @Test
  void namedKeysBesideARankingAddOnlyThemselves() {
    Range large = new Range(100, Double.POSITIVE_INFINITY);
    Listing ranking = Listing.of(Integer.MAX_VALUE, Set.of(Key.of("a")), large);
    Listing named = Listing.of(0, Set.of(Key.of("b")), Range.ALL);

    assertThat(ranking.and(named))
        .isEqualTo(named.and(ranking))
        .isEqualTo(Listing.of(Integer.MAX_VALUE, Set.of(Key.of("a"), Key.of("b")), large));
  }
}
