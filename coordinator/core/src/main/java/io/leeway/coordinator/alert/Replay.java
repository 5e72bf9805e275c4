package io.leeway.coordinator.alert;

import static io.leeway.protocol.datagram.BeatValues.hadNoSample;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.coordinator.alert.UnseenBeat.Heard;
import io.leeway.coordinator.alert.UnseenBeat.Outcome;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.coordinator.answer.Witnesses.Given;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.protocol.datagram.BeatValues;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges some beats that a wait lacked, by what the missing members' agents read at them.
 *
 * <p>Members that are still missing are waited for only if the query does not tolerate that, and
 * only until the alert would fire or the beats be forgotten. One that says that it had no sample
 * counts as missing, as it did for any coordinator that saw the beat. One that has no record of the
 * beat, as after its restart, counts as it was when the condition held again. So a restart alone
 * breaks no wait.
 */
public final class Replay {
  /** No more agents are asked about one gap. */
  public static final int MAX_QUESTIONS = 8_000;

  /** What one agent is asked. */
  public record Question(String server, int zone, Witnesses.Topic topic) {}

  private record Witness(Member member, int zone, List<Question> questions) {}

  private final Replayer replayer;
  private final List<UnseenBeat> beats;
  private final long heldAgainUs;

  /** By term and id, the members that any of the beats lacks. */
  private final List<Map<String, Witness>> witnesses = new ArrayList<>();

  private final Map<Question, Map<Long, List<KeyedValue>>> told = new HashMap<>();

  /** By term. */
  private List<MissingMembers> stillMissing = List.of();

  /** By term, with the members that it has now. */
  private List<Witnesses> present = List.of();

  private boolean hasNewWitnesses;
  private boolean isDue;
  private long absentAtUs;

  Replay(Replayer replayer, List<UnseenBeat> beats, long heldAgainUs) {
    this.replayer = replayer;
    this.beats = beats;
    this.heldAgainUs = heldAgainUs;
  }

  public long fromUs() {
    return beats.get(0).atUs;
  }

  public long untilUs() {
    return heldAgainUs;
  }

  public boolean isOver() {
    return beats.get(0).outcomes != null;
  }

  /** Returns about how many agents it needs, without listing them. */
  public int size() {
    return beats.stream()
        .mapToInt(
            beat ->
                heardAt(beat).stream().mapToInt(term -> term.members() - term.reporting()).sum())
        .max()
        .orElseThrow();
  }

  /** Returns the questions whose answers it waits for. */
  public List<Question> unanswered() {
    Set<Question> questions = new LinkedHashSet<>();
    hasNewWitnesses = false;
    for (int term = 0; term < replayer.terms().size(); term++) {
      if (term == witnesses.size()) {
        witnesses.add(witnessesOf(term));
      }
      witnesses.get(term).values().stream()
          .filter(canTell(term))
          .forEach(witness -> questions.addAll(witness.questions()));
    }
    questions.removeIf(told::containsKey);
    return List.copyOf(questions);
  }

  /** Returns whether members have returned since the {@link #unanswered} were listed. */
  public boolean hasNewWitnesses() {
    return hasNewWitnesses;
  }

  /** Its group may have had no members at this instant, of which their agents know nothing. */
  public void vouchOnlyAfter(long instantUs) {
    absentAtUs = instantUs;
  }

  public void onTold(Question question, Map<Long, List<KeyedValue>> byBeat) {
    told.put(question, byBeat);
  }

  /** Judges the beats, once no question is {@link #unanswered}, unless more may yet be told. */
  public void finish() {
    if (hasNewWitnesses
        || !unanswered().isEmpty()
        || (!isDue && IntStream.range(0, witnesses.size()).anyMatch(this::stillLacksTooMany))) {
      return;
    }
    for (UnseenBeat beat : beats) {
      Outcome held = beat.atUs > absentAtUs ? Outcome.HELD : Outcome.UNTOLD;
      beat.decide(judge(beat).andThen(outcome -> outcome == Outcome.HELD ? held : outcome));
    }
    forget();
  }

