package io.leeway.coordinator.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.step.Folder;
import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.StepKey;
import io.leeway.coordinator.step.Window;
import io.leeway.coordinator.step.Window.Span;
import io.leeway.protocol.time.StepTimes;
import io.leeway.protocol.time.Timetable;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one key, as far back as its windows reach. A window is folded from the whole blocks
 * that it covers, and from the steps of the open blocks at its two ends.
 */
final class Sequence {
  /** A block is opened this many steps before a window's end comes to it. */
  private static final int READ_AHEAD = 16;

  /** All but the ends of a window is folded only once in so many steps. */
  private static final int STRIDE = 16;

  /** A step may be made again after later ones of the same beat have been. */
  private static final int LAST_STEPS = 4;

  private static final int ID_BYTES = 12;

  /** Most of a window, which serves until the window's start has come to it. */
  private record Middle(Span span, Folded<?> folded) {
    boolean suits(Span whole) {
      return whole.from() <= span.from()
          && span.from() - whole.from() <= 2 * STRIDE
          && span.until() <= whole.until()
          && whole.until() - span.until() <= 2 * STRIDE + 1;
    }
  }

  /** Another side of a share, as one fold sees it. */
  interface Partner {
    /** Returns the best that a step of some number and {@link Turnout} can count as beside it. */
    Presence allows(long number, long turnout);
  }

  final StepKey key;
  final String id;
  private final StepCodec codec = new StepCodec();

  private final NavigableMap<Long, Block> blocks = new TreeMap<>();
  private final Map<Window<?>, Map<Span, Folded<?>>> folded = new HashMap<>();
  private final NavigableMap<Long, Step> lastSteps = new TreeMap<>();
  private final Map<Window<?>, Middle> middles = new HashMap<>();
  private List<Window<?>> windows = List.of();

  /** The sequences with which its windows make shares, and whose folds thus depend on it. */
  private Map<StepKey, Sequence> partners = Map.of();

  private long reachUs;
  private long firstDue;

  /** Blocks from before the steps began are looked for, back to this one, while they have any. */
  private long firstSought = Long.MAX_VALUE;

  /**
   * The numbers of the steps that windows may now be asked for, and of the first that is not late.
   */
  private long firstNeeded;

  private long overdueUntil;

  /** All the steps before this number are held, or have been looked for everywhere. */
  private long settledUntil = Long.MIN_VALUE;

  /** Answers may now be for the instants between these. */
  private long answeredFromUs;

  private long answeredUntilUs;
  private boolean isReviewDue;
  private boolean hasLookedBack;
  private int stepBytes = 1_000;
  private long measuredUs = Long.MIN_VALUE;
  private int groups;

  Sequence(StepKey key, long cluster) {
    this.key = key;
    this.id = hashOf(cluster + "/" + key.stepUs() + "/" + key.name());
  }

  /** Sets its windows, and the time of the first step that must exist. */
  void set(List<Window<?>> present, long firstDueUs) {
    if (!present.equals(windows) || firstDue != key.firstFrom(firstDueUs)) {
      boolean wasBrief = isBrief();
      windows = present;
      reachUs = StepCost.reachOf(present);
      if (wasBrief && !isBrief()) {
        blocks.values().forEach(Block::readAgain);
      }
      firstDue = key.firstFrom(firstDueUs);
      firstSought = Math.min(firstSought, startOf(firstDue) - Block.SIZE);
      forgetFolds(Long.MIN_VALUE, Long.MAX_VALUE);
      folded.keySet().retainAll(present);
      isReviewDue = true;
    }
  }

  /** Finds the partners of its windows among all the sequences. */
  void meet(Map<StepKey, Sequence> all) {
    Map<StepKey, Sequence> present = new HashMap<>();
    for (Window<?> window : windows) {
      window.partners().forEach(other -> present.computeIfAbsent(other, all::get));
    }
    if (!present.equals(partners)) {
      if (!isOfAShare()) {
        blocks.values().stream().filter(Block::hasMixedSteps).forEach(Block::readAgain);
        isReviewDue = true;
      }
      partners = present;
      forgetOwnFolds(Long.MIN_VALUE, Long.MAX_VALUE);
    }
  }

