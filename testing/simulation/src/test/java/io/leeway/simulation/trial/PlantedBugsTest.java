package io.leeway.simulation.trial;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.simulation.evidence.AnyProposal;
import io.leeway.simulation.evidence.RenewedKeys;
import io.leeway.simulation.scenario.LateReports;
import io.leeway.simulation.scenario.RandomTolerances;
import io.leeway.simulation.scenario.RareCases;
import io.leeway.simulation.scenario.ShedAlerts;
import io.leeway.simulation.scenario.SteppedClocks;
import io.leeway.simulation.scenario.TrueSenders;
import io.leeway.simulation.scenario.TrueWaits;
import io.leeway.simulation.scenario.TrueWideIncidents;
import io.leeway.simulation.scenario.UnlistedOffender;
import io.leeway.simulation.scenario.WritesBeyondACut;
import io.leeway.simulation.scenario.WritesBeyondARegion;
import io.leeway.simulation.scenario.WritesInACut;
import io.leeway.simulation.trial.Mutant.Patch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A simulation that passes proves something only if it would have failed. Each of these must. */
class PlantedBugsTest {
  /** Far more than any needs, so that a change which reshuffles the seeds does not matter. */
  private static final int MAX_SEEDS = 300;

  /** An early shrink fails only about one seed in a hundred. */
  private static final int MAX_SEEDS_FOR_A_SHRINK = 1_000;

  enum Bug {
    /** A relay keeps the keys of a dictionary that its agent has emptied. */
    KEYS_ARE_READ_FROM_AN_OLD_DICTIONARY(
        "TrueSeries",
        new Patch(
            "protocol.keyed.ReadingsDecoder",
            "edition = new Edition(encoded.edition());",
            "var old = edition.keys; (edition = new Edition(encoded.edition())).keys.addAll(java.util.stream.IntStream.range(0, old.size()).mapToObj(name -> { var table = new KeyTable(); return table.key(old.numberOf(name, table)); }).toList());")),

    /** An agent's keys keep the numbers that they had in the table of an earlier session. */
    A_KEYS_NUMBER_OUTLASTS_ITS_TABLE(
        "TrueSeries",
        new Patch(
            "protocol.keyed.SpeltKeys",
            "Arrays.fill(numbers, -1);",
            "for (int name = 0; name < size(); name++) { int right = table.numberOf(decode(name)); if (numbers[name] < 0 || numbers[name] >= table.size() || table.key(numbers[name]).length() != table.key(right).length()) numbers[name] = right; }")),

    /** A coordinator keeps the names of a dictionary that its relay has started afresh. */
    A_KEYS_NAME_OUTLASTS_ITS_SESSIONS_DICTIONARY(
        "RenewedKeys",
        new Patch(
            "link.evidence.KeyNames",
            "if (assumed == 1 && known.size() > 1) {",
            "if (assumed == 1 && known.size() > 1) { in.list(Key::readFrontCoded); if (true) return name -> keys.numberOf(known, name);")),

    /** A peer on a new link is sent steps from values that the old link lost, and refuses them. */
    STEPS_OUTLAST_THEIR_LINK(
        "Crash", new Patch("coordinator.share.Subscribers", "sentByPeer.remove(peer);", "")),

    /** A reader of partials spoils a base, and has no checksum to show that. */
    STEPS_ARE_READ_FROM_ANOTHER_BASE(
        "Containment",
        new Patch(
            "coordinator.evidence.SummaryReader",
            "steps.finish();",
            "for (int cell = last.values.start(0); cell < last.values.end(0); cell++) last.values.set(cell, 2 * last.values.lo(cell), 2 * last.values.hi(cell), last.values.surely(cell), last.values.possibly(cell));")),

    /** A keeper vouches for all that it does not find on its disk. */
    A_LOST_STEP_IS_TAKEN_FOR_A_GAP(
        "TrueWindows",
        new Patch("coordinator.keeper.Keeper", "block.isRead() ? wholeFromUs : startedUs", "0")),

    A_KEEPER_ASKS_ITS_PEERS_FOR_NOTHING(
        "TrueWindows",
        new Patch(
            "coordinator.keeper.Filler",
            "if (check.unasked.stream()",
            "if (true || check.unasked.stream()")),

    A_STEP_IS_MADE_FROM_THE_BEAT_BEFORE_ITS_OWN(
        "TrueWindows",
        new Patch(
            "coordinator.keeper.Steps",
            "new Made(key, number * key.stepUs(),",
            "new Made(key, (number + 1) * key.stepUs(),")),

    /** An overload costs the alerts before the other queries. */
    ALERTS_ARE_SHED_FIRST(
        "ShedInOrder",
        new Patch("coordinator.load.Ranks", "return Rank.CRITICAL;", "return Rank.QUESTION;")),

    /** A server that has no value of an expression is taken to have no such series. */
    UNKNOWN_IS_TAKEN_AS_NO_SERIES(
        "TrueSeries",
        new Patch(
            "relay.evidence.Folder", "return ZoneReadings.reasonOf(reading);", "return null;")),

    /** An agent sends its profile once, and does not try again if it is lost. */
    A_LOST_PROFILE_IS_NOT_SENT_AGAIN(
        "LostProfile",
        new Patch(
            "agent.ProfileAnnouncer", "profile.key(), nextPart,", "profile.key(), nextPart++,")),

    /** A server's record follows the names that it loses, and not those that it gains. */
    A_PROFILE_GAINS_NO_NAME(
        "KnownMetrics",
        new Patch(
            "model.profile.ProfileRecord",
            "if (next.equals(listed)) {",
            "if (next.includesAll(listed)) {")),

    /** A missing server is taken to add nothing to any key. */
    A_SILENT_SERVER_HOLDS_NO_KEY(
        "TrueSeries",
        new Patch(
            "coordinator.evidence.MissingValues",
            "Range range = ofAll.hull(each);",
            "if (!hasOneKey()) return KeyedSummary.EMPTY; Range range = ofAll.hull(each);")),

    A_RANKING_LEAVES_OUT_A_KEY_THAT_MAY_LEAD(
        "TrueSeries",
        new Patch(
            "coordinator.answer.Contenders",
            "reported.hi(cell) < least",
            "reported.lo(cell) < least")),

