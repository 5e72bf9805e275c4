package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDeciders;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerAssembler;
import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.ScriptedEvidence;
import io.leeway.coordinator.episode.EpisodeRecorder;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.time.Timetable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares answers and pages with {@link EpisodeModel} over random histories. Servers go wrong and
 * fall silent, reports come late, coordinators miss beats and restart, the bound changes, and
 * Alertmanager goes away and forgets.
 */
class EpisodeModelTest {
  private static final List<String> SERVERS = List.of("a", "b", "c", "d", "e", "f");
  private static final int THRESHOLD = 500;
  private static final int TOLERATED = 2;
  private static final int HISTORIES = 200;
  private static final int BEATS = 80;

  @ParameterizedTest
  @CsvSource({"max, '', 1", "sum, '', 1", "max, for 3s, 3", "sum, for 3s, 3"})
  void pagesStartAndEndExactlyWhenTheTableSays(String aggregate, String wait, int beatsInWindow) {
    int ends = 0;
    for (int seed = 0; seed < HISTORIES; seed++) {
      History history = new History(seed, aggregate, wait, beatsInWindow);
      IntStream.rangeClosed(1, BEATS).forEach(history::play);
      ends += history.ends;
    }
    assertThat(ends).as("pages that started and ended").isGreaterThan(HISTORIES);
  }

  private static final class History implements CatalogLog {
    private final int seed;
    private final Random random;
    private final boolean isMax;
    private final String text;
    private final EpisodeModel model;
    private final List<byte[]> log = new ArrayList<>();
    private final Map<String, Integer> values = new TreeMap<>();
    private final Set<String> missing = new TreeSet<>();
    private List<Node> nodes;
    private @Nullable AlertmanagerAlert page;
    private long nowUs;
    private int ends;

    History(int seed, String aggregate, String wait, int beatsInWindow) {
      this.seed = seed;
      this.random = new Random(31L * seed + 7);
      this.isMax = aggregate.equals("max");
      this.text =
          "%s(load) > %d %s within BOUND tolerate %d missing"
              .formatted(aggregate, THRESHOLD, wait, TOLERATED);
      this.model = new EpisodeModel(isMax, beatsInWindow, TOLERATED);
      this.nodes = List.of(new Node(this), new Node(this));
      SERVERS.forEach(server -> values.put(server, 10));
      write(new Command.Announce("c1", "c1:1", "c1:2"));
      write(new Command.DeclareMetric(new Metric("load", "", 0, 1_000, 1)));
      changeBound();
    }

    void play(int beat) {
      nowUs = beat * Timetable.DEFAULT.beatUs();
      disturb();
      Set<String> reported = new TreeSet<>(SERVERS);
      reported.removeAll(missing);
      model.beat(reported, missing, holdsWithout(missing));

      Set<String> withLate = new TreeSet<>(missing);
      withLate.add(SERVERS.get(random.nextInt(SERVERS.size())));
      // The first sees every beat, and the second only some.
      List<Node> awake = happens(0.6) ? List.of(nodes.get(1), nodes.get(0)) : nodes.subList(0, 1);
      for (Node node : awake) {
        if (happens(0.3)) {
          node.draft(withLate, holdsWithout(withLate));
        }
        node.answer(missing, holdsWithout(missing));
      }
      settle();

      String when =
          "%s, seed %d, beat %d: %s without %s".formatted(text, seed, beat, values, missing);
      checkAnswers(awake, when);
      if (!happens(0.15)) {
        awake.forEach(this::reconcile);
        checkPage(when);
      }
    }

    private void disturb() {
      for (String server : SERVERS) {
        boolean isHigh = requireNonNull(values.get(server)) > 10;
        if (happens(isHigh ? 0.15 : 0.035)) {
          values.put(server, isHigh ? 10 : happens(0.6) ? 900 : 300);
        }
        if (happens(missing.contains(server) ? 0.25 : 0.08) && !missing.remove(server)) {
          missing.add(server);
        }
      }
      if (happens(0.05)) {
        nodes = List.of(new Node(this), new Node(this));
        model.restart();
        settle();
      }
      if (happens(0.05)) {
        changeBound();
      }
      page = happens(0.05) ? null : page;
    }

    private void checkAnswers(List<Node> awake, String when) {
      for (Node node : awake) {
        AlertState state = node.state();
        assertThat(state != AlertState.FIRING || model.isFiring()).as("firing: " + when).isTrue();
        assertThat(state != AlertState.CLEAR || model.mayBeClear()).as("clear: " + when).isTrue();
      }
      if (model.isFiring() || model.mustBeClear()) {
        assertThat(nodes.get(0).state())
            .as(when)
            .isEqualTo(model.isFiring() ? AlertState.FIRING : AlertState.CLEAR);
      }
    }