  List<Partner> partnersOf(Window<?> window) {
    List<Partner> found = new ArrayList<>(window.partners().size());
    for (StepKey other : window.partners()) {
      Sequence partner = partners.get(other);
      found.add(partner == null ? (number, turnout) -> Presence.UNLOADED : partner.asPartner());
    }
    return found;
  }

  boolean isOfAShare() {
    return !partners.isEmpty();
  }

  /** Returns the blocks of a window's partners that have some of the times of one of its own. */
  List<Block> partnersBeside(Block own, Window<?> window) {
    List<Block> found = new ArrayList<>(0);
    for (StepKey other : window.partners()) {
      Sequence partner = partners.get(other);
      if (partner != null) {
        found.addAll(
            partner.blocks.subMap(partner.startOf(own.first), own.first + Block.SIZE).values());
      }
    }
    return found;
  }

  private Partner asPartner() {
    return new Partner() {
      private long first = Long.MIN_VALUE;
      private @Nullable Block block;

      @Override
      public Presence allows(long number, long turnout) {
        if (number < firstSought) {
          return isSoughtNoFurther() ? Presence.EARLY : Presence.UNLOADED;
        } else if (number < first || number >= first + Block.SIZE) {
          first = startOf(number);
          block = blocks.get(first);
        }
        return block == null ? Presence.UNLOADED : block.allows(block.placeOf(number), turnout);
      }
    };
  }

  /** While the oldest block may turn out to have steps, so may those before it. */
  private boolean isSoughtNoFurther() {
    Block oldest = blocks.get(firstSought);
    return oldest != null && oldest.checked() > 0;
  }

  long firstDue() {
    return firstDue;
  }

  long overdueUntil() {
    return overdueUntil;
  }

  boolean isBrief() {
    return StepCost.isBrief(reachUs);
  }

  /** Notes the size of a step, if it is the latest. */
  void measure(StepRecord record) {
    if (record.body().length > 0 && record.timeUs() >= measuredUs) {
      measuredUs = record.timeUs();
      stepBytes = record.body().length;
      groups = StepCodec.groupsIn(record.body());
    }
  }

  /** Returns whether it has had a step from after its query's windows had filled. */
  boolean isMeasured() {
    return measuredUs >= firstDue * key.stepUs();
  }

  int groups() {
    return groups;
  }

  /** Returns the size of the latest step, by which work is paced. */
  int stepBytes() {
    return stepBytes;
  }

  Collection<Block> blocks() {
    return blocks.values();
  }

  Block blockOf(long number) {
    return blocks.computeIfAbsent(startOf(number), first -> new Block(this, first));
  }

  /** Drops all its blocks, so that none is checked. */
  void end() {
    blocks.clear();
    forgetFolds(Long.MIN_VALUE, Long.MAX_VALUE);
    isReviewDue = true;
  }

  boolean has(Block block) {
    return block.equals(blocks.get(block.first));
  }

  /** Merges in a record, and returns its block if that was news, or else null. */
  @Nullable Block put(StepRecord record) {
    long number = key.firstFrom(record.timeUs());
    Block block = blockOf(number);
    if (!block.put(block.placeOf(number), codec.decode(record.body()))) {
      return null;
    }
    remember(block, block.placeOf(number));
    forgetFolds(number, number + 1);
    return block;
  }

  void onRead(Block block, List<StepRecord> records) {
    for (StepRecord record : records) {
      measure(record);
      block.put(block.placeOf(key.firstFrom(record.timeUs())), codec.decode(record.body()));
    }
    IntStream.range(0, Block.SIZE).forEach(place -> remember(block, place));
    block.onRead();
    forgetFolds(block.first, block.first + Block.SIZE);
  }

  private void remember(Block block, int place) {
    Step step = block.get(place);
    if (step != null && !StepCodec.isGap(step) && block.first <= overdueUntil + READ_AHEAD) {
      lastSteps.put(block.timeOf(place), step);
      if (lastSteps.size() > LAST_STEPS) {
        lastSteps.pollFirstEntry();
      }
    }
  }

