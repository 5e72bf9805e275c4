package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.RecordEpisodes;
import io.leeway.catalog.state.RecordEpisodes.Change;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Two coordinators, their catalog and an Alertmanager, with one alert. The test says what each
 * coordinator hears, and when its writes are committed.
 */
final class ScriptedCluster {
  private static final String ID = "Hot";
  private static final AlertingOptions OPTIONS =
      new AlertingOptions(List.of(), Map.of(), Duration.ofDays(1));

  private final int members;
  private final Random tickets = new Random(1);
  private final List<byte[]> log = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>(List.of(new Node(), new Node()));
  private @Nullable AlertmanagerAlert page;
  private long nowUs;
  private int ends;

  ScriptedCluster(String query, int members) {
    this.members = members;
    write(new Command.Announce("c1", "c1:1", "c1:2"));
    write(new Command.DeclareMetric(new Metric("load", "", 0, 1_000, 1)));
    put(query);
  }

  Node node(int index) {
    return nodes.get(index);
  }

  void nextBeat() {
    nowUs += Timetable.DEFAULT.beatUs();
  }

  void put(String query) {
    write(new Command.PutQuery(ID, Query.parse(query)));
  }

  private void write(Command command) {
    node(0).replica.propose(command);
    settle();
  }

  void restart(int index) {
    nodes.set(index, new Node());
    node(index).catchUp();
  }

  /** Commits what the coordinators have proposed, until they propose no more. */
  void settle() {
    for (int before = -1; before < log.size(); ) {
      before = log.size();
      nodes.forEach(Node::commit);
    }
  }

  List<Episode> openEpisodes() {
    return List.copyOf(node(0).replica.catalog().episodes().of(ID).open().values());
  }

  @Nullable AlertmanagerAlert page() {
    return page;
  }

  /** Alertmanager has the alert's page from now on. */
  void havePage(Map<String, String> annotations) {
    Instant now = AlertSnapshot.instantOf(nowUs);
    Map<String, String> labels =
        new AlertMessages(OPTIONS.labels()).labels(node(0).query(), Map.of());
    page = new AlertmanagerAlert(labels, annotations, now, now.plus(Reconciler.PAGE_VALIDITY));
  }

  /** Other alerts of the same token take all of its room, with episodes of 10,000 bytes. */
  void fillCatalog() {
    for (int sixth = 0; sixth < 6; sixth++) {
      String id = "Flood" + sixth;
      write(new Command.PutQuery(id, Query.parse("max(load) by (site) > 1")));
      StandingQuery flood = requireNonNull(node(0).replica.catalog().queries().get(id));
      write(
          new RecordEpisodes(
              IntStream.range(0, 50)
                  .mapToObj(
                      site -> new TreeMap<>(Map.of("site", "%04d".formatted(site).repeat(2_441))))
                  .map(group -> Change.of(flood, Episode.after(null, group, nowUs, Map.of())))
                  .toList()));
    }
  }

  /** Each frees a sixth of the token's room. */
  void deleteFloods(int count) {
    IntStream.range(0, count).forEach(flood -> write(new Command.DeleteQuery("Flood" + flood)));
  }

  boolean hasOverflowed() {
    return node(0).replica.catalog().episodes().of(ID).openOverflow() != null;
  }

  void restartAlertmanager() {
    page = null;
  }

  /** Returns how often a page has been resolved. */
  int ends() {
    return ends;
  }

  /** All of a coordinator that comes after the evaluation of a query. */
  final class Node implements CatalogLog, CatalogReplica.Observer {
    private final ManualClock clock = new ManualClock();
    private final CatalogReplica replica = new CatalogReplica(this, clock, tickets, this);
    private final EpisodeRecorder recorder = new EpisodeRecorder(replica, clock);
    private final AlertDeciders deciders = new AlertDeciders();
    private final AlertStates states = new AlertStates(OPTIONS);
    private final List<byte[]> proposed = new ArrayList<>();
    private @Nullable Answer latest;
    private int applied;

    /** Commits the one write that it has under way, if any. */
    void commit() {
      replica.poll(nowUs);
      log.addAll(proposed);
      proposed.clear();
      nodes.forEach(Node::catchUp);
    }

    /** Evaluates the alert, and gives the answer to nobody. */
    Answer draft(Set<String> missing, boolean holds) {
      Evaluation evaluation = ScriptedEvidence.of(query().query(), members, missing, holds);
      return new AnswerAssembler(query(), nowUs, nowUs + 3_000_000)
          .confirmed(
              List.of(new AnswerAssembler.Part(new TreeMap<>(), evaluation, () -> deciders)),
              Timetable.DEFAULT,
              replica.catalog().episodes());
    }

    /** Takes whether the condition holds over the servers that it has heard. */
    AlertState answer(Set<String> missing, boolean holds) {
      latest = draft(missing, holds);
      recorder.onAnswers(List.of(latest));
      return state();
    }

    AlertState state() {
      return requireNonNull(requireNonNull(latest).result().alert());
    }

    /** Brings Alertmanager up to date. */
    void send() {
      Instant now = AlertSnapshot.instantOf(nowUs);
      AlertSnapshot.Entry alert =
          new AlertSnapshot.Entry(
              query(), requireNonNull(latest), replica.catalog().episodes().of(ID));
      states.update(new AlertSnapshot("c1", null, now, Map.of(ID, alert), Map.of(), Roster.EMPTY));
      List<AlertmanagerAlert> active = page == null ? List.of() : List.of(page);
      for (AlertmanagerAlert change : Reconciler.changes(states, active, true, now)) {
        if (change.endsAt().isAfter(now)) {
          // Alertmanager keeps the earliest start of an alert that is still active.
          Instant from = page == null ? change.startsAt() : page.startsAt();
          page =
              new AlertmanagerAlert(change.labels(), change.annotations(), from, change.endsAt());
        } else {
          page = null;
          ends++;
        }
      }
    }

    private void catchUp() {
      while (applied < log.size()) {
        replica.onEntry(applied + 1, log.get(applied++));
      }
    }

    private StandingQuery query() {
      return requireNonNull(replica.catalog().queries().get(ID));
    }

    @Override
    public void append(byte[] entry) {
      proposed.add(entry);
    }

    @Override
    public void confirm(long token) {}

    @Override
    public void compact(long index, byte[] snapshot) {}

    @Override
    public void onApplied(Command command) {
      if (command instanceof RecordEpisodes recorded) {
        recorder.onRecorded(recorded);
      }
    }

    @Override
    public void onReplaced() {}
  }
}
