package io.leeway.agent.series.graph;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Origins;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.datagram.ForgottenValues;
import io.leeway.protocol.datagram.SenderCensus;
import io.leeway.protocol.datagram.Streak;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelJoin;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Readings;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The top of one expression, which gives each series its key and logs the result. The key of an
 * aggregation with {@code by} is the values of those labels. That of anything else is its labels'
 * names and values in turn, less those of the server's own labels that every series keeps, which
 * the coordinators know.
 */
final class Root {
  private static final long REVIEW_US = 5_000_000;
  private static final Key[] NO_KEYS = {};
  private static final double[] NO_ENDS = {};
  private static final List<Plan.Strand> OF_NO_LEAF = List.of(new Plan.Strand("", 0));
  private static final int[] NO_INDEXES = {};
  private static final long[] NO_TIMES = {};

  private final Demand demand;
  private final ServerExpression expression;
  private final Labels server;
  private final ResultLog log;

  /**
   * The expression's nodes, with its own last. There are none while it is suspended, or in the
   * {@link Backlog}.
   */
  private Node[] nodes;

  private long suspendedUntilUs;

  /** Whether an evaluation that no report waits for may resume it before then. */
  private boolean awaitsInput;

  /** The series of the last result, the indexes of those that were present, and their keys. */
  private Labels[] series = Node.NO_SERIES;

  private int[] present = NO_INDEXES;
  private Key[] keys = NO_KEYS;

  /** Why those keys cannot be reported, if they cannot. */
  private @Nullable Unknown problemWithKeys;

  /** The ends of the last result's values, and whether that result is known and fits a tape. */
  private double[] ends = NO_ENDS;

  private boolean hasPlainValues;

  /** Whether the last result was of windows that have limits on only one side. */
  private boolean isOneSided;

  private final boolean isCondition;

  /** The series of which a condition held, and would still if no sender had been forgotten. */
  private List<Labels> doubted = List.of();

  /** For a condition, since when each series of the last result has been in it. */
  private long[] listedAtUs = NO_TIMES;

  /** When doubts are next reviewed if no series changes. A review goes through every series. */
  private long reviewAtUs;

  /** Older expressions have lower ranks. */
  private final long rank;

  /** This is the wasted work by which its turn in the present evaluation is put off. */
  private long delay;

  private boolean isQuestion;
  private boolean logged;
  private boolean hasHadAValue;

  Root(Demand demand, List<Node> nodes, Labels server, long rank) {
    this.demand = demand;
    this.expression = demand.expression();
    this.nodes = nodes.toArray(Node.NONE);
    this.server = server;
    this.log = demand.log();
    this.rank = rank;
    this.isCondition = Streak.isKeptOf(expression);
  }

  Demand demand() {
    return demand;
  }

  long rank() {
    return rank;
  }

  void setDelay(long steps) {
    delay = steps;
  }

  /** Standing expressions go first, then those of the tokens that wasted least, then the oldest. */
  static int compareTurns(Root one, Root other) {
    int order = Boolean.compare(one.isQuestion, other.isQuestion);
    order = order == 0 ? Long.compare(one.delay, other.delay) : order;
    return order == 0 ? Long.compare(one.rank, other.rank) : order;
  }

  /** Returns whether only one-off questions need it, so that it yields to all others. */
  boolean isQuestion() {
    return isQuestion;
  }

  void setQuestion(boolean isOnlyAsked) {
    isQuestion = isOnlyAsked;
  }

  Node[] nodes() {
    return nodes;
  }

  ResultLog log() {
    return log;
  }

  long prefetch() {
    return log.prefetch() + nodes.length + present.length + demand.metrics().size();
  }

  Node top() {
    return nodes[nodes.length - 1];
  }

  /** Returns its metrics, or the empty name if it has none. */
  List<String> metrics() {
    return demand.metrics().isEmpty() ? List.of("") : demand.metrics();
  }

  /** Returns those of its leaves, or one of the empty name if it has none. */
  List<Plan.Strand> strands() {
    return demand.metrics().isEmpty() ? OF_NO_LEAF : demand.plan().strands();
  }

  /** Returns whether it has some leaves, and they all pass a test. */
  boolean readsOnly(Predicate<LeafPlan> test) {
    return !demand.metrics().isEmpty() && demand.plan().hasOnly(test);
  }

  /** Counts the values of its last result. */
  int size() {
    return ends.length / 2;
  }

  double[] ends() {
    return ends;
  }

  /** Whether its last result can be repeated by a program. */
  boolean isPlain() {
    return !isOneSided && (hasPlainValues || isFilling());
  }

