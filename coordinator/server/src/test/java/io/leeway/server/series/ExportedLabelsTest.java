package io.leeway.server.series;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportedLabelsTest {
  private static final Set<String> RESERVED = Set.of("query", "exported_job", "job");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "disk",
        "query",
        "exported_query",
        "exported_disk",
        "job",
        "exported_job",
        "a.b",
        "a._2e_",
        "__name",
        "U__a",
        "$\\",
        "\uD83D\uDCBE",
        "",
        "(none)",
        "(none)_"
      })
  void theSpellingOfAnyNameAndValueCanBeUndone(String text) {
    Map<String, String> labels = Map.of(text, text);

    assertThat(ExportedLabels.undo(ExportedLabels.of(labels, RESERVED), RESERVED))
        .isEqualTo(labels);
  }
}
