package io.leeway.simulation.trial;

import io.leeway.model.query.Query;
import io.leeway.simulation.truth.SeriesQuestion;
import io.leeway.simulation.truth.SeriesQuestion.Kind;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.List;
import java.util.stream.IntStream;

/** Clients that put, replace, delete and refresh queries of labelled series. */
final class SeriesUsers {
  private static final int MAX_QUERIES = 8;

  /** Enough that the later queries share their terms. */
  private static final int CUSTOMERS_ASKED = 12;

  private final TrialContext context;
  private final SeededRandom random;
  private final Users users;
  private final Fleet fleet;

  SeriesUsers(TrialContext context, SeededRandom random, Users users, Fleet fleet) {
    this.context = context;
    this.random = random;
    this.users = users;
    this.fleet = fleet;
  }

  /** The first are put before the servers have enrolled, so some select by series labels. */
  void start() {
    IntStream.range(0, 2).forEach(unused -> change());
    context.timeline().after(4_000_000, () -> IntStream.range(0, 6).forEach(unused -> change()));
    context.nowAndThen(random, random.spreadUs(500_000, 10_000_000), this::change);
    context.nowAndThen(random, random.spreadUs(500_000, 20_000_000), this::refresh);
    if (random.of(0.25)) {
      context.timeline().after(4_000_000, this::askOfEachCustomer);
    }
  }

  /** The commonest customers come last, so that theirs are the shared terms. */
  private void askOfEachCustomer() {
    SeriesQuestion servers = anyQuestion();
    for (int rank = CUSTOMERS_ASKED; rank > 0; rank--) {
      users.tryWrite("customer" + rank, registered(servers.meanOf("customer-" + rank)));
    }
  }

  private void change() {
    users.tryWrite(anyId(), random.of(0.15) ? null : registered(anyQuestion()));
  }

  private SeriesQuestion anyQuestion() {
    Kind kind = random.pick(List.of(Kind.values()));
    return random.pick(
        List.of(
            new SeriesQuestion(kind, "", ""),
            new SeriesQuestion(kind, "site", random.pick(fleet.zones())),
            new SeriesQuestion(kind, "pool", random.pick(Fleet.POOLS))));
  }

  private Query registered(SeriesQuestion question) {
    Query query = question.query();
    context.truth().pages().register(query.expression().toString(), question);
    return query;
  }

  private void refresh() {
    String id = anyId();
    CoordinatorHost host = users.anyCoordinator();
    host.request(coordinatorApi -> coordinatorApi.refresh(id));
  }

  private String anyId() {
    return "x" + random.count(1, MAX_QUERIES);
  }
}
