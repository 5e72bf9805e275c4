package io.leeway.coordinator.zone;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.AsOwner;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.FleetChange.RetireSilent;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.cluster.Decisions;
import io.leeway.coordinator.round.SilentSources;
import io.leeway.model.roster.Zone;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retires sources that have been silent for longer than the setting allows, as far as {@link
 * AutomaticRetirements} permits. Every coordinator follows all zones, so that each can say what is
 * being held back. Only a zone's owner proposes.
 */
public final class SilenceRetirer {
  private static final Logger LOG = LoggerFactory.getLogger(SilenceRetirer.class);

  private final String self;
  private final CatalogReplica replica;
  private final Decisions decisions;
  private Map<String, Long> silentSinceUs = Map.of();
  private long observedBeatUs;
  private int heldBack;

  public SilenceRetirer(String self, CatalogReplica replica, Decisions decisions) {
    this.self = self;
    this.replica = replica;
    this.decisions = decisions;
  }

  /** How many sources have been silent for long enough, and are kept because of the limits. */
  public int heldBack() {
    return heldBack;
  }

  /** Notes who was silent at a beat. Anyone may have reported at a beat that was not observed. */
  public void observe(SilentSources silentSources, long nowUs) {
    Settings settings = replica.catalog().settings();
    if (silentSources.beatUs() != observedBeatUs + settings.timetable().beatUs()) {
      silentSinceUs = Map.of();
    }
    observedBeatUs = silentSources.beatUs();
    silentSinceUs = settings.retireAfterUs() == 0 ? Map.of() : findSilent(silentSources, nowUs);
  }

  /** Follows {@link #observe}, if this coordinator may act. */
  public void retireOverdue(RelayManager relays, long nowUs) {
    Catalog catalog = replica.catalog();
    long limitUs = catalog.settings().retireAfterUs();
    List<String> overdue =
        silentSinceUs.entrySet().stream()
            .filter(silent -> nowUs - silent.getValue() >= limitUs)
            .map(Map.Entry::getKey)
            .toList();
    List<String> permitted = catalog.fleet().permittedRetirements(overdue);
    noteHeldBack(overdue.size() - permitted.size());
    List<String> own =
        permitted.stream()
            .filter(id -> isOwn(id) && !relays.mayStandbyHear(id, zoneOf(id), nowUs))
            .toList();
    long silentAtUs = observedBeatUs - catalog.settings().timetable().beatUs();
    for (RetireSilent retire :
        RosterUpdater.inBatches(
            own,
            some ->
                new RetireSilent(
                    some.stream().map(catalog.fleet().runs()::of).toList(), silentAtUs))) {
      decisions.propose(
          AsOwner.ofZones(retire.sources().stream().map(this::zoneOf).toList(), retire, catalog),
          "retired sources",
          "they were silent for %d s".formatted(limitUs / 1_000_000));
    }
  }

  /** A source's silence counts only while its zone's relay is sending digests. */
  private Map<String, Long> findSilent(SilentSources silentSources, long nowUs) {
    Map<String, Long> sinceUs = new LinkedHashMap<>();
    for (Zone zone : silentSources.roster().zones()) {
      if (silentSources.wasHeard(zone)) {
        silentSources.silentIn(zone).stream()
            .mapToObj(position -> zone.member(position).id())
            .filter(replica.catalog().fleet()::mayRetireForSilence)
            .forEach(id -> sinceUs.put(id, silentSinceUs.getOrDefault(id, nowUs)));
      }
    }
    return sinceUs;
  }

  private void noteHeldBack(int count) {
    if (count > 0 && heldBack == 0) {
      LOG.warn(
          "{} is holding back the retirement of {} silent sources, since so many may be a partition."
              + " They stay missing: see 'leeway source list --silent' and 'leeway source retired'",
          self,
          count);
    }
    heldBack = count;
  }

  private boolean isOwn(String source) {
    return replica.catalog().placement().owns(self, zoneOf(source).number());
  }

  private Zone zoneOf(String source) {
    return requireNonNull(replica.catalog().rosters().zoneOf(source));
  }
}
