package io.leeway.agent.series;

import static java.util.stream.Collectors.toSet;

import io.leeway.protocol.datagram.ForgottenValues;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * When each metric was last pushed by a sender that is never idle. These times are of the wall
 * clock, so that a later run knows which senders it has yet to hear. Any thread may call.
 */
public final class KnownSenders {
  /** How long a silent sender and its series are remembered. */
  public static final long MEMORY_US = 86_400_000_000L;

  private static final int MOST = 20_000;

  /** The times are saved only now and then, and the wall clock may be wrong by some more. */
  private static final long SLACK_US = 120_000_000;

  /** It stands for the job of a metric that may have been pushed, or have had any other input. */
  private static final String UNRECORDED = "\0";

  /** The job is empty if the input cannot tell processes apart. */
  private record Sent(String metric, String job) {}

  /** It stands for every metric that no input of this run has given. */
  private static final Sent ANY = new Sent("", UNRECORDED);

  private final Clock clock;
  private final Map<Sent, Long> heardAtUs = new HashMap<>(0);
  private final Map<Sent, Long> ofEarlierRuns = new HashMap<>(0);

  /** The labels that each metric's series had, as pairs of a name and a value. */
  private final Map<String, Set<Key>> labelsByMetric = new HashMap<>(0);

  private final Function<String, Stream<Labels>> seriesOf;
  private volatile boolean mayHaveUnrecorded;

  /** The metrics that inputs have given while any other is suspected. */
  private final Set<String> given = new HashSet<>(0);

  private Runnable onNews = () -> {};

  /** Takes what gives the pushed series that a metric has now. */
  public KnownSenders(Clock clock, Function<String, Stream<Labels>> seriesOf) {
    this.seriesOf = seriesOf;
    this.clock = clock;
  }

  public synchronized boolean isEmpty() {
    return heardAtUs.isEmpty() && ofEarlierRuns.isEmpty();
  }

  /** Sets what is told, and must not wait, when an earlier save would leave out a sender. */
  public synchronized void onNews(Runnable listener) {
    onNews = listener;
  }

  /** Saves a run whose inputs have stopped. */
  public synchronized byte[] save() {
    return save(Set.of());
  }

  /** Saves a run that may crash. Its senders may gain labels until then, so they may have any. */
  public synchronized byte[] saveWhileRunning() {
    return save(heardAtUs.keySet().stream().map(Sent::metric).collect(toSet()));
  }

  private byte[] save(Set<String> withAnyLabels) {
    dropTheOld();
    Map<Sent, Long> all = new HashMap<>(ofEarlierRuns);
    all.putAll(heardAtUs);
    labelsByMetric.keySet().retainAll(all.keySet().stream().map(Sent::metric).collect(toSet()));
    noteLabels();
    return new WireWriter()
        .list(
            all.entrySet(),
            (it, to) -> to.text(it.getKey().metric()).text(it.getKey().job()).signed(it.getValue()))
        .list(
            labelsByMetric.entrySet().stream()
                .filter(it -> !withAnyLabels.contains(it.getKey()))
                .toList(),
            (it, to) -> to.text(it.getKey()).list(it.getValue(), Key::write))
        .toBytes();
  }

  /** Takes what an earlier run saved, before any sender has been heard. */
  public synchronized void restore(byte[] saved) {
    WireReader file = WireReader.ofTrusted(saved);
    file.list(in -> Map.entry(new Sent(in.text(), in.text()), in.signed()))
        .forEach(it -> ofEarlierRuns.put(it.getKey(), it.getValue()));
    mayHaveUnrecorded = ofEarlierRuns.keySet().stream().anyMatch(it -> it.job().equals(UNRECORDED));
    if (file.hasRemaining()) {
      file.list(in -> Map.entry(in.text(), Set.copyOf(in.list(Key::read))))
          .forEach(it -> labelsByMetric.put(it.getKey(), it.getValue()));
    }
  }

  /** Takes the metrics that may have been pushed to an earlier run which recorded no senders. */
  synchronized void suspect(Collection<String> metrics) {
    metrics.stream()
        .limit(MOST)
        .forEach(metric -> ofEarlierRuns.put(new Sent(metric, UNRECORDED), clock.wallUs()));
    mayHaveUnrecorded |= !metrics.isEmpty();
  }

