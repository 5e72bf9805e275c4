package io.leeway.link.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.evidence.Claims;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.model.formula.Sample;
import io.leeway.model.roster.Positions;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClaimsTest {
  private static final Interval VALUE = new Interval(5, 5);

  private final SessionState state = new SessionState(3, 1);
  private final Claims claims = new Claims(state);
  private final BitSet present = new BitSet();

  @Test
  void aSubtotalHoldsUntilAnotherMemberOfItsGroupHasAValue() {
    BitSet firstTwo = new BitSet();
    firstTwo.set(0, 2);
    SourceSet group = new SourceSet(0, Positions.of(firstTwo));
    Subtotal subtotal = new Subtotal(0, VALUE, 0, 1);

    arrive(0, List.of(new GroupReport(group.sources(), List.of(subtotal), List.of(), List.of())));
    assertThat(claims.subtotal(group)).isEqualTo(subtotal);

    arrive(2, List.of());
    assertThat(claims.subtotal(group)).isEqualTo(subtotal);

    arrive(1, List.of());
    assertThat(claims.subtotal(group)).isNull();
  }

  @Test
  void aSubtotalsNoiseIsSharedAmongItsMembers() {
    Sample quiet = new Sample(VALUE, VALUE, VALUE.lo(), 3, VALUE);
    Sample noisy = new Sample(VALUE, VALUE, VALUE.lo(), 4, VALUE);
    present.set(0, 2);
    state.apply(present, List.of(), List.of(update(0, quiet), update(1, noisy)), List.of());
    List<Subtotal> doubled = List.of(new Subtotal(0, new Interval(10, 10), 0, 10));
    GroupReport report = new GroupReport(Positions.of(present), doubled, List.of(), List.of());

    state.apply(present, List.of(), List.of(), List.of(report));

    assertThat(List.of(state.variance(0, 0), state.variance(1, 0))).containsExactly(36.0, 64.0);
  }

  @Test
  void oneProbedReadingSharpensTheRanksOfItsGroup() {
    Interval filter = new Interval(0, 100);
    Sample wide = new Sample(VALUE, filter, VALUE.lo(), 0, VALUE);
    present.set(0, 2);
    state.apply(present, List.of(), List.of(update(0, wide), update(1, wide)), List.of());
    SourceSet group = new SourceSet(0, Positions.of(present));
    Ranks oneBelow = new Ranks(0, new Interval(50, 60), 1, 0, List.of());
    GroupReport report = new GroupReport(group.sources(), List.of(), List.of(), List.of(oneBelow));
    claims.add(present, List.of(), List.of(report));

    claims.add(present, List.of(update(0, wide)), List.of());

    assertThat(claims.rankedWithReadings(group))
        .containsExactly(new Interval(0, 5), new Interval(60, 100));
  }

  private static Update update(int source, Sample sample) {
    return new Update(source, List.of(sample));
  }

  private void arrive(int source, List<GroupReport> groups) {
    present.set(source);
    Sample sample = new Sample(VALUE, VALUE, VALUE.lo(), 0, VALUE);
    List<Update> updates = List.of(new Update(source, List.of(sample)));
    state.apply(present, List.of(), updates, groups);
    claims.add(present, updates, groups);
  }
}