  /** Has the waits take the beats for lost. */
  public void giveUp() {
    beats.stream()
        .filter(beat -> beat.outcomes == null)
        .forEach(beat -> beat.decide(series -> Outcome.LOST));
    forget();
  }

  void follow(List<Witnesses> termsNow, List<MissingMembers> missingNow, boolean cannotWait) {
    isDue |= cannotWait;
    for (int term = 0; term < stillMissing.size(); term++) {
      hasNewWitnesses |= missingNow.get(term).count() < stillMissing.get(term).count();
    }
    present = termsNow;
    stillMissing = missingNow;
  }

  @Override
  public String toString() {
    return beats.size() + " beats";
  }

  /** A server that has left since may be dead, though it is no longer missing. */
  private Predicate<Witness> canTell(int term) {
    Set<String> absent = stillMissing.get(term).sources();
    MemberSet members = present.get(term).members();
    return witness -> {
      String id = witness.member().id();
      MemberSet.Slice slice = members.slice(witness.zone());
      return !absent.contains(id)
          && slice != null
          && slice.positions().contains(slice.zone().positionOf(id));
    };
  }

  private boolean stillLacksTooMany(int term) {
    MissingMembers missing = stillMissing.get(term);
    return !replayer
            .query()
            .tolerance()
            .allows(missing.count(), replayer.terms().get(term).members().members())
        && !Collections.disjoint(witnesses.get(term).keySet(), missing.sources());
  }

  private void forget() {
    told.clear();
    witnesses.clear();
    stillMissing = List.of();
    present = List.of();
  }

  private List<Heard> heardAt(UnseenBeat beat) {
    return beat.heard.isEmpty()
        ? replayer.terms().stream().map(term -> Heard.nothingOf(term.members())).toList()
        : beat.heard;
  }

  private Map<String, Witness> witnessesOf(int term) {
    Witnesses all = replayer.terms().get(term);
    Map<String, Witness> found = new TreeMap<>();
    List<MemberSet.Slice> lacked =
        beats.stream()
            .flatMap(beat -> heardAt(beat).get(term).missing().stream())
            .distinct()
            .toList();
    for (MemberSet.Slice missing : lacked) {
      int zone = missing.zone().number();
      MemberSet.Slice members = missing.zone().isOfUnenrolled() ? null : all.members().slice(zone);
      if (members != null) {
        Set<String> ids = idsIn(missing).collect(Collectors.toSet());
        members.positions().stream()
            .mapToObj(members.zone()::member)
            .filter(member -> ids.contains(member.id()))
            .forEach(
                member ->
                    found.computeIfAbsent(
                        member.id(),
                        id ->
                            new Witness(
                                member,
                                zone,
                                all.topicsOf(member).stream()
                                    .map(topic -> new Question(id, zone, topic))
                                    .toList())));
      }
    }
    return found;
  }

  private static Stream<String> idsIn(MemberSet.Slice slice) {
    return slice.positions().stream().mapToObj(position -> slice.zone().member(position).id());
  }

  private @Nullable Given givenBy(int term, Witness witness, long beatUs) {
    List<List<KeyedValue>> values =
        witness.questions().stream()
            .map(question -> told.getOrDefault(question, Map.of()).get(beatUs))
            .filter(Objects::nonNull)
            .toList();
    return values.isEmpty() || values.size() < witness.questions().size()
        ? null
        : replayer.terms().get(term).read(witness.member(), values);
  }

  private boolean anyReplyOf(
      @Nullable Witness witness, Predicate<Map<Long, List<KeyedValue>>> says) {
    return witness != null
        && witness.questions().stream().map(told::get).filter(Objects::nonNull).anyMatch(says);
  }

  private Predicate<Labels> holdsAgainByThoseThatTold(
      List<Heard> heard, List<Map<String, Given>> tellers) {
    List<Map<String, Given>> later = new ArrayList<>();
    for (Map<String, Given> ofTerm : tellers) {
      int term = later.size();
      Map<String, Given> again = new TreeMap<>(ofTerm);
      again.replaceAll(
          (id, then) ->
              requireNonNullElse(
                  givenBy(term, requireNonNull(witnesses.get(term).get(id)), heldAgainUs), then));
      later.add(again);
    }
    Function<Labels, Truth> holds = replayer.conditionAt(heldAgainUs, heard, later);
    return series -> holds.apply(series) == Truth.TRUE;
  }

