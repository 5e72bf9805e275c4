package io.leeway.agent.series.graph;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.series.BootTimes;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Loss;
import io.leeway.agent.series.MetricOrigins;
import io.leeway.agent.series.Recording;
import io.leeway.agent.series.SavedWindow;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelJoin;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.NameSeries;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The nodes of all the expressions that are evaluated, with one node for equal parts. */
final class Graph {
  private static final int MOST_CLOSED_METRICS = 100_000;

  /** Beyond so many windows, a leaf gets one for a feed only once that may have its metric. */
  private static final int MOST_READY_WINDOWS = 12_000;

  /** The key of the {@link RebootsNode} above a window. */
  private record Reboots(Plan window) {}

  private final Clock clock;
  private Labels server;
  private final WorkBudget budget;
  private final BootTimes bootTimes = new BootTimes();

  /** Each key is a {@link Plan}, or its {@link Reboots}. */
  private final Map<Object, Node> nodes = new HashMap<>();

  private final List<Feed> feeds = new CopyOnWriteArrayList<>();
  private final MetricOrigins origins = new MetricOrigins(feeds);

  /** The closed feeds whose samples a new window could reach back to, and until when it could. */
  private final Map<Feed, Long> closed = new LinkedHashMap<>();

  private final Losses losses = new Losses();

  /** This rises whenever a feed comes, or may have gained a metric. */
  private long edition;

  /** This counts the calls of {@link #nodesOf}, and marks the nodes that the latest has met. */
  private long listings;

  private int windowCount;
  private volatile long mostCells = SeriesLimits.CELLS;

  Graph(Clock clock, Labels server, WorkBudget budget) {
    this.clock = clock;
    this.server = server;
    this.budget = budget;
  }

  /** Returns how many numbers all the nodes may hold. */
  long mostCells() {
    return mostCells;
  }

  void allowCells(long most) {
    mostCells = most;
  }

  long nowUs() {
    return clock.monotonicUs();
  }

  Collection<Node> nodes() {
    return nodes.values();
  }

  /** Returns the feeds, which any thread may look through. */
  List<Feed> feeds() {
    return feeds;
  }

  Labels server() {
    return server;
  }

  boolean hasClosedFeeds() {
    return !closed.isEmpty();
  }

  WorkBudget budget() {
    return budget;
  }

  /** Returns the forgotten series of each leaf that has any sender's, and one of these metrics. */
  Stream<ForgottenSeries> forgottenSeriesOf(Predicate<String> metrics) {
    return leaves()
        .filter(leaf -> metrics.test(leaf.metric()))
        .map(SelectorNode::forgotten)
        .filter(Objects::nonNull);
  }

  void add(Feed feed) {
    feeds.add(feed);
    onMoreMetricsOf(feed);
  }

  void onMoreMetricsOf(Feed feed) {
    feed.setEdition(++edition);
    origins.noteNamesOf(feed);
    renewNames();
    countWindows();
  }

  void renewNames() {
    nodes.values().forEach(node -> node.changed |= node instanceof NamesNode);
  }

  /**
   * Gives a leaf its windows for the feeds that have changed. Each leaf gets them just before it is
   * evaluated, so that they are charged before the next leaf's are made.
   */
  void bringUpToDate(SelectorNode leaf) {
    long known = leaf.takeEdition(edition);
    if (known == edition) {
      return;
    } else if (nodes.get(leaf.withoutMatchers()) instanceof SelectorNode whole) {
      bringUpToDate(whole);
    }
    for (Collection<Feed> some : List.of(feeds, closed.keySet())) {
      for (Feed feed : some) {
        if (feed.edition() > known && leaf.follow(feed, windowCount < MOST_READY_WINDOWS)) {
          windowCount++;
        }
      }
    }
    offerLoan(leaf);
  }

  private void countWindows() {
    windowCount = leaves().mapToInt(SelectorNode::windowCount).sum();
  }

  /** Takes a feed out of use. A window that lacks its samples is unknown, even a later one. */
  void remove(Feed feed) {
    if (feeds.remove(feed)) {
      endLossOf(feed);
    }
    if (feed.metrics().isEmpty() && !feed.isOfEarlierRun()) {
      return;
    }
    closed.putIfAbsent(feed, nowUs() + 2 * Recording.KEPT_US);
    if (closed.keySet().stream().mapToLong(it -> it.metrics().size()).sum() > MOST_CLOSED_METRICS) {
      forgetClosedFeeds(Long.MAX_VALUE);
      recordings().forEach(Recording::startAgain);
    }
  }

