package io.leeway.agent.series.graph;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.LostTime;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.graph.Plan.Strand;
import io.leeway.agent.series.value.Prefetch;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Some expressions that share no leaf or window with any others, and so are evaluated apart. A
 * block is in one of three states.
 *
 * <ul>
 *   <li><i>Awake:</i> its nodes follow every change of every feed.
 *   <li><i>Running:</i> a {@link Program} takes the scrapes of the one feed that has its metrics.
 *       Its nodes are out of date until it is {@linkplain #settle settled}.
 *   <li><i>Asleep:</i> no feed has its metrics, so nothing is done.
 * </ul>
 */
final class Block {
  /** A block whose programs never run is compiled again after at most so many evaluations. */
  private static final int LONGEST_PAUSE = 32;

  private final List<Root> roots;
  private final Set<Strand> strands;
  private final List<SelectorNode> leaves = new ArrayList<>(0);
  private boolean isAwake = true;
  private @Nullable Feed feed;
  private @Nullable Program program;
  private @Nullable Tape tape;
  private boolean isSettled = true;
  private int futileAttempts;
  private int pause;

  private Block(List<Root> roots) {
    this.roots = roots;
    this.strands = Set.copyOf(strandsOf(roots));
  }

  private static Set<Strand> strandsOf(List<Root> roots) {
    Set<Strand> all = new HashSet<>();
    roots.forEach(root -> all.addAll(root.strands()));
    return all;
  }

  /** Returns whether any of some blocks may share a leaf or a window with some expressions. */
  static boolean overlap(Block[] blocks, List<Root> roots) {
    for (Block block : blocks) {
      for (Root root : roots) {
        if (block.hasAnyOf(root.strands())) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasAnyOf(Collection<Strand> some) {
    for (Strand strand : some) {
      if (strands.contains(strand)) {
        return true;
      }
    }
    return false;
  }

  /** Wakes the blocks whose strands gain or lose an expression, and divides those anew. */
  static Block[] divide(Block[] earlier, List<Root> added, List<Root> dropped) {
    Set<Strand> affected = strandsOf(added);
    affected.addAll(strandsOf(dropped));
    List<Block> blocks = new ArrayList<>();
    List<Root> loose = new ArrayList<>();
    for (Block block : earlier) {
      if (block.hasAnyOf(affected)) {
        block.wake();
        loose.addAll(block.roots);
      } else {
        blocks.add(block);
      }
    }
    loose.removeAll(Set.copyOf(dropped));
    loose.addAll(added);
    groupsOf(loose).forEach(group -> blocks.add(new Block(group)));
    return blocks.toArray(Block[]::new);
  }

  /** Groups the expressions that share strands, in the order of each group's first. */
  static Collection<List<Root>> groupsOf(List<Root> roots) {
    Map<Strand, Strand> links = new HashMap<>();
    for (Root root : roots) {
      List<Strand> strands = root.strands();
      for (int i = 1; i < strands.size(); i++) {
        links.put(leaderOf(strands.get(i), links), leaderOf(strands.get(0), links));
      }
    }
    Map<Strand, List<Root>> groups = new LinkedHashMap<>();
    for (Root root : roots) {
      Strand leader = leaderOf(root.strands().get(0), links);
      groups.computeIfAbsent(leader, first -> new ArrayList<>()).add(root);
    }
    return groups.values();
  }

  private static Strand leaderOf(Strand strand, Map<Strand, Strand> links) {
    Strand leader = strand;
    for (Strand next = links.get(leader);
        next != null && !next.equals(leader);
        next = links.get(leader)) {
      leader = next;
    }
    if (!leader.equals(strand)) {
      links.put(strand, leader);
    }
    return leader;
  }

  /** Prefetches for the programs that read a feed. Each pass needs what the one before has read. */
  static long prefetch(Block[] blocks, Feed read) {
    long sum = 0;
    for (int pass = 0; pass < Program.PREFETCH_PASSES; pass++) {
      for (Block block : blocks) {
        if (block.feed == read && block.program != null && block.tape != null) {
          sum += block.program.prefetch(pass, block.tape);
        }
      }
    }
    return sum;
  }

  List<Root> roots() {
    return roots;
  }

  @Nullable Root rootOf(Demand demand) {
    return roots.stream().filter(root -> root.demand().equals(demand)).findAny().orElse(null);
  }

  boolean isAwake() {
    return isAwake;
  }

  /** Runs its program, if that reads this feed, and wakes if the program does not hold. */
  void take(Scrape scrape, ScrapeContext context) {
    if (feed != context.feed() || program == null || tape == null) {
      return;
    } else if (program.run(scrape, context, tape)) {
      isSettled = false;
      futileAttempts = 0;
      pause = 0;
    } else {
      wake();
    }
  }

  void onFailure(Feed failed) {
    if (feed == failed) {
      wake();
    }
  }

  /**
   * Brings its leaves up to the program's last run. The other nodes follow at their next update.
   */
  void settle() {
    for (int i = 0; !isSettled && program != null && i < leaves.size(); i++) {
      leaves.get(i).settle(program);
    }
    isSettled = true;
  }

  void wake() {
    if (program != null) {
      prefetchNodes();
    }
    settle();
    isAwake = true;
    leaves.clear();
    feed = null;
    program = null;
    tape = null;
  }

  /** Stops being awake, if it can. Its nodes must have just been evaluated. */
  void tryToCompile(LostTime lost, Clock clock) {
    if (pause > 0) {
      pause--;
    } else if (roots.stream().allMatch(Root::isPlain)) {
      futileAttempts = Math.min(futileAttempts + 1, LONGEST_PAUSE);
      pause = futileAttempts / 3 * 3;
      try {
        compile(lost, clock);
      } catch (Trace.Refused e) {
        leaves.clear();
      }
    }
  }

  private void prefetchNodes() {
    long sum = 0;
    for (int i = 0; i < roots.size(); i++) {
      sum += roots.get(i).prefetch();
    }
    for (int i = 0; i < roots.size(); i++) {
      for (Node node : roots.get(i).nodes()) {
        sum += node.series.length + node.values.prefetch();
      }
    }
    Prefetch.keep(sum);
  }

  private void compile(LostTime lost, Clock clock) {
    long nowUs = clock.monotonicUs();
    Trace trace = new Trace();
    List<Root> varying = roots.stream().filter(Root::readsAFeed).toList();
    for (Root root : roots) {
      for (Node node : root.nodes()) {
        Trace.require(!node.followsTheClock());
        if (node instanceof SelectorNode leaf) {
          Trace.require(leaf.mayIgnoreOtherFeeds(lost, nowUs));
          leaves.add(leaf);
        }
      }
    }
    for (Root root : varying) {
      if (root.isFilling()) {
        trace.await(root.top());
      } else {
        trace.addResults(trace.of(root.top()));
      }
    }
    Feed read = trace.feed();
    if (read != null) {
      program = new Program(trace);
      tape = record(varying, read.freshUntilUs(), clock);
      feed = read;
    }
    if (varying.size() < roots.size()) {
      record(roots.stream().filter(root -> !root.readsAFeed()).toList(), Long.MAX_VALUE, clock);
    }
    leaves.forEach(SelectorNode::ignoreOtherFeeds);
    isAwake = false;
  }

  /** Has some expressions' logs go on in a new tape, which begins with their present results. */
  private static Tape record(List<Root> some, long freshUntilUs, Clock clock) {
    int cells = some.stream().mapToInt(Root::size).sum();
    Tape tape = new Tape(cells, clock);
    double[] ends = new double[2 * cells];
    int start = 0;
    for (Root root : some) {
      System.arraycopy(root.ends(), 0, ends, 2 * start, root.ends().length);
      start += root.size();
    }
    tape.add(ends, 0, freshUntilUs);
    start = 0;
    for (Root root : some) {
      root.log().goOnIn(new Tape.Part(tape, start, root.size()));
      start += root.size();
    }
    return tape;
  }
}
