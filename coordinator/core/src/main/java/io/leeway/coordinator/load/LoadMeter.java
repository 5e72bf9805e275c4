package io.leeway.coordinator.load;

import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.List;

/** Measures each beat's {@link BeatLoad}. All its times are on the monotonic clock. */
final class LoadMeter {
  /** Some answers that were given together, and the busy time by then. */
  private record Batch(int answers, int late, long busyUs) {}

  private final BusyTime busy = new BusyTime();
  private final List<Batch> batches = new ArrayList<>();
  private long measuredAtUs;
  private long busyWhenMeasuredUs;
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
    busyAtBeatUs = Math.max(busyWhenMeasuredUs, busy.onWork(nowUs) - (nowUs - beatAtUs));
  }

  /** Notes some answers, of which {@code late} came after the previous ones had expired. */
  void onAnswers(int answers, int late, long nowUs) {
    batches.add(new Batch(answers, late, busy.onWork(nowUs)));
  }

  /** Ends a measurement, in which so many queries were to be answered, and begins the next. */
  BeatLoad measure(int expected, long nowUs) {
    long busyUs = busy.onWork(nowUs);
    int given = batches.stream().mapToInt(Batch::answers).sum();
    int late = batches.stream().mapToInt(Batch::late).sum();
    boolean areMostLacking = 2 * given < expected;
    long answeringUs = (areMostLacking ? busyUs : busyWhenAnswered(given)) - busyAtBeatUs;
    BeatLoad load =
        new BeatLoad(
            (double) (busyUs - busyWhenMeasuredUs) / Math.max(1, nowUs - measuredAtUs),
            (double) Math.max(0, answeringUs) / Timetable.PREVIOUS_EXPIRY_US,
            areMostLacking ? 0 : 1 - (double) late / Math.max(1, given));
    batches.clear();
    lastBusyUs = busyUs - busyWhenMeasuredUs;
    measuredAtUs = nowUs;
    busyWhenMeasuredUs = busyUs;
    busyAtBeatUs = busyUs;
    return load;
  }

  private long busyWhenAnswered(int given) {
    int counted = 0;
    for (Batch batch : batches) {
      counted += batch.answers();
      if (counted >= BeatLoad.MOST * given) {
        return batch.busyUs();
      }
    }
    return busyAtBeatUs;
  }
}
