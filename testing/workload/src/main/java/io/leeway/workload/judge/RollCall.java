package io.leeway.workload.judge;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares what an answer says of its members with what the fleet did, and finds the servers whose
 * values its intervals must hold.
 *
 * <p>A server that must be a member is counted or missing. One whose coming or going is under way
 * may be either, or no member. A value counts at most once, and only under the labels of a run that
 * was running.
 */
final class RollCall {
  private final Attendance said;
  private final Map<Integer, Integer> timesNamed = new HashMap<>();

  // These lists have the changing servers. One that is in two runs at once may be two members.
  private final List<Integer> sureMembers = new ArrayList<>();
  private final List<Integer> possibleMembers = new ArrayList<>();
  private final List<Integer> countedUnlessMissing = new ArrayList<>();
  private final List<Integer> possiblyCounted = new ArrayList<>();

  /** The ids of the members that cannot have reported, and are not named. */
  private final List<String> unnamedAbsentees = new ArrayList<>();

  /** The ids of the members that are not named, and that only their relays knew of. */
  private final List<String> unnamedNewcomers = new ArrayList<>();

  /** These relabelled servers may widen the answer although it does not yet call them members. */
  private final List<Integer> arriving = new ArrayList<>();

  /** The changing servers whose agents may have read a value, whether or not it was heard. */
  private final BitSet readers = new BitSet();

  private final BitSet unheard = new BitSet();
  private int namesAccountedFor;
  private @Nullable String complaint;
  private Offence offence = Offence.MEMBERS;
  private final Choice members;
  private final Choice counted;
  private final Choice countedOrTold;

  /**
   * Calls the roll.
   *
   * @param windowUs for how long a server must have been there to have a value
   * @param silenced the sources that a fault kept from being heard
   * @param isRequired tells the runs that the answer must count or miss
   */
  RollCall(
      Membership membership,
      Cohort cohort,
      long instantUs,
      long windowUs,
      Attendance said,
      BitSet silenced,
      Predicate<Tenure> isRequired) {
    this.said = said;
    said.named().forEach(id -> timesNamed.merge(membership.indexOf(id), 1, Integer::sum));
    BitSet steadyNamed = new BitSet();
    timesNamed.keySet().stream().filter(cohort::hasSteady).forEach(steadyNamed::set);
    namesAccountedFor = steadyNamed.cardinality();
    silenced.stream().filter(cohort::hasSteady).forEach(unheard::set);
    for (List<Tenure> runs : cohort.changing.values()) {
      int source = runs.get(0).source();
      readers.set(source, hasValue(runs, instantUs, windowUs));
      call(runs, isRequired, instantUs, !silenced.get(source) && readers.get(source));
    }
    int[] steadyUnnamed =
        steadyNamed.isEmpty()
            ? cohort.steady
            : Choice.exactly(cohort.steady).without(steadyNamed).sure;
    checkNames();
    this.counted = chooseCounted(Choice.join(steadyUnnamed, toArray(countedUnlessMissing)));
    this.members =
        choose(
                said.members(),
                Choice.join(cohort.steady, toArray(sureMembers)),
                toArray(possibleMembers),
                "members")
            .orMore(toArray(arriving));
    this.countedOrTold =
        counted.orMore(
            timesNamed.keySet().stream()
                .mapToInt(Integer::intValue)
                .filter(source -> cohort.hasSteady(source) || (source >= 0 && readers.get(source)))
                .toArray());
  }

  /** Returns whether the answer's members can be right, and otherwise makes the complaint. */
  boolean passes(BiConsumer<Offence, String> complain) {
    if (complaint != null) {
      complain.accept(offence, complaint);
    }
    return complaint == null;
  }

  Choice members() {
    return members;
  }

  /** Returns the members that are not missing. */
  Choice counted() {
    return counted;
  }

  /** Returns those, and any of the named missing that can later tell what they read. */
  Choice countedOrTold() {
    return countedOrTold;
  }

  /** Returns the sure members that cannot have reported. */
  BitSet unheard() {
    return unheard;
  }