  private Function<Labels, Outcome> judge(UnseenBeat beat) {
    List<Heard> heard = heardAt(beat);
    List<Map<String, Given>> read = new ArrayList<>();
    List<Map<String, Given>> assumed = new ArrayList<>();
    List<Map<String, Given>> sampled = new ArrayList<>();
    Set<String> unsampled = new HashSet<>();
    boolean isLost = false;
    boolean isComplete = true;
    boolean isTolerated = true;
    boolean mayBreak = true;
    for (int term = 0; term < heard.size(); term++) {
      Map<String, Given> then = new TreeMap<>();
      Map<String, Given> thenOrLater = new TreeMap<>();
      Predicate<Witness> canTell = canTell(term);
      for (String id : heard.get(term).missing().stream().flatMap(Replay::idsIn).toList()) {
        Witness witness = witnesses.get(term).get(id);
        Given own = witness == null ? null : givenBy(term, witness, beat.atUs);
        Given any = witness == null || own != null ? own : givenBy(term, witness, heldAgainUs);
        if (own != null) {
          then.put(id, own);
        }
        if (any != null) {
          thenOrLater.put(id, any);
        }
        if (own == null && anyReplyOf(witness, reply -> hadNoSample(reply, beat.atUs))) {
          unsampled.add(id);
        } else if (own == null) {
          isLost |= anyReplyOf(witness, BeatValues::hasLost);
        }
        // An outdated agent tells nothing, and may be the very one at fault.
        mayBreak &= any != null || witness == null || !canTell.test(witness);
      }
      int missing = heard.get(term).members() - heard.get(term).reporting() - then.size();
      isComplete &= missing == 0;
      isTolerated &= replayer.query().tolerance().allows(missing, heard.get(term).members());
      mayBreak &= stillMissing.get(term).reason() != Reason.ZONE_SILENT;
      read.add(then);
      assumed.add(thenOrLater);
      sampled.add(new TreeMap<>(thenOrLater));
      sampled.get(term).keySet().removeAll(unsampled);
    }
    Function<Labels, Truth> asAssumed = replayer.conditionAt(beat.atUs, heard, assumed);
    if (isComplete) {
      Outcome undecided =
          heard.stream().anyMatch(term -> term.reporting() > 0) ? Outcome.TOO_WIDE : Outcome.BROKEN;
      return asAssumed.andThen(
          holds ->
              switch (holds) {
                case TRUE -> Outcome.HELD;
                case FALSE -> Outcome.BROKEN;
                case UNKNOWN -> undecided;
              });
    }
    Function<Labels, Truth> asRead =
        isTolerated ? replayer.conditionAt(beat.atUs, heard, read) : series -> Truth.UNKNOWN;
    // The condition has held again without those that are still missing, however many they are.
    Predicate<Labels> needsNoOther =
        mayBreak ? series -> true : holdsAgainByThoseThatTold(heard, assumed);
    Function<Labels, Truth> asSampled =
        isTolerated && mayBreak && !unsampled.isEmpty()
            ? replayer.conditionAt(beat.atUs, heard, sampled)
            : series -> Truth.UNKNOWN;
    Outcome untold = isLost ? Outcome.LOST : Outcome.UNTOLD;
    Outcome heldAsAssumed = isLost ? Outcome.LOST : Outcome.UNSAMPLED;
    return series ->
        asSampled.apply(series) == Truth.FALSE && !unsampled.contains(series.get(Schema.INSTANCE))
            ? Outcome.BROKEN
            : switch (asAssumed.apply(series)) {
              case TRUE -> asRead.apply(series) == Truth.TRUE ? Outcome.HELD : heldAsAssumed;
              case FALSE -> needsNoOther.test(series) ? Outcome.BROKEN : untold;
              case UNKNOWN -> untold;
            };
  }
}