    /** A missing server may hold a group that nobody reported, and that is over the threshold. */
    AN_ALERT_IS_CLEAR_IF_ITS_LISTED_GROUPS_ARE(
        "TrueSeriesAlerts",
        new Patch(
            "coordinator.answer.AnswerAssembler",
            "List.of(listed, rests)",
            "List.of(listed.isEmpty() ? rests : listed)")),

    AN_AWAITED_SERVER_IS_TAKEN_TO_BE_SILENT(
        "TrueDeadHosts",
        new Patch(
            "coordinator.evidence.LeaseSeries",
            "Reason.SOURCE_SILENT && !absence.awaited()",
            "Reason.SOURCE_SILENT")),

    A_RESTART_COUNTS_WITH_PARTIAL_WINDOWS(
        "TruePartialWindows",
        new Patch("agent.Source", "order.isToNewSource() && !wasEnrolled", "!wasEnrolled")),

    A_PAUSE_WITHOUT_SAMPLES_HAS_NO_LIMIT(
        "TrueAlerts", new Patch("coordinator.alert.WaitRun", "pause < beatsBack)", "true)")),

    A_TURN_ENDS_THE_PAGES_OF_SERVERS_THAT_IT_DID_NOT_READ(
        "TrueWideIncidents",
        new Patch(
            "coordinator.alert.UnlistedSeries",
            "&& reading.servers().contains(row.group().get(Schema.INSTANCE))",
            "")),

    AN_UNLISTED_SERIES_WAITS_FROM_WHEN_ITS_ALERT_WAS_PUT(
        "TrueWideIncidents",
        new Patch(
            "coordinator.alert.UnlistedWaits",
            "Math.max(wait.sinceUs, query.sinceUs()), asked.heldFromUs());",
            "wait.sinceUs, query.sinceUs());")),

    A_FORGOTTEN_SENDER_COUNTS_FOR_NOTHING(
        "TrueSenders",
        new Patch(
            "agent.series.graph.ForgottenSeries",
            "if (departure.successorAtUs() <= shortlyBeforeUs) {",
            "if (false) {")),

    ANY_NEW_SENDER_IN_THE_FLEET_IS_A_SUCCESSOR(
        "TrueSenders",
        new Patch(
            "coordinator.alert.SuccessorSearch",
            "any -> true",
            "one -> one.equals(holder.id()) || poll.told().get(one).counts().stream().allMatch(it -> it.gain() >= 0)")),

    AN_OPEN_PAGE_RECORDS_NO_FAILURE(
        "TrueWaits",
        new Patch("coordinator.alert.PageRules", "failedUs < row.atUs() - forUs", "true")),

    A_PAGE_IS_NOT_KEPT_FIRING(
        "KeptPages",
        new Patch("coordinator.alert.PageRules", "sinceWrittenUs < alert.keepUs()", "false")),

    A_FORMULA_ADDS_ONLY_THE_LOW_END(
        "TrueFormulas",
        new Patch(
            "model.formula.Arithmetic",
            "case ADD -> a.plus(b);",
            "case ADD -> a.plus(b.isOpen() ? b : Range.exactly(b.lo()));")),

    A_REFUTED_CLOCK_IS_STILL_BELIEVED(
        "Containment",
        new Patch(
            "protocol.time.ClockSync",
            "believesWall() ? byRoundTrip.intersect(own.time()) : byRoundTrip",
            "wall.isErrorKnown() ? own.time() : byRoundTrip")),

    A_DIGEST_COUNTS_WITHOUT_A_PROOF_OF_ITS_TIME(
        "Containment",
        new Patch("coordinator.zone.TimeProofs", "return begun == null", "return true")),

    /** A source that has said nothing is taken to be counted in its group's tally. */
    SILENCE_IS_TAKEN_AS_INSIDE_THE_FILTER(
        "Containment|Lease|Membership",
        new Patch(
            "coordinator.evidence.RelaySession",
            "if (absent.isEmpty()) {",
            "if (digest.presence().complete()) {")),

    /** The catalog hears of the run all the same, so only the model of the fleet can tell. */
    A_DIGEST_LISTS_NO_UNDESCRIBED_RUN(
        "WhoCounts",
        new Patch(
            "relay.membership.HeardRuns",
            "new UndescribedRuns(listed,",
            "new UndescribedRuns(List.of(),")),
    THE_RELAY_OF_AN_UNOPENED_ZONE_IS_NOT_ASKED(
        "WhoCounts", new Patch("coordinator.zone.UnopenedRelays", "asked.add(relay)", "false")),
    A_GOODBYE_IS_NEVER_RECORDED(
        "WhoCounts",
        new Patch(
            "coordinator.zone.RosterUpdater",
            "return isUnanswered",
            "return isUnanswered && !claim.leaving()")),
    A_RELABELLED_SERVER_IS_NOT_MISSED_IN_ITS_NEW_GROUP(
        "WhoCounts",
        new Patch(
            "coordinator.evidence.Certifier",
            "withMovers.countRunsIn(group) > countRunsIn(group)",
            "false")),
    /** The relay goes on checking a filter against the members that its group used to have. */
    A_FILTER_VOUCHES_FOR_A_GROUP_THAT_HAS_CHANGED(
        "Containment",
        new Patch(
            "relay.evidence.DigestChecker",
            "layout.apply(plan);",
            "layout.apply(new Plan(plan.serial(), plan.removed(), plan.added(), plan.sinceUs(), plan.rules(), plan.moves()));")),
    A_TALLY_OUTLASTS_A_CHANGE_OF_ITS_GROUP(
        "AnyProposal",
        new Patch(
            "coordinator.evidence.ZoneEvidence",
            "&& claimed.equals(subject)",
            "&& claimed.question().equals(subject.question())")),
    A_REUSED_NUMBER_KEEPS_THE_LAST_SUBJECTS_TALLY(
        "AnyProposal",
        new Patch("coordinator.evidence.ZoneEvidence", "&& claimed.equals(subject)", "")),
    /** A session numbers its keys afresh in the table to which an earlier instant still refers. */
    A_KEYS_NUMBER_IS_REUSED_WHILE_AN_INSTANT_REFERS_TO_IT(
        "RenewedKeys",
        new Patch(
            "link.evidence.Layout",
            "centres = kept;",
            """
            for (var field : KeyTable.class.getDeclaredFields()) {
              try {
                field.setAccessible(true);
                field.set(centres.keys(), field.get(keys));
              } catch (IllegalAccessException constant) {
                continue;
              }
            }
            centres = kept;
            """)),
    /** A key is given the number that it had in its session's table. */
    A_KEY_KEEPS_ITS_NUMBER_FROM_ANOTHER_TABLE(
        "AnyProposal",
        new Patch(
            "protocol.keyed.Renumbering",
            "some.numbers[place] = from.numberIn(into, ~some.numbers[place]);",
            "int own = ~some.numbers[place], right = from.numberIn(into, own); some.numbers[place] = own < into.size() ? own : right;")),
    /** A term goes on reading the number that its subject had at an earlier instant. */
    A_REMEMBERED_NUMBER_IS_NOT_CHECKED(
        "AnyProposal",
        new Patch(
            "coordinator.evidence.ZoneEvidence",
            "tallies.subject(number) == subject",
            "tallies.subject(number) != null")),
    /** A relay goes on combining the old subject's readings, until its layout next grows. */
    A_REUSED_NUMBER_KEEPS_THE_LAST_SUBJECTS_COLUMN(
        "Containment|Membership",
        new Patch(
            "relay.evidence.DigestChecker",
            "layout.apply(plan); if (changesColumns(plan)) {",
            "int size = layout.size(); layout.apply(plan); if (layout.size() > size) {")),
    /** The latest plan's slacks are used, though the relay has checked against wider ones. */
    A_SHRINK_COUNTS_BEFORE_IT_IS_CONFIRMED(
        "Containment",
        new Patch(
            "coordinator.evidence.RelaySession",
            "require(layout.plans() == digest.changes().plans(), \"a digest is of an unknown plan\");",
            "while (!inFlight.isEmpty() && !inFlight.peek().changesSubjects()) inFlight.remove().effect().run();")),

