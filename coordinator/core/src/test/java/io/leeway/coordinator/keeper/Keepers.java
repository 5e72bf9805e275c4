package io.leeway.coordinator.keeper;

import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.step.Folder;
import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.StepKey;
import io.leeway.coordinator.step.Window;
import io.leeway.model.formula.Truth;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.StepTimes;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some keepers of one key, with disks and links that can fail. Its steps are 2 s apart, and each
 * has its own number for a value. The first keeper that is running makes them.
 */
final class Keepers {
  static final long STEP_US = 2_000_000;
  static final StepKey KEY = new StepKey("x", STEP_US);

  /** Lists the values of the first group. */
  record Lister(int which) implements Folder<List<Long>> {
    @Override
    public List<Long> fold(List<Step> steps) {
      return steps.stream()
          .map(step -> (long) step.groups().get(0).value().certain().lo())
          .toList();
    }

    @Override
    public List<Long> combine(List<List<Long>> runs) {
      return runs.stream().flatMap(List::stream).toList();
    }
  }

  /** Lists a 1 for each step at which a group is not usable. */
  record Unusable(String group) implements Folder<List<Long>> {
    @Override
    public List<Long> fold(List<Step> steps) {
      return steps.stream()
          .flatMap(step -> step.groups().stream())
          .filter(one -> group.equals(one.labels().get("g")) && !one.value().isUsable())
          .map(one -> 1L)
          .toList();
    }

    @Override
    public List<Long> combine(List<List<Long>> runs) {
      return runs.stream().flatMap(List::stream).toList();
    }
  }

  /** One coordinator, with its disk. */
  final class Node implements Keeper.Front {
    final String id;
    final List<StepRecord> stored = new ArrayList<>();

    /** Those of the stored records that are on the brief shelf. */
    final Set<StepRecord> brief = Collections.newSetFromMap(new IdentityHashMap<>());

    long markUs = StepDisk.NO_MARK;
    boolean isFull;
    boolean isUnreadable;
    boolean takesNoWrite;
    boolean isCutOff;

    /** Whether the others wait for it even while it is out of touch. */
    boolean isCountedOn;

    @Nullable Keeper keeper;
    Steps.Report report = Steps.Report.NONE;

    Node(String id) {
      this.id = id;
    }

    void start() {
      keeper = new Keeper(new Disk(this), this, outlookOf(this));
      report = Steps.Report.NONE;
      tell(own -> own.want(wanted));
    }

    void stop() {
      keeper = null;
    }

    void erase() {
      stop();
      stored.clear();
      markUs = StepDisk.NO_MARK;
    }

    Folded<List<Long>> read(Window<List<Long>> window) {
      return report.windows().at(window, nowUs);
    }

    void tell(Consumer<Keeper> event) {
      Keeper present = keeper;
      if (present != null) {
        post(() -> present.handle(() -> event.accept(present)));
      }
    }

    void post(Runnable event) {
      Keeper present = keeper;
      events.add(
          () -> {
            if (present != null && present.equals(keeper)) {
              event.run();
            }
          });
    }

    boolean reaches(Node other) {
      return other.keeper != null && !isCutOff && !other.isCutOff;
    }

    @Override
    public void send(String peer, byte[] letter) {
      Node other = nodes.get(Integer.parseInt(peer));
      if (reaches(other)) {
        sentBytes += letter.length;
        other.tell(own -> own.onLetter(id, letter));
      }
    }

    @Override
    public void onReport(Steps.Report latest) {
      report = latest;
    }

    @Override
    public void onFailure(RuntimeException failure) {
      throw failure;
    }
  }

  private final class Disk implements StepDisk {
    final Node node;
    final long firstMarkUs;

    Disk(Node node) {
      this.node = node;
      this.firstMarkUs = node.markUs;
    }

    @Override
    public long clusterOf(HistoryId history) {
      return cluster;
    }

    @Override
    public void write(List<StepRecord> brief, List<StepRecord> lasting, long markUs, long atUs) {
      if (node.takesNoWrite) {
        return;
      }
      node.markUs = node.isFull ? NO_MARK : markUs;
      if (!node.isFull) {
        node.stored.addAll(brief);
        node.brief.addAll(brief);
        lasting.forEach(
            one -> node.stored.add(new StepRecord(one.sequence(), one.timeUs(), one.body())));
      }
    }

    @Override
    public void read(String id, long fromUs, long untilUs, Consumer<@Nullable Reading> done) {
      reads++;
      List<StepRecord> found =
          node.stored.stream()
              .filter(one -> one.timeUs() >= fromUs && one.timeUs() < untilUs)
              .filter(one -> one.sequence().equals(id))
              .toList();
      Reading reading =
          Reading.of(
              found.stream().filter(node.brief::contains).toList(),
              found.stream().filter(one -> !node.brief.contains(one)).toList(),
              firstMarkUs);
      node.post(() -> done.accept(node.isUnreadable ? null : reading));
    }
  }