  /** Says that an earlier run had senders of which there is no record, so any may have died. */
  public synchronized void suspectEveryMetric() {
    ofEarlierRuns.put(ANY, clock.wallUs());
    mayHaveUnrecorded = true;
  }

  /** Ends the suspicion of the metrics that any input gives. */
  void onGiven(Set<String> metrics) {
    if (mayHaveUnrecorded) {
      synchronized (this) {
        if (!ofEarlierRuns.containsKey(ANY)) {
          given.clear();
        } else if (given.size() < MOST) {
          given.addAll(metrics);
        }
        ofEarlierRuns
            .keySet()
            .removeIf(it -> it.job().equals(UNRECORDED) && metrics.contains(it.metric()));
        mayHaveUnrecorded =
            ofEarlierRuns.keySet().stream().anyMatch(it -> it.job().equals(UNRECORDED));
      }
    }
  }

  /** Any sender of the same metric or job succeeds one of an earlier run. */
  synchronized void note(Collection<String> metrics, String job) {
    long nowUs = clock.wallUs();
    if (heardAtUs.size() >= MOST) {
      dropTheOld();
    }
    boolean hasNews = false;
    for (String metric : metrics) {
      Sent sent = new Sent(metric, job);
      if (heardAtUs.size() < MOST || heardAtUs.containsKey(sent)) {
        Long lastUs = heardAtUs.put(sent, nowUs);
        hasNews |= lastUs == null || nowUs - lastUs > SLACK_US / 2;
      }
    }
    ofEarlierRuns
        .keySet()
        .removeIf(it -> metrics.contains(it.metric()) || (!job.isEmpty() && job.equals(it.job())));
    if (hasNews) {
      onNews.run();
    }
  }

  /**
   * Tells of the senders of some metrics that have not been heard in this run, though an earlier
   * run heard them within so long of now.
   */
  public synchronized ForgottenValues unheardOf(Collection<String> metrics, long withinUs) {
    long fromUs = clock.wallUs() - Math.min(withinUs + SLACK_US, MEMORY_US);
    if (ofEarlierRuns.getOrDefault(ANY, Long.MIN_VALUE) >= fromUs && !given.containsAll(metrics)) {
      return ForgottenValues.ofLostSenders(Set.of());
    }
    List<String> unheard =
        ofEarlierRuns.entrySet().stream()
            .filter(it -> it.getValue() >= fromUs && metrics.contains(it.getKey().metric()))
            .map(it -> it.getKey().metric())
            .toList();
    if (unheard.isEmpty()) {
      return ForgottenValues.NONE;
    }
    Set<Key> labels = new TreeSet<>();
    unheard.forEach(metric -> labels.addAll(labelsByMetric.getOrDefault(metric, Set.of())));
    return ForgottenValues.ofLostSenders(
        labelsByMetric.keySet().containsAll(unheard) ? labels : Set.of());
  }

  public synchronized void clear() {
    heardAtUs.clear();
    ofEarlierRuns.clear();
    given.clear();
  }

  /** A metric that has no series now keeps its labels, and one with too many has none. */
  private void noteLabels() {
    Set<String> unheard = ofEarlierRuns.keySet().stream().map(Sent::metric).collect(toSet());
    int room = MOST;
    for (String metric : heardAtUs.keySet().stream().map(Sent::metric).collect(toSet())) {
      Set<Key> labels =
          seriesOf
              .apply(metric)
              .flatMap(series -> series.toMap().entrySet().stream())
              .map(label -> new Key(List.of(label.getKey(), label.getValue())))
              .collect(toSet());
      if (unheard.contains(metric) || labels.size() > Math.min(room, ExpressionReading.MAX_KEYS)) {
        labelsByMetric.remove(metric);
      } else if (!labels.isEmpty()) {
        labelsByMetric.put(metric, labels);
        room -= labels.size();
      }
    }
  }

  private void dropTheOld() {
    long oldestUs = clock.wallUs() - MEMORY_US;
    heardAtUs.values().removeIf(atUs -> atUs < oldestUs);
    ofEarlierRuns.values().removeIf(atUs -> atUs < oldestUs);
  }
}