    /**
     * The old slacks are used for one more instant, though the relay has checked against wider
     * ones.
     */
    A_PLAN_IS_APPLIED_A_DIGEST_LATE(
        "Containment",
        new Patch(
            "coordinator.evidence.RelaySession",
"""
while (layout.plans() < digest.changes().plans() && !inFlight.isEmpty()) {
  inFlight.remove().effect().run();
}
require(layout.plans() == digest.changes().plans(), "a digest is of an unknown plan");
""",
"""
while (layout.plans() < digest.changes().plans()) {
  boolean isLast = layout.plans() + 1 == digest.changes().plans();
  if (isLast && !inFlight.peek().changesSubjects() && digest.instantUs() != instantUs) break;
  inFlight.remove().effect().run();
}
""")),
    A_DIGEST_COVERS_WITHOUT_CHECKING(
        "AnyProposal",
        new Patch(
            "relay.evidence.DigestChecker",
            "claims.contains(number, truth.all(), space.index)",
            "true")),
    A_KEY_THAT_IS_LISTED_TWICE_PASSES_THE_CHECK(
        "AnyProposal",
        new Patch(
            "protocol.keyed.RowIndex",
            "int trueRest = truth.rest(truthRow);",
            """
            index(claim, row);
            Rows once = new Rows(claim.keys());
            for (int cell = start; cell < end; cell++) if (find(claim.key(cell)) == cell) once.add(claim, cell);
            once.close(row, claim.lo(claim.rest(row)), claim.hi(claim.rest(row)), claim.possibly(claim.rest(row)));
            claim = once;
            int trueRest = truth.rest(truthRow);
            """)),
    ONLY_THE_RELAY_APPLIES_A_SCALE_FACTOR(
        "AnyProposal",
        new Patch(
            "coordinator.evidence.RelaySession", "layout.scale(digest.changes().factors());", "")),
    A_TALLY_COUNTS_A_SOURCE_THAT_REPORTED_AFTER_IT(
        "AnyProposal",
        new Patch(
            "coordinator.evidence.ZoneEvidence",
            "requireNonNullElse(later, presentAtFirst)",
            "latest.presence().present()")),

    /** The two ends disagree: the coordinator keeps the centres from before a later digest. */
    A_GROUPS_REPORT_IS_FORGOTTEN_AFTER_ITS_INSTANT(
        "Containment",
        new Patch(
            "coordinator.evidence.RelaySession",
            "layout.apply(digest.changes(), digest.covered(), listener, claims)",
"""
layout.apply(
    new Digest.Changes(digest.changes().plans(), digest.changes().factors(),
        digest.changes().updates(), digest.changes().recentres() && digest.first(),
        digest.changes().groups()),
    digest.covered(), listener, claims)
""")),

    MEMBERS_COUNTED_IN_A_BIN_ARE_TAKEN_TO_BE_AT_ITS_LOWER_END(
        "Containment",
        new Patch(
            "model.keyed.Bins",
            "return range.lo() <= range.hi() ? range : Range.ALL;",
            "return range.isOpen() ? range : Range.exactly(range.lo());")),

    A_RANKED_KEY_IS_TAKEN_TO_BE_UNDER_ITS_ZONES_CEILINGS(
        "FallenLeaders",
        new Patch("model.keyed.Totals", "ceilings.excess(place)", "Double.MIN_VALUE")),

    A_TALLY_LEAVES_OUT_A_MEMBER(
        "Containment",
        new Patch(
            "relay.evidence.Folder",
            "int plain = mayBePlain",
            "if (member == 0 && members.size() > 2) continue; int plain = mayBePlain")),

    A_GROUPS_MAX_IS_TAKEN_TO_BE_AT_ITS_CEILING(
        "Containment",
        new Patch(
            "coordinator.evidence.TermParts",
            "double lo = values.lo(cell);",
            "double lo = how == Combination.MAX && !tallies.isSharp(tally) ? values.hi(cell) : values.lo(cell);")),

