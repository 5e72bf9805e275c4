package io.leeway.protocol.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RenumberingTest {
  private final KeyTable own = new KeyTable();

  @Test
  void theFirstStepAddsNoKeyAndNothingIsRememberedOfAnEarlierTable() {
    KeyTable first = new KeyTable();
    KeyTable second = new KeyTable();
    second.numberOf(Key.of("other"));

    assertRenumbered(first, "a", "b");
    assertRenumbered(first, "c", "a", "d");
    assertRenumbered(second, "d", "a");
    assertRenumbered(first, "b", "d");
  }

  private void assertRenumbered(KeyTable into, String... names) {
    Rows rows = new Rows(own);
    Ceilings ceilings = new Ceilings();
    int next = ceilings.open(names.length);
    for (String name : names) {
      rows.add(own.numberOf(Key.of(name)), 1, 1, 1, 1);
      ceilings.set(next++, own.numberOf(Key.of(name + "2")), 1);
    }
    rows.close(0);
    ceilings.close(0, next, 1);

    into.setFrozen(true);
    Renumbering renumbering = new Renumbering(own, into);
    rows.renumber(renumbering);
    ceilings.renumber(renumbering);
    into.setFrozen(false);
    renumbering.finish();

    assertThat(rows.keys()).isSameAs(into);
    for (int index = 0; index < names.length; index++) {
      assertThat(rows.keyOf(rows.start(0) + index).values()).isEqualTo(List.of(names[index]));
      assertThat(into.key(ceilings.key(ceilings.start(0) + index)))
          .isEqualTo(Key.of(names[index] + "2"));
    }
  }
}
