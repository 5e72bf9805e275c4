package io.leeway.relay.membership;

import io.leeway.link.Frame;
import io.leeway.link.OverheardRuns;
import io.leeway.link.RunClaims;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.membership.RunState;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Tells the zone's owner of the runs that need something. The active relay sends claims, and
 * repeats each twice a beat until it is answered. A standby passes on what it hears.
 */
public final class RunReporter {
  private final HeardRuns heard;
  private final Consumer<Frame> owner;
  private long reviewedAtUs = Run.NEVER;
  private long dueAtUs = Long.MAX_VALUE;

  public RunReporter(HeardRuns heard, Consumer<Frame> owner) {
    this.heard = heard;
    this.owner = owner;
  }

  /** Sends what is due, and returns when to be called again. The relay must have an owner. */
  public long poll(TimeFix now) {
    long nowUs = now.monotonicUs();
    if (heard.isSettled()) {
      return Long.MAX_VALUE;
    }
    dueAtUs =
        Math.min(dueAtUs, (heard.hasNews() ? reviewedAtUs : nowUs) + ReportTimes.ROSTER_BATCH_US);
    if (nowUs >= dueAtUs) {
      Collection<RunsOfId> ids = heard.review(nowUs);
      if (heard.isServing()) {
        sendInFrames(
            ids.stream().flatMap(ofId -> claimsOf(ofId, now).stream()).toList(), RunClaims::new);
      } else {
        sendInFrames(
            ids.stream().flatMap(ofId -> overheardOf(ofId, now).stream()).toList(),
            OverheardRuns::new);
      }
      reviewedAtUs = nowUs;
      dueAtUs = heard.isSettled() ? Long.MAX_VALUE : nowUs + ReportTimes.ROSTER_BATCH_US;
    }
    return dueAtUs;
  }

  /**
   * The run that was last heard comes first, and a successor before the goodbye that it follows.
   */
  private List<RunClaim> claimsOf(RunsOfId ofId, TimeFix now) {
    long nowUs = now.monotonicUs();
    List<Run> claiming =
        ofId.runs().stream()
            .filter(ofId::hasClaim)
            .sorted(
                Comparator.comparing((Run run) -> run.leaving).thenComparing(run -> -run.heardAtUs))
            .toList();
    if (claiming.stream().allMatch(run -> nowUs - run.toldAtUs < heard.timetable().beatUs() / 2)) {
      return List.of();
    }
    claiming.forEach(run -> run.toldAtUs = nowUs);
    return claiming.stream()
        .map(
            run ->
                new RunClaim(
                    run.member,
                    run.number,
                    run.replaces,
                    now.at(run.heardAtUs).earliestUs(),
                    run.leaving))
        .toList();
  }

  private List<OverheardRuns.Overheard> overheardOf(RunsOfId ofId, TimeFix now) {
    List<OverheardRuns.Overheard> overheard = new ArrayList<>();
    for (Run run : ofId.runs()) {
      // Every agent greets a standby during a failover. One that goes on may have no other relay.
      boolean isStranded = run.heardAtUs - run.steadySinceUs >= heard.timetable().leaseUs();
      if (run.heardAtUs > run.toldAtUs
          && !run.hasEnded()
          && (!ofId.isRecorded(run) || run.leaving || isStranded)) {
        run.toldAtUs = now.monotonicUs();
        overheard.add(
            new OverheardRuns.Overheard(
                run.member,
                run.number,
                Objects.requireNonNullElse(run.obstacle, RunState.JOINING),
                now.at(Math.max(run.firstHeardAtUs, run.knownSinceUs)).latestUs(),
                now.at(run.heardAtUs).earliestUs(),
                run.leaving,
                run.claimed,
                run.lastWord.sentAtUs()));
      }
    }
    return overheard;
  }

  private <T> void sendInFrames(List<T> items, Function<List<T>, Frame> frame) {
    for (int from = 0; from < items.size(); from += RunClaims.MAX_CLAIMS) {
      owner.accept(
          frame.apply(items.subList(from, Math.min(items.size(), from + RunClaims.MAX_CLAIMS))));
    }
  }
}
