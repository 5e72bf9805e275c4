package io.leeway.workload.generator;

import io.leeway.workload.Change;
import io.leeway.workload.Fleet;
import io.leeway.workload.Outline;
import io.leeway.workload.Server;
import io.leeway.workload.Tolerance;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a fleet to life: from the first step on, servers are replaced and relabelled at a steady
 * rate.
 */
final class Turnover {
  /** A new server is missing until its window has filled, so queries must tolerate many. */
  static final Tolerance TOLERANCE = new Tolerance(5, 0.05);

  /** This share of the servers is replaced in a minute, and as many again are relabelled. */
  private static final double SHARE_A_MINUTE = 0.01;

  private static final int CRASHES_ONE_IN = 3;
  private static final long RETIRED_AFTER_US = 10_000_000;

  /** A server that has changed is left alone for this long. */
  private static final long REST_US = 60_000_000;

  /** Queries select by this label, so a server that counts under its old value makes them wrong. */
  private static final String CHANGED_LABEL = "pool";

  private static final int MOST_DRAWS = 1_000;

  /** A place in a rack, and the servers that have had it. */
  private static final class Slot {
    final List<Server> tenants = new ArrayList<>();
    String id;
    Map<String, String> labels;
    long restsUntilUs;

    Slot(Server first) {
      tenants.add(first);
      id = first.id();
      labels = first.labels();
    }
  }

  private final Outline outline;
  private final Distributions random;
  private final List<Slot> slots;
  private final List<Change> changes = new ArrayList<>();
  private final Map<List<String>, Integer> sizesOfScopes = new HashMap<>();

  private Turnover(Fleet fleet, Outline outline, Distributions random) {
    this.outline = outline;
    this.random = random;
    this.slots = fleet.servers().stream().map(Slot::new).toList();
    slots.forEach(slot -> sizesOfScopes.merge(scopeOf(slot), 1, Integer::sum));
  }

  /**
   * Returns the fleet with its changes, if the recipe is of a living one. A new server follows the
   * one that it replaces in the list, so that a shard and its relays stay together.
   */
  static Fleet apply(Recipe recipe, Fleet fleet, Outline outline) {
    if (!recipe.living()) {
      return fleet;
    }
    Turnover turnover = new Turnover(fleet, outline, new Distributions(~recipe.seed()));
    double gapUs = 60e6 / (SHARE_A_MINUTE * fleet.size());
    for (int number = 0; number * gapUs < outline.durationUs(); number++) {
      turnover.replace(number, (long) (number * gapUs));
      turnover.relabel((long) ((number + 0.5) * gapUs));
    }
    return new Fleet(
        turnover.slots.stream().flatMap(slot -> slot.tenants.stream()).toList(),
        turnover.changes.stream()
            .filter(change -> change.step() < outline.steps())
            .sorted(Comparator.comparingInt(Change::step))
            .toList());
  }

  private void replace(int number, long atUs) {
    Slot slot = draw(atUs, any -> true);
    if (slot == null) {
      return;
    }
    int step = stepAt(atUs);
    if (number % CRASHES_ONE_IN == 0) {
      int wait = Math.round((float) RETIRED_AFTER_US / outline.stepUs());
      changes.add(new Change(step, Change.Kind.CRASH, slot.id));
      changes.add(new Change(step + wait, Change.Kind.RETIRE, slot.id));
    } else {
      changes.add(new Change(step, Change.Kind.LEAVE, slot.id));
    }
    slot.id = "n" + number;
    slot.tenants.add(
        new Server(slot.id, random.below((int) outline.stepMs()) * 1_000L, slot.labels));
    changes.add(new Change(step, Change.Kind.JOIN, slot.id));
  }

  /** The last server of a scope keeps its labels, so that no query is left without members. */
  private void relabel(long atUs) {
    String pool = random.oneOf(slots).labels.getOrDefault(CHANGED_LABEL, "");
    Slot slot =
        draw(
            atUs,
            it ->
                !pool.equals(it.labels.get(CHANGED_LABEL))
                    && sizesOfScopes.getOrDefault(scopeOf(it), 0) > 1);
    if (slot == null) {
      return;
    }
    sizesOfScopes.merge(scopeOf(slot), -1, Integer::sum);
    slot.labels = new HashMap<>(slot.labels);
    slot.labels.put(CHANGED_LABEL, pool);
    sizesOfScopes.merge(scopeOf(slot), 1, Integer::sum);
    changes.add(
        new Change(stepAt(atUs), Change.Kind.RELABEL, slot.id, Map.of(CHANGED_LABEL, pool)));
  }

  /** Returns null if the fleet is too small to have a suitable server that has rested. */
  private @Nullable Slot draw(long atUs, Predicate<Slot> suits) {
    for (int draw = 0; draw < MOST_DRAWS; draw++) {
      Slot slot = random.oneOf(slots);
      if (slot.restsUntilUs <= atUs && suits.test(slot)) {
        slot.restsUntilUs = atUs + REST_US;
        return slot;
      }
    }
    return null;
  }

  /** Returns the values of the labels that queries combine with the one that changes. */
  private static List<String> scopeOf(Slot slot) {
    return Stream.of(CHANGED_LABEL, Server.REGION, "hardware")
        .map(label -> slot.labels.getOrDefault(label, ""))
        .toList();
  }

  private int stepAt(long atUs) {
    return (int) (atUs / outline.stepUs());
  }
}
