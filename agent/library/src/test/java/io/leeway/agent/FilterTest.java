package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.History.Hull;
import io.leeway.protocol.datagram.FilterRule;
import io.leeway.protocol.datagram.HalfWidth;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FilterTest {
  private final Filter filter = new Filter();

  @Property
  void alwaysHoldsTheLatestValuesOrIsExact(@ForAll long seed) {
    Random random = new Random(seed);
    Filter subject = new Filter();
    for (int step = 0; step < 50; step++) {
      double lo = number(random);
      Hull values = new Hull(lo, random.nextBoolean() ? lo : lo + Math.abs(number(random)));
      subject.admit(values);
      assertHoldsOrIsExact(subject, values);

      float floor = (float) number(random);
      float ceiling = (float) number(random);
      subject.obey(
          new FilterRule(
              reach(random),
              floor,
              ceiling,
              reach(random),
              HalfWidth.UNLIMITED,
              HalfWidth.UNLIMITED));
      assertHoldsOrIsExact(subject, values);
    }
  }

  @Example
  void hidesNothingUntilItHasARule() {
    admit(100);
    assertThat(filter.lo()).isNaN();
  }

  @Example
  void staysPutUntilTheValueEscapesAndThenRecentres() {
    filter.obey(within(5));
    assertThat(admit(100)).containsExactly(95f, 105f);
    assertThat(admit(105)).containsExactly(95f, 105f);
    assertThat(admit(106)).containsExactly(101f, 111f);
  }

  @Example
  void aRelativeReachFollowsTheValue() {
    filter.obey(FilterRule.ofReach(new HalfWidth(0.25f, true)));
    assertThat(admit(100)).containsExactly(75f, 125f);
    assertThat(admit(-400)).containsExactly(-500f, -300f);
  }

  @Example
  void shrinksAtOnceButGrowsOnlyAtTheNextEscape() {
    filter.obey(within(5));
    admit(100);
    admit(103);

    filter.obey(within(1));
    assertThat(bounds()).containsExactly(102f, 104f);

    filter.obey(within(50));
    assertThat(admit(104)).containsExactly(102f, 104f);
    assertThat(admit(110)).containsExactly(60f, 160f);
  }

  @Example
  void roamsUnderACeilingAndFitsCloselyAboveIt() {
    HalfWidth any = HalfWidth.UNLIMITED;
    filter.obey(
        new FilterRule(any, Float.NEGATIVE_INFINITY, 10, new HalfWidth(0.5f, false), any, any));

    assertThat(admit(2)).containsExactly(Float.NEGATIVE_INFINITY, 10f);
    assertThat(admit(30)).containsExactly(29.5f, 30.5f);
    assertThat(admit(3)).containsExactly(Float.NEGATIVE_INFINITY, 10f);
  }

  @Example
  void aLoweredCeilingAppliesAtOnce() {
    HalfWidth any = HalfWidth.UNLIMITED;
    filter.obey(new FilterRule(any, Float.NEGATIVE_INFINITY, 10, HalfWidth.NONE, any, any));
    admit(2);
    filter.obey(new FilterRule(any, Float.NEGATIVE_INFINITY, 4, HalfWidth.NONE, any, any));

    assertThat(filter.hi()).isEqualTo(4);
  }

  private List<Float> admit(double value) {
    filter.admit(new Hull(value, value));
    return bounds();
  }

  private List<Float> bounds() {
    return List.of(filter.lo(), filter.hi());
  }

  private static FilterRule within(float amount) {
    return FilterRule.ofReach(new HalfWidth(amount, false));
  }

  /** Of any size, including those that a float can only round, flush to zero or overflow. */
  private static double number(Random random) {
    return random.nextGaussian() * Math.pow(10, random.nextBoolean() ? 1 : random.nextInt(-60, 60));
  }

  private static HalfWidth reach(Random random) {
    HalfWidth some =
        new HalfWidth((float) Math.pow(10, random.nextInt(-12, 3)), random.nextBoolean());
    return List.of(HalfWidth.NONE, HalfWidth.UNLIMITED, some, some).get(random.nextInt(4));
  }

  private static void assertHoldsOrIsExact(Filter filter, Hull values) {
    boolean exact = Float.isNaN(filter.lo()) && Float.isNaN(filter.hi());
    assertThat(exact || (filter.lo() <= values.lo() && values.hi() <= filter.hi()))
        .as("[%s, %s] holds %s", filter.lo(), filter.hi(), values)
        .isTrue();
  }
}
