package io.leeway.relay.membership;

import io.leeway.link.Assignment;
import io.leeway.link.OverheardRuns;
import io.leeway.link.RunRecords;
import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunId;
import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.join.SourceStatus;
import io.leeway.protocol.time.RunTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.evidence.SourceReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every run of an agent that this relay has heard, or has been told of by a standby. The active
 * relay lists those that its roster does not describe in each digest. {@link RunReporter} tells the
 * zone's owner of them.
 */
public final class HeardRuns {
  private static final int MAX_IDS = 2 * Zone.MAX_SOURCES;

  private final Map<String, RunsOfId> byId = new LinkedHashMap<>();

  /** The few ids that have something to list, claim or forget. */
  private final Set<RunsOfId> unsettled = new LinkedHashSet<>();

  /** The last words of the runs that were last dropped, the oldest first. */
  private final Map<RunId, LastWord> dropped = new LinkedHashMap<>();

  /** The ids that may have records of which this relay has not been told. */
  private final Set<String> withheld = new HashSet<>();

  private final BiPredicate<String, Fingerprint> rosterDescribes;
  private final Predicate<String> isTwinned;
  private final long startedAtUs;
  private Timetable timetable = Timetable.DEFAULT;

  /** When this relay was made active by its present owner. Another may have served until then. */
  private long servingSinceUs = Long.MAX_VALUE;

  private long tookOverAtUs = Run.NEVER;
  private long lastTurnAtUs = Run.NEVER;
  private long stoodDownAtUs = Run.NEVER;
  private long fullAtUs = Run.NEVER;
  private long wrongTokenAtUs = Run.NEVER;
  private boolean hasNews;

  /**
   * Starts with no runs.
   *
   * @param rosterDescribes tests whether the roster has an id with a {@link Member#fingerprint}
   * @param isTwinned tests whether an id is taken to have twins, which another relay may have heard
   */
  public HeardRuns(
      BiPredicate<String, Fingerprint> rosterDescribes, Predicate<String> isTwinned, long nowUs) {
    this.rosterDescribes = rosterDescribes;
    this.isTwinned = isTwinned;
    this.startedAtUs = nowUs;
  }

  /** Takes a hello and the member that it describes, and returns false if it must be ignored. */
  public boolean onHello(Hello hello, Member member, long nowUs) {
    if (!hello.leaving() && isStale(member.id(), hello.incarnation(), hello.sentAtUs(), nowUs)) {
      return false;
    }
    RunsOfId ofId = admit(member.id(), nowUs);
    if (ofId == null || hello.incarnation() == RunId.UNKNOWN) {
      return true;
    }
    Run run = ofId.find(hello.incarnation());
    if (run != null && run.member.salt() != member.salt()) {
      // A run's number is no secret, so only a key that its record admits may take it over.
      if (ofId.isRecorded(run) && !SourceStatus.admits(run.member.salt(), member.salt())) {
        return true;
      }
      ofId.runs().remove(run);
      run = null;
    }
    if (run == null) {
      run = add(ofId, new Run(hello.incarnation(), member, nowUs));
    }
    if (hello.predecessor() != RunId.UNKNOWN && run.predecessor != hello.predecessor()) {
      Run earlier = ofId.find(hello.predecessor());
      run.predecessor = hello.predecessor();
      run.inheritsReadiness =
          earlier != null
              && ofId.isReady(earlier, nowUs)
              && earlier.fingerprint.equals(run.fingerprint);
    }
    onHeard(ofId, run, hello.leaving(), hello.sentAtUs(), nowUs);
    unsettled.add(ofId);
    return true;
  }

  /**
   * Takes a hello that has no session. Its run is listed as one with no key is, so a replay can
   * neither enrol a server nor have it missed for over two leases.
   */
  public void onChallenged(Hello hello, Member member, long nowUs) {
    if (!hello.leaving()) {
      onChallenged(member, hello.incarnation(), hello.sentAtUs(), isServing(), nowUs);
    }
  }

  private void onChallenged(
      Member member, long claimed, long sentAtUs, boolean isServed, long nowUs) {
    RunsOfId known = byId.get(member.id());
    if ((known != null && known.accountsFor(claimed))
        || isStale(member.id(), claimed, sentAtUs, nowUs)) {
      return;
    }
    RunsOfId ofId = admit(member.id(), nowUs);
    if (ofId != null) {
      Run run = onKeyless(ofId, member, RunState.UNANSWERED, isServed, nowUs);
      run.claimed = claimed;
      run.lastWord.advanceTo(sentAtUs);
    }
  }

