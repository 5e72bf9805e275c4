package io.leeway.catalog.state;

import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.membership.RunId;
import io.leeway.model.membership.RunState;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.join.SourceStatus;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The run that each enrolled source's record names, the runs that have lately ended, and each
 * zone's pins. They are kept beside the roster, so a restart with the same description makes no new
 * version of it.
 */
public final class RecordedRuns {
  /** A claim that outlasts so many endings can make a dead server a missing member again. */
  private static final int ENDINGS_KEPT = 20_000;

  /** An ending with this number is a goodbye's, and is of every run of its source. */
  private static final long ALL_BEFORE_GOODBYE = -1;

  private final RosterHistory rosters;
  private final Map<String, Member> inventory;
  private final RunNumbers numbers = new RunNumbers();

  /** The sources whose runs were recorded before a restore showed their ids to be older. */
  private final Set<String> restored = new LinkedHashSet<>();

  /** Oldest first. */
  private final Map<RunId, Long> endedAtUs = new LinkedHashMap<>();

  /** By the zone's name. */
  private final Map<String, Pins> pins = new HashMap<>();

  /** A copy of those, or null if they have changed since it was made. */
  private @Nullable SortedMap<String, Pins> sortedPins;

  RecordedRuns(RosterHistory rosters, Map<String, Member> inventory) {
    this.rosters = rosters;
    this.inventory = inventory;
    rosters.follow(
        new DerivedRosters.Records() {
          @Override
          public boolean hasReturned(String id, long run) {
            return rosters.isEnrolled(id) && of(id).number() != run;
          }

          @Override
          public boolean rulesOut(RunClaim claim, int zone) {
            Zone home = rosters.zoneOf(claim.member().id());
            return (home != null && home.number() != zone) || hasEnded(claim);
          }

          @Override
          public Zone latestOf(Zone zone) {
            return rosters.latest().versionOf(zone);
          }
        });
  }

  /** Returns the run that a source's record names, which is unknown if it has no record. */
  public RunId of(String source) {
    return numbers.of(source);
  }

  /** Returns the pins by the name of their zone. It is the same object until they change. */
  public SortedMap<String, Pins> pins() {
    if (sortedPins == null) {
      sortedPins = Collections.unmodifiableSortedMap(new TreeMap<>(pins));
    }
    return sortedPins;
  }

  public Pins pinsOf(String zone) {
    return pins.getOrDefault(zone, Pins.NONE);
  }

  /**
   * Returns when a run ended or its source was retired, or the least long if neither is known.
   *
   * @param soundUntilUs any later time is a wrong clock's, and shows nothing
   */
  public long endedAtUs(RunId run, long soundUntilUs) {
    long latestUs = Long.MIN_VALUE;
    for (long number : new long[] {run.number(), RunId.UNKNOWN, ALL_BEFORE_GOODBYE}) {
      Long atUs = endedAtUs.get(new RunId(run.source(), number));
      if (atUs != null && atUs <= soundUntilUs) {
        latestUs = Math.max(latestUs, atUs);
      }
    }
    return latestUs;
  }

  /** Returns when a source last said goodbye or was retired by a time, or the least long. */
  public long leftAtUs(String source, long byUs) {
    return endedAtUs(RunId.anyOf(source), byUs);
  }

  /**
   * Returns the state that a zone's claim gives its run if there is room. The zone's owner asks
   * before it proposes the claim, and the catalog again when it applies it.
   */
  public RunState judge(String zone, RunClaim claim, long soundUntilUs) {
    Member member = claim.member();
    if (claim.leaving()) {
      return RunState.ENDED;
    } else if (isRecorded(zone, claim)) {
      return RunState.RECORDED;
    } else if (claim.heardUs() < endedAtUs(claim.run(), soundUntilUs)) {
      return RunState.ENDED;
    } else if (belongsElsewhere(member.id(), zone)) {
      return RunState.ID_TAKEN;
    }
    Member record = recordIn(zone, member.id());
    boolean keepsLabels = record != null && record.labels().equals(member.labels());
    if (!keepsLabels && !pinsOf(zone).allows(member)) {
      return RunState.LABELS_REFUSED;
    }
    return record == null || namesRecord(zone, claim) ? RunState.RECORDED : RunState.TWIN;
  }

  /** Returns whether the record of a source in this zone names the claim's run, with its key. */
  public boolean isRecorded(String zone, RunClaim claim) {
    Member record = recordIn(zone, claim.member().id());
    return record != null
        && record.salt() == claim.member().salt()
        && of(record.id()).equals(claim.run());
  }