    /** A source that this coordinator has not heard of since it started is not a member. */
    A_SILENT_SOURCE_IS_FORGOTTEN_AT_FAILOVER(
        "Membership",
        new Patch(
            "coordinator.evidence.TermResults",
            "if (missing == 0) {",
            """
            class Heard {
              static final Map<Object, java.util.Set<String>> IDS = new java.util.WeakHashMap<>();
            }
            var heard = Heard.IDS.computeIfAbsent(commonRanges.outliers(), life -> new java.util.HashSet<>());
            var absent = new java.util.HashSet<String>();
            var uncovered = merger.coveredZones();
            uncovered.flip(0, roster.zones().size());
            for (Absence one : absences(summary, scope, uncovered)) {
              for (int i = 0; i < one.sources().size(); i++) {
                absent.add(roster.zones().get(one.zone()).member(one.sources().get(i)).id());
              }
            }
            for (Slice slice : scope.slices()) {
              for (int i = 0; i < slice.positions().size(); i++) {
                String id = slice.zone().member(slice.positions().get(i)).id();
                if (!absent.contains(id)) heard.add(id);
              }
            }
            boolean neverHeard = absentZones == AbsentZones.SILENT && summary.givenUp() == missing
                && summary.absences().stream().allMatch(one -> one.reason() == Reason.SOURCE_SILENT)
                && java.util.Collections.disjoint(heard, absent);
            if (neverHeard) {
              return new TermResult(instantUs, summary.reporting(), summary, MissingMembers.NONE,
                  true, overReported, overReported);
            }
            if (missing == 0) {
            """)),

    /** The partials of two coordinators that both have a zone are both added in. */
    A_SITE_IS_COUNTED_TWICE(
        "Containment|Membership|Lease",
        new Patch(
            "coordinator.evidence.PartialMerger",
            "&& !peerPartial.zones.intersects(countedZones)",
            "")),

    /**
     * An agent reports the value at its best guess of the instant, and not the hull of its doubt.
     */
    CLOCK_ERROR_IS_IGNORED(
        "Containment",
        new Patch(
            "agent.Source",
            "filter.read(fromUs, untilUs,",
            "filter.read((fromUs + untilUs) / 2, (fromUs + untilUs) / 2,")),

    /** The catalog is not confirmed after the instant, so a bound may have changed unnoticed. */
    AN_ANSWER_IS_LABELLED_BY_A_STALE_REVISION(
        "CurrentRevision",
        new Patch(
            "coordinator.evidence.Certifier",
            "view.whenCurrent(current -> onReply(current, done));",
            "onReply(true, done);")),

    ONLY_THE_COORDINATORS_THAT_REPLY_NEED_AGREE(
        "CurrentRevision",
        new Patch(
            "coordinator.cluster.PeerLog",
            "afterBeats.latestReached(peers.ids(), toldBeatUs, copy)",
            "afterBeats.latestReached(peers.ids().stream().filter(id -> peers.isInTouch(id, nowUs)).toList(), toldBeatUs, copy)")),
    A_COPY_AGREES_WITH_A_PEER_THAT_HAS_READ_FURTHER(
        "CurrentRevision|Membership",
        new Patch(
            "coordinator.cluster.PeerPositions",
            "copy.includes(position.index(), position.fingerprint())",
            "true")),
    A_RESTARTED_COORDINATOR_AGREES_WITHOUT_THE_CATALOG(
        "CurrentRevision",
        new Patch(
            "coordinator.cluster.PeerLog",
            "private boolean isLoaded;",
            "private boolean isLoaded = true;")),
    A_NEW_COORDINATOR_ACKNOWLEDGES_AT_ONCE(
        "Unknown",
        new Patch(
            "coordinator.CoordinatorApi",
            "return catalog.placement().isEstablished(id);",
            "return true;")),
    A_RELAY_STARTS_BY_REQUIRING_NOTHING(
        "AcknowledgementSearch",
        new Patch("relay.RequiredRevision", "boolean vouches = isKnown &&", "boolean vouches =")),
    A_NEW_WITNESS_COUNTS_AT_ONCE(
        "AcknowledgementSearch",
        new Patch(
            "catalog.state.ZoneWitnesses", "Math.min(span.until(), revision)", "span.from()")),
    A_NEW_ZONE_OR_ITS_PINS_COUNT_AT_ONCE(
        "AcknowledgementSearch",
        new Patch("catalog.state.PendingWrites", "reshapedAt.put(zone, revision);", "")),
    A_FORGETTING_COUNTS_AT_ONCE(
        "AcknowledgementSearch",
        new Patch(
            "catalog.state.Catalog",
            "pending.beingForgotten().isEmpty() ? revision : 0",
            "revision")),
    A_ROSTER_IS_ACKNOWLEDGED_BY_COPIES_THAT_LACK_ITS_SETTLING(
        "AcknowledgementSearch",
        new Patch(
            "catalog.state.PendingWrites",
            "hold.settledAt(revision)",
            "hold.settledAt(hold.writtenAt())")),
    A_WRITE_IS_ACKNOWLEDGED_WHILE_IT_IS_PENDING(
        "CurrentRevision|Usable",
        new Patch("coordinator.CoordinatorApi", "isOver ? dated :", "true ? dated :")),
    A_CHANGE_OF_MEMBERS_WAITS_FOR_NO_ZONE(
        "Membership",
        new Patch(
            "catalog.state.HoldRules", "zones.set(zone.number(), !zone.isOfUnenrolled());", "")),
    AN_AGENT_IS_READY_WHILE_ITS_RECORD_IS_PENDING(
        "ReadyTooSoon",
        new Patch(
            "coordinator.zone.RosterUpdater", "isPending.test(Edit.ofSource(source))", "false")),
    ONE_WITNESS_OF_A_ZONE_IS_ENOUGH(
        "CurrentRevision|Usable|ThroughARelayOutside",
        new Patch(
            "coordinator.zone.WitnessAsker",
            ".allMatch(relay -> replies",
            ".anyMatch(relay -> replies")),
    ONE_OF_THE_ZONES_THAT_A_QUERY_NEEDS_IS_ENOUGH(
        "CurrentRevision|Usable|ThroughARelayOutside",
        new Patch(
            "coordinator.membership.NeededZones",
            "needed.andNot(zones);",
            "if (needed.intersects(zones)) return true;")),
    A_WITNESS_CONFIRMS_A_COPY_THAT_LACKS_ITS_REVISION(
        "CurrentRevision|Usable|JustBeforeTheRelaysAreCut",
        new Patch(
            "coordinator.zone.WitnessAsker", "<= catalog.revision());", "< Long.MAX_VALUE);")),
    NOBODY_STANDS_IN_FOR_AN_OWNER_BEYOND_A_CUT(
        "UsableRegion", new Patch("coordinator.zone.StandIns", "health.isCutOff()", "false")),
    A_SERVER_THAT_STILL_RUNS_IS_AMENDED_OUT(
        "TrueAmendments",
        new Patch(
            "coordinator.zone.ZoneAmender",
            "followRecorded(id, claims, living.isEmpty());",
            "added.left().put(id, catalog.fleet().runs().of(id).number());")),
    ANSWERS_NEED_THE_CATALOG(
        "Recovery",
        new Patch("coordinator.cluster.PeerLog", "peers.broadcast(", "java.util.Objects.hash(")),
    A_DELETE_IS_ACKNOWLEDGED_BEFORE_IT_IS_DURABLE(
        "Durability",
        new Patch(
            "catalog.state.CatalogReplica",
            "Request request = new Request(key, command);",
            """
            Request request = new Request(key, command);
            if (command instanceof Command.DeleteQuery) done.accept(Outcome.done(0));
            """)),