  boolean isFilling() {
    return !isSuspended() && top().problem == Unknown.WINDOW_FILLING;
  }

  boolean hasSeries() {
    return Arrays.stream(nodes)
        .anyMatch(
            node -> node.series.length > 1 || (node instanceof SelectorNode && node.cells() > 0));
  }

  /** Whether some feed has a bearing on its last result. */
  boolean readsAFeed() {
    return top().freshUntilUs != Long.MAX_VALUE || isFilling();
  }

  boolean isSuspended() {
    return nodes.length == 0;
  }

  /** Whether it has had a value since it was made or last suspended. */
  boolean hasHadAValue() {
    return hasHadAValue;
  }

  void suspend(Unknown reason, long untilUs, boolean orUntilInput) {
    nodes = Node.NONE;
    series = Node.NO_SERIES;
    present = NO_INDEXES;
    keys = NO_KEYS;
    problemWithKeys = null;
    logged = false;
    ends = NO_ENDS;
    hasPlainValues = false;
    hasHadAValue = false;
    suspendedUntilUs = untilUs;
    awaitsInput = orUntilInput;
    demand.isSuspended = true;
    log.addUnknown(reason);
  }

  void resumeIfDue(Graph graph, long nowUs, boolean isOfGauges) {
    if (isSuspended() && (nowUs >= suspendedUntilUs || (awaitsInput && !isOfGauges))) {
      setUp(graph);
      demand.isSuspended = false;
    }
  }

  /** Logs that it is in the {@link Backlog}, unless it has. */
  void logWaiting() {
    if (!logged) {
      log.addUnknown(Unknown.WINDOW_FILLING);
      logged = true;
    }
  }

  void setUp(Graph graph) {
    logged = false;
    nodes = graph.nodesOf(demand.plan()).toArray(Node.NONE);
  }

  /** Returns what senders that were forgotten since a time would add, or null if it is unknown. */
  @Nullable ForgottenValues readForgotten(Graph graph, long sinceUs) {
    WithForgotten supposed =
        new WithForgotten(graph, sinceUs, label -> alwaysKeeps(expression, label));
    if (isSuspended() || top().problem != null) {
      return isOneSided ? ForgottenValues.NONE : null;
    } else if (Arrays.stream(nodes)
        .anyMatch(node -> node instanceof SelectorNode leaf && leaf.spansALoss())) {
      // A mean that lacks the samples of a restart may end no page.
      return ForgottenValues.UNKNOWN;
    }
    Node added =
        !isCondition && expression instanceof Aggregation top && supposed.affectsAnyOf(nodes)
            ? supposed.addedTo(top, top())
            : null;
    List<KeyedValue> values = new ArrayList<>();
    for (int i = 0; added != null && i < added.series.length; i++) {
      Range value = added.values.find(i);
      if (value != null && !Arithmetic.isNaN(value)) {
        int surely = Arithmetic.isUnknown(value) ? 0 : 1;
        values.add(new KeyedValue(keyOf(added.series[i]), value.lo(), value.hi(), surely, 1));
      }
    }
    return values.size() > ExpressionReading.MAX_KEYS
        ? ForgottenValues.UNKNOWN
        : new ForgottenValues(false, values);
  }

  /** Returns null while it is unknown, since a sender may be silent or about to count. */
  @Nullable SenderCensus countSenders(
      SenderCensus.Scope scope, long atUs, long nowUs, boolean ranThen) {
    if (isSuspended() || top().problem != null) {
      return null;
    }
    boolean reachesBack = ranThen;
    Map<List<String>, SenderCensus.Count> byKind = new LinkedHashMap<>();
    for (Node node : nodes) {
      if (node instanceof SelectorNode leaf && leaf.forgotten() != null) {
        reachesBack &= leaf.forgotten().reachesBackTo(atUs);
        List<SenderCensus.Count> counts = leaf.forgotten().count(scope, atUs, nowUs);
        counts.forEach(it -> byKind.merge(List.of(it.metric(), it.job()), it, Root::lesser));
      }
    }
    return new SenderCensus(List.copyOf(byKind.values()), reachesBack);
  }

  /** Two leaves of one metric may have the same senders, so their gains are not added. */
  private static SenderCensus.Count lesser(SenderCensus.Count one, SenderCensus.Count other) {
    return new SenderCensus.Count(
        one.metric(),
        one.job(),
        Math.max(one.had(), other.had()),
        Math.min(one.gain(), other.gain()),
        Math.max(one.settled(), other.settled()),
        Math.max(one.succeededWithinUs(), other.succeededWithinUs()),
        Math.max(one.overlapUs(), other.overlapUs()));
  }

