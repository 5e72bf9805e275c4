package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExcusedTest {
  private final Random random = new Random(1);

  @Test
  void aListBehavesAsASortedSetDoes() {
    for (int trial = 0; trial < 500; trial++) {
      List<String> some = randomIds();
      List<String> others = randomIds();
      Set<String> common = new TreeSet<>(some);
      common.retainAll(others);
      Excused list = Excused.of(some);

      assertThat(list.ids()).containsExactlyElementsOf(new TreeSet<>(some));
      assertThat(others).allMatch(id -> list.contains(id) == some.contains(id));
      assertThat(list.among(new HashSet<>(others)).ids()).containsExactlyElementsOf(common);
      assertThat(list.among(Excused.of(others))).isEqualTo(Excused.of(common));
      assertThat(list.among(new HashSet<>(some))).isSameAs(list);
      assertThat(Excused.EVERYBODY.among(new HashSet<>(some))).isEqualTo(list);
      assertThat(list.without("s3").ids())
          .isEqualTo(new TreeSet<>(some.stream().filter(id -> !id.equals("s3")).toList()));
    }
  }

  @Test
  void aListIsWrittenInOrderHoweverItWasRead() {
    byte[] disordered = new WireWriter().flag(false).texts(List.of("b", "é", "a", "b")).toBytes();
    Excused list = WireReader.decode(ByteBuffer.wrap(disordered), Excused::read);
    WireWriter out = new WireWriter();
    list.write(out);

    assertThat(out.toBytes())
        .isEqualTo(new WireWriter().flag(false).texts(List.of("a", "b", "é")).toBytes());
    assertThat(list.bytes()).isEqualTo(3 * 16 + 4);
  }

  @Test
  void aListThatIsTooLongKeepsItsFirstServers() {
    List<String> all = IntStream.range(0, 20_000).mapToObj("server-%07d"::formatted).toList();

    assertThat(List.copyOf(Excused.of(all).ids())).isEqualTo(all.subList(0, 10_000));
  }

  private List<String> randomIds() {
    return random.ints(random.nextInt(20), 0, 15).mapToObj(number -> "s" + number).toList();
  }
}