  boolean namesTheUnheard() {
    return !said.namesAll() || unheard.stream().allMatch(timesNamed::containsKey);
  }

  private static boolean hasValue(List<Tenure> runs, long instantUs, long windowUs) {
    for (Tenure run : runs) {
      if (run.running().holds(instantUs) && run.bornUs() + windowUs <= instantUs) {
        return true;
      }
    }
    return false;
  }

  private void call(
      List<Tenure> runs, Predicate<Tenure> isRequired, long instantUs, boolean mayCount) {
    boolean required = false;
    boolean listed = false;
    boolean isArriving = false;
    int possibleRuns = 0;
    for (Tenure run : runs) {
      boolean isPossible = run.possible().holds(instantUs);
      required |= isRequired.test(run);
      listed |= run.listed().holds(instantUs);
      isArriving |= isPossible && run.run() > 0 && instantUs < run.listed().fromUs();
      possibleRuns += isPossible || said.claim() == Attendance.Claim.UNCONFIRMED ? 1 : 0;
    }
    Tenure first = runs.get(0);
    if (!listed && !timesNamed.containsKey(first.source())) {
      if (required) {
        unnamedNewcomers.add(first.server().id());
      } else if (isArriving && said.claim() != Attendance.Claim.BOUNDED) {
        arriving.add(first.source());
      }
    }
    place(first, required, mayCount, possibleRuns);
  }

  private void place(Tenure first, boolean required, boolean mayCount, int possibleRuns) {
    int source = first.source();
    int named = Math.min(timesNamed.getOrDefault(source, 0), possibleRuns);
    int sure = Math.max(named, required ? 1 : 0);
    namesAccountedFor += named;
    for (int run = 0; run < possibleRuns; run++) {
      if (run < sure) {
        sureMembers.add(source);
      } else if (!said.namesAll() || (mayCount && run == named)) {
        possibleMembers.add(source);
      }
    }
    boolean isOwed = required && named == 0;
    if (mayCount && named < possibleRuns) {
      (isOwed ? countedUnlessMissing : possiblyCounted).add(source);
    }
    if (required && !mayCount) {
      unheard.set(source);
    }
    if (isOwed && !mayCount) {
      unnamedAbsentees.add(first.server().id());
    }
  }

  private void checkNames() {
    if (namesAccountedFor < said.named().size()) {
      offence = Offence.REPORTED;
      complain("it names a stranger, or one twice, among " + said.named());
    } else if (said.missing() != Attendance.UNSAID && unnamedOthers() < 0) {
      complain(
          "it does not miss all of %s, which cannot have reported".formatted(unnamedAbsentees));
    }
  }

  /** Returns how many of the missing are not named, and may be any member. */
  private int unnamedOthers() {
    return said.missing() - said.named().size() - unnamedAbsentees.size();
  }

  private Choice chooseCounted(int[] unlessMissing) {
    int[] possible = toArray(possiblyCounted);
    int size =
        said.members() == Attendance.UNSAID ? Attendance.UNSAID : said.members() - said.missing();
    return unnamedOthers() == 0
        ? choose(size, unlessMissing, possible, "members that reported")
        : choose(size, new int[0], Choice.join(unlessMissing, possible), "members that reported");
  }

  private Choice choose(int size, int[] sure, int[] possible, String what) {
    if (size >= sure.length && size <= sure.length + possible.length) {
      return Choice.ofSize(size, sure, possible);
    }
    if (said.members() != Attendance.UNSAID) {
      complain(
          "it has %d %s, where there were %d to %d%s"
              .formatted(
                  size,
                  what,
                  sure.length,
                  sure.length + possible.length,
                  unnamedNewcomers.isEmpty()
                      ? ""
                      : ", of which only relays knew of " + unnamedNewcomers));
    }
    return Choice.withAnyOf(sure, possible);
  }

  private void complain(String words) {
    complaint = Objects.requireNonNullElse(complaint, words);
  }

  private static int[] toArray(List<Integer> sources) {
    return sources.stream().mapToInt(Integer::intValue).toArray();
  }
}
