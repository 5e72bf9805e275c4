package io.leeway.simulation.invariant;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.model.metric.Threshold;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.truth.Values;
import io.leeway.simulation.world.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Silence alone never ends an alert. A coordinator that found one firing may not find it clear over
 * the members that report, if all along the condition has held over those that reported either
 * time, and only because of those that are now missing, each counted as it was last heard.
 */
final class AlertsEndOnEvidence implements Invariant {
  private final Truth truth;
  private final Host coordinator;

  /** By query and group, the latest answer that was firing and the unknown ones since. */
  private final Map<List<Object>, List<Claim>> sinceFiring = new HashMap<>();

  AlertsEndOnEvidence(Truth truth, Host coordinator) {
    this.truth = truth;
    this.coordinator = coordinator;
  }

  @Override
  public void check(Claim claim) {
    AlertDecision decision = claim.answer().result().alertDecision();
    if (decision == null) {
      return;
    }
    List<Object> key = List.of(claim.answer().query(), claim.labels());
    if (decision.state() == AlertState.FIRING) {
      sinceFiring.put(key, new ArrayList<>());
    }
    List<Claim> since = sinceFiring.get(key);
    if (since == null) {
      return;
    }
    since.add(claim);
    if (decision.state() == AlertState.CLEAR) {
      sinceFiring.remove(key);
      require(
          decision.basis() == Basis.ALL || !hasOnlyLostMembers(since),
          "it was firing at " + since.get(0).answer().timestampUs() + ", and silence has ended it",
          claim);
    }
  }

  private boolean hasOnlyLostMembers(List<Claim> claims) {
    Claim fired = claims.get(0);
    Claim cleared = claims.get(claims.size() - 1);
    Function<String, Set<String>> neverHeard =
        metric -> {
          Set<String> both = new HashSet<>(fired.missingOf(metric));
          both.retainAll(cleared.missingOf(metric));
          return both;
        };
    return fired.answer().revision() == cleared.answer().revision()
        && fired.answer().members() == cleared.answer().members()
        && !failedAtARefresh(fired, cleared, neverHeard)
        && claims.stream()
            .flatMap(this::asLastHeard)
            .allMatch(
                moment ->
                    moment.hasMembers(fired.answer().members())
                        && isCertain(moment.without(neverHeard), true)
                        && isCertain(moment.without(cleared::missingOf), false));
  }

  /** A simulated server's values move on after its agent's death, where nobody can see them. */
  private Stream<MemberValues> asLastHeard(Claim claim) {
    long instantUs = claim.answer().timestampUs();
    BiFunction<String, String, Optional<Double>> lastValue =
        (source, metric) ->
            truth
                .hearing()
                .lastReading(source, metric, instantUs)
                .filter(reading -> claim.missingOf(metric).contains(source))
                .map(reading -> Values.finite(reading.hi()));
    return claim.momentsAt(truth, instantUs).stream().map(moment -> moment.replacing(lastValue));
  }

  /** A refresh is evidence for the coordinator, even if no client reads its answer there. */
  private boolean failedAtARefresh(
      Claim fired, Claim cleared, Function<String, Set<String>> neverHeard) {
    return truth.hearing().refreshesUs(coordinator, fired.answer().query()).stream()
        .filter(
            atUs -> fired.answer().timestampUs() < atUs && atUs < cleared.answer().timestampUs())
        .flatMap(atUs -> fired.momentsAt(truth, atUs).stream())
        .filter(moment -> moment.hasMembers(fired.answer().members()))
        .anyMatch(moment -> isCertain(moment.without(neverHeard), false));
  }

  private static boolean isCertain(MemberValues moment, boolean holds) {
    Threshold threshold = requireNonNull(requireNonNull(moment.query().alert()).threshold());
    return moment.isCertainly(value -> TrueValue.passes(value, threshold) == holds);
  }
}
