package io.leeway.model.formula;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistogramPlanningTest {
  private static final List<String> LABELS = List.of("le");
  private static final int BUCKETS = 2_500;

  /** A relay chooses its cells, and adding those that all overlap takes quadratic time. */
  @Test
  void cellsThatTakeTooLongToAddGetNoWindow() {
    List<KeyedValue> buckets = new ArrayList<>();
    for (int edge = 1; edge <= BUCKETS; edge++) {
      buckets.add(KeyedValue.of(Key.of(edge == BUCKETS ? "+Inf" : "" + edge), edge, edge));
    }
    KeyedSummary honest =
        HistogramCells.of(
            new KeyedSummary(buckets, null),
            new Aggregation(
                Aggregation.Function.SUM, LabelChoice.only(LABELS), SeriesSelector.of("waits")),
            0.5,
            Range.ALL,
            1);
    List<KeyedValue> overlapping =
        honest.listed().stream().map(cell -> cell.withKey(toTheEnd(cell.key()))).toList();

    assertThat(reachOf(honest).isOpen()).isFalse();
    assertThat(reachOf(new KeyedSummary(overlapping, null))).isEqualTo(Range.ALL);
  }

  private static Key toTheEnd(Key cell) {
    return cell.withoutEdges()
        .withEdges(cell.edge(0), cell.edge(1), CellKeys.AFTER_ALL, cell.edge(3));
  }

  private static Range reachOf(KeyedSummary cells) {
    return HistogramCells.reachOfQuantiles(cells, 0.5, key -> 0);
  }
}