  /** Returns whether a message is of a run that has ended since it was sent. */
  private boolean isStale(String id, long number, long sentAtUs, long nowUs) {
    RunsOfId ofId = byId.get(id);
    Run run = ofId == null ? null : ofId.find(number);
    if (run != null) {
      return run.hasEnded() && run.lastWord.isStale(sentAtUs, nowUs, timetable);
    }
    LastWord last = dropped.get(new RunId(id, number));
    return last != null && last.isStale(sentAtUs, nowUs, timetable);
  }

  private void dropEnded(RunsOfId ofId, long nowUs) {
    for (Run run : ofId.dropEnded(nowUs, timetable)) {
      // A refused run has not ended, and is only forgotten while it is silent.
      if (run.hasKey() && !run.isRefused()) {
        dropped.put(new RunId(ofId.id(), run.number), run.lastWord);
      }
      if (dropped.size() > MAX_IDS) {
        dropped.remove(dropped.keySet().iterator().next());
      }
    }
  }

  /** Takes a report, and returns false if its run must say hello first. */
  public boolean onReport(Report report, long salt, long nowUs) {
    RunsOfId ofId = byId.get(report.source());
    Run run = ofId == null ? null : ofId.find(report.incarnation());
    if (ofId == null || run == null || run.member.salt() != salt) {
      return false;
    }
    if (!run.hasEnded() || !run.lastWord.isStale(report.sentAtUs(), nowUs, timetable)) {
      onHeard(ofId, run, report.leaving(), report.sentAtUs(), nowUs);
    }
    return true;
  }

  /**
   * Keeps the values of a run that may be listed, and returns whether the run has a twin that only
   * a standby hears.
   */
  public boolean onValues(SourceReport said, long nowUs) {
    RunsOfId ofId = unsettled.isEmpty() ? null : byId.get(said.report().source());
    Run run = ofId == null ? null : ofId.find(said.report().incarnation());
    if (ofId == null || run == null || !unsettled.contains(ofId)) {
      return false;
    }
    run.values.onReport(said);
    return ofId.hasUnservedTwin(run, nowUs, timetable);
  }

  /** Keeps a value that a run which may be listed has sent between beats. */
  public void onMove(List<String> gauges, Move move) {
    RunsOfId ofId = unsettled.isEmpty() ? null : byId.get(move.source());
    Run run = ofId == null ? null : ofId.find(move.incarnation());
    if (run != null && unsettled.contains(ofId)) {
      run.values.onMove(gauges, move);
    }
  }

  private void onHeard(RunsOfId ofId, Run run, boolean leaving, long sentAtUs, long nowUs) {
    hasNews |= run.hasEnded();
    run.onHeard(nowUs, timetable);
    run.noteLeaving(leaving, sentAtUs);
    run.isServed = isServing();
    if (isServing()) {
      ofId.noteUnrecorded();
    }
    if (!ofId.isSettled(nowUs, timetable)) {
      unsettled.add(ofId);
    }
  }

  /**
   * Takes the authentic request of an agent that has no key, and the state that this leaves it in.
   */
  public void onKeyRequest(Member member, RunState state, long nowUs) {
    onKeyRequest(member, state, isServing(), nowUs);
  }

  private void onKeyRequest(Member member, RunState state, boolean isServed, long nowUs) {
    RunsOfId ofId = admit(member.id(), nowUs);
    if (ofId == null) {
      return;
    }
    Run run = ofId.findKeyless(member);
    // The request may be the one that the newest run made, and have taken longer than its hello.
    if ((run != null && run.member.equals(member))
        || ofId.runs().stream()
            .noneMatch(
                one ->
                    one.hasKey()
                        && one.hasLabelsOf(member)
                        && nowUs - one.firstHeardAtUs < timetable.leaseUs())) {
      onKeyless(ofId, member, state, isServed, nowUs);
    }
  }

  private Run onKeyless(
      RunsOfId ofId, Member member, RunState state, boolean isServed, long nowUs) {
    Run run = ofId.findKeyless(member);
    if (run == null || !run.member.equals(member)) {
      run = add(ofId, new Run(RunId.UNKNOWN, member, nowUs));
    }
    run.onHeard(nowUs, timetable);
    // Only the active relay judges whether an id is in use.
    if (isServed || !run.isServed) {
      run.isServed = isServed;
      run.obstacle = state;
    }
    return run;
  }

