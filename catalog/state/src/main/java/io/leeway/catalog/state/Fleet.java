package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.catalog.state.RosterHistory.Effect;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.membership.RunId;
import io.leeway.model.membership.RunState;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides who is on the roster and who counts: by enrolment and retirement, by the inventory, and
 * by maintenance. docs/membership.md states the rules.
 */
public final class Fleet {
  private static final int CONFLICTS_NAMED = 20;

  private static final Outcome FULL = Outcome.failed(Kind.INVALID, "the roster is full");

  private final RosterHistory rosters;
  private final Maintenance maintenance = new Maintenance();
  private final AutomaticRetirements retirements = new AutomaticRetirements();
  private final OutlierMarks outliers = new OutlierMarks();
  private final RecordedRuns runs;

  /** Each of these is on the roster, enrolled or not. */
  private final SortedMap<String, Member> inventory = new TreeMap<>();

  private final Set<String> unlisted = new TreeSet<>();

  Fleet(RosterHistory rosters) {
    this.rosters = rosters;
    this.runs = new RecordedRuns(rosters, inventory);
  }

  public Maintenance maintenance() {
    return maintenance;
  }

  public OutlierMarks outliers() {
    return outliers;
  }

  public RecordedRuns runs() {
    return runs;
  }

  public AutomaticRetirements retirements() {
    return retirements;
  }

  /** The sources that are expected, by id, with the labels that the inventory gives them. */
  public SortedMap<String, Member> inventory() {
    return Collections.unmodifiableSortedMap(inventory);
  }

  /** Returns those of the inventory that a load has left out, and that wait to fall silent. */
  public Set<String> unlisted() {
    return Collections.unmodifiableSet(unlisted);
  }

  void unlist(List<String> sources) {
    sources.stream().filter(inventory::containsKey).forEach(unlisted::add);
  }

  /** Whether a long silence is a reason to retire a source. */
  public boolean mayRetireForSilence(String source) {
    return rosters.isEnrolled(source)
        && !inventory.containsKey(source)
        && !maintenance.untilUsBySource().containsKey(source);
  }

  /** Those of some silent sources that the limits on automatic retirement let go. */
  public List<String> permittedRetirements(List<String> silent) {
    return retirements.permitted(
        silent.stream().distinct().filter(this::mayRetireForSilence).toList(), rosters);
  }

  Outcome declare(Metric metric, Effect effect) {
    int known = rosters.latest().metricIndex(metric.name());
    Metric old = known < 0 ? null : rosters.latest().metrics().get(known);
    Outcome outcome = rosters.declare(metric, effect);
    if (outcome.kind() != Kind.DONE) {
      return outcome;
    }
    int index = rosters.latest().metricIndex(metric.name());
    if (old == null) {
      outliers.forgetMetric(index);
    }
    List<String> heard = enrolledOrRetired();
    if ((old == null || metric.max() < old.max())) {
      outliers.markAll(Mark.UNCHECKED_ABOVE, index, heard);
      outliers.markAll(Mark.UNHEARD_ABOVE, index, heard);
    }
    if ((old == null || metric.min() > old.min())) {
      outliers.markAll(Mark.UNCHECKED_BELOW, index, heard);
      outliers.markAll(Mark.UNHEARD_BELOW, index, heard);
    }
    return outcome;
  }

  /** Those on the roster that an agent has spoken for, and not only the inventory. */
  private List<String> enrolledOrRetired() {
    return rosters.latest().zones().stream()
        .flatMap(zone -> zone.members().stream())
        .map(Member::id)
        .filter(id -> rosters.isEnrolled(id) || retiredButExpected(id) != null)
        .toList();
  }

  /** Returns the entry of an expected source, if it has more than the inventory gave it. */
  private @Nullable Member retiredButExpected(String source) {
    Member expected = rosters.isEnrolled(source) ? null : inventory.get(source);
    return expected == null
            || (expected.metrics().open() && expected.equals(rosters.member(source)))
        ? null
        : rosters.member(source);
  }

