package io.leeway.simulation.trial;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Page;
import io.leeway.model.query.Query;
import io.leeway.simulation.invariant.KeptPages;
import io.leeway.simulation.invariant.TruePartialWindows;
import io.leeway.simulation.invariant.Violation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Clients that put what rule files have: alerts on dead hosts, kept pages and partial windows. */
final class RuleUsers {
  static final List<String> KEEPINGS = List.of("", " keep_firing_for 3s", " keep_firing_for 6s");

  private static final List<String> WAITS = List.of(" for 0s", " for 0s", " for 1s", " for 3600ms");
  private static final List<String> TOLERANCES =
      List.of("", " tolerate 1 missing", " tolerate 50% missing");

  /** Each of these has a page for each dead server. */
  private static final List<String> ALERTS = List.of("silent", "down");

  /** The longest wait or keeping ends within this, and two beats more for writing its page. */
  private static final long PAGED_WITHIN_US = 7_200_000;

  private final TrialContext context;
  private final SeededRandom random;
  private final Users users;
  private final Fleet fleet;
  private final Map<String, Supplier<String>> texts = new TreeMap<>();

  RuleUsers(TrialContext context, SeededRandom random, Users users, Fleet fleet) {
    this.context = context;
    this.random = random;
    this.users = users;
    this.fleet = fleet;
  }

  void start() {
    context.truth().catalogHistory().follow(new KeptPages(context.truth())::onCommitted);
    // A listing has at most 100 series.
    texts.put("each", () -> "leeway_source_up{id=~'s..?'} within 0.1");
    texts.put("alive", () -> "sum(leeway_source_up) within 0.1" + random.pick(TOLERANCES));
    texts.put("silent", () -> "leeway_source_up == 0" + durations() + random.pick(TOLERANCES));
    texts.put(
        "down", () -> "up == 0" + durations() + " or silent tolerate 1 missing allow no series");
    texts.put("rates", () -> TruePartialWindows.EXPRESSION + " within 2% allow partial windows");
    List<String> ids = List.copyOf(texts.keySet());
    ids.forEach(id -> context.timeline().after(random.between(0, 6_000_000), () -> put(id)));
    context.nowAndThen(random, random.spreadUs(2_000_000, 20_000_000), () -> put(random.pick(ids)));
  }

  /** In a cluster that has recovered, the dead servers come to have pages, and no others do. */
  void awaitPagesOfTheDead() {
    long beatUs =
        context
            .timetable()
            .beatAfter(context.nowUs() + PAGED_WITHIN_US + context.timetable().beatUs());
    // Just before the next beat, the pages of this one have been written over the longest links.
    context.timeline().runUntil(beatUs + context.timetable().beatUs() - 1);
    List<String> dead =
        fleet.servers().stream()
            .filter(server -> server.isStaying() && !server.host().isRunning())
            .map(Server::id)
            .filter(this::wasLatelyEnrolled)
            .sorted()
            .toList();
    for (String alert : ALERTS) {
      List<String> paged =
          context.catalog().pages().of(alert).values().stream()
              .filter(page -> page.phase() == Page.Phase.OPEN)
              .map(page -> page.labels().get("instance"))
              .sorted()
              .toList();
      if (!paged.equals(dead)) {
        throw new Violation(
            this, "the dead are " + dead + ", yet " + alert + " pages for " + paged);
      }
    }
  }

  /** A dead server that is retired for its silence keeps its page until that counts. */
  private boolean wasLatelyEnrolled(String id) {
    long beatUs = context.timetable().beatAtOrBefore(context.nowUs());
    return requireNonNull(context.catalog().rosters().at(beatUs)).zones().stream()
        .anyMatch(zone -> !zone.isOfUnenrolled() && zone.positionOf(id) >= 0);
  }

  private void put(String id) {
    users.tryWrite(id, Query.parse(requireNonNull(texts.get(id)).get()));
  }

  private String durations() {
    return random.pick(WAITS) + random.pick(KEEPINGS);
  }
}
