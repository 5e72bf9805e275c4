package io.leeway.model.roster;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.query.Query;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LabelWarningsTest {
  private final LabelWarnings warnings = new LabelWarnings();
  private final Roster roster = Roster.EMPTY.withZone(1, 0, "ams", List.of(in("s1", "eu-west")));

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
      sum(m{regoin="x"})                 => no source has the label regoin; did you mean region?
      sum(m) by (Region)                 => no source has the label Region; did you mean region?
      sum(m{colour!="red"})              => no source has the label colour
      sum(m{region!="eu-wset"})          => no source has region="eu-wset"; did you mean eu-west?
      sum(m{region=~"eu-west|asia"})     => no source has region="asia"
      sum(m{region=~"us-.*"})            => no source's region matches the pattern in region=~"us-.*"
      leeway_source_up{job="web"} == 0   => no source has the label job
      sum(m) / sum(m{id="s9"})           => no source has id="s9"
      """)
  void namesWhatNoSourceHas(String expression, String warning) {
    assertThat(of(expression, roster)).containsExactly(warning);
  }

  @Test
  void isSilentAboutWhatSomeSourceHasAndAboutTestsForMissingMembers() {
    assertThat(of("sum(m{region=~'eu.*', region!='', id!~'s.'}) by (region)", roster)).isEmpty();
  }

  @Test
  void followsTheRoster() {
    String asia = "sum(m{region='asia'})";
    Roster grown = roster.withZone(2, 1, "sin", List.of(in("s2", "asia"), in("s3", "asia")));
    Roster shrunk = grown.withZone(3, 1, "sin", List.of(in("s3", "asia")));

    assertThat(of(asia, roster)).hasSize(1);
    assertThat(of(asia, grown)).isEmpty();
    assertThat(of(asia, shrunk)).isEmpty();
    assertThat(of(asia, shrunk.withZone(4, 1, "sin", List.of()))).hasSize(1);
  }

  private List<String> of(String expression, Roster current) {
    return warnings.against(current).of(Query.parse(expression + " within 1").expression());
  }

  private static Member in(String id, String region) {
    return new Member(id, new TreeMap<>(Map.of("region", region)));
  }
}
