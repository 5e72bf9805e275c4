package io.leeway.server.series;

import static io.leeway.server.series.ExportedLabels.ESCAPED;
import static io.leeway.server.series.ExportedLabels.EXPORTED;
import static io.leeway.server.series.ExportedLabels.NO_VALUE;
import static io.leeway.server.series.ExportedLabels.mustMakeWay;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportedLabelsTest {
  private static final Pattern ESCAPE = Pattern.compile("__|_([0-9a-f]{1,5}|10[0-9a-f]{4})_");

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

    assertThat(undo(ExportedLabels.of(labels, RESERVED), RESERVED)).isEqualTo(labels);
  }

  private static SortedMap<String, String> undo(
      Map<String, String> exported, Set<String> reserved) {
    SortedMap<String, String> labels = new TreeMap<>();
    exported.forEach(
        (name, value) -> labels.put(originalName(name, reserved), originalValue(value)));
    return labels;
  }

  private static String originalName(String name, Set<String> reserved) {
    if (name.startsWith(ESCAPED)) {
      return ESCAPE
          .matcher(name.substring(ESCAPED.length()))
          .replaceAll(
              found ->
                  found.group(1) == null
                      ? "_"
                      : Matcher.quoteReplacement(
                          Character.toString(Integer.parseInt(found.group(1), 16))));
    }
    return name.startsWith(EXPORTED) && mustMakeWay(name.substring(EXPORTED.length()), reserved)
        ? name.substring(EXPORTED.length())
        : name;
  }

  private static String originalValue(String value) {
    if (value.equals(NO_VALUE)) {
      return "";
    }
    return value.startsWith(NO_VALUE) ? value.substring(0, value.length() - 1) : value;
  }

  @Test
  void anEscapedNameIsReadAsPrometheusReadsIt() {
    assertThat(ExportedLabels.unescape("U__k8s_2e_pod__name_1F600_")).isEqualTo("k8s.pod_name😀");
    for (String plain : List.of("site", "a_2e_b", "U__a_", "U__a_xy_", "U___110000_")) {
      assertThat(ExportedLabels.unescape(plain)).isEqualTo(plain);
    }
  }
}