  Outcome enrol(Enrol enrol, Effect effect) {
    return place(enrol.zone(), enrol.members(), false, effect);
  }

  /** Gives members records in a zone. Unless all must have one, any that cannot is skipped. */
  private Outcome place(String zone, List<Member> members, boolean mustPlaceAll, Effect effect) {
    RosterEdit edit = new RosterEdit(rosters);
    if (zone.startsWith(Zone.NOT_ENROLLED)) {
      return Outcome.failed(Kind.INVALID, "the zone name " + zone + " is reserved");
    } else if (!edit.open(zone)) {
      return Outcome.failed(Kind.INVALID, "at most " + Roster.MAX_ZONES + " zones are allowed");
    }
    List<String> placed = new ArrayList<>();
    for (Member member : members) {
      if (isElsewhere(member.id(), zone) || describes(member)) {
        continue;
      }
      if (edit.put(zone, inheriting(member))) {
        placed.add(member.id());
      } else if (mustPlaceAll) {
        return Outcome.failed(
            Kind.INVALID, "the roster has no room for %s in %s".formatted(member.id(), zone));
      }
    }
    placed.forEach(id -> runs.record(RunId.anyOf(id), effect.stampUs()));
    welcome(placed, zone);
    return commit(edit, effect);
  }

  private boolean isElsewhere(String source, String zone) {
    Zone home = rosters.zoneOf(source);
    return home != null && !home.isOfUnenrolled() && !home.name().equals(zone);
  }

  /** Records and ends runs. Of the claims that would change one id's record, the first counts. */
  Outcome recordRuns(String zone, List<RunClaim> claims, Effect effect) {
    Zone known = rosters.zoneNamed(zone);
    if (known == null || known.isOfUnenrolled()) {
      return Outcome.failed(Kind.NOT_FOUND, "no zone is named " + zone);
    }
    RosterEdit edit = new RosterEdit(rosters);
    Set<String> recorded = new LinkedHashSet<>();
    Set<String> left = new HashSet<>();
    for (RunClaim claim : claims) {
      String id = claim.member().id();
      if (recorded.contains(id) || left.contains(id)) {
        continue;
      }
      if (claim.leaving() && honour(zone, claim, edit, effect)) {
        left.add(id);
      } else if (!claim.leaving() && record(zone, claim, edit, effect)) {
        recorded.add(id);
      }
    }
    welcome(recorded, zone);
    return commit(edit, effect);
  }

  /** Returns whether the claim has made its id's record name its run. */
  private boolean record(String zone, RunClaim claim, RosterEdit edit, Effect effect) {
    Member member = claim.member();
    boolean isRecorded =
        !runs.isRecorded(zone, claim)
            && runs.judge(zone, claim, effect.beatUs()) == RunState.RECORDED
            && (describes(member) || edit.put(zone, inheriting(member)));
    if (isRecorded) {
      runs.record(claim.run(), effect.stampUs());
    }
    return isRecorded;
  }

  /** Ends a run that has said goodbye, and returns whether its id's record has gone with it. */
  private boolean honour(String zone, RunClaim goodbye, RosterEdit edit, Effect effect) {
    String id = goodbye.member().id();
    boolean isWithdrawn = runs.namesRecord(zone, goodbye) && withdraw(id, edit);
    if (isWithdrawn) {
      runs.leave(id, goodbye.heardUs(), effect.stampUs());
    }
    runs.end(goodbye.run(), effect.stampUs());
    return isWithdrawn;
  }

  /** Returns whether a member's id is enrolled, and its record would not change for the member. */
  public boolean describes(Member member) {
    return rosters.isEnrolled(member.id())
        && inheriting(member).equals(rosters.member(member.id()));
  }

