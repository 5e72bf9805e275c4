package io.leeway.coordinator.load;

import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.List;

/** Measures each beat's {@link BeatLoad}. All its times are on the monotonic clock. */
final class LoadMeter {
  /** Some answers that were given together, the busy time by then, and when that was. */
  private record Batch(int answers, int late, long busyUs, long atUs) {}

  private final BusyTime busy = new BusyTime();
  private final List<Batch> batches = new ArrayList<>();
  private long measuredAtUs;
  private long busyWhenMeasuredUs;
  private long beatAtUs;
  private long busyAtBeatUs;
  private long lastBusyUs;

  LoadMeter(long nowUs) {
    this.measuredAtUs = nowUs;
  }

  long measuredAtUs() {
    return measuredAtUs;
  }

  BusyTime busy() {
    return busy;
  }

  /** Returns for how long there was work during the last measurement. */
  long lastBusyUs() {
    return lastBusyUs;
  }

  long busySinceBeatUs(long nowUs) {
    return busy.onWork(nowUs) - busyAtBeatUs;
  }

  /** Notes the first poll of a beat, which was due when the beat came. */
  void onBeat(long beatAtUs, long nowUs) {
    this.beatAtUs = beatAtUs;
    busyAtBeatUs = Math.max(busyWhenMeasuredUs, busy.onWork(nowUs) - (nowUs - beatAtUs));
  }

  /** Notes some answers, of which {@code late} came after the previous ones had expired. */
  void onAnswers(int answers, int late, long nowUs) {
    batches.add(new Batch(answers, late, busy.onWork(nowUs), nowUs));
  }

  /**
   * Ends a measurement, and begins the next.
   *
   * <p>An answer waits for the coordinator's own thread and then for an evaluator, so their work
   * adds up. But they overlap, so the sum never counts for longer than the answers really took.
   *
   * @param expected how many queries were to be answered
   * @param evaluatorUs for how long the busiest evaluator has worked
   */
  BeatLoad measure(int expected, long evaluatorUs, long nowUs) {
    long busyUs = busy.onWork(nowUs);
    int given = batches.stream().mapToInt(Batch::answers).sum();
    int late = batches.stream().mapToInt(Batch::late).sum();
    boolean areMostLacking = 2 * given < expected;
    Batch last = areMostLacking ? new Batch(0, 0, busyUs, nowUs) : batchThatAnswersMostOf(given);
    long answeringUs = Math.min(last.busyUs() - busyAtBeatUs + evaluatorUs, last.atUs() - beatAtUs);
    BeatLoad load =
        new BeatLoad(
            (double) Math.max(busyUs - busyWhenMeasuredUs, evaluatorUs)
                / Math.max(1, nowUs - measuredAtUs),
            (double) Math.max(evaluatorUs, answeringUs) / Timetable.PREVIOUS_EXPIRY_US,
            areMostLacking ? 0 : 1 - (double) late / Math.max(1, given));
    batches.clear();
    lastBusyUs = busyUs - busyWhenMeasuredUs;
    measuredAtUs = nowUs;
    busyWhenMeasuredUs = busyUs;
    busyAtBeatUs = busyUs;
    return load;
  }

  private Batch batchThatAnswersMostOf(int given) {
    int counted = 0;
    for (Batch batch : batches) {
      counted += batch.answers();
      if (counted >= BeatLoad.MOST * given) {
        return batch;
      }
    }
    return new Batch(0, 0, busyAtBeatUs, beatAtUs);
  }
}
