package io.leeway.coordinator.keeper;

import io.leeway.coordinator.keeper.Letter.Reply;
import io.leeway.coordinator.keeper.Letter.Request;
import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.step.FoldedWindows;
import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.StepKey;
import io.leeway.coordinator.step.Window;
import io.leeway.coordinator.step.Window.Span;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps every step of every window, on a thread of its own. It stores what its coordinator and the
 * others make, fills in what it lacks, and folds the windows.
 */
final class Keeper {
  /** The coordinator, as the keeper sees it. Each call takes effect later, on that thread. */
  interface Front {
    void send(String peer, byte[] letter);

    void onFolded(FoldedWindows windows);

    void onFailure(RuntimeException failure);
  }

  /**
   * A key that has windows.
   *
   * @param firstDueUs the time from which it must have every step
   */
  record Wanted(StepKey key, long firstDueUs, List<Window<?>> windows) {}

  /**
   * What only the coordinator can know.
   *
   * @param peers the other coordinators that are in touch or are still counted on
   */
  record Outlook(
      long nowUs,
      long monotonicUs,
      Timetable timetable,
      long cluster,
      List<String> peers,
      Set<String> inTouch) {}

  /**
   * A step that this coordinator has made.
   *
   * @param isShared whether it is for this coordinator to send it to the others
   */
  record Made(StepKey key, long timeUs, Step step, boolean isShared) {}

  private final StepDisk disk;
  private final Front front;
  private final Filler filler;
  private final long startedUs;
  private final Map<StepKey, Sequence> byKey = new LinkedHashMap<>();
  private final Map<String, Sequence> byId = new HashMap<>();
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

  Keeper(StepDisk disk, Front front, Outlook first) {
    this.disk = disk;
    this.front = front;
    this.outlook = first;
    this.startedUs = first.nowUs();
    this.wholeFromUs = startedUs;
    this.filler = new Filler(new Wiring(), startedUs);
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

  void want(List<Wanted> present) {
    wanted = present;
    Map<StepKey, Sequence> before = new LinkedHashMap<>(byKey);
    Set<Window<?>> windows = new HashSet<>();
    byKey.clear();
    byId.clear();
    for (Wanted one : present) {
      Sequence kept = before.remove(one.key);
      Sequence sequence = kept == null ? new Sequence(one.key, outlook.cluster) : kept;
      sequence.set(one.windows, one.firstDueUs);
      sequence.advance(outlook.nowUs, outlook.timetable, filler::add);
      byKey.put(one.key, sequence);
      byId.put(sequence.id, sequence);
      windows.addAll(one.windows);
    }
    before.values().forEach(Sequence::end);
    folded.keySet().retainAll(windows);
  }

  void onTick(Outlook present) {
    boolean isOtherCluster = present.cluster != outlook.cluster;
    outlook = present;
    if (isOtherCluster) {
      List<Wanted> same = wanted;
      want(List.of());
      want(same);
    }
    boolean havePeersChanged = filler.onTick(present.monotonicUs, present.peers, present.inTouch);
    for (Sequence sequence : byKey.values()) {
      sequence.advance(present.nowUs, present.timetable, filler::add);
      if (havePeersChanged) {
        sequence.blocks().stream().filter(Block::lacksSteps).forEach(filler::add);
      }
    }
    work();

    boolean isChanged = false;
    markUs = knowsMark ? present.nowUs : StepDisk.NO_MARK;
    for (Sequence sequence : byKey.values()) {
      isChanged |= sequence.foldInto(folded);
      markUs = knowsMark ? Math.min(markUs, sequence.unsettledFrom(wholeFromUs)) : markUs;
    }
    if (isChanged) {
      front.onFolded(new FoldedWindows(Map.copyOf(folded)));
    }
    write();
  }

  void onMade(List<Made> steps) {
    for (Made made : steps) {
      Sequence sequence = byKey.get(made.key);
      if (sequence != null) {
        StepRecord record = new StepRecord(sequence.id, made.timeUs, StepCodec.encode(made.step));
        keep(record);
        if (made.isShared) {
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

  private void work() {
    boolean hasMore = true;
    while (hasMore) {
      hasMore = filler.work();
    }
  }

  private void keep(StepRecord record) {
    Sequence sequence = byId.get(record.sequence());
    Block changed = sequence == null ? null : sequence.put(record);
    if (changed != null) {
      (changed.sequence.isBrief() ? unwrittenBrief : unwrittenLasting).add(record);
      if (!changed.sequence.isNewest(changed) && !filler.isChecking(changed)) {
        filler.add(changed);
      }
    }
  }

  private void serve(String peer, Request request) {
    Sequence sequence = byId.get(request.sequence());
    if (sequence == null) {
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
                    knowsMark = true;
                    wholeFromUs = Math.min(startedUs, reading.markUs());
                    block.sequence.onRead(block, reading.records());
                  }
                  then.run();
                }));
  }

  private void write() {
    if (hasDiskAnswered && !(unwrittenBrief.isEmpty() && unwrittenLasting.isEmpty())) {
      long safeMarkUs = knowsMark ? Math.min(markUs, outlook.nowUs) : StepDisk.NO_MARK;
      disk.write(unwrittenBrief, unwrittenLasting, safeMarkUs, outlook.nowUs);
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
    public void onGap(StepRecord gap) {
      keep(gap);
    }

    @Override
    public Letter letterTo(String peer) {
      return Keeper.this.letterTo(peer);
    }
  }
}