  /** A successor keeps the metrics of its predecessor, so that a restart cannot shrink a sum. */
  private Member inheriting(Member member) {
    Member record = rosters.isEnrolled(member.id()) ? rosters.member(member.id()) : null;
    return record == null
        ? member
        : member.withMetrics(
            member.metrics().keeping(record.metrics(), rosters.latest().metrics()));
  }

  /** Does what follows when these sources are about to have records in a zone. */
  private void welcome(Collection<String> sources, String zone) {
    List<String> joining = sources.stream().filter(id -> !rosters.isEnrolled(id)).toList();
    joining.forEach(id -> outliers.onEnrolment(id, rosters.member(id) != null));
    sources.forEach(retirements::onReturned);
    maintenance.admit(joining, zone, rosters);
  }

  /** Retires sources. An agent of one that is heard from a time on enrols again. */
  Outcome retire(List<String> sources, long heardFromUs, Effect effect) {
    List<String> enrolled = sources.stream().filter(rosters::isEnrolled).toList();
    if (enrolled.isEmpty()) {
      return sources.stream().anyMatch(inventory::containsKey)
          ? Outcome.failed(
              Kind.CONFLICT, "it is not enrolled, but expected; take it out of the inventory")
          : Outcome.failed(Kind.NOT_FOUND, "no such source is enrolled; list them to see the ids");
    }
    RosterEdit edit = new RosterEdit(rosters);
    for (String source : enrolled) {
      if (!withdraw(source, edit)) {
        return FULL;
      }
    }
    enrolled.forEach(source -> runs.retire(source, heardFromUs, effect.stampUs()));
    return commit(edit, effect);
  }

  /** Returns false if the source is expected, and there is no room for it among the unenrolled. */
  private boolean withdraw(String source, RosterEdit edit) {
    Member expected = inventory.get(source);
    if (expected != null) {
      // The inventory's labels win, or a zone that took the id would go on saying where it is.
      Member member = requireNonNull(rosters.member(source));
      return edit.putUnenrolled(member.reopened().withLabels(expected.labels()));
    }
    edit.remove(source);
    return true;
  }

  Outcome retireSilent(List<RunId> silent, long silentAtUs, Effect effect) {
    List<String> permitted =
        permittedRetirements(
            silent.stream()
                .filter(run -> runs.of(run.source()).equals(run))
                .filter(run -> runs.endedAtUs(run, effect.beatUs()) < silentAtUs)
                .map(RunId::source)
                .toList());
    if (permitted.isEmpty()) {
      return Outcome.failed(Kind.CONFLICT, "none of them may be retired automatically");
    }
    permitted.forEach(id -> retirements.add(id, requireNonNull(rosters.zoneOf(id)).name()));
    return retire(permitted, Math.min(silentAtUs, effect.stampUs()), effect);
  }

  Outcome expect(List<Member> expected, Effect effect) {
    RosterEdit edit = new RosterEdit(rosters);
    List<Member> fitting = new ArrayList<>();
    for (Member member : expected) {
      Member entry = entryFor(member);
      if (rosters.isEnrolled(member.id())
          || entry.equals(rosters.member(member.id()))
          || edit.putUnenrolled(entry)) {
        fitting.add(member);
      } else {
        return FULL;
      }
    }
    for (Member member : fitting) {
      inventory.put(member.id(), member);
      unlisted.remove(member.id());
      retirements.onReturned(member.id());
    }
    Outcome outcome = commit(edit, effect);
    return fitting.size() == expected.size() ? outcome : FULL;
  }

  /** A retired source keeps what its agent had added to the inventory's earlier labels. */
  private Member entryFor(Member expected) {
    Member retired = retiredButExpected(expected.id());
    if (retired == null) {
      return expected.opened();
    }
    SortedMap<String, String> own = new TreeMap<>(retired.labels());
    Member listed = requireNonNull(inventory.get(expected.id()));
    // A backup may give an agent's whole entry as the inventory's, and then any label may be its
    // own.
    if (listed.metrics().open()) {
      own.keySet().removeAll(listed.labels().keySet());
    }
    return new Member(
            retired.id(), own, retired.limits(), retired.metrics().reopened(), retired.salt())
        .withLabels(expected.labels());
  }