  /** Returns whether the disk and the peers have been asked for its last two blocks. */
  boolean hasLookedBack() {
    hasLookedBack =
        hasLookedBack
            || LongStream.of(overdueUntil, overdueUntil - Block.SIZE)
                .mapToObj(number -> blocks.get(startOf(number)))
                .allMatch(block -> block == null || block.wasAskedFor());
    return hasLookedBack;
  }

  /** Returns null if that is from before a hole, since other servers may have died in that. */
  @Nullable Step lastStepBefore(long timeUs) {
    Map.Entry<Long, Step> last = lastSteps.lowerEntry(timeUs);
    return last == null
            || (last.getKey() < firstDue * key.stepUs() && last.getKey() < timeUs - key.stepUs())
        ? null
        : last.getValue();
  }

  /** Moves on to the present, and shows the blocks that must be read, checked or closed. */
  void advance(long nowUs, Timetable timetable, Consumer<Block> needsWork) {
    answeredFromUs = nowUs - timetable.answerLifetimeUs();
    answeredUntilUs = nowUs + StepTimes.FOLDED_AHEAD_US;
    firstNeeded = key.firstFrom(answeredFromUs - reachUs);
    long overdue = key.firstFrom(nowUs - StepTimes.OVERDUE_US);
    if (overdue == overdueUntil && !isReviewDue) {
      return;
    }
    overdueUntil = overdue;
    isReviewDue = false;
    // Steps are made long before they are owed if the agents' own window takes days to fill.
    firstSought = Math.min(firstSought, startOf(overdue) - Block.SIZE);
    // However short its windows are, a new step goes on from the last.
    long firstHeld = startOf(Math.min(firstNeeded, overdue - Block.SIZE));
    blocks.headMap(firstHeld).clear();
    blocks.tailMap(overdue + 2 * Block.SIZE).clear();
    long oldest = Math.max(firstSought, firstHeld);
    for (long first = startOf(overdue + READ_AHEAD); first >= oldest; first -= Block.SIZE) {
      if (needsWork(blockOf(first))) {
        needsWork.accept(blockOf(first));
      }
    }
  }

  /** Returns whether new steps still go to a block, so that it is open and has no folds. */
  boolean isNewest(Block block) {
    return block.first + Block.SIZE > overdueUntil;
  }

  /** Folds a block that has been checked, and closes it unless a window is about to end in it. */
  void onChecked(Block block) {
    boolean isOldest = block.first == firstSought;
    block.refold(isNewest(block) ? List.of() : windows);
    forgetFolds(isOldest ? Long.MIN_VALUE : block.first, block.first + Block.SIZE);
    maybeClose(block);
    if (isOldest && block.hasHadAny()) {
      firstSought -= Block.SIZE;
      isReviewDue = true;
    }
  }

  /** Returns the blocks that are to be compared with a peer's copies of the steps of some time. */
  Collection<Block> compareWith(String peer, long fromUs, long untilUs) {
    long from = key.firstFrom(fromUs);
    long until = key.firstFrom(untilUs);
    Collection<Block> some =
        from < until ? blocks.subMap(startOf(from), until).values() : List.of();
    some.forEach(block -> block.compareWith(peer, from, until));
    return some;
  }

  void maybeClose(Block block) {
    if (!mustBeOpen(block)) {
      block.close();
    }
  }

  /** Returns the time of the first step from an instant on that is neither held nor checked. */
  long unsettledFrom(long instantUs) {
    long from = Math.max(key.firstFrom(instantUs), Math.max(firstDue, firstNeeded));
    settledUntil = Math.max(settledUntil, from);
    for (Block block = blocks.get(startOf(settledUntil));
        block != null && block.isSettled(block.placeOf(settledUntil));
        block = blocks.get(startOf(settledUntil))) {
      settledUntil++;
    }
    return settledUntil * key.stepUs();
  }

