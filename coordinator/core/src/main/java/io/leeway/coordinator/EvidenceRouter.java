package io.leeway.coordinator;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.coordinator.evidence.LastReportStore;
import io.leeway.coordinator.evidence.LastTallies;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.ReportChanges;
import io.leeway.coordinator.frame.DarkZones;
import io.leeway.coordinator.frame.ListOfRuns;
import io.leeway.coordinator.frame.RecordedZones;
import io.leeway.coordinator.frame.Refresh;
import io.leeway.coordinator.frame.UnservedZones;
import io.leeway.coordinator.frame.WitnessedZones;
import io.leeway.coordinator.frame.ZoneAmendment;
import io.leeway.coordinator.membership.UnopenedList;
import io.leeway.coordinator.profile.NewNames;
import io.leeway.coordinator.round.Rounds;
import io.leeway.link.Frame;
import io.leeway.protocol.time.TimeFix;
import java.util.Set;

/**
 * Takes the frames, other than partials, in which a coordinator tells what answers depend on. A
 * coordinator's {@link Evaluator}s are sent a copy of each that it gets or broadcasts.
 */
record EvidenceRouter(
    CatalogReplica replica, Rounds rounds, OutlierRegistry outliers, LastReportStore lastReports) {
  private static final Set<Class<?>> KINDS =
      Set.of(
          ReportChanges.class,
          LastTallies.class,
          UnservedZones.class,
          ListOfRuns.class,
          UnopenedList.class,
          ZoneAmendment.class,
          RecordedZones.class,
          NewNames.class,
          DarkZones.class,
          WitnessedZones.class,
          Refresh.class);

  static boolean takes(Frame frame) {
    return KINDS.contains(frame.getClass());
  }

  /**
   * Handles a frame that it {@link #takes}.
   *
   * @param sharesHistory whether a version of the roster means the same to the sender as here
   */
  void onFrame(String sender, Frame frame, boolean sharesHistory, TimeFix now) {
    if (frame instanceof ReportChanges changes) {
      lastReports.onChanges(sender, changes);
    } else if (frame instanceof UnservedZones unserved) {
      rounds.onUnservedZones(unserved, now);
    } else if (frame instanceof UnopenedList list) {
      rounds.zoneLists().unopened().learn(list);
    } else if (frame instanceof DarkZones dark) {
      rounds.onDarkZones(dark);
    } else if (frame instanceof Refresh refresh) {
      rounds.onRefresh(refresh, now);
    } else if (sharesHistory) {
      onFrameOfRoster(sender, frame, now);
    }
  }

  private void onFrameOfRoster(String sender, Frame frame, TimeFix now) {
    if (frame instanceof LastTallies tallies) {
      lastReports.onTallies(sender, tallies);
    } else if (frame instanceof ZoneAmendment amendment) {
      amendment.applyTo(replica.catalog().rosters().amendments(), sender);
    } else if (frame instanceof ListOfRuns list) {
      rounds.onListOfRuns(list, now);
    } else if (frame instanceof NewNames names) {
      rounds.unwrittenNames().take(names);
    } else if (frame instanceof WitnessedZones witnessed) {
      rounds.onWitnessed(witnessed, now);
    } else if (frame instanceof RecordedZones recorded) {
      outliers.onRecorded(recorded.zones(), recorded.handedIn());
    }
  }
}
