package io.leeway.server.timeline;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.query.Tolerance;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.time.Clock;
import io.leeway.server.series.Point;
import io.leeway.server.series.PromSelector;
import io.leeway.server.series.Recall;
import io.leeway.server.series.Resolution;
import io.leeway.server.series.Series;
import io.leeway.server.series.Steps;
import io.leeway.server.series.TrackFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * Some real timelines, on real files, that call each other directly and go by the answers' time.
 */
public final class Timelines implements AutoCloseable {
  public static final String FIRST = "c1";
  static final HistoryId HISTORY = new HistoryId(1_700_000_000_000L, 0);

  final AtomicLong bytesSent = new AtomicLong();
  volatile HistoryId history = HISTORY;
  volatile boolean refusesCopies;
  long maxBytes = Timeline.DEFAULT_MAX_BYTES;

  private final Path folder;
  private final Map<String, Timeline> running = new ConcurrentHashMap<>();
  private final Map<String, Boolean> known = new ConcurrentHashMap<>();
  private volatile long nowUs;

  public Timelines(Path folder) {
    this.folder = folder;
  }

  /** Copies a stored sample into a folder. */
  public static void unzip(String name, Path folder) throws IOException {
    try (ZipInputStream zip =
        new ZipInputStream(
            requireNonNull(Timelines.class.getResourceAsStream("/stored/" + name)))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (!entry.isDirectory()) {
          Path file = folder.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(zip, file);
        }
      }
    }
  }

  Path folderOf(String id) {
    return folder.resolve(id);
  }

  public Timeline start(String id) {
    Peers peers =
        new Peers() {
          @Override
          public SortedSet<String> ids() {
            SortedSet<String> others = new TreeSet<>(known.keySet());
            others.remove(id);
            return others;
          }

          @Override
          public CompletableFuture<byte[]> ask(String other, byte[] request) {
            Timeline peer = running.get(other);
            bytesSent.addAndGet(request.length);
            boolean isCopy = request[0] == Timeline.Request.KEEP_TRANSITIONS.ordinal();
            return peer == null || (isCopy && refusesCopies)
                ? CompletableFuture.failedFuture(new IOException("it is down"))
                : peer.serve(request)
                    .whenComplete((reply, no) -> bytesSent.addAndGet(reply.length));
          }
        };
    Clock clock =
        new Clock() {
          @Override
          public long monotonicUs() {
            return nowUs;
          }

          @Override
          public long wallUs() {
            return nowUs;
          }
        };
    Timeline timeline = new Timeline(id, folderOf(id), maxBytes, peers, () -> history, clock);
    known.put(id, true);
    running.put(id, timeline);
    return timeline;
  }

  /** A timeline that closes waits only briefly for its last answers, so they are written first. */
  void stop(String id) {
    get(id).whenWritten().join();
    get(id).close();
    running.remove(id);
  }

  void forget(String id) {
    stop(id);
    known.remove(id);
  }

  public Timeline get(String id) {
    return Objects.requireNonNull(running.get(id));
  }

  public void give(String id, List<Answer> answers) {
    answers.forEach(answer -> nowUs = Math.max(nowUs, answer.timestampUs()));
    get(id).listener().onAnswers(answers);
  }

  /** Waits until all has been written, sealed and copied. */
  public void settle() {
    running.values().forEach(timeline -> timeline.whenSettled().join());
  }

  public Recall read(String id, Read read) {
    get(id).whenWritten().join();
    try {
      return get(id).read(read).join();
    } catch (CompletionException e) {
      throw (RuntimeException) Objects.requireNonNull(e.getCause());
    }
  }

  /** Returns all the points of a group, or with no labels those of the whole query. */
  public List<Point> points(
      String id, String query, Map<String, String> labels, Resolution finest) {
    TrackFilter filter = TrackFilter.exactly(Series.trackOf(query, labels));
    return read(id, Read.between(query, filter, finest, 0, nowUs + 1))
        .points(query, labels.isEmpty());
  }

  public PromSelector.Results evaluate(String id, String selector, Steps steps) {
    PromSelector selection = PromSelector.parse(selector, WorkMeter.unlimited());
    return selection.evaluate(
        read(id, Read.at(selection.queries(), selection.filter(), steps)), steps);
  }

  public List<PromSelector.Result> evaluateAt(String id, String selector, long atUs) {
    PromSelector selection = PromSelector.parse(selector, WorkMeter.unlimited());
    Read read = Read.at(selection.queries(), selection.filter(), Steps.only(atUs));
    return selection.evaluateAt(read(id, read), atUs, Tolerance.NONE).series();
  }

  @Override
  public void close() {
    running.values().forEach(Timeline::close);
  }
}
