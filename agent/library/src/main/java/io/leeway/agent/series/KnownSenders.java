package io.leeway.agent.series;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * When each metric was last pushed by a sender that is never idle. These times are of the wall
 * clock, so that a later run knows which senders it has yet to hear. Any thread may call.
 */
public final class KnownSenders {
  private static final int MOST = 20_000;

  /** The times are saved only now and then, and the wall clock may be wrong by some more. */
  private static final long SLACK_US = 120_000_000;

  /** The job is empty if the input cannot tell processes apart. */
  private record Sent(String metric, String job) {}

  private final Clock clock;
  private final Map<Sent, Long> heardAtUs = new HashMap<>(0);
  private final Map<Sent, Long> ofEarlierRuns = new HashMap<>(0);

  KnownSenders(Clock clock) {
    this.clock = clock;
  }

  public synchronized boolean isEmpty() {
    return heardAtUs.isEmpty() && ofEarlierRuns.isEmpty();
  }

  public synchronized byte[] save() {
    dropTheOld();
    Map<Sent, Long> all = new HashMap<>(ofEarlierRuns);
    all.putAll(heardAtUs);
    return new WireWriter()
        .list(
            all.entrySet(),
            (it, to) -> to.text(it.getKey().metric()).text(it.getKey().job()).signed(it.getValue()))
        .toBytes();
  }

  /** Takes what an earlier run saved, before any sender has been heard. */
  public synchronized void restore(byte[] saved) {
    WireReader.ofTrusted(saved)
        .list(in -> Map.entry(new Sent(in.text(), in.text()), in.signed()))
        .forEach(it -> ofEarlierRuns.put(it.getKey(), it.getValue()));
  }

  /** Any sender of the same metric or job succeeds one of an earlier run. */
  synchronized void note(Collection<String> metrics, String job) {
    long nowUs = clock.wallUs();
    if (heardAtUs.size() >= MOST) {
      dropTheOld();
    }
    for (String metric : metrics) {
      Sent sent = new Sent(metric, job);
      if (heardAtUs.size() < MOST || heardAtUs.containsKey(sent)) {
        heardAtUs.put(sent, nowUs);
      }
    }
    ofEarlierRuns
        .keySet()
        .removeIf(it -> metrics.contains(it.metric()) || (!job.isEmpty() && job.equals(it.job())));
  }

  /**
   * Returns whether a sender of one of these metrics has not been heard in this run, though an
   * earlier run heard it within so long of now.
   */
  synchronized boolean isAnyUnheard(Collection<String> metrics, long withinUs) {
    long fromUs = clock.wallUs() - Math.min(withinUs + SLACK_US, ForgottenSeries.LONGEST_US);
    return ofEarlierRuns.entrySet().stream()
        .anyMatch(it -> it.getValue() >= fromUs && metrics.contains(it.getKey().metric()));
  }

  synchronized void clear() {
    heardAtUs.clear();
    ofEarlierRuns.clear();
  }

  private void dropTheOld() {
    long oldestUs = clock.wallUs() - ForgottenSeries.LONGEST_US;
    heardAtUs.values().removeIf(atUs -> atUs < oldestUs);
    ofEarlierRuns.values().removeIf(atUs -> atUs < oldestUs);
  }
}
