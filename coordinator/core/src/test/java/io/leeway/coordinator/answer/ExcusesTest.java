package io.leeway.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ExcusesTest {
  @Test
  void aMemberThatGaveAnyOfItsValuesIsNotExcused() {
    Expression either = expression("max(x * 2) > 90 or max(sum by (instance) (x)) > 5000");
    MissingMembers first =
        new MissingMembers(
            2,
            List.of(lacks("dead", either, 0), lacks("dead", either, 1), lacks("hot", either, 1)));

    assertThat(first.excusable(either).ids()).containsExactly("dead");
  }

  @Test
  void aMemberNeedNotLackTheValueOfATermThatDoesNotSelectIt() {
    Expression both = expression("max(x{instance='a'} * 2) + max(x{instance='b'} * 3) > 90");
    MissingMembers missing = new MissingMembers(1, List.of(lacks("a", both, 0)));

    assertThat(missing.excusable(both).ids()).containsExactly("a");
  }

  @Test
  void anAlertThatSaysWhatNoMembersMeanKeepsItsGroupWhileItIsUnknown() {
    Query dark = Query.parse("(sum(x) or vector(0)) < 5 for 8s");
    Result zero =
        new Measurement(Coverage.NONE, Range.exactly(0), null, null, List.of()).label(dark.bound());
    Answer answer = new Answer("q", 1, 0, 1, zero.withAlert(AlertDecision.UNKNOWN), List.of());

    assertThat(answer.hasSubject(dark.expression())).isTrue();
    assertThat(answer.hasSubject(expression("sum(x) < 5 or absent(sum(x))"))).isTrue();
    assertThat(answer.hasSubject(expression("sum(x) < 5"))).isFalse();
  }

  private static Expression expression(String text) {
    return Query.parse(text).expression();
  }

  private static MissingMembers.Part lacks(String server, Expression expression, int term) {
    List<Member> alone = List.of(new Member(server, new TreeMap<>()));
    return new MissingMembers.Part(
        Roster.EMPTY.withZone(1, 0, "ams", alone).zones().get(0),
        Positions.only(0),
        Reason.SOURCE_SILENT,
        new Assumption(expression.terms().get(term).metric(), any -> Range.ALL));
  }
}
