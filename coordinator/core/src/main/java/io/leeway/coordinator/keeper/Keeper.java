package io.leeway.coordinator.keeper;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.Origin;
import io.leeway.coordinator.keeper.Letter.Reply;
import io.leeway.coordinator.keeper.Letter.Request;
import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.step.FoldedWindows;
import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.StepKey;
import io.leeway.coordinator.step.Window;
import io.leeway.coordinator.step.Window.Span;
import io.leeway.protocol.time.StepTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every step of every window, on a thread of its own. It stores what its coordinator and the
 * others make, fills in what it lacks, and folds the windows.
 */
final class Keeper {
  /** The coordinator, as the keeper sees it. Each call takes effect later, on that thread. */
  interface Front {
    void send(String peer, byte[] letter);

    void onReport(Steps.Report report);

    void onFailure(RuntimeException failure);
  }

  /**
   * A key that has windows.
   *
   * @param firstDueUs the time from which it must have every step
   * @param isSpare whether all its readers have a value without it
   */
  record Wanted(StepKey key, long firstDueUs, List<Window<?>> windows, boolean isSpare) {}

  /**
   * What only the coordinator can know.
   *
   * @param limit what all steps may take
   * @param peers the other coordinators that are in touch or are still counted on
   * @param listed how many coordinators there are, with this one and those that have been evicted
   */
  record Outlook(
      long nowUs,
      long monotonicUs,
      Timetable timetable,
      long cluster,
      StepCost limit,
      List<String> peers,
      Set<String> inTouch,
      int listed,
      SinceBackup sinceBackup) {}

  /** The time from a restored backup until its restore. */
  record SinceBackup(long fromUs, long untilUs) {
    static final SinceBackup NONE = new SinceBackup(0, 0);

    static SinceBackup of(Origin origin) {
      return origin.hasRestored() && origin.savedAtUs() != 0
          ? new SinceBackup(
              origin.savedAtUs() - StepTimes.AROUND_BACKUP_US,
              origin.restoredAtUs() + StepTimes.AROUND_BACKUP_US)
          : NONE;
    }
  }

  /**
   * A step that this coordinator has made.
   *
   * @param isShared whether it is for this coordinator to send it to the others
   * @param isExtreme whether its query takes only maxima and minima over servers
   */
  record Made(StepKey key, long timeUs, Step step, boolean isShared, boolean isExtreme) {}

  /** Admitted keys may grow until they take so much of the limit. */
  private static final double OVERDRAFT = 1.25;

  /**
   * Of a key that has no room, one step in so many is sent, so that all know when it has shrunk.
   */
  private static final int SAMPLED = 16;

  private static final String WITHOUT_SPARE_STEPS =
      "no steps of the agents' own windows for some long rates, which can therefore miss what a server counts while it is missing. Steps would take ";

  private final StepDisk disk;
  private final Front front;
  private final Filler filler;
  private final Absences absences = new Absences();
  private final long startedUs;
  private final Map<StepKey, Sequence> byKey = new HashMap<>();
  private final Map<String, Sequence> byId = new HashMap<>();

  /** The sequences that there is room for. Only these are kept. */
  private final Set<Sequence> kept = new LinkedHashSet<>();

  private final Map<String, Letter> letters = new TreeMap<>();
  private final Map<Window<?>, Map<Span, Folded<?>>> folded = new HashMap<>();
  private List<StepRecord> unwrittenBrief = new ArrayList<>();
  private List<StepRecord> unwrittenLasting = new ArrayList<>();
  private List<Wanted> wanted = List.of();
  private Outlook outlook;

  /** The disk holds every step that this keeper has had from this time on. */
  private long wholeFromUs;

  /** Nothing is written until the disk has told its old mark, or has failed to. */
  private boolean hasDiskAnswered;

  private boolean knowsMark;
  private long markUs = StepDisk.NO_MARK;
  private boolean isInEvent;
  private Map<StepKey, Integer> groups = Map.of();
  private Set<StepKey> withoutRoom = Set.of();
  private @Nullable String excess;
  private long reviewAtUs = Long.MIN_VALUE;
  private boolean isReportDue;

  Keeper(StepDisk disk, Front front, Outlook first) {
    this.disk = disk;
    this.front = front;
    this.outlook = first;
    this.startedUs = first.nowUs();
    this.wholeFromUs = startedUs;
    this.filler = new Filler(new Wiring(), startedUs);
    filler.onTick(first.monotonicUs, first.peers, first.inTouch, first.listed);
  }

