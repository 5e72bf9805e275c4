package io.leeway.coordinator.estimate;

import io.leeway.coordinator.frame.PeerMoves.Part;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.MovePlan.Kind;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What every coordinator's zones have told of one term between beats. */
final class TermEstimate {
  /** The other coordinators are not told of a change smaller than this share of the bound. */
  private static final double WORTH_SHARING = 0.2;

  private record Held(Part part, long changedAtUs) {}

  private final LiveTerm term;
  private final Map<String, Held> byCoordinator = new HashMap<>();
  private Target target;
  private List<ZoneGroup> ownGroups = List.of();
  private Part own;
  private Part shared;

  TermEstimate(LiveTerm term, Target target) {
    this.term = term;
    this.target = target;
    this.own = new Part(term.key(), 0, isSum() ? 0 : Double.NEGATIVE_INFINITY);
    this.shared = own;
  }

  Target target() {
    return target;
  }

  LiveTerm term() {
    return term;
  }

  /** A max or a min without estimates is followed only for its notices. */
  boolean isEstimated() {
    return Double.isFinite(target.bound());
  }

  boolean isSum() {
    return target.kind() == Kind.SUM;
  }

  void aimAt(Target newTarget) {
    target = newTarget;
  }

  void follow(List<ZoneGroup> newGroups) {
    ownGroups = newGroups;
    if (!isSum()) {
      findOwnExtreme();
    }
  }

  /** A zone that is still counting from an earlier beat than the others is ignored. */
  void addToOwnSum(long beatUs, double change) {
    if (beatUs >= own.beatUs()) {
      own = new Part(term.key(), beatUs, change + (beatUs == own.beatUs() ? own.value() : 0));
    }
  }

  void findOwnExtreme() {
    double extreme = Double.NEGATIVE_INFINITY;
    for (ZoneGroup group : ownGroups) {
      extreme = Math.max(extreme, group.extreme());
    }
    own = new Part(term.key(), 0, extreme);
  }

  Part own() {
    return own;
  }

  /** Whether the other coordinators' copy of its own part is too far out. */
  boolean isWorthSharing() {
    double known = own.beatUs() == shared.beatUs() ? shared.value() : 0;
    double floor = isSum() ? Double.NEGATIVE_INFINITY : target.floor() - target.bound();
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
    Kind kind = target.kind();
    double middle = kind.oriented(answer.middle());
    double reach = answer.width() / 2;
    double extreme = Math.min(target.floor(), middle);
    boolean changed = false;
    for (Held held : byCoordinator.values()) {
      boolean isNewer = held.changedAtUs() > answerUs;
      double value = held.part().value();
      extreme = Math.max(extreme, isNewer || value <= middle + reach ? value : middle);
      changed |= isNewer;
    }
    return kind.oriented(changed || extreme >= middle - reach ? extreme : middle);
  }
}
