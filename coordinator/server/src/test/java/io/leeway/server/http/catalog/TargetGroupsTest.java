package io.leeway.server.http.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TargetGroupsTest {
  @ParameterizedTest
  @ValueSource(strings = {"{}", "{'targets':null}", "{'labels':{'a':'b'}}", "{'targets':[null]}"})
  void aGroupWithNoTargetsLeavesTheOthers(String group) throws IOException {
    assertThat(read("[" + group + ",{'targets':['h1:9100']}]").sources(Set.of()))
        .containsOnlyKeys("h1");
  }

  @Test
  void aLabelThatNoAgentCouldHaveIsLeftOutAndNamed() throws IOException {
    TargetGroups groups =
        read(
            "[{'Targets':['h1'],'labels':{'site':'a','rack':null,'tags':'%s'}}]"
                .formatted("x".repeat(101)));

    assertThat(labelsOf(groups)).isEqualTo(Map.of("site", "a", "rack", ""));
    assertThat(groups.warnings()).singleElement().asString().contains("tags");
  }

  @Test
  void aSourceWithTooManyLabelsKeepsThoseThatAreWanted() throws IOException {
    String many = IntStream.range(0, 30).mapToObj("'l%d':'v'"::formatted).collect(joining(","));
    TargetGroups groups = read("[{'targets':['h1'],'labels':{%s,'site':'a'}}]".formatted(many));

    assertThat(labelsOf(groups)).hasSize(24).containsEntry("site", "a");
    assertThat(groups.warnings()).singleElement().asString().contains("beyond");
  }

  @Test
  void aLabelThatOneOfAHostsListingsLacksIsEmpty() throws IOException {
    TargetGroups groups =
        read(
            "[{'targets':['h1:1'],'labels':{'site':'a'}},{'targets':['h1:2'],'labels':{'site':'a','job':'nginx'}}]");

    assertThat(labelsOf(groups)).isEqualTo(Map.of("site", "a", "job", ""));
  }

  @ParameterizedTest
  @CsvSource({
    "web-1:9100, web-1",
    "cafe:9100, cafe",
    "[2001:db8::1]:9100, [2001:db8::1]",
    "2001:db8::1, 2001:db8::1",
    "::1, ::1",
    "2001:db8:0:0:0:0:0:7, 2001:db8:0:0:0:0:0:7",
    "::ffff:10.0.0.1, ::ffff:10.0.0.1"
  })
  void anIdIsItsTargetLessOnlyAPort(String target, String id) throws IOException {
    assertThat(read("[{'targets':['%s']}]".formatted(target)).sources(Set.of()))
        .containsOnlyKeys(id);
  }

  private static Map<String, String> labelsOf(TargetGroups groups) {
    return requireNonNull(groups.sources(Set.of("site")).get("h1")).labels();
  }

  private static TargetGroups read(String json) throws IOException {
    return new TargetGroups(
        new ByteArrayInputStream(json.replace('\'', '"').getBytes(UTF_8)), null);
  }
}
