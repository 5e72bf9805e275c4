package io.leeway.server.timeline;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.server.timeline.Transition.Group;
import io.leeway.server.timeline.Transition.State;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transitions in one query's answers. Changes of verdict and of usability have rates of
 * their own, so a status that flaps cannot hide an alert or an outage. A change that has to wait is
 * recorded when its turn comes, with the state of that time and the number of changes that were
 * left out.
 */
final class TransitionFinder {
  private static final int BURST = 20;
  private static final double PER_SECOND = 1 / 300.0;

  /** So many transitions tell of the start and the end of an outage. */
  private static final int OUTAGE = 2;

  private static final int MAX_NAMES = 10;

  /** After so long without an answer, another coordinator may have recorded any state. */
  private static final long BREAK_US = 10_000_000;

  /** What is compared from one answer to the next. */
  private record Outline(long revision, State state, long groups, long verdicts) {}

  private final TokenBucket ofStatus;
  private final TokenBucket ofVerdicts;
  private final TokenBucket ofUsability;
  private @Nullable Outline seen;
  private @Nullable Outline recorded;
  private long[] recordedGroups = {};
  private int recordedMissing;
  private long expiresUs;
  private int changes;

  TransitionFinder(long nowUs) {
    ofStatus = new TokenBucket(BURST, PER_SECOND, nowUs);
    ofVerdicts = new TokenBucket(BURST, PER_SECOND, nowUs);
    ofUsability = new TokenBucket(OUTAGE, PER_SECOND / 2, nowUs);
  }

  @Nullable Transition next(Answer answer, String coordinator) {
    List<Answer.Group> troubled = new ArrayList<>(0);
    long groups = 0;
    long verdicts = isQuiet(answer.result()) ? 0 : hashOf(answer.result().alert());
    for (List<Answer.Group> some : List.of(answer.groups(), answer.unlisted().gone())) {
      for (Answer.Group group : some) {
        Result result = group.result();
        if (!isQuiet(result) || (some == answer.groups() && result.status() != Status.BOUNDED)) {
          troubled.add(group);
          groups += digestOf(group);
          verdicts += isQuiet(result) ? 0 : HashCommon.mix(hashOf(group) + hashOf(result.alert()));
        }
      }
    }
    State state = State.of(answer.result()).compared();
    Outline outline = new Outline(answer.revision(), state, groups, verdicts);
    changes += outline.equals(seen) ? 0 : 1;
    seen = outline;
    recorded = answer.timestampUs() > expiresUs + BREAK_US ? null : recorded;
    expiresUs = answer.expiresUs();
    boolean isDue =
        recorded == null
            || changes > 0
            || Transition.differsMuch(answer.missing(), recordedMissing);
    boolean isOfVerdict = recorded == null || recorded.verdicts != verdicts;
    boolean isOfUsability = recorded != null && recorded.state.actOn() != state.actOn();
    if (!isDue
        || !((isOfVerdict && ofVerdicts.tryTake(answer.timestampUs()))
            || ofStatus.tryTake(answer.timestampUs())
            || (isOfUsability && ofUsability.tryTake(answer.timestampUs())))) {
      return null;
    }
    Transition transition = describe(answer, coordinator, outline, troubled);
    recorded = outline;
    recordedGroups = troubled.stream().mapToLong(TransitionFinder::digestOf).sorted().toArray();
    recordedMissing = answer.missing();
    changes = 0;
    return transition;
  }

  private Transition describe(
      Answer answer, String coordinator, Outline outline, List<Answer.Group> troubled) {
    Stream<String> zones =
        answer.missing() == 0 ? Stream.empty() : answer.result().coverage().missing().firstZones();
    return new Transition(
        answer.query(),
        answer.timestampUs(),
        answer.revision(),
        coordinator,
        State.of(answer.result()),
        answer.members(),
        answer.missing(),
        answer.missingSources().stream().limit(MAX_NAMES).toList(),
        Stream.concat(zones, answer.unheardZones().stream()).distinct().limit(MAX_NAMES).toList(),
        troubled.stream()
            .sorted(
                Comparator.<Answer.Group, Boolean>comparing(
                        group -> Arrays.binarySearch(recordedGroups, digestOf(group)) >= 0)
                    .thenComparing(group -> group.result().alert() != AlertState.FIRING))
            .limit(MAX_NAMES)
            .map(group -> new Group(group.labels(), State.of(group.result())))
            .toList(),
        troubled.size(),
        Math.max(0, changes - 1),
        outline.groups);
  }

  private static boolean isQuiet(Result result) {
    return result.alert() == null || result.alert() == AlertState.CLEAR;
  }

  /** It is the same in every process, as an enum's own hash code is not. */
  private static long digestOf(Answer.Group group) {
    Result result = group.result();
    int state = States.bitsOf(result.status(), State.of(result).compared().actOn(), result.alert());
    return HashCommon.mix(hashOf(group) + 64 * hashOf(result.reason()) + state);
  }

  private static long hashOf(Answer.Group group) {
    long hash = 1;
    for (String value : group.labels().values()) {
      hash = HashCommon.murmurHash3(hash + value.hashCode());
    }
    return hash;
  }

  private static long hashOf(@Nullable Enum<?> value) {
    return value == null ? 0 : value.name().hashCode();
  }
}