  /**
   * Notes a join token that is not this zone's. Anyone can send one, so nobody is missed for it.
   */
  public void onWrongToken(long nowUs) {
    wrongTokenAtUs = nowUs;
  }

  /** Takes what a standby has heard. */
  public void onOverheard(OverheardRuns overheard, TimeFix now) {
    for (OverheardRuns.Overheard told : overheard.runs()) {
      long heardAtUs = Math.min(now.monotonicUs(), now.monotonicBefore(told.heardUs()));
      if (told.state() == RunState.UNANSWERED) {
        onChallenged(told.member(), told.claimed(), told.agentClockUs(), false, heardAtUs);
        continue;
      } else if (told.number() == RunId.UNKNOWN) {
        onKeyRequest(told.member(), told.state(), false, heardAtUs);
        continue;
      } else if (!told.leaving()
          && isStale(told.member().id(), told.number(), told.agentClockUs(), heardAtUs)) {
        continue;
      }
      RunsOfId ofId = admit(told.member().id(), now.monotonicUs());
      if (ofId == null) {
        continue;
      }
      Run run = ofId.find(told.number());
      if (run == null) {
        run = new Run(told.number(), told.member(), heardAtUs);
        run.firstHeardAtUs = Math.min(now.monotonicUs(), now.monotonicAfter(told.firstHeardUs()));
        run.knownSinceUs = run.firstHeardAtUs;
        add(ofId, run);
      }
      run.onHeard(heardAtUs, timetable);
      run.lastWord.advanceTo(told.agentClockUs());
      run.setLeaving(run.leaving || told.leaving());
      unsettled.add(ofId);
    }
  }

  /** Takes what the catalog has of some runs. */
  public void onRecords(RunRecords news, @Nullable TimeFix now, long nowUs) {
    Map<String, Long> numbers = new LinkedHashMap<>();
    if (news.whole()) {
      byId.keySet().forEach(id -> numbers.put(id, RunId.UNKNOWN));
      news.withheld().forEach(numbers::remove);
      withheld.clear();
      withheld.addAll(news.withheld());
    }
    news.records().forEach(record -> numbers.put(record.source(), record.number()));
    news.records().forEach(record -> withheld.remove(record.source()));
    for (String id : news.restored()) {
      Optional.ofNullable(byId.get(id))
          .ifPresent(ofId -> ofId.runs().forEach(run -> run.isOfRestoredId = true));
    }
    Set<Run> unrecorded = new HashSet<>();
    numbers.forEach(
        (id, number) -> {
          RunsOfId ofId = byId.computeIfAbsent(id, RunsOfId::new);
          Optional.ofNullable(ofId.onRecord(number, nowUs)).ifPresent(unrecorded::add);
          unsettled.add(ofId);
        });
    for (RunRecords.Refusal refusal : news.refusals()) {
      named(refusal.run()).forEach(run -> run.obstacle = refusal.state());
    }
    if (now != null) {
      news.endings().forEach(ending -> end(ending, unrecorded, now));
    }
  }

  /**
   * A living run that had no record stays on the list, since it will claim one when it is next
   * heard.
   */
  private void end(RunRecords.Ending ending, Set<Run> unrecorded, TimeFix now) {
    named(ending.run())
        .filter(
            run ->
                unrecorded.contains(run)
                    || run.leaving
                    || !run.isAlive(now.monotonicUs(), timetable))
        .forEach(run -> run.end(now.monotonicAfter(ending.atUs())));
    RunsOfId ofId = byId.get(ending.run().source());
    if (ofId != null && ending.run().number() == RunId.UNKNOWN) {
      // The end of a retired server's record may be told later than that of its place on the
      // roster.
      ofId.runs().stream()
          .filter(run -> !run.leaving && !run.isAlive(now.monotonicUs(), timetable))
          .filter(ofId::isRecorded)
          .forEach(run -> run.end(now.monotonicAfter(ending.atUs())));
    }
  }

