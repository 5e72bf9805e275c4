package io.leeway.agent.series;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.LabelJoin;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Matching.Cardinality;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.ExpressionReading;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the series of which one condition held when the sender of one of its parts fell silent.
 * An input forgets such series, which is no evidence that their trouble has ended. Each stays in
 * doubt until it is heard again or a newer series or process may have taken its place, and for a
 * day at most.
 */
final class SilentFaults {
  private static final long LONGEST_DOUBT_US = 86_400_000_000L;
  private static final long NEVER = Long.MIN_VALUE;
  private static final int MAX_NOTICES = 64;

  /**
   * When an input forgot series of the part's metrics, and whether no result has shown that yet.
   */
  private record Notice(long atUs, boolean isNews) {}

  private static final class Fault {
    /** Its labels in the condition's result, which may have been rewritten since the test. */
    final Labels result;

    final long listedAtUs;
    final long beganAtUs;
    long doubtedUntilUs = NEVER;

    /** The jobs of the senders with which it may have gone, and which have no successor yet. */
    Set<String> vacancies = Set.of();

    /** Whether it may have gone with a series that no live sender leaves silent. */
    boolean mayHaveLostSender;

    /** The series that last showed a share to have events. It saves a search for one. */
    @Nullable Labels feeder;

    Fault(Labels result, long listedAtUs, long beganAtUs) {
      this.result = result;
      this.listedAtUs = listedAtUs;
      this.beganAtUs = beganAtUs;
    }

    /** Returns whether any of these series of the operands may go into the fault's own. */
    boolean mayBeFedBy(Set<Labels> operands, Labels own, Predicate<String> mayDiffer) {
      if (!operands.contains(feeder)) {
        feeder =
            operands.stream().filter(it -> own.agreeWith(it, mayDiffer)).findAny().orElse(null);
      }
      return feeder != null;
    }
  }

  private final TestedPart tests;

  /** The metrics for want of whose events the condition may hold. */
  private final List<String> wanted;

  /** Whether the tested part divides by series alone. */
  private final boolean isShare;

  /** The labels in which a result of the tested part may differ from a series that goes into it. */
  private final Predicate<String> mayDifferFromOperands;

  private final List<String> metrics;
  private final Map<Labels, Fault> faults = new LinkedHashMap<>(0);

  private final Arrivals tested = new Arrivals();

  /** Whether the tested part has a test inside it, which hides the series that are healthy. */
  private final boolean hidesSeries;

  /** Those of each of its selectors, if it does. */
  private final List<Arrivals> selected = new ArrayList<>(0);

  private final Map<Departure, Notice> notices = new LinkedHashMap<>(0);

  /** The silence after which series were last forgotten. */
  private long silenceUs;

  SilentFaults(TestedPart tests) {
    this.tests = tests;
    ServerExpression part = tests.expression();
    metrics = part.metrics();
    hidesSeries =
        part.parts().stream()
            .anyMatch(it -> it instanceof Binary guard && TestedPart.isATest(guard.operator()));
    boolean mayHoldWhileIdle = tests.admitsLowValues() && !hidesSeries;
    isShare = part.parts().stream().anyMatch(SilentFaults::dividesBySeriesAlone);
    mayDifferFromOperands = label -> part.parts().stream().anyMatch(it -> mayChange(it, label));
    if (!mayHoldWhileIdle) {
      wanted = List.of();
    } else if (isShare && part.parts().stream().anyMatch(SilentFaults::hasOffset)) {
      // A series is forgotten before an offset shows it idle, which would raise 1 - bad / all.
      wanted = metricsNotSubtracted(part).toList();
    } else {
      wanted = metrics;
    }
  }

  void onForgotten(Set<String> forgotten, Departure departure, long afterUs, long nowUs) {
    if ((departure.mayBeIdle() ? wanted : metrics).stream().anyMatch(forgotten::contains)) {
      silenceUs = afterUs;
      notices.remove(departure);
      notices.put(departure, new Notice(nowUs, true));
      notices.keySet().removeIf(oldest -> notices.size() > MAX_NOTICES);
    }
  }