    A_LATE_ANSWER_OVERTAKES_A_NEWER_ONE(
        "Order",
        new Patch(
            "coordinator.delivery.LatestAnswers",
            "return answer.timestampUs() > last.timestampUs();",
            "return true;")),

    A_LATE_REPORT_HIDES_A_LAPSED_LEASE(
        "Lease",
        new Patch("relay.evidence.Lease", "return beatUs > missedBeatUs;", "return true;")),

    A_BOUND_IS_TAKEN_AS_TWICE_AS_LOOSE(
        "Width",
        new Patch(
            "coordinator.answer.Measurement",
            "range.width() <= allowedWidth",
            "range.width() <= 2 * allowedWidth")),

    AN_ALERT_TAKES_A_BEAT_THAT_IT_MISSED_TO_HAVE_HELD(
        "TrueAlerts",
        new Patch(
            "coordinator.alert.AlertHistory",
            "return held ? atInstant : AlertState.UNKNOWN;",
            "return atInstant;")),

    A_RANK_IGNORES_THE_MISSING(
        "TrueRanking",
        new Patch(
            "coordinator.answer.FormulaResult",
            "amongReported + coverage.missing().count()",
            "amongReported")),

    A_GROUP_THAT_IS_ALL_SILENT_IS_LEFT_OUT(
        "TrueGroups",
        new Patch(
            "coordinator.answer.AnswerAssembler",
            "groups.add(new Answer.Group(labelsOf(part, value), value.result()));",
            """
            if (groups.isEmpty() || value.result().range() != null) {
              groups.add(new Answer.Group(labelsOf(part, value), value.result()));
            }
            """)),

    /** A zone's own load counts against its owner alone, so it looks cheaper wherever it is not. */
    A_ZONE_IS_MOVED_BACK_AND_FORTH(
        "OwnershipSettles",
        new Patch(
            "catalog.state.Balancer",
            "coordinator.equals(of(zone).owner()) ? Loads.of(zone) : 0",
            "0")),
    AN_ESTIMATE_HIDES_A_MISSING_MEMBER(
        "EstimatesFollowAnswers",
        new Patch("coordinator.estimate.ShownValues", "&& result.status() == Status.BOUNDED", "")),

    A_MISSING_MEMBER_IS_GIVEN_ITS_NEIGHBOURS_LIMIT(
        "OwnRanges|Containment",
        new Patch(
            "coordinator.evidence.OutlierRegistry",
            "outliers == null ? ranges.get(source) :",
            "outliers == null ? ranges.get(0) :")),

    A_MISSING_MEMBER_COSTS_THE_WHOLE_RANGE_OF_THE_METRIC(
        "OwnRanges",
        new Patch(
            "model.roster.Member",
            "return metric.assumedRange(limits);",
            "return metric.assumedRange(limits).hull(metric.range());")),

    A_VALUE_HEARD_ABOVE_ITS_LIMIT_IS_ASSUMED_BELOW_IT_ONCE_MISSING(
        "KnownOutliers",
        new Patch(
            "relay.evidence.SourceReport",
            "reading.hi() > assumed.hi()",
            "reading.hi() > metric.max()")),

    THE_INTERVAL_OVER_THOSE_THAT_REPORTED_IS_SAID_TO_BE_THE_WHOLE(
        "Usable",
        new Patch(
            "coordinator.answer.Measurement",
            "boolean withinBound = meets(range,",
            "boolean withinBound = meets(reported == null ? range : reported,")),

    ONE_MORE_IS_TOLERATED_THAN_WAS_ASKED(
        "Usable|TrueAlerts",
        new Patch("model.query.Tolerance", "missing <= count", "missing <= count + 1")),

    A_SHARE_IS_NOT_HELD_AGAINST_EACH_SUM_OF_A_RATIO(
        "Usable|TrueAlerts",
        new Patch(
            "coordinator.answer.Coverage",
            "tolerated &= tolerance.allows(term.missingMembers().count(), term.members());",
            "")),

    AN_AVERAGE_OVER_THOSE_THAT_REPORTED_DIVIDES_BY_ALL(
        "Containment",
        new Patch(
            "coordinator.answer.Operand",
            "counts().overReported() : null",
            "counts().overAll() : null")),

    AN_ALERT_DECIDED_OVER_THOSE_THAT_REPORTED_IS_SAID_TO_BE_CERTAIN(
        "TrueAlerts",
        new Patch(
            "coordinator.alert.AlertDecider",
            "of(tolerant, Basis.REPORTED)",
            "of(tolerant, Basis.ALL)")),

    THE_DEATH_OF_THE_SERVER_AT_FAULT_ENDS_AN_ALERT(
        "AlertsEndOnEvidence",
        new Patch("coordinator.alert.PageRules", "&& seen.isAnswered().test(row.excused())", "")),

    /** A relay tells the first value that a gauge had, and not the last. */
    A_LAST_REPORT_IS_OUTDATED(
        "AlertsEndOnEvidence",
        new Patch(
            "relay.evidence.LastValues",
            "void keepGauge(int position, long instantUs, double lo, double hi) {",
            "void keepGauge(int position, long instantUs, double lo, double hi) { if (hasValue(position)) { onValue(position); return; }")),

    AN_ALERT_IS_DECIDED_BEYOND_ITS_TOLERANCE(
        "TrueAlerts", new Patch("coordinator.answer.Condition", "&& coverage.tolerated()", "")),