  private Stream<Run> named(RunId name) {
    RunsOfId ofId = byId.get(name.source());
    return ofId == null
        ? Stream.empty()
        : ofId.runs().stream()
            .filter(run -> run.hasKey() && !ofId.isRecorded(run))
            .filter(run -> name.number() == RunId.UNKNOWN || name.number() == run.number);
  }

  /**
   * Follows a new assignment.
   *
   * @param countsFromUs when the first beat may have come that is sure to go by its roster
   */
  public void onAssignment(
      Assignment assignment, boolean takesOver, long countsFromUs, long nowUs) {
    timetable = assignment.timetable();
    if (takesOver) {
      // The relays of a zone whose servers are all silent take turns at every beat.
      // But one that has stood by for long has forgotten runs that the other still listed.
      boolean takesTurns =
          nowUs - lastTurnAtUs <= 2 * RunTimes.keptUs(timetable)
              && nowUs - stoodDownAtUs < RunTimes.keptUs(timetable);
      tookOverAtUs = takesTurns ? tookOverAtUs : nowUs;
      lastTurnAtUs = nowUs;
    }
    if (!assignment.active() && stoodDownAtUs < lastTurnAtUs) {
      stoodDownAtUs = nowUs;
    }
    if (isServing() != assignment.active()) {
      onOwnerLost();
      servingSinceUs = assignment.active() ? nowUs : Long.MAX_VALUE;
    }
    // Answers went by this roster under the last relay, so the runs that it describes stay ready.
    long describedFromUs = takesOver ? Run.NEVER : countsFromUs;
    for (RunsOfId ofId : byId.values()) {
      for (Run run : ofId.runs()) {
        boolean isDescribed = run.hasKey() && rosterDescribes.test(ofId.id(), run.fingerprint);
        run.describedFromUs =
            isDescribed ? Math.min(run.describedFromUs, describedFromUs) : Long.MAX_VALUE;
      }
      if (!ofId.isSettled(nowUs, timetable)) {
        unsettled.add(ofId);
      }
    }
  }

  /** Another relay may serve the zone from now on, and the next owner has been told of nothing. */
  public void onOwnerLost() {
    servingSinceUs = Long.MAX_VALUE;
    unsettled.forEach(ofId -> ofId.runs().forEach(run -> run.toldAtUs = Run.NEVER));
    hasNews = true;
  }

  /** Returns whether every answer from now on counts the run, or misses it. */
  public boolean isReady(String id, long number, long nowUs) {
    RunsOfId ofId = byId.get(id);
    Run run = ofId == null ? null : ofId.find(number);
    return ofId != null && run != null && ofId.isReady(run, nowUs);
  }

  /** Returns whether an id has a run that has not ended, and whose key has a certain salt. */
  public boolean hasRun(String id, long salt) {
    RunsOfId ofId = byId.get(id);
    return ofId != null
        && ofId.runs().stream()
            .anyMatch(
                run ->
                    run.hasKey() && run.member.salt() == salt && !run.leaving && !run.hasEnded());
  }

  /** Returns whether answers may still go by a record of an id, so that it must get no receipt. */
  public boolean hasRecord(String id) {
    RunsOfId ofId = byId.get(id);
    return (ofId != null && ofId.hasRecord()) || (!withheld.isEmpty() && withheld.contains(id));
  }

  /** Returns whether the catalog has made the first record of an id for this run. */
  public boolean isFirst(String id, long number) {
    RunsOfId ofId = byId.get(id);
    Run run = ofId == null ? null : ofId.find(number);
    return run != null && run.isFirst && !run.isOfRestoredId;
  }

  /** Returns whether a living run that is not described has yet to be heard since a time. */
  public boolean awaitsAny(long sinceUs, long nowUs) {
    return unsettled.stream()
        .flatMap(ofId -> ofId.runs().stream())
        .filter(run -> run.hasKey() && run.isServed && !run.leaving && !run.isDescribed())
        .anyMatch(run -> run.heardAtUs < sinceUs && run.isAlive(nowUs, timetable));
  }

  /**
   * Lists the runs that were heard by a time, for the instant that had surely passed at another.
   */
  public UndescribedRuns listAt(long atUs, long heardByUs, List<Metric> metrics, long nowUs) {
    return list(
        unsettled,
        run -> run.knownSinceUs <= heardByUs && !run.isDescribed(),
        atUs,
        metrics,
        nowUs);
  }

