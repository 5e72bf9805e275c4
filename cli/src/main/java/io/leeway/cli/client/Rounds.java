package io.leeway.cli.client;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.client.LeewayException;
import io.leeway.client.Plan;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes the changes of one {@code leeway apply}. Each round reads the cluster and writes what
 * differs, and is begun again if someone else has written meanwhile.
 */
final class Rounds {
  /**
   * Each other command that runs at the same time may cost a round or two. Each change that is made
   * earns another.
   */
  private static final int MAX_ROUNDS = 100;

  /**
   * What one reading of the cluster calls for.
   *
   * @param steps each change and what makes it, in the order in which they must be made
   * @param checks for some changes, what fails as the change would, and changes nothing
   * @param takeFailure returns true if a failure is that step's alone, so that the rest go on
   * @param mayRepeat returns true if making a change again would undo nobody's edit
   * @param dependsOnOthers whether the steps follow from queries that they do not write. Those may
   *     change unnoticed, so only a round that finds nothing to do is then the last
   */
  record Round(
      Map<Change, Consumer<Plan>> steps,
      Map<Change, Runnable> checks,
      BiPredicate<Change, LeewayException> takeFailure,
      Predicate<Change> mayRepeat,
      boolean dependsOnOthers) {}

  private final Set<Change> made = new LinkedHashSet<>();
  private final Consumer<String> remark;
  private final boolean isDryRun;

  Rounds(boolean isDryRun, Consumer<String> remark) {
    this.isDryRun = isDryRun;
    this.remark = remark;
  }

  void run(Supplier<Plan> begin, Supplier<Round> read) {
    if (isDryRun) {
      foretell(read);
      return;
    }
    Plan plan = begin.get();
    for (int count = 0; count < MAX_ROUNDS + made.size(); count++) {
      Round round = readAgain(read);
      round.steps().keySet().forEach(change -> stopIfUndone(change, round));
      if (make(round, plan) && (round.steps().isEmpty() || !round.dependsOnOthers())) {
        return;
      }
      plan = plan.again();
    }
    throw new CommandFailure(
        Exit.FAILED,
        "others kept changing the same queries; apply the file again to make the rest");
  }

  /** A later reading may be refused too, and its exit code must not deny the changes so far. */
  private Round readAgain(Supplier<Round> read) {
    try {
      return read.get();
    } catch (CommandFailure | LeewayException e) {
      if (made.isEmpty()
          || (e instanceof LeewayException failure
              && failure.kind() == LeewayException.Kind.UNAVAILABLE)) {
        throw e;
      }
      throw new CommandFailure(
          Exit.FAILED, describe() + " The rest was then refused: " + e.getMessage());
    }
  }

  /** A refusal may change what else is to be done, so it is followed by another round. */
  private void foretell(Supplier<Round> read) {
    Set<Change> checked = new HashSet<>();
    for (boolean wasAnyRefused = true; wasAnyRefused; ) {
      Round round = read.get();
      wasAnyRefused = false;
      made.clear();
      for (Change change : round.steps().keySet()) {
        if (checked.add(change) && isRefused(change, round)) {
          wasAnyRefused = true;
        } else {
          made.add(change);
        }
      }
    }
  }

  private boolean isRefused(Change change, Round round) {
    try {
      round.checks().getOrDefault(change, () -> {}).run();
      return false;
    } catch (LeewayException e) {
      if (round.takeFailure().test(change, e)) {
        return true;
      }
      remark.accept("would stop at %s %s".formatted(change.kind(), change.name()));
      throw e;
    }
  }

  Set<Change> made() {
    return made;
  }

  String describe() {
    if (made.isEmpty()) {
      return "Nothing to change.";
    }
    String count = made.size() + (made.size() == 1 ? " change" : " changes");
    String outcome = isDryRun ? "Would make " + count + "." : "Made " + count + ".";
    return Stream.concat(made.stream().map(Change::toString), Stream.of(outcome))
        .collect(Collectors.joining(System.lineSeparator()));
  }

  /** Two commands that each insisted on their own version would never end. */
  private void stopIfUndone(Change change, Round round) {
    if (made.stream().anyMatch(change::repeats) && !round.mayRepeat().test(change)) {
      throw new CommandFailure(
          Exit.FAILED,
          "someone else has changed %s %s since this command did, perhaps from another version of the file; apply the version that you want again"
              .formatted(change.kind(), change.name()));
    }
  }

  /** Returns false if the plan turns out to be outdated. */
  private boolean make(Round round, Plan plan) {
    int total = made.size() + round.steps().size();
    for (Map.Entry<Change, Consumer<Plan>> step : round.steps().entrySet()) {
      try {
        step.getValue().accept(plan);
        made.add(step.getKey());
      } catch (LeewayException e) {
        if (Plan.isOutdatedBy(e)) {
          return false;
        } else if (e.isPending()) {
          made.add(step.getKey());
        } else if (!round.takeFailure().test(step.getKey(), e)) {
          throw stopAt(step.getKey(), total, e);
        }
      }
    }
    return true;
  }

  private RuntimeException stopAt(Change change, int total, LeewayException failure) {
    String progress =
        "stopped at %s %s, after %d of %d changes; apply the file again to make the rest"
            .formatted(change.kind(), change.name(), made.size(), total);
    // A refusal's exit code means that nothing was changed, which is untrue after the first step.
    if (!made.isEmpty() && failure.kind() != LeewayException.Kind.UNAVAILABLE) {
      return new CommandFailure(Exit.FAILED, failure.getMessage() + "\n" + progress);
    }
    remark.accept(progress);
    return failure;
  }
}
