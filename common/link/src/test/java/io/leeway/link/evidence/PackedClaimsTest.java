package io.leeway.link.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowIndex;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * A relay checks a claim in full, and its coordinator packs the ceilings. They must say the same.
 */
class PackedClaimsTest {
  private static final int KEYS = 12;
  private static final int MEMBERS = 5;

  private final Random random = new Random(1);
  private final BitSet covered = BitSet.valueOf(new long[] {1});

  @Test
  void aPackedClaimHoldsTheOneThatTheRelayCheckedAndIsHardlyWider() {
    int packedKeys = 0;
    for (int trial = 0; trial < 300; trial++) {
      Layout relay = layout();
      Layout coordinator = layout();
      for (int beat = 0; beat < 10; beat++) {
        Plan plan = planOf(relay.plans(), List.of(), anyRule());
        relay.apply(plan);
        coordinator.apply(plan);
        Tallies updated = new Tallies(relay.keys());
        Digest.Changes changes = relay.apply(List.of(), anyUpdate(relay), true, covered, updated);
        Rows checked = (updated.subject(0) == null ? relay.filters(0) : updated).values();
        Tallies packed = coordinator.roomFor(covered);
        coordinator.apply(changes, covered, Layout.Listener.NONE, packed);

        // The relay covers no subject whose claim lists a key twice.
        if (new RowIndex().index(checked, 0)) {
          assertThat(new RowIndex().contains(packed.values(), 0, checked, 0)).isTrue();
          assertThat(new RowIndex().contains(packed.unpack(0), 0, checked, 0)).isTrue();
          assertHardlyWider(packed.unpack(0), checked);
          packedKeys += packed.ceilings().size(0);
        }
      }
    }
    assertThat(packedKeys).isGreaterThan(1_000);
  }

  private static void assertHardlyWider(Rows packed, Rows checked) {
    assertThat(packed.size(0)).isEqualTo(checked.size(0));
    for (int cell = checked.start(0); cell < checked.end(0); cell++) {
      int same = packed.find(0, packed.keys().find(checked.keyOf(cell)));
      assertThat(packed.lo(same)).isEqualTo(checked.lo(cell));
      assertThat(packed.hi(same))
          .isCloseTo(checked.hi(cell), within(1e-6 * (1 + Math.abs(checked.hi(cell)))));
    }
  }

  private Layout layout() {
    Question sum =
        new Question(
            EncodedExpression.read(WireReader.ofTrusted(new byte[] {1, 0})),
            Combination.SUM,
            null,
            false);
    Positions all = Positions.of(BitSet.valueOf(new long[] {(1 << MEMBERS) - 1}));
    Layout layout = new Layout(MEMBERS, MEMBERS);
    layout.apply(
        planOf(0, List.of(new Plan.Addition(0, new Subject(sum, all))), Rule.exact(Listing.ALL)));
    return layout;
  }

  private static Plan planOf(long serial, List<Plan.Addition> added, Rule rule) {
    return new Plan(serial, new BitSet(), added, 0, List.of(new Plan.NewRule(0, rule)), null);
  }

  private Rule anyRule() {
    Map<Key, Slack> named = new HashMap<>();
    for (int left = random.nextInt(4); left > 0; left--) {
      named.put(
          anyKey(), random.nextBoolean() ? Slack.weighing(random.nextDouble(3)) : anyCeiling());
    }
    return new Rule(named, anyCeiling(), Listing.ALL, new Stretch(1, Stretch.Growth.TAPERED));
  }

  private Slack anyCeiling() {
    double ceiling = random.nextInt(10) == 0 ? 0 : random.nextDouble(20);
    Slack.Band band = new Slack.Band(new Range(0, ceiling / 2), new Range(0, ceiling));
    return new Slack(new HalfWidth(random.nextFloat(0.5f), random.nextBoolean()), band);
  }

  /** Some list a key twice, and some values are absent, negative or beyond any float. */
  private Updates anyUpdate(Layout layout) {
    KeyTable keys = layout.keys();
    Updates updates = new Updates(keys);
    if (random.nextInt(4) > 0) {
      for (int left = random.nextInt(4); left > 0; left--) {
        double value = random.nextInt(30) == 0 ? 1e200 : random.nextDouble(-10, 100);
        int holders = random.nextInt(MEMBERS + 1);
        updates.values().add(keys.numberOf(anyKey()), value, value, holders, holders);
      }
      updates.values().close(0);
      Updates.Kind kind = random.nextInt(10) == 0 ? Updates.Kind.WHOLE : Updates.Kind.CHANGES;
      updates.add(0, kind, List.of(), 0, Double.NaN, 20);
    }
    return updates;
  }

  private Key anyKey() {
    return Key.of("k" + random.nextInt(KEYS));
  }
}