    /** An evaluator takes its copy of the catalog to be current without the coordinator's word. */
    AN_EVALUATOR_CONFIRMS_FOR_ITSELF(
        "CurrentRevision|Unconfirmed|Membership",
        new Patch(
            "coordinator.Evaluator",
            "public void whenCurrent(Consumer<Boolean> done) {}",
            "public void whenCurrent(Consumer<Boolean> done) { done.accept(true); }")),

    AN_UNCONFIRMED_ANSWER_KEEPS_ITS_ENDS(
        "Unconfirmed",
        new Patch(
            "coordinator.answer.Result",
            "Range.ALL, allowedWidth, coverage, Reason.CATALOG_UNCONFIRMED,",
            "range, allowedWidth, coverage, Reason.CATALOG_UNCONFIRMED,")),

    NOTHING_IS_PROBED_WHILE_A_MEMBER_IS_MISSING(
        "LivingWithMissing",
        new Patch(
            "coordinator.evaluation.Shortfall",
            "if (!value.withinBound()) {",
            "if (!value.withinBound() && value.missing() == 0) {")),

    A_VALUE_OUTSIDE_ITS_RANGE_IS_TAKEN_TO_BE_INSIDE(
        "Containment|TrueAlerts|TrueRanking",
        new Patch(
            "relay.evidence.InstantReports",
            "reports[source] = said;",
"""
Reading[] readings = said.report().readings().toArray(Reading[]::new);
for (Metric metric : metrics) {
  int index = said.gauges().indexOf(metric.name());
  if (index >= 0 && readings[index].lo() > metric.max()) {
    readings[index] = new Reading(metric.max(), metric.max(), Float.NaN, Float.NaN);
  }
}
var clamped = new io.leeway.protocol.datagram.Report(
    said.report().source(), 0, 0, instantUs, 0, false, false, List.of(readings));
reports[source] = said = new SourceReport(
    clamped, said.member(), said.fingerprint(), said.gauges(), said.expressions());
""")),

    A_SUM_WITH_A_HUGE_VALUE_IS_CLOSED(
        "Containment",
        new Patch(
            "model.keyed.Combination",
            "adds() ? -Range.sumAtMost(-one, -other)",
            "adds() ? Math.max(lower(one, other), Math.min(Double.MAX_VALUE, -Range.sumAtMost(-one, -other)))")),

    A_SOURCE_IN_MAINTENANCE_STILL_COUNTS(
        "Membership|TrueGroups|TrueNotices",
        new Patch("model.roster.Zone", "&& !maintenance.containsKey(member.id())", "")),

    AN_EXPIRED_ROSTER_IS_RELIED_ON(
        "MaintenanceEnds",
        new Patch(
            "catalog.state.DerivedRosters",
            "removeIf(untilUs -> untilUs <= instantUs)",
            "removeIf(untilUs -> false)")),

    MAINTENANCE_NEVER_ENDS(
        "Recovery",
        new Patch("coordinator.MaintenanceTimer", "endUs == Long.MAX_VALUE || proposing", "true")),

    RETIREMENTS_ARE_LIMITED_ONLY_AT_A_TIME(
        "RetirementLimits",
        new Patch("catalog.state.AutomaticRetirements", "earlier + more <=", "more <=")),

    AN_EXPECTED_SOURCE_IS_RETIRED_FROM_THE_ROSTER(
        "ExpectedSources", new Patch("catalog.state.Fleet", "if (expected != null)", "if (false)")),

    AN_INVENTORY_REMOVES_AN_ENROLLED_SOURCE(
        "ExpectedSources|RosterRetention",
        new Patch("catalog.state.Fleet", "&& !rosters.isEnrolled(source)", "")),

    A_SOURCE_WITHOUT_THE_METRIC_IS_A_MEMBER(
        "Membership|TrueGroups",
        new Patch("model.roster.Zone", "member.metrics().mayHave(metric) &&", "")),

    A_GAUGE_HIDES_THE_SERIES_OF_OTHER_SOURCES(
        "GaugesAsSeries", new Patch("model.roster.MemberMetrics", "inputs ||", "")),

    A_RESTART_WITHOUT_A_GAUGE_SHRINKS_A_SUM(
        "MetricRetention",
        new Patch(
            "model.roster.MemberMetrics",
            "(open, declared, dropped, inputs)",
            "(open, declared, List.of(), inputs)")),

    EVERY_MISSING_MEMBER_IS_TAKEN_FOR_AN_OUTLIER(
        "OwnRanges",
        new Patch(
            "coordinator.evidence.OutlierRegistry",
            "outliers == null ? ranges.get(source) :",
            "outliers == null ? Range.ALL :")),

    A_TOLERANCE_COVERS_ALL_THE_HOLDERS(
        "TrueTolerances", new Patch("coordinator.evidence.ToleranceRule", "missing < all &&", "")),

    A_SERVER_THAT_IS_WARMING_UP_IS_NO_HOLDER(
        "TrueTolerances",
        new Patch(
            "coordinator.evidence.HolderCount",
            "profiled += holders;",
            "profiled += part.reason() == Reason.WARMING_UP ? 0 : holders;")),

    A_TOLERANCE_COVERS_A_GROUPS_LAST_SERVER(
        "TrueTolerances", new Patch("coordinator.evidence.ShortGroups", "left > 0 &&", "")),

    A_RESULT_OVER_GROUPS_IS_NOT_TRIED_WITH_ONE_GONE(
        "TrueTolerances",
        new Patch(
            "coordinator.evidence.ToleranceRule",
            "supposing(results, ShortGroups::asGone)",
            "results")),

    A_SERVER_WITH_NO_LAST_REPORT_COUNTS_IN_NO_GROUP(
        "TrueTolerances",
        new Patch(
            "coordinator.evidence.ShortGroups",
            "if (servers.isEmpty()) {",
            "if (servers.size() >= 0) {")),

    /** This one is too strict, and only makes answers unusable. */
    A_PODS_GROUP_OUTLASTS_ITS_SERVER(
        "TrueTolerances",
        new Patch(
            "coordinator.evidence.ShortGroups",
            "this.passingLabels = passingLabels;",
            "this.passingLabels = List.of(Schema.INSTANCE);")),

    A_NOTICE_IS_DATED_BY_ITS_ARRIVAL(
        "TrueNotices",
        new Patch(
            "relay.estimate.TrackedZone",
            "value.passOn(move, beatUs)",
            "value.passOn(new Move(move.source(), 0, 0, move.value(), now.time(), true), beatUs)"));