  Outcome restoreZone(String zone, List<Member> saved, Effect effect) {
    String problem = problemWithRestoring(zone, saved.stream().map(Member::id).toList());
    if (problem != null) {
      return Outcome.failed(Kind.CONFLICT, problem);
    }
    Outcome outcome = place(zone, saved.stream().map(this::restored).toList(), true, effect);
    if (outcome.kind() == Kind.DONE) {
      saved.forEach(member -> runs.onRestored(member.id()));
    }
    return outcome;
  }

  /**
   * Returns why some sources of a backup cannot return to their zone, or null if all can. Of two
   * records with one id, either may be a silent server's, so only the operator can choose.
   */
  public @Nullable String problemWithRestoring(String zone, List<String> sources) {
    List<String> taken =
        sources.stream()
            .filter(id -> isElsewhere(id, zone))
            .limit(CONFLICTS_NAMED)
            .map(id -> id + " in " + requireNonNull(rosters.zoneOf(id)).name())
            .toList();
    return taken.isEmpty()
        ? null
        : "the backup has servers in %s whose ids are enrolled elsewhere: %s. If that is another machine, stop its agent and retire it. If the server has moved, take it out of the backup's zones"
            .formatted(zone, String.join(", ", taken));
  }

  Outcome restoreSources(String zone, List<Member> saved, Effect effect) {
    return enrol(new Enrol(zone, saved.stream().map(this::restored).toList()), effect);
  }

  /**
   * A source that has enrolled already stays as it is, and regains the metrics that it has lost.
   * One that did so with another key may be an impostor, so the backup's replaces it.
   */
  private Member restored(Member saved) {
    Member live = rosters.isEnrolled(saved.id()) ? rosters.member(saved.id()) : null;
    if (live == null || mayBeImpostor(live, saved)) {
      return saved;
    }
    MemberMetrics had = saved.metrics();
    boolean hasLostNone = had.names().stream().allMatch(live.metrics()::includes);
    return hasLostNone ? live : live.withMetrics(had);
  }

  /** A key without a salt was made for its id alone, and is always believed. */
  private static boolean mayBeImpostor(Member live, Member saved) {
    return live.salt() != 0 && live.salt() != saved.salt();
  }

  Outcome restoreRetired(List<Member> saved, Effect effect) {
    RosterEdit edit = new RosterEdit(rosters);
    saved.stream()
        .filter(member -> inventory.containsKey(member.id()) && !rosters.isEnrolled(member.id()))
        .map(Member::reopened)
        .forEach(edit::putUnenrolled);
    return commit(edit, effect);
  }

  Outcome stopExpecting(List<String> sources, Effect effect) {
    RosterEdit edit = new RosterEdit(rosters);
    for (String source : sources) {
      unlisted.remove(source);
      if (inventory.remove(source) != null && !rosters.isEnrolled(source)) {
        edit.remove(source);
      }
    }
    return commit(edit, effect);
  }

  /** Makes the roster follow a change in the maintenance of these sources. */
  Outcome renew(Set<String> sources, Effect effect) {
    RosterEdit edit = new RosterEdit(rosters);
    sources.forEach(edit::renew);

    return commit(edit, effect);
  }

  private Outcome commit(RosterEdit edit, Effect effect) {
    return rosters.commit(edit, maintenance.untilUsBySource(), effect);
  }

  void write(SnapshotDraft draft) {
    maintenance.write(draft.now());
    retirements.write(draft.now());
    draft.listLater(inventory.values(), Member::write);
    outliers.write(draft.now());
    runs.write(draft);
  }

  void read(WireReader in) {
    maintenance.read(in);
    retirements.read(in);
    in.list(Member::read).forEach(member -> inventory.put(member.id(), member));
    outliers.read(in);
    runs.read(in);
  }
}
