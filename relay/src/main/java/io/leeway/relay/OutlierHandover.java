package io.leeway.relay;

import io.leeway.link.Assignment;
import io.leeway.link.Frame;
import io.leeway.link.evidence.KeptOutliers;
import io.leeway.link.evidence.KeptOutliers.Outlier;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.evidence.DigestChecker;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries the values outside their ranges from a relay that stands down to the active one. */
final class OutlierHandover {
  private final SourceTable sources;
  private final Set<Outlier> unsettled = new LinkedHashSet<>();
  private long dueAtUs = Long.MIN_VALUE;

  OutlierHandover(SourceTable sources) {
    this.sources = sources;
  }

  /** Keeps all that this relay last heard outside, since it cannot tell which digests counted. */
  void onStandingDown(Assignment roster, DigestChecker.@Nullable Bequest bequest) {
    for (SourceState source : sources.roster()) {
      if (source.position() >= 0) {
        source
            .lastHeard()
            .findOutliers(roster.sources().get(source.position()), roster.metrics(), unsettled);
      }
    }
    if (bequest != null) {
      bequest.findOutliers(unsettled);
    }
    dueAtUs = Long.MIN_VALUE;
  }

  /** Tells the owner of those that are unsettled once a beat, and returns when that is next due. */
  long poll(Timetable timetable, long nowUs, Consumer<Frame> owner) {
    if (unsettled.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (nowUs >= dueAtUs) {
      dueAtUs = nowUs + timetable.beatUs();
      List<Outlier> told = unsettled.stream().limit(KeptOutliers.MAX_OUTLIERS).toList();
      // They go to the back, so that some which stay unsettled keep no others waiting.
      told.forEach(unsettled::remove);
      unsettled.addAll(told);
      owner.accept(new KeptOutliers(told, /* areSettled= */ false));
    }
    return dueAtUs;
  }

  void onSettled(List<Outlier> outliers) {
    outliers.forEach(unsettled::remove);
  }

  /** Has a session that takes over go by those that are still unsettled. */
  void onTakeover(DigestChecker checker) {
    onTold(List.copyOf(unsettled), checker);
    unsettled.clear();
  }

  /** Has the active relay's session go by some outliers, unless it has heard later values. */
  void onTold(List<Outlier> outliers, DigestChecker checker) {
    for (Outlier outlier : outliers) {
      SourceState source = sources.find(outlier.source());
      Range gauge = outlier.gauge();
      if (source == null || source.position() < 0) {
        continue;
      }
      if (gauge == null) {
        checker.onBreach(outlier);
      } else {
        source.lastHeard().learn(outlier.metric(), gauge, outlier.untilUs());
        checker.onHeard(source.position(), source.lastHeard());
      }
    }
  }
}
