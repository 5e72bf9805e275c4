package io.leeway.coordinator.keeper;

import io.leeway.coordinator.keeper.Letter.Reply;
import io.leeway.coordinator.keeper.Letter.Request;
import io.leeway.coordinator.step.Step;
import io.leeway.protocol.time.StepTimes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks blocks. A check reads a block from the disk, and asks each other keeper in turn for what
 * it lacks. A step that nobody has is a confirmed gap if all have replied, and more than half of
 * all that are listed vouch that they never had it. Otherwise it is lost, or is looked for again if
 * some keeper could not tell.
 */
final class Filler {
  /** A reply has one step more than fits in this, so that it holds up no partial for long. */
  private static final int REPLY_BYTES = 64 << 10;

  /** This is about 4 MiB a second. */
  private static final int BYTES_PER_TICK = 1 << 20;

  /** A check that reads the disk waits while the others' blocks have so many bytes in all. */
  private static final long MOST_BYTES_IN_CHECKS = 16 << 20;

  private static final int LEAST_BYTES_PER_STEP = 1_000;

  /** So many of a sequence's newest blocks come before any sequence's older ones. */
  private static final int RECENT_BLOCKS = 3;

  /** What it needs of the keeper. */
  interface Context {
    /** Reads a block from the disk unless that has been done, and goes on even if it fails. */
    void read(Block block, Runnable then);

    /** Returns the places at which this keeper knows that it has never had a step. */
    BitSet vouchedIn(Block block);

    /** Returns whether a time is between a restored backup and its restore. */
    boolean isSinceBackup(long timeUs);

    void onGap(StepRecord gap);

    Letter letterTo(String peer);
  }

  private static final class Check {
    final Block block;
    final long bytes;
    final int until;
    final Deque<String> unasked;
    final Map<String, BitSet> toCompare;
    final List<BitSet> votes = new ArrayList<>();
    boolean haveAllReplied = true;
    boolean areAllSure = true;
    boolean isDueAgain;

    /** The peer that is being asked has given all that it has before this place. */
    int from;

    long askedAtUs;

    Check(Block block, long bytes, Deque<String> peers) {
      this.block = block;
      this.bytes = bytes;
      this.until = block.placeOf(block.sequence.overdueUntil());
      this.unasked = peers;
      this.toCompare = block.takeToCompare();
    }

    BitSet wantedOf(String peer) {
      BitSet wanted = block.wantedBefore(until);
      wanted.or(toCompare.getOrDefault(peer, wanted));
      return wanted;
    }

    boolean confirmsGapAt(int place, int listed) {
      return haveAllReplied
          && 2 * votes.stream().filter(one -> one.get(place)).count()
              > Math.max(listed, votes.size());
    }
  }

  private final Context context;
  private final Set<Block> inMemory = new LinkedHashSet<>();
  private final Set<Block> recent = new LinkedHashSet<>();
  private final Set<Block> older = new LinkedHashSet<>();
  private final Set<Block> unsure = new LinkedHashSet<>();
  private final Map<Block, Check> running = new HashMap<>();
  private final Deque<Check> toAsk = new ArrayDeque<>();
  private final Map<Long, Check> asking = new LinkedHashMap<>();
  private List<String> peers = List.of();
  private Set<String> inTouch = Set.of();
  private int listed;
  private long lastRequest;
  private long bytesInChecks;
  private long allowedBytes;
  private long nowUs;
  private long retryAtUs = Long.MIN_VALUE;

  /** Numbers its requests from a time, so that no reply to an earlier process is taken for one. */
  Filler(Context context, long firstRequest) {
    this.context = context;
    this.lastRequest = firstRequest;
  }

  /** Has a block checked, or checked again if that has begun. */
  void add(Block block) {
    Check begun = running.get(block);
    if (begun != null) {
      begun.isDueAgain = true;
    } else if (block.isRead()) {
      inMemory.add(block);
    } else if (block.first + RECENT_BLOCKS * Block.SIZE > block.sequence.overdueUntil()) {
      recent.add(block);
    } else {
      older.add(block);
    }
  }

  /** Returns whether a block is being checked or soon will be, and so must not be closed. */
  boolean has(Block block) {
    return running.containsKey(block)
        || inMemory.contains(block)
        || recent.contains(block)
        || older.contains(block);
  }

  boolean isChecking(Block block) {
    return running.containsKey(block);
  }

  /** Takes the monotonic time and the other keepers, and returns whether those have changed. */
  boolean onTick(long monotonicUs, List<String> all, Set<String> reachable, int nowListed) {
    boolean isChanged = !all.equals(peers) || !reachable.equals(inTouch) || nowListed != listed;
    listed = nowListed;
    nowUs = monotonicUs;
    peers = all;
    inTouch = reachable;
    allowedBytes = BYTES_PER_TICK;
    for (Map.Entry<Long, Check> asked : List.copyOf(asking.entrySet())) {
      Check check = asked.getValue();
      if (nowUs - check.askedAtUs > StepTimes.REPLY_US || !inTouch.contains(check.unasked.peek())) {
        giveUp(asked.getKey(), check);
      }
    }
    if (isChanged || nowUs >= retryAtUs) {
      retryAtUs = nowUs + StepTimes.RETRY_US;
      List<Block> again = List.copyOf(unsure);
      unsure.clear();
      again.forEach(this::add);
    }
    return isChanged;
  }