  /** Returns whether a run has ended, or its source been retired, since a claim was made. */
  public boolean hasEnded(RunClaim claim) {
    return !endedAtUs.isEmpty() && claim.heardUs() < endedAtUs(claim.run(), Long.MAX_VALUE);
  }

  /** Returns whether a source has lately been retired, other than by its own goodbye. */
  public boolean wasRetired(String source) {
    return endedAtUs.containsKey(RunId.anyOf(source));
  }

  /** Returns whether a goodbye has had all its effect. */
  public boolean hasHonoured(String zone, RunClaim goodbye) {
    return endedAtUs.containsKey(goodbye.run()) && !namesRecord(zone, goodbye);
  }

  /**
   * Returns whether a claim may replace or end the record of its id. A record that names no run
   * goes to the first that it describes.
   */
  public boolean namesRecord(String zone, RunClaim claim) {
    Member record = recordIn(zone, claim.member().id());
    if (record == null || !SourceStatus.admits(record.salt(), claim.member().salt())) {
      return false;
    }
    long recorded = of(record.id()).number();
    return recorded == claim.number()
        || recorded == claim.replaces()
        || (recorded == RunId.UNKNOWN && record.fingerprint().equals(claim.member().fingerprint()));
  }

  /** Makes a source's record name a run, or none, and ends the run that it named. */
  void record(RunId run, long atUs) {
    RunId last = numbers.of(run.source());
    if (last.number() != RunId.UNKNOWN) {
      end(last, atUs);
    }
    numbers.put(run);
    rosters.amendments().onRecordsChanged();
    restored.remove(run.source());
  }

  /** Returns whether a source's recorded run may have been told, wrongly, that its id is new. */
  public boolean isRestored(String source) {
    return restored.contains(source);
  }

  void onRestored(String source) {
    if (of(source).number() != RunId.UNKNOWN) {
      restored.add(source);
    }
  }

  void writeRestored(SnapshotDraft draft) {
    draft.listLater(List.copyOf(restored), (source, out) -> out.text(source));
  }

  void readRestored(WireReader in) {
    restored.addAll(in.list(WireReader::text));
  }

  /** Voids the claims of a run, or of any run of a source, that was last heard before a time. */
  void end(RunId run, long atUs) {
    endedAtUs.remove(run);
    endedAtUs.put(run, atUs);
    rosters.amendments().onRecordsChanged();
    if (endedAtUs.size() > ENDINGS_KEPT) {
      endedAtUs.remove(endedAtUs.keySet().iterator().next());
    }
  }

  /**
   * Drops a source's record and ends all its runs. The recorded one may go on reporting until a
   * time.
   */
  void retire(String source, long untilUs, long nowUs) {
    record(RunId.anyOf(source), untilUs);
    end(RunId.anyOf(source), Math.min(untilUs, nowUs));
  }

  /**
   * Drops the record of a source that said goodbye, and ends the runs that were last heard before
   * that. A relay that was away may still know of one that was never recorded.
   */
  void leave(String source, long goodbyeUs, long nowUs) {
    record(RunId.anyOf(source), nowUs);
    end(new RunId(source, ALL_BEFORE_GOODBYE), Math.min(goodbyeUs, nowUs));
  }

  void pin(String zone, Pins ofZone) {
    pins.put(zone, ofZone);
    sortedPins = null;
  }

  private @Nullable Member recordIn(String zone, String source) {
    Zone home = rosters.zoneOf(source);
    return home != null && home.name().equals(zone) ? rosters.member(source) : null;
  }

  /** An id belongs to the zone that has enrolled it, or else wherever the inventory expects it. */
  private boolean belongsElsewhere(String source, String zone) {
    if (rosters.isEnrolled(source)) {
      return recordIn(zone, source) == null;
    }
    Member expected = inventory.get(source);
    return expected != null && !pinsOf(zone).allowsSomeoneLike(expected);
  }

  void write(SnapshotDraft draft) {
    numbers.write(draft);
    WireWriter out = draft.now();
    out.list(
        endedAtUs.entrySet(),
        (ending, to) -> {
          ending.getKey().write(to);
          to.signed(ending.getValue());
        });
    out.list(pins().entrySet(), (ofZone, to) -> ofZone.getValue().write(to.text(ofZone.getKey())));
  }

  void read(WireReader in) {
    numbers.read(in);
    for (int left = in.length(); left > 0; left--) {
      endedAtUs.put(RunId.read(in), in.signed());
    }
    for (int left = in.length(); left > 0; left--) {
      pin(in.text(), Pins.read(in));
    }
  }
}
