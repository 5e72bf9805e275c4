package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.catalog.state.RosterHistory.Effect;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.StandIns;
import io.leeway.model.roster.StandIns.Cause;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides who is on the roster and who counts: by enrolment and retirement, by the inventory, and
 * by maintenance. docs/membership.md states the rules.
 */
public final class Fleet {
  private static final Outcome FULL = Outcome.failed(Kind.INVALID, "the roster is full");

  private final RosterHistory rosters;
  private final Maintenance maintenance = new Maintenance();
  private final AutomaticRetirements retirements = new AutomaticRetirements();
  private final OutlierMarks outliers = new OutlierMarks();
  private final SourceTimes applicationTimes =
      new SourceTimes(CatalogTimes.APPLICATION_TIMES_KEPT_US);
  private final SourceTimes retirementTimes = new SourceTimes(CatalogTimes.APPLICANTS_KEPT_US);

  /** The date of each recent enrolment, by its source and description. */
  private final SourceTimes enrolments = new SourceTimes(CatalogTimes.ENROLMENTS_KEPT_US);

  /** Each of these is on the roster, enrolled or not. */
  private final SortedMap<String, Member> inventory = new TreeMap<>();

  Fleet(RosterHistory rosters) {
    this.rosters = rosters;
  }

  public Maintenance maintenance() {
    return maintenance;
  }

  public OutlierMarks outliers() {
    return outliers;
  }

  /** When each source's relay received the first of its applications that may not count yet. */
  public SourceTimes applicationTimes() {
    return applicationTimes;
  }

  /** When each retirement was decided, for as long as a relay may repeat an earlier application. */
  public SourceTimes retirementTimes() {
    return retirementTimes;
  }

  public AutomaticRetirements retirements() {
    return retirements;
  }

