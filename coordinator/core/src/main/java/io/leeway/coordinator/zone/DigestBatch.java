package io.leeway.coordinator.zone;

import io.leeway.coordinator.evidence.Workers;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.Stamp;
import io.leeway.link.evidence.Digest;
import io.leeway.model.roster.Progress;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.WallClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Gathers digests, so that {@link Workers} can apply them to their sessions side by side. The
 * frames are then handled one at a time, in the order of each link.
 *
 * <p>A beat's digests come one by one. So if they are much work, they are kept until there is
 * enough for every thread, but only while the partial would wait for other zones anyway, and no
 * other frame is behind them.
 */
public final class DigestBatch {
  /** No heartbeat is sent while the workers are waited for, so they take only so many at once. */
  private static final int DIGESTS_PER_THREAD = 8;

  /** Digests are kept only if one such part of a beat's is worth a helper. */
  private static final int PARTS_OF_A_BEAT = 32;

  /** A subject that a digest covers is as much work as so many cells, and a byte as one. */
  private static final int CELLS_PER_SUBJECT = 5;

  /** Says how long an instant's evidence is not needed. */
  public interface Waits {
    /** Returns until when, on the monotonic clock, more than so many zones are waited for. */
    long awaitsMoreZonesUntilUs(long instantUs, int zones);
  }

  private final RelayManager relays;
  private final Workers workers;
  private final WallClock clock;
  private final Progress progress;

  /** Each queue has a digest, and then whatever its link has brought since. */
  private Map<Link, Queue<Frame>> held = new LinkedHashMap<>();

  /* These describe the digests that are held. */
  private long instantUs;
  private long heldSinceUs;
  private boolean mayWait;

  private long cells;

  public DigestBatch(RelayManager relays, Workers workers, WallClock clock, Progress progress) {
    this.progress = progress;
    this.relays = relays;
    this.workers = workers;
    this.clock = clock;
  }

  /** Returns whether it has kept a relay's frame for later. A stamp may overtake any other. */
  public boolean hold(Link link, Frame frame) {
    Queue<Frame> frames = held.get(link);
    if (frames != null && !(frame instanceof Stamp)) {
      frames.add(frame);
      mayWait &= frame instanceof Digest digest && digest.instantUs() == instantUs;
      return true;
    } else if (workers.count() > 0 && frame instanceof Digest digest) {
      if (held.isEmpty()) {
        instantUs = digest.instantUs();
        heldSinceUs = clock.read().monotonicUs();
        mayWait = true;
        cells = 0;
      }
      mayWait &= digest.instantUs() == instantUs;
      cells += cellsOf(digest);
      held.put(link, new ArrayDeque<>(List.of(frame)));
      return true;
    }
    return false;
  }

  /** Handles all the frames that it holds unless they can wait, and returns when to be called. */
  public long poll(Waits waits) {
    if (held.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long ofAllZones = cells * relays.relaySessions().size() / held.size();
    boolean areEnough =
        held.size() > workers.count() && workers.helpersFor(cells) == workers.count();
    if (mayWait && !areEnough && workers.helpersFor(ofAllZones / PARTS_OF_A_BEAT) > 0) {
      long untilUs =
          Math.min(
              heldSinceUs + AnswerTimes.DIGEST_GAP_US,
              waits.awaitsMoreZonesUntilUs(instantUs, held.size()));
      if (clock.read().monotonicUs() < untilUs) {
        return untilUs;
      }
    }
    release();
    return Long.MAX_VALUE;
  }

  private void release() {

    Queue<Map.Entry<Link, Queue<Frame>>> waiting = new ArrayDeque<>(held.entrySet());
    held = new LinkedHashMap<>();
    int most = DIGESTS_PER_THREAD * (1 + workers.count());
    while (!waiting.isEmpty()) {
      List<Map.Entry<Link, Queue<Frame>>> wave =
          Stream.generate(waiting::remove).limit(Math.min(most, waiting.size())).toList();
      long[] spentUs = applyNextDigests(wave);
      for (int index = 0; index < wave.size(); index++) {
        Map.Entry<Link, Queue<Frame>> ofLink = wave.get(index);
        handleUntilAnotherDigest(ofLink.getKey(), ofLink.getValue(), spentUs[index]);
        if (!ofLink.getValue().isEmpty()) {
          waiting.add(ofLink);
        }
      }
    }
  }

  private void handleUntilAnotherDigest(Link link, Queue<Frame> frames, long spentUs) {
    long unchargedUs = spentUs;
    do {
      Frame frame = frames.remove();
      link.resume(unchargedUs, () -> relays.onFrame(link, frame, clock.read()));
      unchargedUs = 0;
      progress.onStep();
    } while (!frames.isEmpty() && !(frames.peek() instanceof Digest));
  }

  /** A zone has one session and a session has one link, so no two tasks share a zone. */
  private long[] applyNextDigests(List<Map.Entry<Link, Queue<Frame>>> wave) {
    long nowUs = clock.read().monotonicUs();
    List<Runnable> tasks = new ArrayList<>();
    long inAll = 0;
    for (Map.Entry<Link, Queue<Frame>> ofLink : wave) {
      Digest digest = (Digest) ofLink.getValue().element();
      EarlyRead read = relays.readEarly(ofLink.getKey(), digest, nowUs);

      tasks.add(read == null ? () -> {} : read);
      inAll += read == null ? 0 : cellsOf(digest);
    }
    return workers.runAll(tasks, workers.helpersFor(inAll));
  }

  private static long cellsOf(Digest digest) {
    return (long) CELLS_PER_SUBJECT * digest.covered().cardinality()
        + digest.changes().updates().length();
  }
}
