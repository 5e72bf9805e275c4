package io.leeway.server.http.question;

import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Tolerance;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An answer as plain numbers: the middle of each interval that may be acted on. */
public final class Midpoints {
  private static final int BYTES_OF_ITS_OWN = 72;
  private static final int BYTES_PER_LABEL = 120;
  private static final int BYTES_PER_SHORTAGE = 40;

  private record Shortage(int missing, int members) {}

  private final long timestampUs;
  private final long expiresUs;
  private final boolean isWhole;
  private final int missing;
  private final boolean isOfReported;

  /** What each group lacks, or else the whole, if it is usable without its missing members. */
  private final Set<Shortage> shortages;

  private final double[] values;
  private List<Map<String, String>> series = new ArrayList<>();

  /** By server, its own labels at the time. Only an answer that is kept has them. */
  private @Nullable Map<String, Map<String, String>> serverLabels;

  /** As in PromQL, a condition has only the series of which it holds. */
  public Midpoints(Answer answer) {
    DoubleStream.Builder middles = DoubleStream.builder();
    boolean hasAll = add(Map.of(), answer.result(), middles);
    for (Answer.Group group : answer.groups()) {
      hasAll &= add(group.labels(), group.result(), middles);
    }
    this.timestampUs = answer.timestampUs();
    this.expiresUs = answer.expiresUs();
    this.isWhole = hasAll;
    this.missing = answer.missing();
    this.isOfReported = restsOnReported(answer.result());
    this.shortages =
        (answer.groups().isEmpty()
                ? Stream.of(answer.result())
                : answer.groups().stream().map(Answer.Group::result))
            .filter(Midpoints::restsOnReported)
            .map(result -> new Shortage(result.missing(), result.members()))
            .collect(Collectors.toUnmodifiableSet());
    this.values = middles.build().toArray();
  }

  public long timestampUs() {
    return timestampUs;
  }

  /** Returns false if some series may have been left out, for lack of a usable interval. */
  public boolean isWhole() {
    return isWhole;
  }

  /** Returns whether there is a series, or it is known that there is none. */
  public boolean isUsable() {
    return isWhole || values.length > 0;
  }

  public int size() {
    return values.length;
  }

  public int missing() {
    return missing;
  }

  /**
   * Returns whether some value does without more members than a tolerance allows. An answer stays
   * usable beside any number of servers that are in doubt.
   */
  public boolean lacksMoreThan(Tolerance tolerance) {
    return (tolerance.isNone() && isOfReported && missing > 0)
        || shortages.stream().anyMatch(it -> !tolerance.allows(it.missing(), it.members()));
  }

  private static boolean restsOnReported(Result result) {
    AlertDecision decision = result.alertDecision();
    return decision != null && decision.state() == AlertState.CLEAR
        ? decision.basis() == Basis.REPORTED
        : result.actOn() == Basis.REPORTED;
  }

  public void forEach(ObjDoubleConsumer<Map<String, String>> action) {
    for (int i = 0; i < values.length; i++) {
      action.accept(series.get(i), values[i]);
    }
  }

  /** Returns the labels that a server had at this answer's instant, if they were kept. */
  public Optional<Map<String, String>> labelsOf(String server) {
    return Optional.ofNullable(serverLabels).map(all -> all.get(server));
  }

  long expiresUs() {
    return expiresUs;
  }

  /** Takes an earlier answer's labels if they are equal, and returns the heap that it then adds. */
  long keepAfter(@Nullable Midpoints earlier, ServerLabels servers) {
    long bytes = BYTES_OF_ITS_OWN + (long) Double.BYTES * values.length;
    bytes += (long) BYTES_PER_SHORTAGE * shortages.size();
    Map<String, Map<String, String>> present = new HashMap<>();
    series.stream()
        .flatMap(labels -> Stream.ofNullable(labels.get("instance")))
        .forEach(server -> present.computeIfAbsent(server, servers::of));
    if (earlier != null && present.equals(earlier.serverLabels)) {
      serverLabels = earlier.serverLabels;
    } else {
      serverLabels = present;
      bytes += (long) BYTES_PER_LABEL * present.size();
    }
    if (earlier != null && earlier.series.equals(series)) {
      series = earlier.series;
      return bytes;
    }
    return bytes
        + series.stream()
            .flatMap(labels -> labels.values().stream())
            .mapToLong(value -> BYTES_PER_LABEL + 2L * value.length())
            .sum();
  }

  /** Returns whether the result could be acted on. */
  private boolean add(Map<String, String> labels, Result result, DoubleStream.Builder middles) {
    if (result.alert() == AlertState.CLEAR) {
      return true;
    } else if (result.actOn() == null || result.alert() == AlertState.UNKNOWN) {
      return false;
    }
    boolean isOfAll = result.actOn() == Basis.ALL;
    for (Ranked leader : result.ranking()) {
      Map<String, String> own = new TreeMap<>(labels);
      own.putAll(leader.labels().isEmpty() ? Map.of("instance", leader.source()) : leader.labels());
      series.add(own);
      middles.add(
          (isOfAll || leader.reported() == null ? leader.range() : leader.reported()).middle());
    }
    Range usable = isOfAll ? result.range() : result.reported();
    if (usable != null && result.ranking().isEmpty()) {
      series.add(labels);
      middles.add(usable.middle());
    }
    return true;
  }
}