    /** The invariants that may be the first to notice, as a regular expression. */
    final String caughtBy;

    final Patch patch;

    Bug(String caughtBy, Patch patch) {
      this.caughtBy = caughtBy;
      this.patch = patch;
    }
  }

  /** Quick, so that a change which moves the code of a bug is noticed in every build. */
  @ParameterizedTest
  @EnumSource
  void canBePlanted(Bug bug, @TempDir Path scratch) throws IOException {
    new Mutant(bug.patch, scratch).close();
  }

  /** These need coincidences that are too rare to leave to the seeds. */
  private static final Map<Bug, Runnable> SCRIPTS =
      new EnumMap<>(
          Map.ofEntries(
              entry(Bug.A_LATE_REPORT_HIDES_A_LAPSED_LEASE, new LateReports()),
              entry(Bug.AN_ALERT_IS_CLEAR_IF_ITS_LISTED_GROUPS_ARE, new UnlistedOffender()),
              entry(Bug.A_REFUTED_CLOCK_IS_STILL_BELIEVED, new SteppedClocks()),
              entry(
                  Bug.A_GAUGE_HIDES_THE_SERIES_OF_OTHER_SOURCES,
                  new RareCases.SeriesBesideAGauge()),
              entry(Bug.A_KEYS_NUMBER_IS_REUSED_WHILE_AN_INSTANT_REFERS_TO_IT, new RenewedKeys()),
              entry(
                  Bug.ONLY_THE_COORDINATORS_THAT_REPLY_NEED_AGREE,
                  new WritesBeyondACut.Unreachable()),
              entry(
                  Bug.A_RESTARTED_COORDINATOR_AGREES_WITHOUT_THE_CATALOG,
                  new WritesBeyondACut.Restarted()),
              entry(
                  Bug.A_COPY_AGREES_WITH_A_PEER_THAT_HAS_READ_FURTHER, new WritesBeyondACut.Far()),
              entry(Bug.A_NEW_COORDINATOR_ACKNOWLEDGES_AT_ONCE, new WritesBeyondACut.Unknown()),
              entry(
                  Bug.ONE_WITNESS_OF_A_ZONE_IS_ENOUGH,
                  new WritesBeyondARegion.ThroughARelayOutside()),
              entry(
                  Bug.ONE_OF_THE_ZONES_THAT_A_QUERY_NEEDS_IS_ENOUGH,
                  new WritesBeyondARegion.ThroughARelayOutside()),
              entry(
                  Bug.A_WITNESS_CONFIRMS_A_COPY_THAT_LACKS_ITS_REVISION,
                  new WritesBeyondARegion.JustBeforeTheRelaysAreCut()),
              entry(Bug.A_WRITE_IS_ACKNOWLEDGED_WHILE_IT_IS_PENDING, new WritesInACut.Tightening()),
              entry(
                  Bug.AN_AGENT_IS_READY_WHILE_ITS_RECORD_IS_PENDING,
                  new WritesInACut.ReadyTooSoon()),
              entry(Bug.A_CHANGE_OF_MEMBERS_WAITS_FOR_NO_ZONE, new WritesInACut.Maintenance()),
              entry(Bug.ALERTS_ARE_SHED_FIRST, new ShedAlerts()),
              entry(
                  Bug.A_TURN_ENDS_THE_PAGES_OF_SERVERS_THAT_IT_DID_NOT_READ,
                  new TrueWideIncidents()),
              entry(
                  Bug.AN_UNLISTED_SERIES_WAITS_FROM_WHEN_ITS_ALERT_WAS_PUT,
                  new TrueWideIncidents()),
              entry(Bug.A_FORGOTTEN_SENDER_COUNTS_FOR_NOTHING, new TrueSenders()),
              entry(Bug.ANY_NEW_SENDER_IN_THE_FLEET_IS_A_SUCCESSOR, new TrueSenders()),
              entry(Bug.AN_OPEN_PAGE_RECORDS_NO_FAILURE, new TrueWaits()),
              entry(Bug.A_PAUSE_WITHOUT_SAMPLES_HAS_NO_LIMIT, new RareCases.RareSamples()),
              entry(Bug.A_LAST_REPORT_IS_OUTDATED, new RareCases.OffenderThatWasWell()),
              entry(Bug.THE_RELAY_OF_AN_UNOPENED_ZONE_IS_NOT_ASKED, new RareCases.UnopenedZone()),
              entry(Bug.A_SITE_IS_COUNTED_TWICE, new RareCases.TwoOwners()),
              entry(
                  Bug.A_SHARE_IS_NOT_HELD_AGAINST_EACH_SUM_OF_A_RATIO,
                  new RareCases.HalfANumerator()),
              entry(
                  Bug.THE_DEATH_OF_THE_SERVER_AT_FAULT_ENDS_AN_ALERT, new RareCases.DeadOffender()),
              entry(
                  Bug.A_VALUE_HEARD_ABOVE_ITS_LIMIT_IS_ASSUMED_BELOW_IT_ONCE_MISSING,
                  new RareCases.DeathAboveALimit()),
              entry(Bug.A_KEYS_NAME_OUTLASTS_ITS_SESSIONS_DICTIONARY, new RenewedKeys()),
              entry(
                  Bug.A_RANKED_KEY_IS_TAKEN_TO_BE_UNDER_ITS_ZONES_CEILINGS,
                  new RareCases.FallenLeaders()),
              entry(Bug.A_LOST_PROFILE_IS_NOT_SENT_AGAIN, new RareCases.LostProfile()),
              entry(Bug.A_SUM_WITH_A_HUGE_VALUE_IS_CLOSED, new RareCases.OverflowingSum()),
              entry(
                  Bug.RETIREMENTS_ARE_LIMITED_ONLY_AT_A_TIME,
                  new RareCases.CreepingRetirements())));

  @ParameterizedTest
  @MethodSource("bugsWithScripts")
  void isCaughtByAScript(Bug bug, @TempDir Path scratch) throws Exception {
    Runnable script = requireNonNull(SCRIPTS.get(bug));
    script.run();

    try (Mutant mutant = new Mutant(bug.patch, scratch)) {
      assertThat(mutant.brokenBy(script.getClass()))
          .as("what catches %s", bug)
          .hasValueSatisfying(invariant -> assertThat(invariant).matches(bug.caughtBy));
    }
  }