  /** A new process of a job ends doubts, once it has had time to show that their faults go on. */
  void onSenderStarted(String job, long reachUs, long nowUs) {
    notices.keySet().removeIf(departure -> departure.job().equals(job));
    for (Fault fault : faults.values()) {
      if (fault.vacancies.contains(job)) {
        fault.vacancies = fault.vacancies.stream().filter(it -> !it.equals(job)).collect(toSet());
        if (fault.vacancies.isEmpty()) {
          fault.doubtedUntilUs = Math.min(fault.doubtedUntilUs, nowUs + reachUs + silenceUs);
        }
      }
    }
  }

  /**
   * Takes the condition's node, whose value is known, and returns the series in doubt. Another side
   * of an {@code or} may hold of some.
   */
  List<Labels> take(Node top, long reachUs, long nowUs) {
    Node subject = tests.place().under(top);
    tested.note(subject, nowUs);
    long selectedAtUs = hidesSeries ? latestSelectedUs(subject, nowUs) : NEVER;
    // A forgotten series leaves a window only later.
    notices.values().removeIf(it -> !it.isNews() && it.atUs() <= nowUs - 2 * reachUs);
    notices.replaceAll((departure, notice) -> new Notice(notice.atUs(), false));
    Node verdict = tests.verdict().under(top);
    Set<Labels> holding = presentIn(verdict);
    if (holding.size() > ExpressionReading.MAX_KEYS) {
      return List.of();
    } else if (!holding.isEmpty()) {
      tests.branches().forEach(branch -> holding.removeIf(branch.feedsUnder(top).negate()));
    }
    if (holding.equals(faults.keySet())) {
      faults.values().forEach(fault -> fault.doubtedUntilUs = NEVER);
      return List.of();
    }
    Map<Labels, Long> heard = new HashMap<>();
    for (int i : subject.values.presentIndexes()) {
      heard.merge(tests.place().keyOf(subject.series[i]), tested.atUs(i), Math::max);
    }
    Set<Labels> listed = verdict == top ? holding : presentIn(top);
    Labels[] results = tests.resultsUnder(top).series;
    for (int i : verdict.values.presentIndexes()) {
      Labels series = verdict.series[i];
      Long sinceUs = heard.get(tests.place().keyOf(series));
      if (sinceUs != null && holding.contains(series) && listed.contains(results[i])) {
        faults.computeIfAbsent(series, first -> new Fault(results[i], sinceUs, nowUs));
      }
    }
    faults
        .keySet()
        .removeIf(it -> !holding.contains(it) && heard.containsKey(tests.place().keyOf(it)));
    // A left side that has gone too is judged as a part of its own.
    tests.partners().forEach(left -> faults.keySet().removeIf(left.feedsUnder(top).negate()));
    long newestUs = heard.values().stream().reduce(NEVER, Math::max);
    boolean mayBeLost = notices.keySet().stream().anyMatch(departure -> !departure.mayBeIdle());
    faults.forEach(
        (series, fault) -> {
          // A successor may start first, and cause the fault by taking the work away.
          long earliestUs = fault.beganAtUs - reachUs - silenceUs;
          fault.mayHaveLostSender =
              mayBeLost || (fault.mayHaveLostSender && fault.doubtedUntilUs != NEVER);
          if (holding.contains(series)
              || newestUs > Math.max(fault.listedAtUs, earliestUs)
              || selectedAtUs > fault.beganAtUs) {
            fault.doubtedUntilUs = NEVER;
          } else if (fault.doubtedUntilUs == NEVER) {
            fault.vacancies = jobsWithoutASuccessorSince(earliestUs);
            fault.doubtedUntilUs = fault.vacancies.isEmpty() ? NEVER : nowUs + LONGEST_DOUBT_US;
          }
        });
    faults
        .entrySet()
        .removeIf(it -> !holding.contains(it.getKey()) && it.getValue().doubtedUntilUs < nowUs);
    if (isShare && faults.size() > holding.size()) {
      endIdleShares(subject, holding);
    }
    // A report must keep its room for the series that are heard.
    faults
        .keySet()
        .removeIf(it -> faults.size() > ExpressionReading.MAX_KEYS && !holding.contains(it));
    return faults.entrySet().stream()
        .filter(it -> !holding.contains(it.getKey()))
        .map(it -> it.getValue().result)
        .toList();
  }

