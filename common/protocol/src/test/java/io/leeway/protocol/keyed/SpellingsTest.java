package io.leeway.protocol.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SpellingsTest {
  @Test
  void aNumberIsOfItsOwnKeyAndTableWhateverWasAskedBefore() {
    SplittableRandom random = new SplittableRandom(1);
    Spellings spellings = new Spellings(8);
    List<KeyTable> tables = List.of(new KeyTable(), new KeyTable());
    for (int round = 0; round < 5_000; round++) {
      KeyTable table = tables.get(round / 50 % 2);
      Key key =
          random.nextInt(20) == 0
              ? Key.NONE
              : Key.of("k".repeat(random.nextInt(3) * 31) + random.nextInt(12));
      WireWriter out = new WireWriter().octet(round % 128);
      key.write(out);

      int number = spellings.numberOf(out.toBytes(), 1, out.size(), table);

      assertThat(number).isEqualTo(table.find(key));
    }
  }
}