  /** Logs the expression's result, if that is new. */
  void logResult(Graph graph) {
    if (isSuspended()) {
      return;
    }
    Node top = top();
    if (logged && !top.changed && (doubted.isEmpty() || graph.nowUs() < reviewAtUs)) {
      return;
    }
    reviewAtUs = graph.nowUs() + REVIEW_US;
    logged = true;
    hasPlainValues = false;
    isOneSided = false;
    if (top.problem == null) {
      logValues(top, graph);
    } else if (!logWhatSurelyHolds(top, graph)) {
      ends = NO_ENDS;
      log.addUnknown(
          top.problem == Unknown.INPUT_FAILED && lacksOnlyUnreadInputs()
              ? Unknown.INPUT_UNREAD
              : top.problem);
    }
  }

  /**
   * Logs a condition whose windows span a restart, if it holds of some series whatever was lost.
   * Otherwise the server stays missing, which a tolerance can cover and an open interval cannot.
   */
  private boolean logWhatSurelyHolds(Node top, Graph graph) {
    if (!isCondition || top.problem != Unknown.WINDOW_FILLING || top.readsGauge()) {
      return false;
    }
    List<Node> unknown =
        Arrays.stream(nodes).filter(it -> it.problem != null && it.operands().isEmpty()).toList();
    if (!unknown.stream().allMatch(it -> it instanceof SelectorNode leaf && leaf.isOneSided())) {
      return false;
    }
    Node again = GivenNode.computeAgain(expression, top, Root::withOpenEnds, graph);
    isOneSided =
        again.problem == null
            && Arrays.stream(again.values.presentIndexes())
                .anyMatch(i -> !Arithmetic.isUnknown(again.values.get(i)));
    if (isOneSided) {
      logPresent(again.series, again.values, graph);
    }
    return isOneSided;
  }

  private static Node withOpenEnds(Node leaf) {
    Node window = leaf instanceof RebootsNode && leaf.problem != null ? leaf.operand(0) : leaf;
    return window.problem == null ? window : ((SelectorNode) window).withOpenEnds();
  }

  private boolean lacksOnlyUnreadInputs() {
    return Arrays.stream(nodes)
        .noneMatch(node -> node instanceof SelectorNode leaf && leaf.hasSignOfMetric());
  }

  /** Logs the node's series and those in doubt, which may have any value or none. */
  private void logValues(Node top, Graph graph) {
    doubted = isCondition && !top.readsGauge() ? seriesInDoubt(top, graph) : List.of();
    if (doubted.isEmpty()) {
      logPresent(top.series, top.values, graph);
      return;
    }
    Labels[] all =
        Stream.concat(Arrays.stream(top.series), doubted.stream()).toArray(Labels[]::new);
    Values values = new Values(all.length);
    values.copy(0, top.values, 0, top.series.length);
    for (int i = top.series.length; i < all.length; i++) {
      values.set(i, Arithmetic.UNKNOWN);
    }
    logPresent(all, values, graph);
  }

  private List<Labels> seriesInDoubt(Node top, Graph graph) {
    if (present.length == 0 || Arrays.stream(nodes).noneMatch(WithForgotten::hasForgotten)) {
      return List.of();
    }
    Set<Labels> holding = presentIn(top);
    List<Labels> ended = new ArrayList<>();
    long sinceUs = Long.MAX_VALUE;
    for (int i = 0; i < present.length; i++) {
      if (!holding.contains(series[present[i]])) {
        ended.add(series[present[i]]);
        sinceUs = Math.min(sinceUs, listedAtUs[i]);
      }
    }
    WithForgotten supposed =
        new WithForgotten(graph, sinceUs, label -> alwaysKeeps(expression, label));
    if (ended.isEmpty() || !supposed.affectsAnyOf(nodes)) {
      return List.of();
    }
    Node again = supposed.evaluate(expression, top);
    // A report must keep its room for the series that are heard.
    return ended.stream()
        .filter((again.problem == null ? presentIn(again) : Set.copyOf(doubted))::contains)
        .limit(Math.max(0, ExpressionReading.MAX_KEYS - holding.size()))
        .toList();
  }

  private static Set<Labels> presentIn(Node node) {
    return new HashSet<>(at(node.values.presentIndexes(), node.series));
  }