  /** A successor may have none of the tested series, as when a release has mended the errors. */
  private Set<String> jobsWithoutASuccessorSince(long earliestUs) {
    return notices.keySet().stream()
        .filter(departure -> departure.successorAtUs() <= earliestUs)
        .map(Departure::job)
        .collect(toSet());
  }

  /** A share is NaN once all of its series are idle, but it may be low while only some are. */
  private void endIdleShares(Node share, Set<Labels> holding) {
    Set<Labels> operands = presentInOrBelow(share).collect(toCollection(HashSet::new));
    faults
        .entrySet()
        .removeIf(
            it ->
                !holding.contains(it.getKey())
                    && !it.getValue().mayHaveLostSender
                    && !it.getValue().mayBeFedBy(operands, it.getKey(), mayDifferFromOperands));
  }

  /** Returns when the newest series arrived that a selector of the tested part still has. */
  private long latestSelectedUs(Node subject, long nowUs) {
    List<Node> selectors = selectorsOf(subject).toList();
    long latestUs = NEVER;
    for (int i = 0; i < selectors.size(); i++) {
      if (i == selected.size()) {
        selected.add(new Arrivals());
      }
      selected.get(i).note(selectors.get(i), nowUs);
      latestUs = Math.max(latestUs, selected.get(i).latestUs(selectors.get(i), nowUs));
    }
    return latestUs;
  }

  private static Stream<Node> selectorsOf(Node node) {
    return node instanceof SelectorNode
        ? Stream.of(node)
        : node.operands().stream().flatMap(SilentFaults::selectorsOf);
  }

  private static boolean dividesBySeriesAlone(ServerExpression part) {
    return part instanceof Binary quotient
        && quotient.operator() == Operator.DIVIDE
        && quotient.right().parts().stream().noneMatch(ServerExpression::isScalar);
  }

  /** A rewrite of one side's series does not count, since its result lasts as long as they do. */
  private static boolean mayChange(ServerExpression part, String label) {
    if (part instanceof Binary pair) {
      return pair.matching().cardinality() != Cardinality.ONE_TO_ONE
          && !pair.matching().on().keeps(label);
    }
    boolean rewrites =
        (part instanceof LabelReplace replace && replace.target().equals(label))
            || (part instanceof LabelJoin join && join.target().equals(label));
    return rewrites && part.parts().stream().anyMatch(Binary.class::isInstance);
  }

  private static boolean hasOffset(ServerExpression part) {
    return part instanceof SeriesSelector selector && !selector.offset().isZero();
  }

  private static Stream<String> metricsNotSubtracted(ServerExpression part) {
    if (part instanceof Binary difference && difference.operator() == Operator.SUBTRACT) {
      return metricsNotSubtracted(difference.left());
    }
    return part instanceof SeriesSelector selector
        ? Stream.of(selector.metric())
        : part.operands().stream().flatMap(SilentFaults::metricsNotSubtracted);
  }

  private static Stream<Labels> presentInOrBelow(Node node) {
    return node instanceof NumberNode
        ? Stream.empty()
        : Stream.concat(
            presentIn(node).stream(),
            node.operands().stream().flatMap(SilentFaults::presentInOrBelow));
  }

  static Set<Labels> presentIn(Node node) {
    return Arrays.stream(node.values.presentIndexes())
        .mapToObj(i -> node.series[i])
        .collect(toCollection(HashSet::new));
  }
}