  final List<Node> nodes;

  /** The numbers of the steps that have been made. */
  final NavigableSet<Long> made = new TreeSet<>();

  long nowUs = 1_000_000 * STEP_US + STEP_US / 2;
  long sinceUs = nowUs;
  long cluster;
  Keeper.SinceBackup sinceBackup = Keeper.SinceBackup.NONE;
  int groups = 1;
  boolean makesSteps = true;

  /** The keys of the steps that are made. */
  Set<StepKey> making = Set.of(KEY);

  /** The keys whose readers have a value without them. */
  Set<StepKey> spare = Set.of();

  /** The key whose first group lacks more members than are tolerated. */
  @Nullable StepKey lackingFirstGroup;

  /** The key whose first group lacks one member, which is tolerated. */
  @Nullable StepKey firstGroupLacksOneIn;

  /** How many of a step's 20 members are missing, by its key. */
  Map<StepKey, Integer> missing = Map.of();

  StepCost limit = StepCost.limit(1L << 30, 1, 1);
  long sentBytes;
  int reads;

  private final Deque<Runnable> events = new ArrayDeque<>();
  private List<Keeper.Wanted> wanted = List.of();

  Keepers(int count, Window<?>... windows) {
    nodes = IntStream.range(0, count).mapToObj(index -> new Node("" + index)).toList();
    want(windows);
    nodes.forEach(Node::start);
  }

  static Window<List<Long>> windowOf(int steps) {
    return new Window<>(KEY, steps * STEP_US, 0, new Lister(0));
  }

  Node node(int index) {
    return nodes.get(index);
  }

  void want(Window<?>... windows) {
    wanted =
        Stream.of(windows)
            .map(Window::key)
            .distinct()
            .map(
                key ->
                    new Keeper.Wanted(
                        key,
                        sinceUs,
                        Stream.of(windows).filter(one -> one.key().equals(key)).toList(),
                        spare.contains(key)))
            .toList();
    nodes.forEach(node -> node.tell(keeper -> keeper.want(wanted)));
  }

  /** Returns the steps that have been made of those that a window has now. */
  List<Long> truth(Window<?> window) {
    Window.Span span = window.spanAt(nowUs);
    return List.copyOf(made.subSet(span.from(), span.until()));
  }

  /** Runs until a second after the last of so many steps. */
  void run(int steps) {
    for (long untilUs = nowUs + steps * STEP_US; nowUs < untilUs; ) {
      nowUs += StepTimes.TICK_US;
      if (makesSteps && Math.floorMod(nowUs + 2 * StepTimes.TICK_US, STEP_US) == 0) {
        nodes.stream().filter(node -> node.keeper != null).findFirst().ifPresent(this::make);
      }
      nodes.forEach(node -> node.tell(keeper -> keeper.onTick(outlookOf(node))));
      while (!events.isEmpty()) {
        events.remove().run();
      }
    }
  }

  private void make(Node home) {
    long number = KEY.firstFrom(nowUs);
    made.add(number);
    making.forEach(key -> make(home, key, number, (double) number));
  }

  void make(Node home, StepKey key, long number, double exactly) {
    Range range = Range.exactly(exactly);
    Step.Value value =
        new Step.Value(
            Truth.TRUE, range, Truth.TRUE, range, 20, missing.getOrDefault(key, 0), true, false);
    Step.Value unusable = new Step.Value(Truth.TRUE, range, Truth.TRUE, range, 20, 9, false, false);
    Step.Value lackingOne =
        new Step.Value(Truth.TRUE, range, Truth.TRUE, range, 20, 1, true, false);
    Step.Value usable = key.equals(firstGroupLacksOneIn) ? lackingOne : value;
    Step.Value first = key.equals(lackingFirstGroup) ? unusable : usable;
    List<Step.Group> all =
        IntStream.range(0, groups)
            .mapToObj(
                group ->
                    new Step.Group(
                        new TreeMap<>(Map.of("g", "" + group)), group == 0 ? first : value))
            .toList();
    Step step = new Step(all, Step.Value.ABSENT);
    home.tell(
        keeper ->
            keeper.onMade(List.of(new Keeper.Made(key, number * STEP_US, step, true, false))));
  }

  private Keeper.Outlook outlookOf(Node self) {
    List<Node> others = nodes.stream().filter(node -> !node.equals(self)).toList();
    return new Keeper.Outlook(
        nowUs,
        nowUs,
        Timetable.DEFAULT,
        cluster,
        limit,
        others.stream()
            .filter(one -> one.isCountedOn || self.reaches(one))
            .map(one -> one.id)
            .toList(),
        Set.copyOf(others.stream().filter(self::reaches).map(one -> one.id).toList()),
        nodes.size(),
        sinceBackup);
  }
}
