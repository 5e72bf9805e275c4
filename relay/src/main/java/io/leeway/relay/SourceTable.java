package io.leeway.relay;

import io.leeway.link.AgentAddresses;
import io.leeway.link.AgentAddresses.Listing;
import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.Frame;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.RunTimes;
import io.leeway.protocol.time.Timetable;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Every source that a relay knows of: those on the zone's roster, and those asking to be. */
final class SourceTable {
  private static final int MAX_SOURCES = 2 * Zone.MAX_SOURCES;

  private final Map<String, SourceState> byId = new LinkedHashMap<>();
  private final Set<SourceState> unsentAddresses = new LinkedHashSet<>();

  private List<SourceState> roster = List.of();
  private long tidyAtUs = Long.MAX_VALUE;
  private List<String> lastGauges = List.of();
  private long ownerChangedAtUs = Long.MIN_VALUE / 2;

  /** Null if the relay is full. */
  @Nullable SourceState admit(String id, long nowUs) {
    return byId.size() < MAX_SOURCES ? findOrAdd(id, nowUs) : byId.get(id);
  }

  @Nullable SourceState find(String id) {
    return byId.get(id);
  }

  /**
   * Returns an equal list of interned names. A zone's agents mostly have the same gauges, and so
   * share one list, which every report is read by.
   */
  List<String> intern(List<String> gauges) {
    if (!gauges.equals(lastGauges)) {
      lastGauges = gauges.stream().map(String::intern).toList();
    }
    return lastGauges;
  }

  Collection<SourceState> all() {
    return byId.values();
  }

  /** Returns the sources by position. A vacant slot has one with no id, which is never heard. */
  List<SourceState> roster() {
    return roster;
  }

  /** The relay has lost its owner, or is about to take a new one's first assignment. */
  void onOwnerChanged(long nowUs) {
    ownerChangedAtUs = nowUs;
  }

  /**
   * Whether a relay that took over from this one may not contact a source. It contacts only those
   * that are enrolled, at the addresses that were passed on before the last owner's link failed.
   */
  boolean isNews(SourceState source) {
    long mayHaveFailedAtUs = ownerChangedAtUs - LivenessTimes.UNMEASURED.dropAfterUs();
    return source.position() < 0
        || source.hasMovedSince(mayHaveFailedAtUs - ReportTimes.ROSTER_BATCH_US);
  }

  /** Takes a new roster. */
  void assign(List<Enrolled> sources, long nowUs) {

    roster.forEach(source -> source.place(-1));
    roster =
        sources.stream()
            .map(
                source ->
                    source.isVacant() ? new SourceState("", nowUs) : findOrAdd(source.id(), nowUs))
            .toList();
    for (int position = 0; position < roster.size(); position++) {
      roster.get(position).place(position);
      roster.get(position).bind(sources.get(position));
    }
  }

  void locate(SourceState source, InetSocketAddress address, long nowUs) {
    if (source.locate(address)) {
      source.noteMoved(nowUs);
      unsentAddresses.add(source);
    }
  }

  /**
   * Takes addresses from another relay, except for agents that this one has lately heard itself.
   */
  void learn(AgentAddresses addresses, long nowUs) {
    for (Listing listing : addresses.listings()) {
      SourceState source = admit(listing.source(), nowUs);
      if (source != null && !source.isAwaited(nowUs)) {
        source.locate(listing.address());
      }
    }
  }

  /** Returns whether the roster has an id with this {@link Member#fingerprint}. */
  boolean describes(String id, Fingerprint fingerprint) {
    SourceState source = byId.get(id);
    return source != null && source.isEnrolledAs(fingerprint);
  }

  /** A new owner is sent every address, but after the first digest, which it needs sooner. */
  void onNewOwner(long nowUs) {
    unsentAddresses.addAll(byId.values());
    tidyAtUs = nowUs + ReportTimes.HANDOVER_STATE_US;
  }

  /**
   * Tells the owner of new addresses in batches, forgets the silent sources that are not enrolled,
   * and returns when to be called again.
   */
  long poll(Timetable timetable, long nowUs, Consumer<Frame> owner) {
    if (!unsentAddresses.isEmpty()) {
      tidyAtUs = Math.min(tidyAtUs, nowUs + ReportTimes.ROSTER_BATCH_US);
    }
    if (nowUs >= tidyAtUs) {
      List<Listing> listings = takeUnsentAddresses();
      if (!listings.isEmpty()) {
        owner.accept(new AgentAddresses(listings));
      }
      long cutoffUs = nowUs - RunTimes.keptUs(timetable);
      byId.values().removeIf(source -> source.position() < 0 && source.heardAtUs() < cutoffUs);
      tidyAtUs = nowUs + RunTimes.keptUs(timetable);
    }
    return tidyAtUs;
  }

  /** The addresses that the coordinator has not been told. */
  private List<Listing> takeUnsentAddresses() {
    List<Listing> listings = new ArrayList<>();
    for (SourceState source : unsentAddresses) {
      InetSocketAddress address = source.address();
      if (address != null) {
        listings.add(new Listing(source.id(), address));
      }
    }
    unsentAddresses.clear();
    return listings;
  }

  private SourceState findOrAdd(String id, long nowUs) {
    return byId.computeIfAbsent(id, absent -> new SourceState(id, nowUs));
  }
}
