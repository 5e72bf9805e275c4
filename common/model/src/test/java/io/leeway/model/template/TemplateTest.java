package io.leeway.model.template;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

class TemplateTest {
  @ParameterizedTest
  @CsvFileSource(resources = "/templates.txt", delimiter = '~')
  void givesWhatPrometheusDoes(double value, String template, String expected) {
    assertThat(expand(template, value)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{{ $value",
        "{{ if 1 }}a",
        "{{ end }}",
        "{{ nonsense 1 }}",
        "{{ 1 2 }}",
        "{{ (1 }}"
      })
  void aTextThatIsNoTemplateIsRefusedOrLeftAsItIs(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Template.parse(text));
    assertThat(expand(text, 1)).isEqualTo(text);
  }

  @Test
  @Timeout(20)
  void aTemplateThatFailsOrCostsTooMuchIsLeftAsItIs() {
    for (String text :
        List.of(
            "{{ $nothing }}",
            "{{ humanize }}",
            "{{ humanize $labels.job }}",
            "{{ match \"((a{999}){999}){999}\" \"a\" }}",
            "{{ range $labels }}".repeat(40) + "{{ end }}".repeat(40),
            "{{ " + "(".repeat(3_000) + "}}",
            "{{ $a := \"aaaaaaaa\" }}" + "{{ $a = print $a $a $a $a }}".repeat(100))) {
      assertThat(expand(text, 1)).isEqualTo(text);
    }
  }

  @Test
  void anArgumentOfTheWrongTypeFailsOnlyItsTemplate() {
    for (String key : List.of("0", "$value", "true", "$labels")) {
      String text = "{{ index $labels %s }}".formatted(key);
      assertThat(expand(text, 1)).isEqualTo(text);
    }
  }

  @Test
  void workThatCallsFewFunctionsIsLimitedToo() {
    String loops = "{{range $labels}}".repeat(3) + "%s" + "{{end}}".repeat(3);
    for (String text :
        List.of(
            loops.formatted("{{$}}".repeat(780)),
            loops.formatted("{{$a := 1}}".repeat(340)),
            loops.formatted("{{match `" + "\\pL".repeat(100) + "` `a`}}"),
            "{{reReplaceAll `(.*){60}b|a` `` `" + "a".repeat(3_000) + "`}}")) {
      assertThat(expand(text, 1)).isEqualTo(text);
    }
  }

  @Test
  void anOrdinaryLoopOverManyLabelsIsWithinTheLimit() {
    Map<String, String> labels = new TreeMap<>();
    IntStream.range(10, 40).forEach(index -> labels.put("label" + index, "host.example.org:9100"));
    String text = "{{ range $k, $v := $labels }}{{ $k }}={{ reReplaceAll `:.*` `` $v }} {{ end }}";

    assertThat(Template.expand(text, new Template.Data(labels, 1, "", Map.of(), "")))
        .startsWith("label10=host.example.org ")
        .endsWith("label39=host.example.org ");
  }

  private static String expand(String template, double value) {
    Map<String, String> labels =
        Map.of("instance", "web-1.example.org:9100", "job", "node exporter");
    return Template.expand(template, new Template.Data(labels, value, "", Map.of(), ""));
  }
}