  /** Does one piece of work, and returns whether there was any that could be done now. */
  boolean work() {
    if (!toAsk.isEmpty() && allowedBytes > 0) {
      ask(toAsk.remove());
      return true;
    }
    Set<Block> queue = !inMemory.isEmpty() ? inMemory : !recent.isEmpty() ? recent : older;
    if (queue.isEmpty() || (inMemory.isEmpty() && bytesInChecks >= MOST_BYTES_IN_CHECKS)) {
      return false;
    }
    Block block = queue.iterator().next();
    queue.remove(block);
    if (block.sequence.has(block) && !running.containsKey(block)) {
      start(block);
    }
    return true;
  }

  void onReply(Reply reply) {
    Check check = asking.remove(reply.id());
    if (check != null) {
      check.from = reply.untilPlace();
      if (check.from >= check.until) {
        check.from = 0;
        check.unasked.remove();
        check.votes.add(reply.vouched());
        check.areAllSure &= reply.isSure();
      }
      goOn(check);
    }
  }

  /** Answers a peer from a block, and returns whether the reply had room for all that it wants. */
  boolean serve(String peer, Request request, Block block) {
    Letter letter = context.letterTo(peer);
    int place = 0;
    for (int bytes = 0; place < Block.SIZE && bytes < REPLY_BYTES; place++) {
      Step step = block.get(place);
      if (step != null && request.wanted().get(place)) {
        byte[] body = StepCodec.encode(step);
        letter.records().add(new StepRecord(request.sequence(), block.timeOf(place), body));
        bytes += body.length;
      }
    }
    letter.replies().add(new Reply(request.id(), place, context.vouchedIn(block), block.isRead()));
    return request.wanted().nextSetBit(place) < 0;
  }

  private void start(Block block) {
    List<String> order = new ArrayList<>(peers);
    Collections.rotate(order, (int) (block.first / Block.SIZE) + block.sequence.id.hashCode());
    long bytes = Block.SIZE * (long) Math.max(LEAST_BYTES_PER_STEP, block.sequence.stepBytes());
    Check check = new Check(block, block.isRead() ? 0 : bytes, new ArrayDeque<>(order));
    running.put(block, check);
    bytesInChecks += check.bytes;
    context.read(block, () -> goOn(check));
  }

  private void goOn(Check check) {
    if (check.unasked.stream().allMatch(peer -> check.wantedOf(peer).isEmpty())) {
      finish(check);
    } else if (check.bytes == 0) {
      toAsk.addFirst(check);
    } else {
      toAsk.addLast(check);
    }
  }

  private void ask(Check check) {
    String peer = check.unasked.element();
    Block block = check.block;
    long id = ++lastRequest;
    asking.put(id, check);
    check.askedAtUs = nowUs;
    if (inTouch.contains(peer)) {
      BitSet wanted = check.wantedOf(peer);
      wanted.clear(0, check.from);
      context
          .letterTo(peer)
          .requests()
          .add(new Request(id, block.sequence.id, block.first, wanted));
      allowedBytes -=
          Math.min(REPLY_BYTES, (long) wanted.cardinality() * block.sequence.stepBytes());
    } else {
      giveUp(id, check);
    }
  }

  private void giveUp(long request, Check check) {
    check.haveAllReplied = false;
    onReply(Reply.none(request));
  }

  private void finish(Check check) {
    Block block = check.block;
    check.votes.add(context.vouchedIn(block));
    boolean areAllRead = check.areAllSure && block.isRead();
    boolean haveAllLooked = check.haveAllReplied && areAllRead && check.votes.size() >= listed;
    boolean isAnyEmpty = false;
    boolean isAnyLacking = false;
    for (int place = 0; place < check.until; place++) {
      boolean isDue = block.first + place >= block.sequence.firstDue();
      // A restore gives up all that came after its backup, or no long window could be used again.
      boolean isGivenUp = haveAllLooked && context.isSinceBackup(block.timeOf(place));
      if (block.get(place) == null && isDue && (isGivenUp || check.confirmsGapAt(place, listed))) {
        context.onGap(new StepRecord(block.sequence.id, block.timeOf(place), new byte[0]));
      } else if (block.get(place) == null) {
        isAnyEmpty = true;
        isAnyLacking |= isDue;
      }
    }
    // A disk that cannot be read holds up no new window, but may yet turn out to have older steps.
    block.onChecked(check.until, check.haveAllReplied && (areAllRead || !isAnyLacking));
    if (!check.haveAllReplied || (isAnyEmpty && !areAllRead)) {
      unsure.add(block);
    }
    running.remove(block);
    bytesInChecks -= check.bytes;
    block.sequence.onChecked(block);
    if (check.isDueAgain) {
      add(block);
    }
  }
}
