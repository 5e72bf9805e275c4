package io.leeway.model.roster;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A relay can make up groups and keys with one hash code. No table may compare all pairs. */
class CollidingHashesTest {
  private static final int BITS = 15;

  @Test
  void groupsOfSourcesAreStillFoundQuickly() {
    assertQuick(CollidingHashesTest::group, new HashSet<Positions>()::add);
  }

  @Test
  void keysAreStillFoundQuicklyInASet() {
    assertQuick(CollidingHashesTest::key, new HashSet<Key>()::add);
  }

  @Test
  void keysAreStillNumberedQuickly() {
    assertQuick(CollidingHashesTest::key, new KeyTable()::numberOf);
  }

  private static <T> void assertQuick(IntFunction<T> make, Consumer<T> add) {
    List<T> all = IntStream.range(0, 1 << BITS).mapToObj(make).toList();
    assertThat(all.stream().mapToInt(Object::hashCode).distinct().count()).isOne();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long beganNs = threads.getCurrentThreadCpuTime();

    all.forEach(add);

    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - beganNs))
        .isLessThan(Duration.ofSeconds(2));
  }

  /** A step of one position makes up for 31 steps of the next. */
  private static Positions group(int number) {
    BitSet chosen = new BitSet();
    for (int bit = 0; bit < BITS; bit++) {
      int step = (number >> bit) & 1;
      chosen.set(40 * bit + step);
      chosen.set(40 * bit + 35 - 31 * step);
    }
    return Positions.of(chosen);
  }

  private static Key key(int number) {
    String bits = Integer.toBinaryString(number | (1 << BITS));
    return Key.of(bits.replace("0", "Aa").replace("1", "BB"));
  }
}
