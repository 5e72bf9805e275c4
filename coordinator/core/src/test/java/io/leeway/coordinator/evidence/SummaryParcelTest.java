package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SummaryParcelTest {
  private final SummaryParcel.Packer packer = new SummaryParcel.Packer();
  private final SummaryParcel.Unpacker unpacker = new SummaryParcel.Unpacker();

  @Test
  void rowsKeepTheirKeysWhileTheSendersTablesGrowAndAreReplaced() {
    Random random = new Random(1);
    KeyTable[] tables = {new KeyTable(), new KeyTable()};
    for (int parcel = 0; parcel < 25_000; parcel++) {
      int sender = random.nextInt(tables.length);
      tables[sender] = random.nextInt(50) == 0 ? new KeyTable() : tables[sender];
      Summaries sent = rowsOf(tables[sender], "k" + random.nextInt(99), "k" + random.nextInt(99));

      Summaries received = unpacker.unpack(packer.pack("c" + sender, sent, row -> row == 1));

      assertThat(received.size()).isEqualTo(1);
      assertThat(received.get(0)).isEqualTo(sent.get(1));
    }
  }

  @Test
  void aParcelThatFollowsALostOneIsRefused() {
    KeyTable table = new KeyTable();
    unpacker.unpack(packer.pack("c", rowsOf(table, "first"), row -> true));
    packer.pack("c", rowsOf(table, "lost"), row -> true);

    SummaryParcel next = packer.pack("c", rowsOf(table, "next"), row -> true);

    assertThatIllegalStateException().isThrownBy(() -> unpacker.unpack(next));
  }

  private static Summaries rowsOf(KeyTable table, String... keys) {
    Summaries rows = new Summaries(table, 0, 0);
    for (String key : keys) {
      KeyedSummary values = KeyedSummary.of(KeyedValue.of(Key.of(key), 1, 2));
      rows.add(rows.size(), new TermSummary(1, Combination.SUM, values, 0, true, List.of()));
    }
    return rows;
  }
}