  /** Notes that what a feed has been losing, if anything, was lost until now. */
  void endLossOf(Feed feed) {
    Loss loss = feed.loss();
    if (loss != null) {
      endLoss(loss);
    }
  }

  void endLoss(Loss loss) {
    long nowUs = nowUs();
    losses.add(loss, nowUs);
    leaves().forEach(leaf -> leaf.onLoss(loss, nowUs));
  }

  void restoreLosses(WireReader index, long shiftUs) {
    losses.read(index, shiftUs);
    leaves().forEach(losses::tell);
  }

  BootTimes bootTimes() {
    return bootTimes;
  }

  MetricOrigins origins() {
    return origins;
  }

  Losses losses() {
    return losses;
  }

  /**
   * Keeps only the metrics and labels of the closed feeds that were to be kept until before a time.
   */
  private void forgetClosedFeeds(long beforeUs) {
    closed.forEach(
        (feed, untilUs) -> {
          if (untilUs < beforeUs && !feed.metrics().isEmpty()) {
            MetricNames had = new MetricNames(feed.metrics().stream().sorted().toList());
            losses.add(
                new Loss(had, feed.config().labels(), Loss.Kind.UNRECORDED), feed.readAtUs());
          }
        });
    closed.values().removeIf(untilUs -> untilUs < beforeUs);
  }

  /** Returns the metrics that the feeds in use have had. Any thread may call. */
  Stream<String> metricsOfFeeds() {
    return feeds.stream().flatMap(feed -> feed.metrics().stream());
  }

  /** Returns the recordings of the feeds that are in use. */
  List<Recording> recordings() {
    return feeds.stream().map(Feed::recording).filter(Objects::nonNull).toList();
  }

  void beforeFailure(Feed feed) {
    if (feed.scrapes() == 0) {
      closed.keySet().forEach(feed::recallMetricsOf);
    }
  }

  /** Prepares for a feed's scrape, which may be the first of an input that an earlier run had. */
  void beforeScrape(Feed feed) {
    if (!closed.isEmpty()) {
      forgetClosedFeeds(nowUs());
      if (feed.scrapes() == 0) {
        closed.keySet().forEach(feed::inheritFrom);
      }
    }
  }

  /**
   * Writes the feeds and the losses to a checkpoint's index, and adds their samples to its parts.
   */
  void save(WireWriter index, List<byte[]> parts) {
    Room room = new Room(nodes(), mostCells);
    Map<Feed, List<SavedWindow>> windows = new LinkedHashMap<>();
    feeds.forEach(feed -> windows.put(feed, new ArrayList<>()));
    closed.keySet().forEach(feed -> windows.put(feed, new ArrayList<>()));
    leaves().forEach(leaf -> leaf.saveLongWindows(windows, room));
    long oldestUs = nowUs() - MICROSECONDS.convert(SeriesSelector.LONGEST_HISTORY);
    windows.keySet().removeIf(feed -> feed.readAtUs() < oldestUs);
    windows.keySet().removeIf(feed -> feed.metrics().isEmpty() && feed.recording() == null);
    index.list(windows.entrySet(), (it, out) -> it.getKey().write(out, parts, it.getValue()));
    feeds.stream().map(Feed::loss).filter(Objects::nonNull).forEach(it -> losses.add(it, nowUs()));
    losses.write(index);
  }

  /** Returns an expression's nodes, each after its operands, and makes those that are new. */
  List<Node> nodesOf(Plan plan) {
    List<Node> parts = new ArrayList<>();
    listings++;
    nodeOf(plan, parts);
    return parts;
  }

  /** Takes new labels of the server. Only leaves have history, so no other node is kept. */
  void relabel(Labels next) {
    server = next;
    Room room = new Room(nodes(), mostCells);
    leaves().forEach(leaf -> leaf.stopBorrowing(room));
    nodes
        .values()
        .removeIf(node -> !(node instanceof SelectorNode leaf && leaf.tryToRelabel(next)));
  }

  /** Frees every node that none of these expressions uses, and its history with it. */
  void keepOnly(Collection<Root> roots) {
    Set<Node> used = new HashSet<>();
    roots.forEach(root -> Collections.addAll(used, root.nodes()));
    nodes.values().retainAll(used);
    countWindows();
  }