    private void checkPage(String when) {
      assertThat(page != null).as("whether it pages: " + when).isEqualTo(model.isOpen());
      if (page != null) {
        assertThat(Set.of(page.annotations().getOrDefault("waiting_for", "").split(", ")))
            .as(when)
            .containsAll(model.holders());
      }
    }

    private void reconcile(Node node) {
      for (AlertmanagerAlert change : node.changes(page == null ? List.of() : List.of(page))) {
        if (change.endsAt().isAfter(AlertSnapshot.instantOf(nowUs))) {
          // Alertmanager keeps the earliest start of an alert that is still active.
          Instant from = page == null ? change.startsAt() : page.startsAt();
          page =
              new AlertmanagerAlert(change.labels(), change.annotations(), from, change.endsAt());
        } else {
          assertThat(model.isOpen()).as("it is resolved while open, in seed " + seed).isFalse();
          page = null;
          ends++;
        }
      }
    }

    private boolean holdsWithout(Set<String> absent) {
      IntStream heard = SERVERS.stream().filter(id -> !absent.contains(id)).mapToInt(values::get);
      return (isMax ? heard.max().orElse(0) : heard.sum()) > THRESHOLD;
    }

    private boolean happens(double chance) {
      return random.nextDouble() < chance;
    }

    private void changeBound() {
      Query query = Query.parse(text.replace("BOUND", (1 + random.nextInt(9)) + "%"));
      write(new Command.PutQuery("Hot", query));
    }

    private void write(Command command) {
      nodes.get(0).replica.propose(command);
      settle();
    }

    /** Commits what the coordinators have proposed, until they propose no more. */
    private void settle() {
      for (int before = -1; before < log.size(); ) {
        before = log.size();
        nodes.forEach(Node::catchUp);
      }
    }

    @Override
    public void append(byte[] entry) {
      log.add(entry);
    }

    @Override
    public void confirm(long token) {}

    @Override
    public void compact(long index, byte[] snapshot) {}
  }

  /** All of a coordinator that comes after the evaluation of a query. */
  private static final class Node implements CatalogReplica.Observer {
    private final History history;
    private final CatalogReplica replica;
    private final EpisodeRecorder recorder;
    private final AlertDeciders deciders = new AlertDeciders();
    private final AlertStates states =
        new AlertStates(new AlertingOptions(List.of(), Map.of(), Duration.ofDays(1)));
    private @Nullable Answer latest;
    private int applied;

    Node(History history) {
      this.history = history;
      this.replica = new CatalogReplica(history, new ManualClock(), history.random, this);
      this.recorder = new EpisodeRecorder(replica);
    }

    void catchUp() {
      while (applied < history.log.size()) {
        replica.onEntry(applied + 1, history.log.get(applied++));
      }
      replica.poll(history.nowUs);
    }

    Answer draft(Set<String> missing, boolean holds) {
      Evaluation evaluation = ScriptedEvidence.of(query().query(), SERVERS.size(), missing, holds);
      return new AnswerAssembler(query(), history.nowUs, history.nowUs + 3_000_000)
          .confirmed(
              List.of(new AnswerAssembler.Part(new TreeMap<>(), evaluation, () -> deciders)),
              Timetable.DEFAULT,
              replica.catalog().episodes());
    }

    void answer(Set<String> missing, boolean holds) {
      latest = draft(missing, holds);
      recorder.onAnswers(List.of(latest));
    }

    AlertState state() {
      return requireNonNull(requireNonNull(latest).result().alert());
    }

    List<AlertmanagerAlert> changes(List<AlertmanagerAlert> active) {
      Instant now = AlertSnapshot.instantOf(history.nowUs);
      AlertSnapshot.Entry alert =
          new AlertSnapshot.Entry(
              query(), requireNonNull(latest), replica.catalog().episodes().of("Hot"));
      states.update(
          new AlertSnapshot("c1", null, now, Map.of("Hot", alert), Map.of(), Roster.EMPTY));
      return Reconciler.changes(states, active, true, now);
    }

    private StandingQuery query() {
      return requireNonNull(replica.catalog().queries().get("Hot"));
    }

    @Override
    public void onApplied(Command command) {}

    @Override
    public void onReplaced() {}
  }
}
