package io.leeway.coordinator.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Variant;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.datagram.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whether a server is a member of a query, and what it evaluates, depend on no other server. */
class OwnRecordTest {
  private static final List<String> QUERIES =
      List.of(
          "sum(load) within 1",
          "avg(load{env='x'}) within 1",
          "count(load{env!='x', site=~'a|b'} > 5) within 0",
          "topk(3, gpu{code='x'}) within 1",
          "sum by (env) (load) / sum by (env) (gpu{code!='y'}) within 1",
          "quantile by (site, env) (0.5, gpu) within 1",
          "max by (instance) (requests{env='x'}) > 5",
          "sum(rate(requests{site='a', code=~'x|y'}[10s])) within 1",
          "avg by (env, code) (requests{site!='b'}) within 1",
          "histogram_quantile(0.9, sum by (le, env) (rate(took_bucket[10s]))) within 1",
          "sum(requests{env='x'} or load{env='y'}) within 1");

  private static final List<String> OTHERS = List.of("s1", "s2", "s3", "s4", "s5");

  private final RosterScanner scanner = new RosterScanner(Progress.IGNORED);
  private final Random random = new Random();

  /** Each term follows the roster through all its changes, as a coordinator's does. */
  private final Map<Term, ResolvedTerm> resolved = new HashMap<>();

  /** By its term, its members' positions and their records. */
  private final Map<List<Object>, Subject> subjects = new HashMap<>();

  /** What one term asks of a member. */
  private record Part(Term term, Variant.Asked asked) {}

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void otherServersComeChangeAndGoWithoutChangingEither(long seed) {
    random.setSeed(seed * 7_919);
    List<Expression> queries = QUERIES.stream().map(OwnRecordTest::compile).toList();
    Member own = randomMember("own");
    List<Map<String, Member>> zones = List.of(new TreeMap<>(Map.of("own", own)), new TreeMap<>());
    Roster roster = Roster.EMPTY.withZone(1, 0, "z0", List.of(own));
    List<Part> alone = partsOf(own, queries, roster);

    for (int version = 2; version < 30; version++) {
      int index = random.nextInt(OTHERS.size());
      String id = OTHERS.get(index);
      Map<String, Member> zone = zones.get(index % 2);
      if (random.nextInt(3) == 0) {
        zone.remove(id);
      } else {
        zone.put(id, randomMember(id));
      }
      roster = roster.withZone(version, index % 2, "z" + index % 2, zone.values());

      assertThat(partsOf(own, queries, roster)).as("beside %s", zones).isEqualTo(alone);
    }
  }

  private static Expression compile(String text) {
    Query query = Query.parse(text);
    return query
        .withDeclared(List.of("load", "gpu").containsAll(query.expression().metrics()))
        .expression();
  }

  /** Looks for the server in every term of every group, and returns what its relay is told. */
  private List<Part> partsOf(Member own, List<Expression> queries, Roster roster) {
    List<Part> parts = new ArrayList<>();
    for (Expression query : queries) {
      for (Map<String, String> group :
          new Grouping(query, scanner).findGroups(roster).orElseThrow()) {
        for (Term term : query.ofGroup(group).terms()) {
          Variant.Asked asked = askedOf(own, term, roster);
          assertThat(asked != null).as("%s in %s", own, term).isEqualTo(own.isMemberOf(term));
          if (asked != null) {
            parts.add(new Part(term, asked));
          }
        }
      }
    }
    return parts;
  }

  private Variant.@Nullable Asked askedOf(Member own, Term term, Roster roster) {
    ResolvedTerm live =
        resolved.computeIfAbsent(
            term, first -> new ResolvedTerm(term, new MemberSetCache(term.selector(), scanner)));
    MemberSet.Slice slice = live.resolveMembers(roster).slice(0);
    int position = roster.zones().get(0).positionOf(own.id());
    if (slice == null || !slice.positions().contains(position)) {
      return null;
    }
    Subject subject = live.subjectOf(slice.zone(), slice.positions());
    assertThat(
            subjects.computeIfAbsent(
                List.of(
                    term,
                    slice.positions(),
                    slice.positions().stream().mapToObj(slice.zone()::member).toList()),
                first -> subject))
        .as("the subject of the same members, beside other servers")
        .isEqualTo(subject);
    return subject.variants().stream()
        .filter(variant -> variant.sources().contains(position))
        .map(Variant::asked)
        .findAny()
        .orElse(new Variant.Asked(subject.question().expression(), false, null));
  }

  private Member randomMember(String id) {
    SortedMap<String, String> labels = new TreeMap<>();
    for (String name : List.of("site", "env", "code")) {
      List<String> values = name.equals("site") ? List.of("a", "b", "c") : List.of("x", "y", "");
      if (random.nextInt(3) > 0) {
        labels.put(name, values.get(random.nextInt(values.size())));
      }
    }
    List<String> gauges = Stream.of("load", "gpu").filter(gauge -> random.nextBoolean()).toList();
    return new Member(
        id, labels, Limits.NONE, MemberMetrics.of(gauges).withInputs(random.nextBoolean()));
  }
}