  /** Runs an event, and then all the work that it has made possible. */
  void handle(Runnable event) {
    if (isInEvent) {
      event.run();
      return;
    }
    isInEvent = true;
    try {
      event.run();
      work();
      letters.forEach((peer, letter) -> front.send(peer, letter.toBytes()));
    } catch (RuntimeException bug) {
      front.onFailure(bug);
    } finally {
      letters.clear();
      isInEvent = false;
    }
  }

  /** Takes the keys in the order in which they are given room. */
  void want(List<Wanted> present) {
    wanted = present;
    Map<StepKey, Sequence> before = new HashMap<>(byKey);
    byKey.clear();
    byId.clear();
    for (Wanted one : present) {
      Sequence old = before.get(one.key);
      Sequence sequence = old == null ? new Sequence(one.key, outlook.cluster) : old;
      sequence.set(one.windows, one.firstDueUs);
      byKey.put(one.key, sequence);
      byId.put(sequence.id, sequence);
    }
    byKey.values().forEach(sequence -> sequence.meet(byKey));
    review();
    kept.forEach(sequence -> sequence.advance(outlook.nowUs, outlook.timetable, filler::add));
  }

  void onTick(Outlook present) {
    boolean isOtherCluster = present.cluster != outlook.cluster;
    boolean isJustRestored = !present.sinceBackup.equals(outlook.sinceBackup);
    outlook = present;
    if (isOtherCluster) {
      byKey.clear();
      want(wanted);
    } else if (present.monotonicUs >= reviewAtUs) {
      review();
    }
    boolean havePeersChanged =
        filler.onTick(present.monotonicUs, present.peers, present.inTouch, present.listed);
    List<Absences.Absence> over = absences.onTick(present.nowUs, present.inTouch);
    for (Sequence sequence : kept) {
      sequence.advance(present.nowUs, present.timetable, filler::add);
      if (havePeersChanged || isJustRestored) {
        sequence.blocks().stream().filter(Block::lacksSteps).forEach(filler::add);
      }
      for (Absences.Absence absence : over) {
        sequence
            .compareWith(absence.peer(), absence.fromUs(), absence.untilUs())
            .forEach(filler::add);
      }
    }
    work();

    // A step is made up to a beat before its time.
    long settledUs = present.nowUs + present.timetable.beatUs();
    for (Sequence sequence : kept) {
      isReportDue |= sequence.foldInto(folded);
      if (knowsMark) {
        settledUs = Math.min(settledUs, sequence.unsettledFrom(wholeFromUs));
      }
    }
    markUs = knowsMark ? settledUs : StepDisk.NO_MARK;
    if (isReportDue) {
      isReportDue = false;
      front.onReport(
          new Steps.Report(new FoldedWindows(Map.copyOf(folded), withoutRoom), groups, excess));
    }
    write();
  }

  void onMade(List<Made> steps) {
    for (Made made : steps) {
      Sequence sequence = byKey.get(made.key);
      Step step = sequence == null ? null : withLostReports(made, sequence);
      if (sequence != null && step != null) {
        StepRecord record = new StepRecord(sequence.id, made.timeUs, StepCodec.encode(step));
        keep(record);
        if (made.isShared
            && (kept.contains(sequence) || made.key.firstFrom(made.timeUs) % SAMPLED == 0)) {
          outlook.peers.forEach(peer -> letterTo(peer).records().add(record));
        }
      }
    }
  }

  void onLetter(String peer, byte[] bytes) {
    Letter letter = WireReader.decode(ByteBuffer.wrap(bytes), Letter::read);
    letter.records().forEach(this::keep);
    letter.replies().forEach(filler::onReply);
    letter.requests().forEach(request -> serve(peer, request));
  }

  /** Returns null if that depends on the step before, which is still being looked for. */
  private @Nullable Step withLostReports(Made made, Sequence sequence) {
    if (!kept.contains(sequence) || !LostReports.mayConcern(made.step)) {
      return made.step;
    } else if (!sequence.hasLookedBack()) {
      return null;
    }
    Step before = sequence.lastStepBefore(made.timeUs);
    return before == null ? made.step : LostReports.carriedInto(made.step, before, made.isExtreme);
  }

  private void work() {
    boolean hasMore = true;
    while (hasMore) {
      hasMore = filler.work();
    }
  }