  /** Logs only the series that are present, so that the log holds no more than a report can. */
  private void logPresent(Labels[] all, Values values, Graph graph) {
    Node top = top();
    int[] indexes = values.presentIndexes();
    if (all != series || !Arrays.equals(indexes, present)) {
      if (indexes.length > ExpressionReading.MAX_KEYS) {
        logOverflow(all, indexes, values);
        return;
      }
      findKeys(all, indexes, graph.nowUs());
    }
    if (problemWithKeys == Unknown.TOO_MANY_KEYS) {
      logOverflow(all, indexes, values);
    } else if (problemWithKeys != null) {
      log.addUnknown(problemWithKeys);
    } else {
      Operands operands = top.readsGauge() ? new Operands(expression, top, graph.nowUs()) : null;
      ends = new double[2 * keys.length];
      hasPlainValues = true;
      for (int i = 0; i < keys.length; i++) {
        ends[2 * i] = values.lo(present[i]);
        ends[2 * i + 1] = values.hi(present[i]);
        hasPlainValues &= Tape.canHold(ends[2 * i], ends[2 * i + 1]);
      }
      log.add(keys, ends, top.freshUntilUs, operands);
      hasHadAValue = true;
    }
  }

  /** A list that no report has room for is kept, since an alert may ask for it part by part. */
  private void logOverflow(Labels[] all, int[] indexes, Values values) {
    Node top = top();
    if (!Streak.mayBeKeptOf(expression)
        || top.readsGauge()
        || Arrays.stream(indexes).allMatch(i -> Arithmetic.isUnknown(values.get(i)))) {
      log.addUnknown(Unknown.TOO_MANY_KEYS);
      return;
    }
    double[] allEnds = new double[2 * indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      allEnds[2 * i] = values.lo(indexes[i]);
      allEnds[2 * i + 1] = values.hi(indexes[i]);
    }
    Supplier<Key[]> allKeys = () -> at(indexes, all).stream().map(this::keyOf).toArray(Key[]::new);
    log.addOverflow(new ResultLog.Overflow(indexes.length, allKeys), allEnds, top.freshUntilUs);
  }

  /** A series that stays keeps its key, which the log and the reports' dictionary also hold. */
  private void findKeys(Labels[] next, int[] indexes, long nowUs) {
    List<Labels> labels = at(indexes, next);
    int[] origins = Origins.of(labels, at(present, series));
    Key[] found = new Key[indexes.length];
    Arrays.setAll(found, i -> origins[i] < 0 ? keyOf(labels.get(i)) : keys[origins[i]]);
    if (isCondition) {
      long[] before = listedAtUs;
      listedAtUs = Arrays.stream(origins).mapToLong(it -> it < 0 ? nowUs : before[it]).toArray();
    }
    series = next;
    present = indexes;
    boolean areDistinct =
        Origins.areDistinct(
            Arrays.asList(found), Arrays.asList(problemWithKeys == null ? keys : NO_KEYS));
    keys = found;
    problemWithKeys = areDistinct ? Readings.problemWith(Arrays.asList(keys)) : Unknown.AMBIGUOUS;
  }

  private static List<Labels> at(int[] indexes, Labels[] all) {
    Labels[] some = new Labels[indexes.length];
    Arrays.setAll(some, i -> all[indexes[i]]);
    return Arrays.asList(some);
  }

  private Key keyOf(Labels labels) {
    if (expression instanceof Aggregation top && top.by().mode() == LabelChoice.Mode.ONLY) {
      List<String> names = top.by().labels();
      return names.size() == labels.size()
          ? labels.toKey()
          : new Key(names.stream().map(labels::get).toList());
    }
    Labels own =
        labels.keeping(name -> !labels.get(name).equals(server.get(name)) || !isImplied(name));
    return own.size() == 0 ? Key.NONE : new Key(own.namesAndValues());
  }

  /** Returns whether the coordinators can tell that each series has this label of the server. */
  private boolean isImplied(String label) {
    return label.equals("instance") || alwaysKeeps(expression, label);
  }

  private static boolean alwaysKeeps(ServerExpression part, String label) {
    if (part instanceof Binary binary
        && binary.operator() != Operator.OR
        && !binary.left().isScalar()) {
      ServerExpression origin =
          binary.operator().kind() == Operator.Kind.SET
              ? binary.left()
              : binary.matching().originOf(label, binary.left(), binary.right());
      return origin != null && alwaysKeeps(origin, label);
    }
    boolean mayAlter =
        (part instanceof Aggregation aggregation && !aggregation.by().keeps(label))
            || (part instanceof LabelReplace replace && replace.target().equals(label))
            || (part instanceof LabelJoin join && join.target().equals(label));
    return !mayAlter && part.operands().stream().allMatch(inner -> alwaysKeeps(inner, label));
  }
}
