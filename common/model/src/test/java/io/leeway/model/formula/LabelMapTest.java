package io.leeway.model.formula;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LabelMapTest {
  @Test
  void itIsEqualJustWhereAPlainMapWouldBe() {
    List<Map<String, String>> maps =
        List.of(
            Map.of(),
            Map.of("a", ""),
            Map.of("b", ""),
            Map.of("a", "1"),
            Map.of("a", "1", "b", ""),
            Map.of("a", "1", "c", ""),
            Map.of("a", "1", "b", "2"));
    for (Map<String, String> one : maps) {
      LabelMap kept = LabelMap.of(new TreeMap<>(one));
      assertThat(kept.hashCode()).isEqualTo(one.hashCode());
      assertThat(Labels.of(kept)).isEqualTo(Labels.of(new TreeMap<>(one)));
      for (Map<String, String> other : maps) {
        assertThat(kept.equals(LabelMap.of(new TreeMap<>(other)))).isEqualTo(one.equals(other));
        assertThat(kept.equals(other)).isEqualTo(one.equals(other));
      }
    }
  }
}