  /** The sources that are expected, by id, with the labels that the inventory gives them. */
  public SortedMap<String, Member> inventory() {
    return Collections.unmodifiableSortedMap(inventory);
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

  /**
   * The member that an agent's request to enrol would make, or null if it would change nothing. A
   * source that is enrolled in another zone stays there: two servers may have been given the same
   * id.
   */
  public @Nullable Member afterEnrolment(Member applicant, String zone) {
    return isTwinOfItself(applicant, zone) ? null : afterPlacing(applicant, zone);
  }

  /**
   * Whether this is the stand-in for a twin that its source's own entry describes. An owner asks
   * for one if it hears of a new run twice before it sees the first application in the catalog.
   */
  private boolean isTwinOfItself(Member applicant, String zone) {
    if (StandIns.causeOf(applicant.id()) != Cause.DUPLICATE) {
      return false;
    }
    String server = StandIns.serverOf(applicant.id());
    Member entry = rosters.member(server);
    return entry != null
        && isIn(server, zone)
        && StandIns.named(applicant.id(), entry).fingerprint() == applicant.fingerprint();
  }

  private @Nullable Member afterPlacing(Member applicant, String zone) {
    if (!rosters.isEnrolled(applicant.id())) {
      return inheriting(applicant, zone);
    }
    Member old = requireNonNull(rosters.member(applicant.id()));
    Member next =
        applicant.withMetrics(
            applicant.metrics().keeping(old.metrics(), rosters.latest().metrics()));
    return requireNonNull(rosters.zoneOf(old.id())).name().equals(zone) && !next.equals(old)
        ? next
        : null;
  }

  private boolean isIn(String source, String zone) {
    Zone home = rosters.zoneOf(source);
    return home != null && home.name().equals(zone);
  }

  /**
   * A server and the stand-in for its refused new labels pass their metrics on to each other. A
   * twin in its zone may be the same server, so that one's stand-in has them too.
   */
  private Member inheriting(Member applicant, String zone) {
    String server = StandIns.serverOf(applicant.id());
    Member earlier = rosters.member(StandIns.idOf(server, zone, Cause.NEW_LABELS));
    Cause cause = StandIns.causeOf(applicant.id());
    if (earlier == null
        && (cause == Cause.NEW_LABELS || (cause == Cause.DUPLICATE && isIn(server, zone)))) {
      earlier = rosters.member(server);
    }
    return earlier == null
        ? applicant
        : applicant.withMetrics(
            applicant.metrics().keeping(earlier.metrics(), rosters.latest().metrics()));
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
    return expected == null || expected.equals(rosters.member(source))
        ? null
        : rosters.member(source);
  }

  Outcome enrol(Enrol enrol, Effect effect) {
    String zone = enrol.zone();
    RosterEdit edit = new RosterEdit(rosters);
    if (zone.startsWith(Zone.NOT_ENROLLED)) {
      return Outcome.failed(Kind.INVALID, "the zone name " + zone + " is reserved");
    } else if (!edit.open(zone)) {
      return Outcome.failed(Kind.INVALID, "at most " + Roster.MAX_ZONES + " zones are allowed");
    }
    List<String> joining = new ArrayList<>();
    for (Member applicant : enrol.members()) {
      if (isRepeated(applicant, enrol.receivedUs(), effect)) {
        continue;
      }
      // A restore replaces an entry, and in the same command gives the displaced server a stand-in.
      boolean mayBeNeedless = !edit.hasPlaced(StandIns.serverOf(applicant.id()));
      Member member =
          mayBeNeedless ? afterEnrolment(applicant, zone) : afterPlacing(applicant, zone);
      if (member != null && edit.put(zone, member)) {
        removeStandIn(member.id(), zone, edit);
        date(member.id(), Math.min(enrol.receivedUs(), effect.stampUs()));
        if (!rosters.isEnrolled(member.id())) {
          outliers.onEnrolment(member.id(), rosters.member(member.id()) != null);
          joining.add(member.id());
        }
        retirements.onReturned(member.id());
      } else if (member != null) {
        putInAnnex(member, zone, edit);
      }
    }
    maintenance.admit(joining, zone, rosters);
    withdrawReplaced(enrol.members(), zone, edit);
    return commit(edit, effect);
  }

  /**
   * Notes an enrolment, and returns whether the log has had it before. A second copy can come late,
   * and would undo whatever its source has applied for since.
   */
  private boolean isRepeated(Member applicant, long dateUs, Effect effect) {
    if (dateUs > effect.stampUs()) {
      return false;
    }
    String key = applicant.id() + " " + applicant.fingerprint();
    boolean isKnown = enrolments.isAfter(key, dateUs - 1, dateUs);
    enrolments.record(key, dateUs);
    return isKnown;
  }

  /**
   * An earlier application keeps its time while an answer may still have to miss the source for it.
   */
  private void date(String source, long appliedUs) {
    long answeredFromUs = appliedUs - CatalogTimes.APPLICATION_TIMES_KEPT_US;
    if (rosters.isUnchangedSince(source, answeredFromUs)) {
      applicationTimes.record(source, appliedUs);
    }
  }

  Outcome turnAway(String zone, List<Member> applicants, Effect effect) {
    RosterEdit edit = new RosterEdit(rosters);
    applicants.forEach(applicant -> putInAnnex(applicant, zone, edit));
    withdrawReplaced(applicants, zone, edit);
    return commit(edit, effect);
  }

  /** Takes out the sources whose stand-ins for refused new labels are among those just placed. */
  private void withdrawReplaced(List<Member> members, String zone, RosterEdit edit) {
    Set<String> standIns =
        members.stream()
            .map(Member::id)
            .filter(id -> StandIns.causeOf(id) == Cause.NEW_LABELS && edit.hasPlaced(id))
            .collect(Collectors.toSet());
    Zone home = rosters.zoneNamed(zone);
    if (home != null && !standIns.isEmpty()) {
      home.members().stream()
          .map(Member::id)
          .filter(id -> standIns.contains(StandIns.idOf(id, zone, Cause.NEW_LABELS)))
          .forEach(id -> withdraw(id, edit));
    }
  }

  /** Whether a zone's annex would change if it were given a member that does not fit the zone. */
  public boolean isNewsToAnnex(Member member, String zone) {
    Member standIn = StandIns.inAnnex(inheriting(member, zone), zone);
    Member old = rosters.member(standIn.id());
    Zone annex = rosters.zoneNamed(StandIns.annexOf(zone));
    return old != null
        ? !old.equals(standIn)
        : annex == null || annex.size() < StandIns.MAX_IN_ANNEX;
  }

  private void putInAnnex(Member member, String zone, RosterEdit edit) {
    String annex = StandIns.annexOf(zone);
    if (isNewsToAnnex(member, zone) && edit.open(annex)) {
      edit.put(annex, StandIns.inAnnex(inheriting(member, zone), zone), StandIns.MAX_IN_ANNEX);
    }
  }

  private void removeStandIn(String source, String zone, RosterEdit edit) {
    StandIns.idsOf(source, zone).stream()
        .filter(standIn -> !inventory.containsKey(standIn))
        .forEach(edit::remove);
  }

  Outcome retire(List<String> sources, long decidedUs, Effect effect) {
    List<String> enrolled =
        notRetiredSince(decidedUs, sources, effect).stream()
            .filter(id -> rosters.isEnrolled(id) || isInAnnex(id))
            .toList();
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
    long dateUs = Math.min(decidedUs, effect.stampUs());
    enrolled.forEach(source -> retirementTimes.record(source, dateUs));
    return commit(edit, effect);
  }

  /** The log may repeat a retirement after its source has enrolled again. */
  private List<String> notRetiredSince(long decidedUs, List<String> sources, Effect effect) {
    return sources.stream()
        .filter(id -> !retirementTimes.isAfter(id, decidedUs - 1, effect.stampUs()))
        .toList();
  }

  /** Returns false if the source is expected, and there is no room for it among the unenrolled. */
  private boolean withdraw(String source, RosterEdit edit) {
    Member expected = inventory.get(source);
    if (expected != null) {
      // The inventory's labels win, or a zone that took the id would go on saying where it is.
      Member member = requireNonNull(rosters.member(source));
      return edit.putUnenrolled(member.withLabels(expected.labels()));
    }
    edit.remove(source);
    return true;
  }

  private boolean isInAnnex(String id) {
    return rosters.zoneOf(id) != null && !rosters.isEnrolled(id) && !inventory.containsKey(id);
  }

  Outcome retireSilent(List<String> silent, long silentAtUs, Effect effect) {
    List<String> permitted = permittedRetirements(notRetiredSince(silentAtUs, silent, effect));
    if (permitted.isEmpty()) {
      return Outcome.failed(Kind.CONFLICT, "none of them may be retired automatically");
    }
    permitted.forEach(id -> retirements.add(id, requireNonNull(rosters.zoneOf(id))));
    return retire(permitted, silentAtUs, effect);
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
      retirements.onReturned(member.id());
    }
    Outcome outcome = commit(edit, effect);
    return fitting.size() == expected.size() ? outcome : FULL;
  }