  /** Lets the leaves of a block, whose nodes have changed, borrow from each other. */
  void offerLoans(Block block) {
    for (Root root : block.roots()) {
      for (Node node : root.nodes()) {
        if (node instanceof SelectorNode leaf) {
          offerLoan(leaf);
        }
      }
    }
  }

  private void offerLoan(SelectorNode leaf) {
    leaf.borrowFrom((SelectorNode) nodes.get(leaf.withoutMatchers()));
  }

  private Stream<SelectorNode> leaves() {
    return nodes.values().stream()
        .filter(SelectorNode.class::isInstance)
        .map(SelectorNode.class::cast);
  }

  private Node nodeOf(Plan plan, List<Node> parts) {
    LeafPlan leaf = plan.leaf();
    List<Node> operands = leaf == null ? new ArrayList<>(2) : List.of();
    for (Plan operand : plan.operands()) {
      operands.add(nodeOf(operand, parts));
    }
    Plan key = leaf == null ? plan : keyOf(plan, leaf.selector);
    Node node = nodes.get(key);
    if (node == null) {
      LeafPlan own = key.leaf();
      node = own == null ? create(key.expression(), operands) : leafOf(own);
      nodes.put(key, node);
    }
    list(node, parts);
    return plan.expression() instanceof WindowCall call
            && RebootsNode.isFor(call)
            && !isGauge(call.selector().metric())
        ? rebootsOf(call, key, node, parts)
        : node;
  }

  private void list(Node node, List<Node> parts) {
    if (node.listing != listings) {
      node.listing = listings;
      parts.add(node);
    }
  }

  private Node rebootsOf(WindowCall call, Plan ofWindow, Node window, List<Node> parts) {
    SeriesSelector present =
        new SeriesSelector(call.selector().metric(), call.selector().matchers(), Duration.ZERO);
    List<Node> operands = List.of(window, nodeOf(Plan.of(present), parts));
    Node node =
        nodes.computeIfAbsent(
            new Reboots(ofWindow), key -> new RebootsNode(call, operands, bootTimes, clock));
    list(node, parts);
    return node;
  }

  /**
   * Leaves that select the same series on this server are one node. So expressions share a window
   * although only some test labels that the server passes.
   */
  private Plan keyOf(Plan leaf, SeriesSelector written) {
    SeriesSelector selector = written.onServer(server::get);
    if (selector.equals(written)) {
      return leaf;
    }
    return Plan.of(
        leaf.expression() instanceof WindowCall call
            ? new WindowCall(call.function(), selector, call.window(), call.horizonS())
            : selector);
  }

  /** Makes the node of a part that is no leaf, which no other expression will share. */
  Node create(ServerExpression expression, List<Node> operands) {
    if (expression instanceof Constant constant) {
      return new NumberNode(() -> Range.exactly(constant.value()), operands);
    }
    if (expression instanceof Call call) {
      return Functions.nodeOf(call.function(), operands, clock);
    }
    if (expression instanceof Aggregation aggregation) {
      return new AggregationNode(aggregation, operands.get(0));
    }
    if (expression instanceof LabelReplace replace) {
      return new LabelReplaceNode(replace, operands.get(0), budget);
    }
    if (expression instanceof LabelJoin join) {
      return new LabelReplaceNode(join, operands.get(0), budget);
    }
    return binaryNode((Binary) expression, operands.get(0), operands.get(1));
  }

  private Node binaryNode(Binary binary, Node left, Node right) {
    if (binary.operator().kind() == Operator.Kind.SET) {
      return new SetNode(binary, left, right);
    }
    if (binary.left().isScalar() || binary.right().isScalar()) {
      return Operators.withNumber(binary, left, right);
    }
    return new JoinNode(binary, left, right, budget);
  }

  private boolean isGauge(String metric) {
    for (Feed feed : feeds) {
      if (feed.isOfGauges() && feed.mayHave(metric)) {
        return true;
      }
    }
    return false;
  }

  private Node leafOf(LeafPlan plan) {
    if (plan.windowUs == 0 && plan.metric.startsWith(NameSeries.PREFIX)) {
      return new NamesNode(new Selection(plan, false, server, budget), this);
    }
    SelectorNode leaf =
        new SelectorNode(new Selection(plan, isGauge(plan.metric), server, budget), clock);
    losses.tell(leaf);
    return leaf;
  }
}
