package io.leeway.server.http.catalog;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.ClusterOverview;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a new inventory differs from the catalog's, and whether it looks broken. */
final class InventoryChange {
  /** A load may add as missing, or remove, a tenth of the sources, or this many if that is more. */
  private static final int FEW_SOURCES = 5;

  private static final int PERCENT_AT_ONCE = 10;
  private static final int MAX_WARNINGS = 10;

  /**
   * The catalog's inventory, its latest roster and its write sequence.
   *
   * @param unlisted those of the inventory that an earlier load has left out
   */
  record Current(
      Map<String, Member> inventory, Set<String> unlisted, Roster roster, long sequence) {
    static Current of(Catalog catalog) {
      return new Current(
          new HashMap<>(catalog.fleet().inventory()),
          new HashSet<>(catalog.fleet().unlisted()),
          catalog.rosters().latest(),
          catalog.writeSequence());
    }
  }

  /**
   * What a load did.
   *
   * @param notEnrolled how many of its sources no agent has enrolled
   * @param unlisted how many enrolled sources it does not have
   */
  record Summary(
      int sources,
      int added,
      int removed,
      int notEnrolled,
      int unlisted,
      int retired,
      List<String> warnings) {}

  private final Current current;
  private final SortedMap<String, Member> listed;
  private final Map<String, Member> enrolled = new HashMap<>();
  private final Map<String, Member> unenrolled = new HashMap<>();
  private final List<String> removed;
  private final List<String> retired;

  /** These are no longer listed, and stay in the inventory until a later load finds them silent. */
  private final Set<String> lingering;

  private final List<String> leftOut;
  private final boolean listsTheSame;

  /**
   * Compares the two inventories.
   *
   * @param silence says who is silent if the load retires those that it no longer lists, and is
   *     otherwise null
   */
  InventoryChange(Current current, TargetGroups groups, @Nullable ClusterOverview silence) {
    this.current = current;
    for (Zone zone : current.roster().zones()) {
      Map<String, Member> byId = zone.isOfUnenrolled() ? unenrolled : enrolled;
      zone.members().forEach(member -> byId.put(member.id(), member));
    }
    this.listed =
        groups.sources(
            enrolled.values().stream()
                .flatMap(member -> member.labels().keySet().stream())
                .collect(Collectors.toSet()));
    this.listsTheSame = listed.equals(current.inventory()) && current.unlisted().isEmpty();
    this.leftOut = groups.warnings();
    this.removed =
        current.inventory().keySet().stream()
            .filter(id -> !listed.containsKey(id))
            .sorted()
            .toList();
    Set<String> silent = silence == null ? Set.of() : silentIn(silence);
    List<String> due =
        silence == null ? List.of() : removed.stream().filter(enrolled::containsKey).toList();
    this.retired = due.stream().filter(silent::contains).toList();
    this.lingering = due.stream().filter(id -> !silent.contains(id)).collect(Collectors.toSet());
  }

  private static Set<String> silentIn(ClusterOverview overview) {
    return overview.zones().stream()
        .flatMap(state -> state.gone().stream().mapToObj(state.zone()::member))
        .map(Member::id)
        .collect(Collectors.toSet());
  }

  boolean listsTheSame() {
    return listsTheSame;
  }

  /** The write sequence of the catalog with which it was compared. */
  long comparedAt() {
    return current.sequence();
  }

  /** Why it needs an operator's confirmation, or null if it does not. */
  @Nullable String doubt() {
    List<String> dropped = newlyDropped();
    int lastListed = current.inventory().size() - current.unlisted().size();
    if (dropped.size() > mostAtOnce(lastListed)) {
      return "it leaves out %d of the %d sources that are expected now, such as %s"
          .formatted(dropped.size(), lastListed, dropped.get(0));
    }
    List<String> unknown =
        listed.keySet().stream()
            .filter(id -> !enrolled.containsKey(id) && !unenrolled.containsKey(id))
            .toList();
    if (!enrolled.isEmpty() && unknown.size() > mostAtOnce(enrolled.size())) {
      return "%d of its sources, such as %s, are not enrolled and would be missing; check that they are named as their agents are"
          .formatted(unknown.size(), unknown.get(0));
    }
    return doubtOfLabels();
  }