  /**
   * Lists every run, for a coordinator that has no roster of the zone. A relay with no owner makes
   * no {@link #review}, so the runs that have ended are dropped here.
   */
  public UndescribedRuns listAll(int mostNamed, long nowUs) {
    unsettled.forEach(ofId -> dropEnded(ofId, nowUs));
    unsettled.removeIf(RunsOfId::isUnused);
    byId.values().removeIf(RunsOfId::isUnused);
    return list(byId.values(), run -> true, nowUs, List.of(), nowUs).namingAtMost(mostNamed);
  }

  private UndescribedRuns list(
      Collection<RunsOfId> ids,
      Predicate<Run> wanted,
      long atUs,
      List<Metric> metrics,
      long nowUs) {
    List<UndescribedRun> listed = new ArrayList<>();
    boolean isCrowded = nowUs - fullAtUs < RunTimes.successionUs(timetable);
    for (RunsOfId ofId : ids) {
      isCrowded |= ofId.isCrowded(nowUs, timetable);
      for (Run run : ofId.runs()) {
        if (wanted.test(run) && !run.leaving && !run.hasEnded() && !ofId.isSucceeded(run)) {
          RunState state = ofId.stateOf(run, servingSinceUs, nowUs, timetable);
          if (state == RunState.JOINING && isTwinned.test(ofId.id())) {
            state = RunState.TWIN;
          }
          listed.add(run.values.compare(run.member, state, metrics));
        }
      }
    }
    boolean hasWrongTokens = nowUs - wrongTokenAtUs < RunTimes.WRONG_TOKEN_SHOWN_US;
    return new UndescribedRuns(listed, isCrowded ? 1 : 0, Pins.NONE, extentAt(atUs), hasWrongTokens)
        .namingAtMost(UndescribedRuns.MAX_NAMED);
  }

  private UndescribedRuns.Extent extentAt(long atUs) {
    if (atUs - startedAtUs < RunTimes.GREETING_US) {
      return UndescribedRuns.Extent.UNGREETED;
    }
    return atUs - tookOverAtUs < RunTimes.successionUs(timetable)
        ? UndescribedRuns.Extent.SINCE_TAKEOVER
        : UndescribedRuns.Extent.WHOLE;
  }

  /** Ends the runs whose time has come, and returns the ids that still have something to settle. */
  Collection<RunsOfId> review(long nowUs) {
    hasNews = false;
    List<RunsOfId> reviewed = List.copyOf(unsettled);
    for (RunsOfId ofId : reviewed) {
      if (isServing()) {
        // The claims that follow may be answered before a run is heard again.
        ofId.noteUnrecorded();
        ofId.findSuccessors(servingSinceUs, nowUs, timetable);
      } else {
        // The active relay has been told of these, and only that one can tell what becomes of them.
        ofId.runs()
            .removeIf(
                run ->
                    !ofId.isRecorded(run)
                        && run.toldAtUs >= run.heardAtUs
                        && nowUs - run.toldAtUs >= RunTimes.keptUs(timetable));
      }
      dropEnded(ofId, nowUs);
      if (ofId.isSettled(nowUs, timetable)) {
        unsettled.remove(ofId);
      }
      if (ofId.isUnused()) {
        byId.remove(ofId.id());
      }
    }
    return reviewed;
  }

  boolean isServing() {
    return servingSinceUs != Long.MAX_VALUE;
  }

  boolean isSettled() {
    return unsettled.isEmpty();
  }

  /** Returns whether a run has been heard since the last review that should be told of at once. */
  boolean hasNews() {
    return hasNews;
  }

  Timetable timetable() {
    return timetable;
  }

  private @Nullable RunsOfId admit(String id, long nowUs) {
    RunsOfId ofId = byId.size() < MAX_IDS ? byId.computeIfAbsent(id, RunsOfId::new) : byId.get(id);
    fullAtUs = ofId == null ? nowUs : fullAtUs;
    return ofId;
  }

  private Run add(RunsOfId ofId, Run run) {
    if (run.hasKey() && rosterDescribes.test(ofId.id(), run.fingerprint)) {
      run.describedFromUs = Run.NEVER;
    }
    if (ofId.isRecorded(run)) {
      // The run was recorded through another relay, so it began before any that is known here.
      run.firstHeardAtUs = Run.NEVER;
    }
    ofId.add(run, timetable);
    unsettled.add(ofId);
    hasNews = true;
    return run;
  }
}