  /** Folds each window for the instants that may be answered, and returns whether any changed. */
  boolean foldInto(Map<Window<?>, Map<Span, Folded<?>>> all) {
    boolean isChanged = false;
    for (Window<?> window : windows) {
      Map<Span, Folded<?>> before = folded.getOrDefault(window, Map.of());
      Map<Span, Folded<?>> now = new HashMap<>();
      for (long atUs = answeredFromUs; atUs <= answeredUntilUs; atUs = window.nextChangeUs(atUs)) {
        Span span = window.spanAt(atUs);
        Folded<?> known = before.get(span);
        now.put(span, known == null ? foldAroundMiddle(window, span) : known);
      }
      if (!before.keySet().equals(now.keySet())) {
        folded.put(window, now);
        all.put(window, Map.copyOf(now));
        isChanged = true;
      }
    }
    return isChanged;
  }

  private boolean needsWork(Block block) {
    if (block.isStale() || (mustBeOpen(block) ? !block.isRead() : block.isOpen())) {
      return true;
    } else if (!isNewest(block)) {
      return block.checked() < Block.SIZE || !block.hasFolds();
    }
    for (int place = 0; place < block.placeOf(overdueUntil); place++) {
      if (!block.isSettled(place)) {
        return true;
      }
    }
    return false;
  }

  private boolean mustBeOpen(Block block) {
    for (Window<?> window : windows) {
      Span oldest = window.spanAt(answeredFromUs);
      Span newest = window.spanAt(answeredUntilUs);
      if (overlaps(block, oldest.from(), newest.from() + READ_AHEAD)
          || overlaps(block, oldest.until() - 1, newest.until() + READ_AHEAD)) {
        return true;
      }
    }
    return isNewest(block) && block.first <= overdueUntil + READ_AHEAD;
  }

  private static boolean overlaps(Block block, long from, long until) {
    return block.first < until && from < block.first + Block.SIZE;
  }

  private void forgetFolds(long from, long until) {
    forgetOwnFolds(from, until);
    partners.values().forEach(partner -> partner.forgetOwnFolds(from, until));
  }

  private void forgetOwnFolds(long from, long until) {
    Predicate<Span> overlaps = span -> span.from() < until && from < span.until();
    folded.values().forEach(spans -> spans.keySet().removeIf(overlaps));
    middles.values().removeIf(middle -> overlaps.test(middle.span));
  }

  /** The middle leaves out the newest step, so that little is left to do when that comes. */
  @SuppressWarnings("unchecked") // Each middle was made by its own window's folder.
  private <F> Folded<F> foldAroundMiddle(Window<F> window, Span span) {
    Middle middle = middles.get(window);
    if (middle == null || !middle.suits(span)) {
      long from = startOf(span.from() + STRIDE, STRIDE);
      if (from >= span.until() - 1) {
        return fold(window, span.from(), span.until());
      }
      middle = new Middle(new Span(from, span.until() - 1), fold(window, from, span.until() - 1));
      middles.put(window, middle);
    }
    return Folded.combine(
        window.folder(),
        List.of(
            fold(window, span.from(), middle.span.from()),
            (Folded<F>) middle.folded,
            fold(window, middle.span.until(), span.until())));
  }

  private <F> Folded<F> fold(Window<F> window, long from, long until) {
    Folder<F> folder = window.folder();
    long next = Math.min(until, Math.max(from, firstSought));
    List<Folded<F>> runs = new ArrayList<>();
    if (next > from) {
      int early = isSoughtNoFurther() ? (int) (next - from) : 0;
      runs.add(new Folded<>(folder.fold(List.of()), 0, 0, 0, (int) (next - from) - early, early));
    }
    for (; next < until; next = startOf(next) + Block.SIZE) {
      Block block = blockOf(next);
      runs.add(block.fold(window, block.placeOf(next), block.placeOf(until)));
      isReviewDue |= block.isStale();
    }
    return Folded.combine(folder, runs);
  }

  private long startOf(long number) {
    return startOf(number, Block.SIZE);
  }

  /** Each sequence has its own edges, so that all do not read and fold a block at one step. */
  private long startOf(long number, int length) {
    return number - Math.floorMod(number - id.hashCode(), length);
  }

  private static String hashOf(String text) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
      return Base64.getEncoder().encodeToString(Arrays.copyOf(hash, ID_BYTES));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