  /** Each source counts against only the load that first leaves it out. */
  private List<String> newlyDropped() {
    return removed.stream().filter(id -> !current.unlisted().contains(id)).toList();
  }

  /** A source that has not enrolled is missed only by the queries that its labels select. */
  private @Nullable String doubtOfLabels() {
    List<Member> stripped = listed.values().stream().filter(this::losesLabels).toList();
    if (stripped.size() > mostAtOnce(unenrolled.size())
        || stripped.stream().anyMatch(member -> member.labels().isEmpty())) {
      return "it takes labels from %d sources that are not enrolled, such as %s, as a file that is cut off would"
          .formatted(stripped.size(), stripped.get(0).id());
    }
    return null;
  }

  private boolean losesLabels(Member member) {
    Member before = current.inventory().get(member.id());
    return before != null
        && unenrolled.containsKey(member.id())
        && !member.labels().keySet().containsAll(before.labels().keySet());
  }

  /** Additions come first, so that a load that breaks off leaves out nobody. */
  List<Command> commands() {
    List<Member> changed = listed.values().stream().filter(this::isNews).toList();
    List<Command> commands = new ArrayList<>();
    if (!changed.isEmpty()) {
      commands.addAll(Batches.of(changed, Batches.SOURCES_PER_COMMAND, FleetChange.Expect::new));
    }
    if (!retired.isEmpty()) {
      commands.addAll(Batches.of(retired, Batches.IDS_PER_COMMAND, Command.Retire::new));
    }
    List<String> gone = removed.stream().filter(id -> !lingering.contains(id)).toList();
    if (!gone.isEmpty()) {
      commands.addAll(Batches.of(gone, Batches.IDS_PER_COMMAND, FleetChange.StopExpecting::new));
    }
    List<String> marked = newlyDropped().stream().filter(lingering::contains).toList();
    if (!marked.isEmpty()) {
      commands.addAll(Batches.of(marked, Batches.IDS_PER_COMMAND, FleetChange.Unlist::new));
    }
    return commands;
  }

  Summary summary() {
    int listedAndEnrolled = (int) listed.keySet().stream().filter(enrolled::containsKey).count();
    return new Summary(
        listed.size(),
        listed.size() - (current.inventory().size() - removed.size()),
        removed.size() - lingering.size(),
        listed.size() - listedAndEnrolled,
        enrolled.size() - listedAndEnrolled,
        retired.size(),
        warnings());
  }

  /** A retired source has its agent's other labels too, which is no reason to expect it anew. */
  private boolean isNews(Member member) {
    Member expected = unenrolled.get(member.id());
    return !member.equals(current.inventory().get(member.id()))
        || current.unlisted().contains(member.id())
        || (expected != null
            && !expected.labels().entrySet().containsAll(member.labels().entrySet()));
  }

  /** One for each label on which agents and the inventory differ, with an example. */
  private List<String> warnings() {
    SortedMap<String, String> byLabel = new TreeMap<>();
    for (Member expected : listed.values()) {
      Member actual = enrolled.getOrDefault(expected.id(), expected);
      for (String label : expected.labels().keySet()) {
        if (!expected.label(label).equals(actual.label(label))) {
          byLabel.computeIfAbsent(
              label,
              first ->
                  "%s has %s=\"%s\" here and \"%s\" in its agent, which is what counts"
                      .formatted(expected.id(), label, expected.label(label), actual.label(label)));
        }
      }
    }
    return Stream.concat(leftOut.stream(), byLabel.values().stream()).limit(MAX_WARNINGS).toList();
  }

  private static int mostAtOnce(int sources) {
    return Math.max(FEW_SOURCES, sources * PERCENT_AT_ONCE / 100);
  }
}