  static Set<Bug> bugsWithScripts() {
    return SCRIPTS.keySet();
  }

  /**
   * An honest relay seldom or never proposes what these need, so the seeds cannot be left to find
   * them.
   */
  @Tag("planted-bugs")
  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @MethodSource("bugsOfTheLink")
  void isCaughtByWildProposals(Bug bug, @TempDir Path scratch) throws Exception {
    try (Mutant mutant = new Mutant(bug.patch, scratch)) {
      assertThat(mutant.brokenBy(AnyProposal.class))
          .as("what catches %s", bug)
          .hasValue(bug.caughtBy);
    }
  }

  static Stream<Bug> bugsOfTheLink() {
    return Stream.of(Bug.values())
        .filter(bug -> bug.caughtBy.equals(AnyProposal.class.getSimpleName()));
  }

  /** {@code AcknowledgementSearchTest} shows that the search finds nothing without the bug. */
  @Tag("planted-bugs")
  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @MethodSource("bugsOfAcknowledgements")
  void isCaughtInSomeInterleaving(Bug bug, @TempDir Path scratch) throws Exception {
    try (Mutant mutant = new Mutant(bug.patch, scratch)) {
      assertThat(mutant.brokenBy(AcknowledgementSearch.class))
          .as("what catches %s", bug)
          .hasValue(bug.caughtBy);
    }
  }

  static Stream<Bug> bugsOfAcknowledgements() {
    return Stream.of(Bug.values())
        .filter(bug -> bug.caughtBy.equals(AcknowledgementSearch.class.getSimpleName()));
  }

  /** {@code RandomTolerancesTest} shows that the same seeds pass without the bug. */
  @Tag("planted-bugs")
  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @MethodSource("bugsOfTolerances")
  void isCaughtInAFleetOfServices(Bug bug, @TempDir Path scratch) throws Exception {
    try (Mutant mutant = new Mutant(bug.patch, scratch)) {
      assertThat(mutant.brokenBy(RandomTolerances.class))
          .as("what catches %s", bug)
          .hasValue(bug.caughtBy);
    }
  }

  static Stream<Bug> bugsOfTolerances() {
    return Stream.of(Bug.values()).filter(bug -> bug.caughtBy.equals("TrueTolerances"));
  }

  /** {@code WindowFaultsTest} shows that the same seed passes without the bug. */
  @Tag("planted-bugs")
  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @MethodSource("bugsOfWindows")
  void isCaughtWhileDisksFail(Bug bug, @TempDir Path scratch) throws Exception {
    try (Mutant mutant = new Mutant(bug.patch, scratch)) {
      assertThat(mutant.brokenBy(WindowFaults.class))
          .as("what catches %s", bug)
          .hasValue(bug.caughtBy);
    }
  }

  static Stream<Bug> bugsOfWindows() {
    return Stream.of(Bug.values()).filter(bug -> bug.caughtBy.equals("TrueWindows"));
  }

  private static Set<Hardship> hardshipsFor(Bug bug) {
    if (bug == Bug.A_DIGEST_COUNTS_WITHOUT_A_PROOF_OF_ITS_TIME) {
      return Set.of(Hardship.FROZEN_RELAYS);
    } else if (bug == Bug.AN_EVALUATOR_CONFIRMS_FOR_ITSELF) {
      return Set.of(Hardship.MANY_THREADS);
    } else if (bug.caughtBy.equals("UsableRegion")) {
      return Set.of(Hardship.CUT_REGIONS);
    } else if (bug.caughtBy.matches("TrueDeadHosts|TruePartialWindows|KeptPages")) {
      return Set.of(Hardship.CHURN, Hardship.RULES);
    }
    return bug.caughtBy.matches("WhoCounts|TrueAmendments") ? Set.of(Hardship.CHURN) : Set.of();
  }

  static Stream<Bug> bugsForTheSeeds() {
    Set<Bug> bugs = EnumSet.complementOf(EnumSet.copyOf(bugsWithScripts()));
    bugsOfTheLink().forEach(bugs::remove);
    bugsOfTolerances().forEach(bugs::remove);
    bugsOfWindows().forEach(bugs::remove);
    bugsOfAcknowledgements().forEach(bugs::remove);
    // It has a script, but the seeds must go on reaching it too.
    bugs.add(Bug.AN_ALERT_IS_CLEAR_IF_ITS_LISTED_GROUPS_ARE);
    // CI divides the bugs among its jobs.
    int shards = Integer.getInteger("planted.shards", 1);
    int shard = Integer.getInteger("planted.shard", 1);
    return bugs.stream().filter(bug -> bug.ordinal() % shards == shard - 1);
  }

  @Tag("planted-bugs")
  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @MethodSource("bugsForTheSeeds")
  void isCaught(Bug bug, @TempDir Path scratch) throws Exception {
    int maxSeeds =
        bug == Bug.A_SHRINK_COUNTS_BEFORE_IT_IS_CONFIRMED ? MAX_SEEDS_FOR_A_SHRINK : MAX_SEEDS;
    Inputs inputs =
        bug.caughtBy.matches("TrueSeries.*|TrueFormulas|KnownMetrics")
                || bug == Bug.AN_EVALUATOR_CONFIRMS_FOR_ITSELF
            ? Inputs.GAUGES_AND_SERIES
            : Inputs.GAUGES;
    Set<Hardship> hardships = hardshipsFor(bug);
    try (Mutant mutant = new Mutant(bug.patch, scratch)) {
      for (long tried = 1; tried <= maxSeeds; tried++) {
        long seed = bug == Bug.AN_ESTIMATE_HIDES_A_MISSING_MEMBER ? -tried : tried;
        if (mutant
            .brokenBy(seed, inputs, hardships)
            .filter(name -> name.matches(bug.caughtBy))
            .isPresent()) {
          assertThat(Trial.run(seed, ClusterSize.SMALL, inputs, hardships, null).failures())
              .as("seed %d without the bug", seed)
              .isEmpty();
          System.out.printf("%s is caught by seed %d%n", bug, seed);
          return;
        }
      }
    }
    throw new AssertionError(bug + " survived " + maxSeeds + " seeds");
  }
}
