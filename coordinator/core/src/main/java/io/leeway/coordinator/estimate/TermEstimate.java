package io.leeway.coordinator.estimate;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.frame.PeerMoves.Part;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Target;
import io.leeway.model.keyed.Combination;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.objects.Object2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2DoubleMap;
import it.unimi.dsi.fastutil.objects.Object2DoubleMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What every coordinator's zones have told of one term between beats. */
final class TermEstimate {
  /** The other coordinators are not told of a change smaller than this share of the bound. */
  private static final double WORTH_SHARING = 0.05;

  private final LiveTerm term;
  private final int number;
  private final int direction;
  private final boolean isSum;
  private final HeldParts parts = new HeldParts();

  /** Of a max, or of a min with signs turned, each own zone's extreme. */
  private final Object2DoubleMap<ZoneMoves> byZone = new Object2DoubleLinkedOpenHashMap<>(2);

  /** The zone whose extreme is the own part. */
  private @Nullable ZoneMoves leader;

  /** The version of that zone in which the term was last known to have members. */
  private @Nullable Zone leadersZone;

  private final List<ShownValue> shown = new ArrayList<>(0);
  private @Nullable Target target;
  private Part own;
  private Part shared;

  TermEstimate(LiveTerm term) {
    this.term = term;
    this.number = term.number();
    this.direction = term.question().combination().direction();
    this.isSum = term.question().combination() == Combination.SUM;
    this.own = new Part(term.key(), 0, isSum() ? 0 : Double.NEGATIVE_INFINITY);
    this.shared = own;
    byZone.defaultReturnValue(Double.NEGATIVE_INFINITY);
  }

  LiveTerm term() {
    return term;
  }

  /** Returns the number that its term had while it was in use. */
  int number() {
    return number;
  }

  /** A term that is not estimated only keeps what peers send, in case it is estimated soon. */
  boolean isEstimated() {
    return target != null;
  }

  /** Returns the values of answers that follow it, which {@link ShownValues} keeps. */
  List<ShownValue> shown() {
    return shown;
  }

  boolean isSum() {
    return isSum;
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
    return (extreme != before && Math.max(extreme, before) >= own.value()) || hasLostLeader();
  }

  private boolean hasLostLeader() {
    if (leader == null || leader.zone() == leadersZone) {
      return false;
    } else if (!leader.has(term)) {
      return true;
    }
    leadersZone = leader.zone();
    return false;
  }

  /** Forgets the zones whose sessions have ended, and returns whether it had any. */
  boolean retainZones(Set<ZoneMoves> current) {
    return byZone.keySet().retainAll(current);
  }

  /** Works out its own part again, after its zones' extremes have changed. */
  void findOwnExtreme() {
    double extreme = Double.NEGATIVE_INFINITY;
    ZoneMoves kept = hasLostLeader() ? null : leader;
    leader = null;
    for (Object2DoubleMap.Entry<ZoneMoves> zone : Object2DoubleMaps.fastIterable(byZone)) {
      if (zone.getDoubleValue() > extreme && zone.getKey() != kept && !zone.getKey().has(term)) {
        zone.setValue(Double.NEGATIVE_INFINITY);
      } else if (zone.getDoubleValue() > extreme) {
        extreme = zone.getDoubleValue();
        leader = zone.getKey();
        leadersZone = leader.zone();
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
  boolean put(int coordinator, Part part, long nowUs) {
    return parts.put(coordinator, part, nowUs);
  }

  /** Of a sum. */
  double changeSince(long beatUs) {
    double change = 0;
    for (int part = 0; part < parts.size(); part++) {
      change += parts.beatUs(part) == beatUs ? parts.value(part) : 0;
    }
    return change;
  }

  /**
   * Of a max or a min, given its latest answer. The answer overrules a part that is older and
   * disagrees, such as that of a coordinator which has died.
   */
  double extremeAfter(Range answer, long answerUs) {
    double middle = direction * answer.middle();
    double reach = answer.width() / 2;
    double extreme = Math.min(requireNonNull(target).floor(), middle);
    boolean changed = false;
    for (int part = 0; part < parts.size(); part++) {
      boolean isNewer = parts.changedAtUs(part) > answerUs;
      double value = parts.value(part);
      extreme = Math.max(extreme, isNewer || value <= middle + reach ? value : middle);
      changed |= isNewer;
    }
    return direction * (changed || extreme >= middle - reach ? extreme : middle);
  }
}
