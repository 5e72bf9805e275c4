package io.leeway.coordinator.estimate;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.frame.PeerMoves.Part;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Target;
import io.leeway.model.keyed.Combination;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.objects.Object2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2DoubleMap;
import it.unimi.dsi.fastutil.objects.Object2DoubleMaps;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What every coordinator's zones have told of one term between beats. */
final class TermEstimate {
  /** The other coordinators are not told of a change smaller than this share of the bound. */
  private static final double WORTH_SHARING = 0.05;

  private record Held(Part part, long changedAtUs) {}

  private final LiveTerm term;
  private final Map<String, Held> byCoordinator = new HashMap<>();

  /** Of a max, or of a min with signs turned, each own zone's extreme. */
  private final Object2DoubleMap<ZoneMoves> byZone = new Object2DoubleLinkedOpenHashMap<>(2);

  /** The zone whose extreme is the own part. */
  private @Nullable ZoneMoves leader;

  private final Set<ShownValue> shown = new LinkedHashSet<>(2);
  private @Nullable Target target;
  private Part own;
  private Part shared;

  TermEstimate(LiveTerm term) {
    this.term = term;
    this.own = new Part(term.key(), 0, isSum() ? 0 : Double.NEGATIVE_INFINITY);
    this.shared = own;
    byZone.defaultReturnValue(Double.NEGATIVE_INFINITY);
  }

  LiveTerm term() {
    return term;
  }

  /** A term that is not estimated only keeps what peers send, in case it is estimated soon. */
  boolean isEstimated() {
    return target != null;
  }

  /** Returns the values of answers that follow it, which {@link ShownValues} keeps. */
  Set<ShownValue> shown() {
    return shown;
  }

  boolean isSum() {
    return term.question().combination() == Combination.SUM;
  }

  /** Takes the term's latest target, and returns whether it has just begun to be estimated. */
  boolean aim() {
    boolean wasEstimated = isEstimated();
    Target planned = term.statistics().target();
    target = planned != null && planned.hasEstimates() ? planned : null;
    return isEstimated() && !wasEstimated;
  }

  /** Returns false, and adds nothing, if the zone counts from an earlier beat than the others. */
  boolean addToOwnSum(long beatUs, double change) {
    if (beatUs < own.beatUs()) {
      return false;
    }
    own = new Part(term.key(), beatUs, change + (beatUs == own.beatUs() ? own.value() : 0));
    return true;
  }

  /** Takes a zone's extreme, and returns whether that may change the own part. */
  boolean setExtreme(ZoneMoves zone, double extreme) {
    double before = byZone.put(zone, extreme);
    return (extreme != before && Math.max(extreme, before) >= own.value())
        || (leader != null && !leader.has(term));
  }

  /** Forgets the zones whose sessions have ended, and returns whether it had any. */
  boolean retainZones(Set<ZoneMoves> current) {
    return byZone.keySet().retainAll(current);
  }

  /** Works out its own part again, after its zones' extremes have changed. */
  void findOwnExtreme() {
    double extreme = Double.NEGATIVE_INFINITY;
    leader = null;
    for (Object2DoubleMap.Entry<ZoneMoves> zone : Object2DoubleMaps.fastIterable(byZone)) {
      if (zone.getDoubleValue() > extreme && !zone.getKey().has(term)) {
        zone.setValue(Double.NEGATIVE_INFINITY);
      } else if (zone.getDoubleValue() > extreme) {
        extreme = zone.getDoubleValue();
        leader = zone.getKey();
      }
    }
    own = new Part(term.key(), 0, extreme);
  }

  Part own() {
    return own;
  }

  /** Whether the other coordinators' copy of its own part is too far out. */
  boolean isWorthSharing() {
    if (target == null) {
      return false;
    }
    double known = own.beatUs() == shared.beatUs() ? shared.value() : 0;
    double floor = target.floor() - target.bound();
    double difference = Math.max(floor, own.value()) - Math.max(floor, known);
    return Math.abs(difference) > WORTH_SHARING * target.bound();
  }

  Part share() {
    shared = own;
    return shared;
  }

  /** Returns whether that is news. */
  boolean put(String coordinator, Part part, long nowUs) {
    Held last = byCoordinator.get(coordinator);
    if (last != null && last.part().equals(part)) {
      return false;
    }
    byCoordinator.put(coordinator, new Held(part, nowUs));
    return true;
  }

  /** Of a sum. */
  double changeSince(long beatUs) {
    double change = 0;
    for (Held held : byCoordinator.values()) {
      change += held.part().beatUs() == beatUs ? held.part().value() : 0;
    }
    return change;
  }

  /**
   * Of a max or a min, given its latest answer. The answer overrules a part that is older and
   * disagrees, such as that of a coordinator which has died.
   */
  double extremeAfter(Range answer, long answerUs) {
    int direction = term.question().combination().direction();
    double middle = direction * answer.middle();
    double reach = answer.width() / 2;
    double extreme = Math.min(requireNonNull(target).floor(), middle);
    boolean changed = false;
    for (Held held : byCoordinator.values()) {
      boolean isNewer = held.changedAtUs() > answerUs;
      double value = held.part().value();
      extreme = Math.max(extreme, isNewer || value <= middle + reach ? value : middle);
      changed |= isNewer;
    }
    return direction * (changed || extreme >= middle - reach ? extreme : middle);
  }
}