  /** A retired source keeps what its agent had added to the inventory's earlier labels. */
  private Member entryFor(Member expected) {
    Member retired = retiredButExpected(expected.id());
    if (retired == null) {
      return expected;
    }
    SortedMap<String, String> own = new TreeMap<>(retired.labels());
    own.keySet().removeAll(requireNonNull(inventory.get(expected.id())).labels().keySet());
    return new Member(retired.id(), own, retired.limits(), retired.metrics(), retired.salt())
        .withLabels(expected.labels());
  }

  Outcome restoreSources(String zone, List<Member> saved, Effect effect) {
    Zone home = rosters.zoneNamed(zone);
    Set<String> needless = new HashSet<>();
    if (home != null && saved.stream().anyMatch(one -> StandIns.isStandIn(one.id()))) {
      home.members()
          .forEach(live -> needless.add(StandIns.idOf(live.id(), zone, Cause.NEW_LABELS)));
    }
    List<Member> members =
        Stream.concat(
                saved.stream().filter(one -> !needless.contains(one.id())).map(this::restored),
                saved.stream().flatMap(one -> standInForDisplaced(one, zone)))
            .toList();
    return enrol(new Enrol(zone, members), effect);
  }

  /**
   * The server whose entry a backup's replaces may be the real one. So it becomes a twin, and has a
   * stand-in if the backup describes it otherwise.
   */
  private Stream<Member> standInForDisplaced(Member saved, String zone) {
    Zone home = rosters.zoneOf(saved.id());
    return Stream.ofNullable(rosters.member(saved.id()))
        .filter(live -> home != null && home.name().equals(zone) && mayBeImpostor(live, saved))
        .filter(
            live -> !live.labels().equals(saved.labels()) || !live.limits().equals(saved.limits()))
        .map(live -> StandIns.of(live, zone, Cause.DUPLICATE));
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
        .forEach(edit::putUnenrolled);
    return commit(edit, effect);
  }

  Outcome stopExpecting(List<String> sources, Effect effect) {
    RosterEdit edit = new RosterEdit(rosters);
    for (String source : sources) {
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
    if (!sources.isEmpty()) {
      rosters.latest().zones().stream()
          .flatMap(zone -> zone.members().stream())
          .map(Member::id)
          .filter(id -> replacesItsServer(id) && sources.contains(StandIns.serverOf(id)))
          .forEach(edit::renew);
    }
    return commit(edit, effect);
  }

  private Outcome commit(RosterEdit edit, Effect effect) {
    return rosters.commit(edit, maintenanceOf(edit), effect);
  }

  /** A stand-in that has replaced its server is in maintenance while that is. */
  private Map<String, Long> maintenanceOf(RosterEdit edit) {
    Map<String, Long> ofSources = maintenance.untilUsBySource();
    List<String> standIns =
        edit.drafts().stream()
            .flatMap(draft -> draft.changes().values().stream())
            .filter(Objects::nonNull)
            .map(Member::id)
            .filter(id -> replacesItsServer(id) && ofSources.containsKey(StandIns.serverOf(id)))
            .toList();
    if (standIns.isEmpty()) {
      return ofSources;
    }
    Map<String, Long> all = new HashMap<>(ofSources);
    standIns.forEach(id -> all.merge(id, ofSources.get(StandIns.serverOf(id)), Math::max));
    return all;
  }

  private static boolean replacesItsServer(String id) {
    return StandIns.causeOf(id) == Cause.NEW_LABELS;
  }

  void write(WireWriter out) {
    maintenance.write(out);
    retirements.write(out);
    out.texts(inventory.keySet());
    outliers.write(out);
    applicationTimes.write(out);
    retirementTimes.write(out);
    enrolments.write(out);
  }

  /** They end a snapshot, so that one from before they were kept can still be read. */
  void writeExpectedLabels(WireWriter out) {
    inventory.values().forEach(member -> out.labels(member.labels()));
  }

  void read(WireReader in) {
    maintenance.read(in);
    retirements.read(in);
    in.texts().forEach(id -> inventory.put(id, new Member(id, new TreeMap<>())));
    outliers.read(in);
    applicationTimes.read(in);
    retirementTimes.read(in);
    enrolments.read(in);
  }

  void readExpectedLabels(WireReader in) {
    if (in.hasRemaining()) {
      inventory.replaceAll((id, unlabelled) -> new Member(id, in.labels()));
    }
  }
}