  /** Decides which keys there is room for, by the groups that they have now. */
  private void review() {
    reviewAtUs = outlook.monotonicUs + StepTimes.REVIEW_US;
    List<Sequence> before = List.copyOf(kept);
    Map<StepKey, Integer> measured = new HashMap<>();
    Set<Window<?>> windows = new HashSet<>();
    Set<StepKey> givenUp = new HashSet<>();
    StepCost total = StepCost.NONE;
    kept.clear();
    excess = null;
    for (Wanted one : wanted) {
      Sequence sequence = requireNonNull(byKey.get(one.key));
      StepCost more = total.plus(StepCost.of(one.windows, sequence.groups()));
      String over = more.excessOver(outlook.limit.times(OVERDRAFT));
      if (over == null) {
        total = more;
        kept.add(sequence);
        windows.addAll(one.windows);
      } else if (!one.isSpare) {
        excess = "no steps for the newest windows, since steps would take " + over;
      } else {
        givenUp.add(one.key);
        excess = requireNonNullElse(excess, WITHOUT_SPARE_STEPS + over);
      }
      if (sequence.isMeasured()) {
        measured.put(one.key, sequence.groups());
      }
    }
    before.stream().filter(sequence -> !kept.contains(sequence)).forEach(Sequence::end);
    isReportDue |= folded.keySet().retainAll(windows) || !measured.equals(groups) || excess != null;
    isReportDue |= !givenUp.equals(withoutRoom);
    withoutRoom = Set.copyOf(givenUp);
    groups = Map.copyOf(measured);
  }

  private void keep(StepRecord record) {
    Sequence sequence = byId.get(record.sequence());
    if (sequence == null) {
      return;
    }
    sequence.measure(record);
    Block changed = kept.contains(sequence) ? sequence.put(record) : null;
    if (changed != null) {
      (sequence.isBrief() ? unwrittenBrief : unwrittenLasting).add(record);
      if (!sequence.isNewest(changed) && !filler.isChecking(changed)) {
        filler.add(changed);
      }
    }
  }

  private void serve(String peer, Request request) {
    Sequence sequence = byId.get(request.sequence());
    if (sequence == null || !kept.contains(sequence)) {
      letterTo(peer).replies().add(Reply.none(request.id()));
      return;
    }
    Block block = sequence.blockOf(request.first());
    read(
        block,
        () -> {
          boolean isWhole = filler.serve(peer, request, block);
          if (isWhole && !filler.has(block)) {
            sequence.maybeClose(block);
          }
        });
  }

  private void read(Block block, Runnable then) {
    if (block.isRead()) {
      then.run();
      return;
    }
    write();
    disk.read(
        block.sequence.id,
        block.timeOf(0),
        block.timeOf(Block.SIZE),
        reading ->
            handle(
                () -> {
                  hasDiskAnswered = true;
                  if (reading != null) {
                    onMark(reading.markUs());
                    block.sequence.onRead(block, reading.records());
                    if (!block.sequence.isBrief()) {
                      unwrittenLasting.addAll(reading.onlyBrief());
                    }
                  }
                  then.run();
                }));
  }

  private void onMark(long firstMarkUs) {
    if (!knowsMark) {
      knowsMark = true;
      wholeFromUs = Math.min(startedUs, firstMarkUs);
      markUs = wholeFromUs;
      // Otherwise a new disk could vouch for nothing if the process ended before its first step.
      disk.write(List.of(), List.of(), markUs, outlook.nowUs);
    }
  }

  private void write() {
    if (hasDiskAnswered && !(unwrittenBrief.isEmpty() && unwrittenLasting.isEmpty())) {
      disk.write(unwrittenBrief, unwrittenLasting, markUs, outlook.nowUs);
      unwrittenBrief = new ArrayList<>();
      unwrittenLasting = new ArrayList<>();
    }
  }

  private Letter letterTo(String peer) {
    return letters.computeIfAbsent(peer, first -> new Letter());
  }

  private final class Wiring implements Filler.Context {
    @Override
    public void read(Block block, Runnable then) {
      Keeper.this.read(block, then);
    }

    @Override
    public BitSet vouchedIn(Block block) {
      return block.neverHadFrom(block.isRead() ? wholeFromUs : startedUs);
    }

    @Override
    public boolean isSinceBackup(long timeUs) {
      return timeUs >= outlook.sinceBackup.fromUs && timeUs < outlook.sinceBackup.untilUs;
    }

    @Override
    public void onGap(StepRecord gap) {
      keep(gap);
    }

    @Override
    public Letter letterTo(String peer) {
      return Keeper.this.letterTo(peer);
    }
  }
}
