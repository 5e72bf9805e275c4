package io.leeway.simulation.replay;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.World;
import io.leeway.workload.Workload;
import io.leeway.workload.Zone;
import io.leeway.workload.ZoneSites;
import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.EstimateRow;
import io.leeway.workload.record.NoticeRow;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The workload's clients. Like the real one, each leaves a coordinator that is not healthy, drops
 * an answer older than its last, and withdraws one that has expired.
 */
final class Clients {
  private static final long HEARTBEAT_US = 250_000;

  /** How long a client waits for a coordinator that has gone quiet without closing its stream. */
  private static final long PATIENCE_US = 800_000;

  private final World world;
  private final boolean keepsDetails;
  private final ZoneSites sites;
  private final Map<String, Integer> clientByQuery;
  private final Map<String, Answer> shown = new HashMap<>();
  private final List<AnswerRow> answers = new ArrayList<>();
  private final List<NoticeRow> notices = new ArrayList<>();
  private final List<EstimateRow> estimates = new ArrayList<>();
  private final int[] turns = IntStream.range(0, Workload.CLIENTS).toArray();
  private final long[] heardAtUs = new long[Workload.CLIENTS];

  private Optional<Regions> regions = Optional.empty();

  Clients(World world, Workload workload) {
    this.world = world;
    this.sites = new ZoneSites(workload.fleet(), workload.zones(Zone.DEFAULT_LEAST_SOURCES));
    this.keepsDetails = workload.exporters().isPresent();
    this.clientByQuery = workload.clientByQuery();
  }

  /** Starts them, in the regions that a network.json gives them. */
  void start(Optional<Regions> layout) {
    regions = layout;
    Arrays.fill(heardAtUs, nowUs());
    world
        .timeline()
        .every(HEARTBEAT_US, () -> IntStream.range(0, turns.length).forEach(this::checkOn));
  }

  AnswerListener answerListenerOf(CoordinatorHost host) {
    return new AnswerListener() {
      @Override
      public void onAnswers(List<Answer> news) {
        news.stream()
            .filter(answer -> isWatchedAt(host, answer.query()))
            .forEach(Clients.this::receive);
      }

      @Override
      public boolean isWatched(String query) {
        return isWatchedAt(host, query);
      }

      @Override
      public void onNotice(Notice notice) {
        if (isWatchedAt(host, notice.query())) {
          receive(notice);
        }
      }

      @Override
      public boolean wantsEstimates(String query) {
        return isWatched(query);
      }

      @Override
      public void onEstimates(List<Estimate> news) {
        news.stream()
            .filter(estimate -> isWatchedAt(host, estimate.query()))
            .forEach(Clients.this::receive);
      }

      @Override
      public void onDeleted(String query) {
        if (isWatchedAt(host, query)) {
          shown.remove(query);
        }
      }
    };
  }

  void write(RecordFolder record) throws IOException {
    record.answers().write(answers);
    record.notices().write(notices);
    record.estimates().write(estimates);
  }

  private void checkOn(int client) {
    CoordinatorHost host = coordinatorOf(client);
    boolean quiet = (host.isAlive() && !host.isRunning()) || !reaches(client, host);
    if (host.isHealthy() && !quiet) {
      heardAtUs[client] = nowUs();
    } else if (!quiet || nowUs() - heardAtUs[client] >= PATIENCE_US) {
      turns[client]++;
      heardAtUs[client] = nowUs();
      if (coordinatorOf(client).isHealthy() && reaches(client, coordinatorOf(client))) {
        coordinatorOf(client).request(coordinatorApi -> resume(client, coordinatorApi));
      }
    }
  }

  private void resume(int client, CoordinatorApi coordinatorApi) {
    for (StandingQuery query : coordinatorApi.catalog().queries().values()) {
      if (clientOf(query.id()) == client) {
        coordinatorApi.watch(Set.of(query.id()));
        Answer latest = coordinatorApi.latest(query);
        if (!repeatsBounded(latest)) {
          receive(latest);
        }
      }
    }
  }

  /** A new stream starts with the latest answers, and the real client drops those that it has. */
  private boolean repeatsBounded(Answer answer) {
    Answer last = shown.get(answer.query());
    return last != null
        && last.status() == Status.BOUNDED
        && answer.status() == Status.BOUNDED
        && last.timestampUs() == answer.timestampUs()
        && last.revision() == answer.revision();
  }

  private void receive(Answer answer) {
    Answer last = shown.get(answer.query());
    if (last != null && answer.timestampUs() < last.timestampUs()) {
      return;
    }
    shown.put(answer.query(), answer);
    answers.add(
        AnswerRow.of(
            clientOf(answer.query()),
            answer.query(),
            answer.revision(),
            nowUs(),
            answer.timestampUs(),
            Details.of(answer, sites),
            keepsDetails));
    if (answer.status() != Status.UNAVAILABLE) {
      world.timeline().at(answer.expiresUs(), () -> expire(answer));
    }
  }

  private void expire(Answer answer) {
    String query = answer.query();
    if (answer.equals(shown.get(query))) {
      answers.add(
          new AnswerRow(
              clientOf(query),
              query,
              null,
              nowUs(),
              AnswerRow.Status.UNAVAILABLE,
              null,
              null,
              null,
              null));
    }
  }

  private void receive(Notice notice) {
    notices.add(
        new NoticeRow(
            clientOf(notice.query()),
            notice.query(),
            nowUs(),
            notice.when().earliestUs(),
            notice.when().latestUs(),
            notice.atLeast() ? notice.value() : null,
            notice.atLeast() ? null : notice.value()));
  }

  private void receive(Estimate estimate) {
    String query = estimate.query();
    Answer answer = shown.get(query);
    if (answer != null && answer.timestampUs() == estimate.answerUs()) {
      estimates.add(new EstimateRow(clientOf(query), query, nowUs(), estimate.value()));
    }
  }

  private boolean isWatchedAt(CoordinatorHost host, String query) {
    return !StandingQuery.isIdOfQuestion(query)
        && coordinatorOf(clientOf(query)) == host
        && reaches(clientOf(query), host);
  }

  private boolean reaches(int client, CoordinatorHost host) {
    return regions.isEmpty() || regions.get().reaches(client, host);
  }

  private int clientOf(String query) {
    return requireNonNull(clientByQuery.get(query));
  }

  private CoordinatorHost coordinatorOf(int client) {
    return world.coordinators().get(turns[client] % world.coordinators().size());
  }

  private long nowUs() {
    return world.timeline().nowUs();
  }
}
