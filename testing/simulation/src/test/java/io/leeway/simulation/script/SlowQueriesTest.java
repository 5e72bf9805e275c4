package io.leeway.simulation.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.sun.management.ThreadMXBean;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.query.Query;
import io.leeway.simulation.truth.Page;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries that take too long at each beat are suspended, and every coordinator says why. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowQueriesTest {
  private static final int KEYS = 200;
  private static final String BY_KEY = "sum by (k) (m)";
  private static final String LONG_KEYS = replace(BY_KEY, "k", "$1".repeat(200), "(.*)");

  /** It takes about a third of what one query may. */
  private static final String COSTLY = "max(" + nest(LONG_KEYS, "abs(@)", 12) + ")";

  private static final String SLOW = "TOO_SLOW";
  private static final String BOUNDED = "BOUNDED";

  private final Installation cluster = new Installation();

  SlowQueriesTest() {
    setKeys(KEYS);
    cluster.enrol("a", Map.of("site", "x"));
    put("bystander", BY_KEY, "another");
  }

  static List<String> slow() {
    String patterns = replace("@", "j", "x", "(?:.*){200}[" + "y".repeat(700) + "]");
    return List.of(
        nest(LONG_KEYS, patterns, 18),
        replace(LONG_KEYS, "j", "x", "(?:[" + "é".repeat(900) + "\\\\w-]*){100}y"),
        nest(LONG_KEYS, "abs(@)", 90),
        nest(LONG_KEYS, "@ or vector(1)", 45),
        nest(LONG_KEYS, "max by (k) (@)", 90),
        COSTLY + " * 1 within 1% every 200ms");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("slow")
  void aSlowQueryCostsOnlyItselfEvenAfterARestart(String expression) {
    put("slow", expression, "greedy");
    cluster.runBeats(4);
    assertThat(states("slow")).containsOnly(SLOW);
    assertThat(states("bystander")).containsOnly(BOUNDED);

    cluster.restartCoordinators();
    cluster.runBeats(6);
    assertThat(states("slow")).containsOnly(SLOW);
    assertThat(states("bystander")).containsOnly(BOUNDED);
    assertThat(cluster.submit(new Command.DeleteQuery("slow")).problem()).isEmpty();
  }

  @Test
  void manyQueriesUnderTheLimitGetOnlyTheirTokensShare() {
    List<String> ids = IntStream.range(10, 50).mapToObj(n -> "q" + n).toList();
    ids.forEach(id -> put(id, COSTLY, "greedy"));
    put("ordinary", "sum(m)", "greedy");
    put("modest", COSTLY, "another");
    cluster.runBeats(5);

    List<String> served = ids.stream().filter(id -> !states(id).contains(SLOW)).toList();
    assertThat(served).hasSizeBetween(3, 20).isEqualTo(ids.subList(0, served.size()));
    String next = ids.get(served.size());
    assertThat(states(next)).containsOnly(SLOW);
    assertThat(List.of(ids.get(0), "ordinary", "modest", "bystander"))
        .allSatisfy(id -> assertThat(states(id)).containsOnly(BOUNDED));

    served.forEach(id -> cluster.submit(new Command.DeleteQuery(id)));
    cluster.runBeats(4);
    assertThat(states(next)).containsOnly(BOUNDED);
  }

  @Test
  void aSuspendedQueryResumesByItselfOnceItHasLessToDo() {
    put("slow", nest(LONG_KEYS, "abs(@)", 90), "greedy");
    cluster.runBeats(4);
    assertThat(states("slow")).containsOnly(SLOW);

    setKeys(2);
    cluster.runBeats(36);
    assertThat(states("slow")).containsOnly(BOUNDED);
  }

  @Test
  void termsThatDifferOnlyInTheirSelectorsEachPayForTheirKeys() {
    setKeys(500);
    List<String> terms =
        IntStream.range(0, 16).mapToObj("max(sum by (k) (m{site!='%d'}))"::formatted).toList();
    put("slow", String.join(" + ", terms) + " within 1% every 200ms", "greedy");
    cluster.runBeats(4);

    assertThat(states("slow")).containsOnly(SLOW);
    assertThat(states("bystander")).containsOnly(BOUNDED);
  }

  @Test
  void aTokensFiringGroupsAreLimitedThoughEachAlertIsCheap() {
    setKeys(500);
    List<String> ids = IntStream.range(100, 170).mapToObj(n -> "q" + n).toList();
    Query alert = Query.parse(BY_KEY + " > 0");
    ids.forEach(id -> cluster.submit(new Command.PutQuery(id, alert, "greedy")));
    cluster.submit(new Command.PutQuery("modest", alert, "another"));
    cluster.runBeats(5);

    assertThat(states("q169")).containsOnly(SLOW);
    assertThat(List.of("q100", "q150", "modest", "bystander"))
        .allSatisfy(id -> assertThat(states(id)).containsOnly(BOUNDED));
  }

  /**
   * The work is told by the garbage that it makes, which does not depend on the machine's speed.
   */
  @Test
  void recordingManyGroupsThatFireAtOnceDoesNotTakeAllTheCoordinatorsTime() {
    setKeys(500);
    Query alert = Query.parse(BY_KEY + " > 0");
    List<String> ids = IntStream.range(100, 150).mapToObj(n -> "q" + n).toList();
    ids.forEach(id -> cluster.submit(new Command.PutQuery(id, alert, "team")));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long atFirst = threads.getCurrentThreadAllocatedBytes();
    cluster.runBeats(4);
    long afterOnset = threads.getCurrentThreadAllocatedBytes();
    cluster.runBeats(4);
    long whileFiring = threads.getCurrentThreadAllocatedBytes() - afterOnset;

    assertThat(afterOnset - atFirst).isLessThan(6 * whileFiring);
    assertThat(ids).allSatisfy(id -> assertThat(states(id)).containsOnly(BOUNDED));
  }

  @Test
  void aServersKeysCostNoQueryThatDoesNotSelectIt() {
    setKeys(500);
    cluster.setPage(
        "b", IntStream.range(0, 500).mapToObj(n -> new Page.Line("n", "k", "b-" + n, 1)).toList());
    cluster.enrol("b", Map.of("site", "y"));
    Query ofA = Query.parse("sum by (k) (m{site='x'}) > 0");
    IntStream.range(100, 170)
        .forEach(n -> cluster.submit(new Command.PutQuery("q" + n, ofA, "team")));
    cluster.submit(
        new Command.PutQuery("ofB", Query.parse("sum by (k) (n{site='y'}) > 0"), "team"));
    cluster.runBeats(5);

    assertThat(states("ofB")).containsOnly(BOUNDED);
  }

  @Test
  @ExpectedToFail("Bug 521: queries with over an equal part of their token's time can lose it")
  void aServersKeysCostNoQueryOfOthersThatTakeMostOfTheShare() {
    setKeys(1);
    cluster.setPage(
        "b", IntStream.range(0, 500).mapToObj(n -> new Page.Line("n", "k", "b-" + n, 1)).toList());
    cluster.enrol("b", Map.of("site", "y"));
    Query ofA = Query.parse("sum by (k) (m{site='x'}) > 0");
    Query ofB = Query.parse("sum by (k) (n{site='y'}) > 0");
    IntStream.range(100, 190)
        .forEach(n -> cluster.submit(new Command.PutQuery("q" + n, n < 140 ? ofA : ofB, "team")));
    cluster.runBeats(5);
    assumeThat(states("q189")).containsOnly(BOUNDED);

    setKeys(500);
    cluster.runBeats(5);

    assertThat(states("q189")).containsOnly(BOUNDED);
  }

  @Test
  void aServersKeysCostNoModestQueryThatDoesNotSelectIt() {
    setKeys(1);
    cluster.setPage(
        "b", IntStream.range(0, 150).mapToObj(n -> new Page.Line("n", "k", "b-" + n, 1)).toList());
    cluster.enrol("b", Map.of("site", "y"));
    Query ofA = Query.parse("sum by (k) (m{site='x'}) > 0");
    IntStream.range(100, 170)
        .forEach(n -> cluster.submit(new Command.PutQuery("q" + n, ofA, "team")));
    cluster.runBeats(1);
    put("ofB", "max(sum by (k) (n{site='y'}))", "team");
    cluster.runBeats(4);

    setKeys(500);

    for (int beat = 0; beat < 6; beat++) {
      cluster.runBeats(1);
      assertThat(states("ofB")).containsOnly(BOUNDED);
    }
    assertThat(states("q169")).containsOnly(SLOW);
  }

  private void setKeys(int keys) {
    cluster.setPage(
        "a",
        IntStream.range(0, keys).mapToObj(n -> new Page.Line("m", "k", "key-" + n, 1)).toList());
  }

  private void put(String id, String expression, String owner) {
    Query query =
        Query.parse(expression.contains("within") ? expression : expression + " within 1%");
    assertThat(cluster.submit(new Command.PutQuery(id, query, owner)).problem()).isEmpty();
  }

  /** At each coordinator, the reason or else the status. */
  private List<String> states(String id) {
    return cluster.latestAnswers(id).stream().map(SlowQueriesTest::stateOf).toList();
  }

  private static String stateOf(Answer answer) {
    return Objects.toString(answer.reason(), answer.status().name());
  }

  private static String replace(String operand, String target, String replacement, String pattern) {
    return "label_replace(%s, '%s', '%s', 'k', '%s')"
        .formatted(operand, target, replacement, pattern);
  }

  private static String nest(String core, String wrapper, int depth) {
    return depth == 0 ? core : nest(wrapper.replace("@", core), wrapper, depth - 1);
  }
}
