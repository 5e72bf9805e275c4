package io.leeway.coordinator.alert;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.formula.Labels;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.MemberSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A beat that some waits of one group of members lacked, until a {@link Replay} has judged it. */
final class UnseenBeat {
  enum Outcome {
    HELD,

    /** The condition failed, or even every member's own readings leave it open. */
    BROKEN,

    /** What had been heard is too wide to decide it, so every member must be asked. */
    TOO_WIDE,

    /** Some agents had no sample, and it holds with those as they were when it held again. */
    UNSAMPLED,

    /** Its agents have no readings of it or are gone, and the wait leaves the beat out. */
    UNTOLD,

    /** Its agents cannot be asked for their readings, or have forgotten them. */
    LOST
  }

  /** What a term had at the beat. It holds none of the instant's partials, which are large. */
  record Heard(
      KeyedSummary values,
      double count,
      int reporting,
      int members,
      List<MemberSet.Slice> missing) {
    static Heard of(TermResult term) {
      return new Heard(
          term.summary().values(),
          term.counts().overReported().lo(),
          term.summary().reporting(),
          term.members(),
          term.missingMembers().parts().stream()
              .map(part -> new MemberSet.Slice(part.zone(), part.sources()))
              .toList());
    }

    static Heard nothingOf(MemberSet all) {
      return new Heard(KeyedSummary.EMPTY, 0, 0, all.members(), all.slices());
    }
  }

  final long atUs;

  /** By term. It is empty if every member is to be asked. */
  List<Heard> heard = List.of();

  @Nullable Replay replay;

  /** By the labels of a group's series. */
  @Nullable Function<Labels, Outcome> outcomes;

  private @Nullable UnseenBeat ofEveryMember;

  UnseenBeat(long atUs) {
    this.atUs = atUs;
  }

  boolean isUnasked() {
    return replay == null && outcomes == null;
  }

  void decide(Function<Labels, Outcome> found) {
    outcomes = found;
    replay = null;
    heard = List.of();
  }

  int cells() {
    int cells = 0;
    for (Heard term : heard) {
      cells += term.values().size() + term.missing().size();
    }
    return cells;
  }

  /** Returns the same beat, to be judged without what was heard. */
  UnseenBeat ofEveryMember() {
    if (ofEveryMember == null) {
      ofEveryMember = new UnseenBeat(atUs);
    }
    return ofEveryMember;
  }
}
