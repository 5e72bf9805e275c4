package io.leeway.agent.series;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.ExpressionReading;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the series of which one condition held when their sender fell silent. An input forgets
 * such series, which is no evidence that their trouble has ended. Each stays in doubt until it is
 * heard again or a newer series may have taken its place, and for a day at most.
 */
final class SilentFaults {
  private static final long LONGEST_DOUBT_US = 86_400_000_000L;
  private static final long NEVER = Long.MIN_VALUE;
  private static final Set<Operator> CEILINGS =
      Set.of(Operator.LESS, Operator.LESS_OR_EQUAL, Operator.EQUAL);

  private static final class Fault {
    final long listedAtUs;
    final long beganAtUs;
    long doubtedUntilUs = NEVER;

    /** Whether it may have gone with a series that no live sender leaves silent. */
    boolean mayHaveLostSender;

    /** The series that last showed a share to have events. It saves a search for one. */
    @Nullable Labels feeder;

    Fault(long listedAtUs, long beganAtUs) {
      this.listedAtUs = listedAtUs;
      this.beganAtUs = beganAtUs;
    }

    /** Returns whether any of these series of the operands may go into the fault's own. */
    boolean mayBeFedBy(Set<Labels> operands, Labels own) {
      if (!operands.contains(feeder)) {
        feeder = operands.stream().filter(own::agreeWith).findAny().orElse(null);
      }
      return feeder != null;
    }
  }

  /** The positions of the operands that lead from the condition to the part that it tests. */
  private final List<Integer> path = new ArrayList<>();

  /** The metrics for want of whose events the condition may hold. */
  private final List<String> wanted;

  /** Whether the tested part divides by series alone. */
  private final boolean isShare;

  private final List<String> metrics;
  private final Map<Labels, Fault> faults = new LinkedHashMap<>(0);

  /** The series that the condition tests, and when each was first among them. */
  private Labels[] tested = Node.NO_SERIES;

  private long[] listedAtUs = {};

  // An input last forgot series of the condition's metrics at this time, after so long a silence.
  private long forgottenAtUs = NEVER;
  private long silenceUs;
  private boolean isForgettingNews;

  // These say the same of the series that cannot have been idle.
  private long lostAtUs = NEVER;
  private boolean isLossNews;

  /** The condition is an expression that lists each series of which it holds. */
  SilentFaults(ServerExpression condition) {
    ServerExpression part = condition;
    boolean isOfEachSeries = false;
    while (!isOfEachSeries && part instanceof Aggregation listing) {
      isOfEachSeries = listing.by().equals(LabelChoice.ALL);
      part = listing.operand();
      path.add(0);
    }
    boolean admitsLowValues = false;
    while (part instanceof Binary test && isATest(test.operator())) {
      int side = test.left().isScalar() ? 1 : 0;
      admitsLowValues = CEILINGS.contains(side == 0 ? test.operator() : test.operator().mirrored());
      part = test.operands().get(side);
      path.add(side);
    }
    metrics = part.metrics();
    boolean mayHoldWhileIdle =
        admitsLowValues
            && part.parts().stream()
                .noneMatch(it -> it instanceof Binary guard && isATest(guard.operator()));
    isShare = part.parts().stream().anyMatch(SilentFaults::dividesBySeriesAlone);
    if (!mayHoldWhileIdle) {
      wanted = List.of();
    } else if (isShare && part.parts().stream().anyMatch(SilentFaults::hasOffset)) {
      // A series is forgotten before an offset shows it idle, which would raise 1 - bad / all.
      wanted = metricsNotSubtracted(part).toList();
    } else {
      wanted = metrics;
    }
  }

  void onForgotten(Set<String> forgotten, boolean mayBeIdle, long afterUs, long nowUs) {
    if ((mayBeIdle ? wanted : metrics).stream().anyMatch(forgotten::contains)) {
      forgottenAtUs = nowUs;
      silenceUs = afterUs;
      isForgettingNews = true;
      if (!mayBeIdle) {
        lostAtUs = nowUs;
        isLossNews = true;
      }
    }
  }

  /** Takes the condition's node, whose value is known, and returns the series in doubt. */
  List<Labels> take(Node top, long reachUs, long nowUs) {
    Node subject = top;
    for (int position : path) {
      subject = subject.operand(position);
    }
    noteSeriesOf(subject, nowUs);
    // A forgotten series leaves a window only later.
    boolean mayBeForgotten = isForgettingNews || forgottenAtUs > nowUs - 2 * reachUs;
    boolean mayBeLost = isLossNews || lostAtUs > nowUs - 2 * reachUs;
    isForgettingNews = false;
    isLossNews = false;
    Set<Labels> holding = presentIn(top);
    if (holding.size() > ExpressionReading.MAX_KEYS) {
      return List.of();
    } else if (holding.equals(faults.keySet())) {
      faults.values().forEach(fault -> fault.doubtedUntilUs = NEVER);
      return List.of();
    }
    int[] heard = subject.values.presentIndexes();
    for (int i : heard) {
      if (holding.contains(tested[i])) {
        faults.computeIfAbsent(tested[i], first -> new Fault(listedAtUs[i], nowUs));
      } else {
        faults.remove(tested[i]);
      }
    }
    long newestUs = Arrays.stream(heard).mapToLong(i -> listedAtUs[i]).max().orElse(NEVER);
    faults.forEach(
        (series, fault) -> {
          // A successor may start first, and cause the fault by taking the work away.
          boolean mayBeReplaced =
              newestUs > Math.max(fault.listedAtUs, fault.beganAtUs - reachUs - silenceUs);
          fault.mayHaveLostSender =
              mayBeLost || (fault.mayHaveLostSender && fault.doubtedUntilUs != NEVER);
          if (holding.contains(series) || mayBeReplaced) {
            fault.doubtedUntilUs = NEVER;
          } else if (fault.doubtedUntilUs == NEVER && mayBeForgotten) {
            fault.doubtedUntilUs = nowUs + LONGEST_DOUBT_US;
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
    return faults.keySet().stream().filter(series -> !holding.contains(series)).toList();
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
                    && !it.getValue().mayBeFedBy(operands, it.getKey()));
  }

  private void noteSeriesOf(Node subject, long nowUs) {
    if (subject.series != tested) {
      long[] before = listedAtUs;
      listedAtUs =
          Arrays.stream(Origins.of(subject.series, tested))
              .mapToLong(origin -> origin < 0 ? nowUs : before[origin])
              .toArray();
      tested = subject.series;
    }
  }

  private static boolean dividesBySeriesAlone(ServerExpression part) {
    return part instanceof Binary quotient
        && quotient.operator() == Operator.DIVIDE
        && quotient.right().parts().stream().noneMatch(ServerExpression::isScalar);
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

  private static boolean isATest(Operator operator) {
    return operator.kind() == Operator.Kind.FILTER || operator.kind() == Operator.Kind.SET;
  }

  private static Set<Labels> presentIn(Node node) {
    return Arrays.stream(node.values.presentIndexes())
        .mapToObj(i -> node.series[i])
        .collect(toSet());
  }
}
