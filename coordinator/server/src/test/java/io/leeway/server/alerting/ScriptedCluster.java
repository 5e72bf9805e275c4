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
import java.util.HashMap;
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

  /** The members that a group lacks, and whether its condition holds over the others. */
  record Heard(Map<String, String> group, Set<String> missing, boolean holds) {}

  private final int members;
  private final Random tickets = new Random(1);
  private final List<byte[]> log = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>(List.of(new Node(), new Node()));
  private final Map<Map<String, String>, AlertmanagerAlert> pages = new HashMap<>();
  private int alertmanagerRestarts;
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
    return page(Map.of());
  }

  @Nullable AlertmanagerAlert page(Map<String, String> group) {
    return pages.get(new AlertMessages(OPTIONS.labels()).labels(node(0).query(), group));
  }

  /** Alertmanager has the alert's page from now on. */
  void havePage(Map<String, String> annotations) {
    Instant now = AlertSnapshot.instantOf(nowUs);
    Map<String, String> labels =
        new AlertMessages(OPTIONS.labels()).labels(node(0).query(), Map.of());
    pages.put(
        labels,
        new AlertmanagerAlert(labels, annotations, now, now.plus(Reconciler.PAGE_VALIDITY)));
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

  boolean hasOverflowed(Map<String, String> group) {
    Query query = node(0).query().query();
    return node(0).replica.catalog().episodes().of(ID).overflowOf(query, group) != null;
  }

  void restartAlertmanager() {
    pages.clear();
    alertmanagerRestarts++;
  }

  /** Returns how often a page has been resolved. */
  int ends() {
    return ends;
  }

  /** All of a coordinator that comes after the evaluation of a query. */
  final class Node implements CatalogLog, CatalogReplica.Observer {
    private final ManualClock clock = new ManualClock();
    private final CatalogReplica replica = new CatalogReplica(this, clock, tickets, this);
    private final EpisodeRecorder recorder = new EpisodeRecorder(replica, clock, tickets);
    private final Map<Map<String, String>, AlertDeciders> deciders = new HashMap<>();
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
      return draft(List.of(new Heard(Map.of(), missing, holds)));
    }

    /** The same for an alert that has groups of members, and the answer is given. */
    Answer answer(List<Heard> groups) {
      Answer answer = draft(groups);
      give(answer);
      recorder.onAnswers(List.of(answer));
      return answer;
    }

    /** Makes an answer that only the recorder sees, until it is given. */
    Answer offer(Set<String> missing, boolean holds) {
      Answer answer = draft(missing, holds);
      recorder.onAnswers(List.of(answer));
      return answer;
    }

    void give(Answer answer) {
      latest = answer;
      recorder.onGiven(answer);
    }

    private Answer draft(List<Heard> groups) {
      return new AnswerAssembler(query(), nowUs, nowUs + 3_000_000)
          .confirmed(
              groups.stream().map(this::partOf).toList(),
              Timetable.DEFAULT,
              replica.catalog().episodes());
    }

    private AnswerAssembler.Part partOf(Heard heard) {
      Evaluation evaluation =
          ScriptedEvidence.of(query().query(), members, heard.missing(), heard.holds());
      AlertDeciders own = deciders.computeIfAbsent(heard.group(), unused -> new AlertDeciders());
      return new AnswerAssembler.Part(new TreeMap<>(heard.group()), evaluation, () -> own);
    }

    /** Takes whether the condition holds over the servers that it has heard. */
    AlertState answer(Set<String> missing, boolean holds) {
      answer(List.of(new Heard(Map.of(), missing, holds)));
      return state();
    }

    boolean holdsBackItsAnswer() {
      return recorder.holdsBack(requireNonNull(latest));
    }

    AlertState state() {
      return requireNonNull(requireNonNull(latest).result().alert());
    }

    /** Whether its latest answer makes it read Alertmanager before the next resend. */
    boolean overlooksAPage() {
      look();
      return states.overlooksAPage();
    }

    private void look() {
      Instant now = AlertSnapshot.instantOf(nowUs);
      AlertSnapshot.Entry alert =
          new AlertSnapshot.Entry(
              query(), requireNonNull(latest), replica.catalog().episodes().of(ID));
      states.update(new AlertSnapshot("c1", null, now, Map.of(ID, alert), Map.of(), Roster.EMPTY));
    }

    /** Brings Alertmanager up to date. */
    void send() {
      look();
      Instant now = AlertSnapshot.instantOf(nowUs);
      states.onAlertmanagerStart("start " + alertmanagerRestarts);
      List<AlertmanagerAlert> active = List.copyOf(pages.values());
      List<Change> shown = states.changesShownBy(active);
      List<AlertmanagerAlert> changes = Reconciler.changes(states, active, true, now);
      states.onRead(active);
      states.onDelivered(changes);
      for (AlertmanagerAlert change : changes) {
        AlertmanagerAlert page = pages.remove(change.labels());
        if (change.endsAt().isAfter(now)) {
          // Alertmanager keeps the earliest start of an alert that is still active.
          Instant from = page == null ? change.startsAt() : page.startsAt();
          pages.put(
              change.labels(),
              new AlertmanagerAlert(change.labels(), change.annotations(), from, change.endsAt()));
        } else {
          ends++;
        }
      }
      shown.forEach(change -> write(new RecordEpisodes(List.of(change))));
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
