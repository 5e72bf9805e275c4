package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.PageEnds;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.alert.Alerts;
import io.leeway.coordinator.alert.Links;
import io.leeway.coordinator.alert.PageKeeper;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerAssembler;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.ScriptedEvidence;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.evidence.LastReportStore;
import io.leeway.link.Frame;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Metadata;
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
import java.util.SortedMap;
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
  private final List<Node> nodes = new ArrayList<>(List.of(new Node("c1"), new Node("c1")));
  private final Map<Map<String, String>, AlertmanagerAlert> pages = new HashMap<>();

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

  /** Lets some time pass within a beat, and commits what is proposed by then. */
  void passWithinBeat(long us) {
    nodes.forEach(node -> node.keeper.flush(nowUs + us));
    settle();
  }

  int entries() {
    return log.size();
  }

  Page row() {
    return node(0).replica.catalog().pages().rowOf(ID, new TreeMap<>());
  }

  private void write(Command command) {
    node(0).replica.propose(command);
    settle();
  }

  void restart(int index) {
    restartAs(index, "c1");
  }

  /** The catalog's first coordinator is c1. */
  void restartAs(int index, String id) {
    nodes.set(index, new Node(id));
    node(index).catchUp();
  }

  /** Commits what the coordinators have proposed, until they propose no more. */
  void settle() {
    for (int before = -1; before < log.size(); ) {
      before = log.size();
      nodes.forEach(Node::commit);
    }
  }

  /** Both coordinators hear for one more beat what they last did, and Alertmanager is told. */
  void repeatBeat() {
    nextBeat();
    nodes.stream()
        .filter(node -> !node.lastHeard.isEmpty())
        .forEach(node -> node.answer(node.lastHeard));
    settle();
    nodes.forEach(Node::send);
  }

  List<Page> ownRows() {
    return node(0).replica.catalog().pages().of(ID).values().stream()
        .filter(row -> row.isActive() && !row.group().equals(Page.OVERFLOW))
        .toList();
  }

  @Nullable AlertmanagerAlert page() {
    return page(Map.of());
  }

  /** Returns the group's own page, or else the one that stands for the groups without room. */
  @Nullable AlertmanagerAlert page(Map<String, String> group) {
    return pages.getOrDefault(labelsOf(new TreeMap<>(group)), pages.get(labelsOf(Page.OVERFLOW)));
  }

  private static Map<String, String> labelsOf(SortedMap<String, String> group) {
    return new AlertMessages(OPTIONS.labels(), () -> "")
        .labels(ID, Metadata.NONE, Page.none(group));
  }

  /**
   * Other alerts of the same token take all of its room, and the last two all the room for lists.
   */
  void fillCatalog() {
    for (int fifth = 0; fifth < 5; fifth++) {
      String id = "Flood" + fifth;
      write(new Command.PutQuery(id, Query.parse("max(load) by (site) > 1")));
      StandingQuery flood = requireNonNull(node(0).replica.catalog().queries().get(id));
      for (int site = 0; site < 20; site++) {
        String name = "%d%03d".formatted(fifth, site);
        Excused excused =
            fifth < 3
                ? Excused.NOBODY
                : Excused.of(List.of(name.repeat(12_496), "x".repeat(49_984)));
        Page row =
            Page.none(new TreeMap<>(Map.of("site", name.repeat(9_924)))).opened(nowUs, excused, 1);
        write(new PageChange.Write(List.of(PageChange.Row.of(flood, row))));
      }
    }
  }

  /** Each frees a fifth of the token's room. */
  void deleteFloods(int count) {
    IntStream.range(0, count).forEach(flood -> write(new Command.DeleteQuery("Flood" + flood)));
  }

  boolean hasOverflowed() {
    return node(0).replica.catalog().pages().rowOf(ID, Page.OVERFLOW).isActive();
  }

  void restartAlertmanager() {
    pages.clear();
    // Coordinators do not notice, and send everything again when that is next due.
    nodes.forEach(node -> node.resends++);
  }

  /** Returns how often a page has been resolved. */
  int ends() {
    return ends;
  }

  /** All of a coordinator that comes after the evaluation of a query. */
  final class Node implements CatalogLog, CatalogReplica.Observer, Links, AnswerListener {
    private final ManualClock clock = new ManualClock();
    private final CatalogReplica replica = new CatalogReplica(this, clock, tickets, this);
    private final PageKeeper keeper;
    private final LatestAnswers answers = new LatestAnswers(this, clock, () -> 0);
    private final Alerts alerts;
    private final Mirror mirror = new Mirror("am", OPTIONS, () -> "");
    private final List<byte[]> proposed = new ArrayList<>();
    private @Nullable Answer latest;
    private List<Heard> lastHeard = List.of();
    private int applied;
    private int resends;

    Node(String id) {
      keeper =
          new PageKeeper(
              replica,
              id,
              this,
              new LastReportStore(id, frame -> {}),
              () -> nowUs + 1,
              (work, failure) -> {
                throw failure;
              });
      alerts = new Alerts(replica, keeper, answers);
    }

    /** Commits the one write that it has under way, if any. */
    void commit() {
      replica.poll(nowUs);
      log.addAll(proposed);
      proposed.clear();
      nodes.forEach(Node::catchUp);
    }

    /** Takes what it has heard of each group of members. */
    Answer answer(List<Heard> groups) {
      lastHeard = groups;
      keeper.firings().onConfirmed(nowUs);
      latest = keeper.review(draft(groups));
      answers.offer(latest);
      keeper.flush(nowUs);
      return latest();
    }

    /** Gives only now its answer for an earlier beat. */
    AlertState answerLate(int beats, Set<String> missing, boolean holds) {
      nowUs -= beats * Timetable.DEFAULT.beatUs();
      Answer late = draft(List.of(new Heard(Map.of(), missing, holds)));
      nowUs += beats * Timetable.DEFAULT.beatUs();
      return requireNonNull(keeper.review(late).result().alert());
    }

    Answer latest() {
      return requireNonNull(latest);
    }

    private Answer draft(List<Heard> groups) {
      return alerts.decide(
          new AnswerAssembler(query(), nowUs, nowUs + 3_000_000)
              .confirmed(groups.stream().map(this::partOf).toList()));
    }

    private AnswerAssembler.Part partOf(Heard heard) {
      Evaluation evaluation =
          ScriptedEvidence.of(query().query(), members, heard.missing(), heard.holds());
      return new AnswerAssembler.Part(new TreeMap<>(heard.group()), evaluation);
    }

    /** Takes whether the condition holds over the servers that it has heard. */
    AlertState answer(Set<String> missing, boolean holds) {
      answer(List.of(new Heard(Map.of(), missing, holds)));
      return state();
    }

    AlertState state() {
      return requireNonNull(requireNonNull(latest).result().alert());
    }

    /** Brings Alertmanager up to date. */
    void send() {
      List<Page> rows =
          replica.catalog().pages().of(ID).values().stream().filter(Page::isActive).toList();
      Answer answer =
          requireNonNullElse(
              latest, Answer.unavailable(query(), nowUs, nowUs, Reason.NO_CURRENT_ANSWER));
      Instant now = Instant.ofEpochMilli(nowUs / 1_000).plusSeconds(15L * resends);
      AlertSnapshot snapshot =
          new AlertSnapshot(
              "c1",
              null,
              true,
              true,
              now,
              Map.of(ID, new AlertSnapshot.Entry(query(), answer, rows)),
              Set.of(),
              false,
              Map.of(),
              List.of(),
              replica.catalog().pages().ends().all().stream()
                  .filter(end -> end.query().equals(ID))
                  .toList(),
              Roster.EMPTY,
              Set.of(),
              List.of(),
              Map.of(),
              null,
              false,
              1);
      post(mirror.due(snapshot, true), now);
      List<PageEnds.End> due = mirror.dueEnds(snapshot);
      if (!due.isEmpty()) {
        post(mirror.missedStarts(due, snapshot), now);
        post(mirror.endsOf(due, snapshot), now);
        replica.propose(
            new PageChange.BeginPost(1, due.stream().map(end -> end.page().version()).toList()));
        replica.propose(new PageChange.SettlePost(1, "am"));
        commit();
      }
    }

    private void post(List<AlertmanagerAlert> alerts, Instant now) {
      mirror.onPosted(alerts, AlertmanagerClient.Fate.TAKEN, now);
      for (AlertmanagerAlert alert : alerts) {
        if (alert.endsAt().isAfter(now)) {
          pages.put(alert.labels(), alert);
        } else if (pages.remove(alert.labels()) != null) {
          ends++;
        }
      }
    }

    private void catchUp() {
      while (applied < log.size()) {
        replica.onEntry(applied + 1, log.get(applied++));
      }
      keeper.reconsider(answers);
      Answer again = latest == null ? null : answers.current(query(), nowUs + 1);
      latest = again == null ? latest : again;
      keeper.flush(nowUs);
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
      if (command instanceof PageChange.Write write) {
        keeper.onWritten(write);
      } else if (command instanceof Command.PutQuery put) {
        alerts.onQueryChanged(put.id());
      }
    }

    @Override
    public void onReplaced() {}

    @Override
    public void sendToZone(int zone, Frame frame) {}

    @Override
    public void sendToPeer(String peer, Frame frame) {}

    @Override
    public void onAnswers(List<Answer> given) {}

    @Override
    public void onNotice(Notice notice) {}

    @Override
    public void onDeleted(String query) {}
  }
}
