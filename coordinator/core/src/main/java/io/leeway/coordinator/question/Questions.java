package io.leeway.coordinator.question;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.admission.Admission;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.question.Question.Phase;
import io.leeway.coordinator.share.Sharing;
import io.leeway.model.query.Query;
import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.time.QuestionTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Answers one-off questions. Each is put in the catalog as a query that clients do not see, and is
 * deleted once it has been answered. One that is asked again stays for some minutes.
 *
 * <p>A question's id names the coordinator that asked. So a coordinator deletes those of its own
 * that it does not know, as after a restart, and those of a coordinator that is no longer active.
 * See journal/questions.md.
 */
public final class Questions {
  /** A coordinator has at most this many in the catalog. The others wait their turn. */
  public static final int MAX_PLACED = 128;

  private static final int MAX_WAITING = 1_000;
  private static final int MAX_REMEMBERED = 10_000;
  private static final int BEATS_PER_TURN = 3;
  private static final int BYTES_OF_ASKER = 4;
  private static final int BYTES_OF_TEXT = 12;

  private final String ownPrefix;
  private final CatalogReplica replica;
  private final Admission admission;
  private final LatestAnswers answers;
  private final Sharing sharing;

  /** The least recently asked come first. */
  private final Map<String, Question> byId = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<String, Long> lastAskedAtUs = new LinkedHashMap<>(16, 0.75f, true);
  private final Set<String> deleting = new HashSet<>();
  private int waiting;
  private long latestTimeUs;
  private long sweepAtUs = Long.MIN_VALUE;

  public Questions(
      String self,
      CatalogReplica replica,
      Admission admission,
      LatestAnswers answers,
      Sharing sharing) {
    this.ownPrefix = prefixOf(self);
    this.replica = replica;
    this.admission = admission;
    this.answers = answers;
    this.sharing = sharing;
  }

  /**
   * Calls back once.
   *
   * @param willRepeat whether to keep the question although this may be its first time
   */
  public void ask(Query query, boolean willRepeat, long nowUs, Consumer<QuestionResult> done) {
    if (waiting >= MAX_WAITING) {
      done.accept(new QuestionResult.Failed("too many questions are waiting"));
      return;
    }
    String id = ownPrefix + hashOf(query.toString(), BYTES_OF_TEXT);
    Question question = byId.computeIfAbsent(id, first -> new Question(id, query));
    Long lastUs = lastAskedAtUs.put(id, nowUs);
    if (lastAskedAtUs.size() > MAX_REMEMBERED) {
      lastAskedAtUs.remove(lastAskedAtUs.keySet().iterator().next());
    }
    if (willRepeat || (lastUs != null && nowUs < lastUs + QuestionTimes.KEEP_US)) {
      question.keptUntilUs = nowUs + QuestionTimes.KEEP_US;
    }
    waiting++;
    question.await(
        nowUs + QuestionTimes.patienceUs(replica.catalog().settings().timetable()),
        result -> {
          waiting--;
          done.accept(result);
        });
    if (question.phase == Phase.QUEUED) {
      placeQueued();
    }
  }

  /** Returns when to be called again, unless there are new answers before. */
  public long poll(TimeFix now) {
    latestTimeUs = now.time().latestUs();
    if (byId.isEmpty() && replica.catalog().questions().isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (waiting > 0) {
      byId.values().forEach(question -> offerAnswer(question, latestTimeUs));
    }
    if (now.monotonicUs() >= sweepAtUs) {
      sweep(now.monotonicUs());
      sweepAtUs = now.monotonicUs() + QuestionTimes.SWEEP_US;
    }
    return sweepAtUs;
  }

  private void offerAnswer(Question question, long nowUs) {
    StandingQuery placed =
        question.isAwaited() ? replica.catalog().questions().get(question.id) : null;
    Answer answer = placed == null ? null : answers.current(placed, nowUs);
    // Another coordinator may already have answered the present beat.
    Timetable timetable = replica.catalog().settings().timetable();
    long beatUs = timetable.beatAtOrBefore(nowUs);
    if (placed != null && answer != null && answer.timestampUs() >= beatUs) {
      question.offer(placed, answers.asShown(answer), nowUs, timetable);
    }
  }

  private void sweep(long nowUs) {
    Map<String, StandingQuery> placed = replica.catalog().questions();
    boolean hasRoom = admission.hasRoomForQuestions();
    for (Question question : byId.values()) {
      question.failOverdue(nowUs);
      if (question.phase == Phase.PLACED && !(hasRoom && placed.containsKey(question.id))) {
        question.phase = Phase.QUEUED;
      }
    }
    byId.values()
        .removeIf(one -> one.isIdle() && (one.phase == Phase.QUEUED || nowUs >= one.keptUntilUs));

    List<String> peers =
        replica.catalog().placement().coordinators().stream()
            .filter(CoordinatorEntry::active)
            .map(entry -> prefixOf(entry.id()))
            .filter(prefix -> !prefix.equals(ownPrefix))
            .toList();
    placed.keySet().stream()
        .filter(
            id -> !hasRoom || (!byId.containsKey(id) && peers.stream().noneMatch(id::startsWith)))
        .toList()
        .forEach(this::delete);
    placeQueued();
    if (!byId.isEmpty()) {
      sharing.onWatch(byId.keySet(), nowUs);
    }
  }

  /** The first that lacks room holds back the rest, so that a large question has its turn too. */
  private void placeQueued() {
    List<Question> queued =
        byId.values().stream().filter(one -> one.phase == Phase.QUEUED).toList();
    int placed = byId.size() - queued.size();
    for (Question question : queued) {
      if (!question.isAwaited() || deleting.contains(question.id)) {
        continue;
      } else if (++placed > MAX_PLACED && !dropIdlest()) {
        return;
      }
      question.phase = Phase.PUTTING;
      admission.submitQuestion(
          new Command.PutQuery(question.id, question.query, StandingQuery.QUESTION_OWNER),
          outcome -> onPut(question, outcome));
      if (question.phase == Phase.QUEUED && question.isAwaited() && awaitsRoom(question, queued)) {
        return;
      }
    }
  }

  /** Makes room for those that wait, or fails the first if nothing could give way to it. */
  private boolean awaitsRoom(Question question, List<Question> queued) {
    queued.stream()
        .filter(one -> one.phase == Phase.QUEUED)
        .skip(deleting.size())
        .forEach(one -> dropIdlest());
    boolean mayFitLater =
        claimRoomFromPeers(queued)
            || !deleting.isEmpty()
            || byId.values().stream().anyMatch(other -> other.phase != Phase.QUEUED);
    if (!mayFitLater) {
      question.finish(new QuestionResult.Failed(question.obstacle));
    }
    return mayFitLater;
  }

  /**
   * Drops a question of another coordinator for each that still lacks room, the oldest first, once
   * it has had time to be answered. Its coordinator puts it again if a client is waiting for it.
   *
   * @return whether there are any such questions, which will give way in time
   */
  private boolean claimRoomFromPeers(List<Question> queued) {
    List<StandingQuery> ofPeers =
        replica.catalog().questions().values().stream()
            .filter(one -> !one.id().startsWith(ownPrefix) && !deleting.contains(one.id()))
            .sorted(Comparator.comparingLong(StandingQuery::revision))
            .toList();
    long lacking = queued.stream().filter(one -> one.phase == Phase.QUEUED).count();
    long turnUs = BEATS_PER_TURN * replica.catalog().settings().timetable().beatUs();
    ofPeers.stream()
        .filter(one -> one.sinceUs() + turnUs <= latestTimeUs)
        .limit(Math.max(0, lacking - deleting.size()))
        .forEach(one -> delete(one.id()));
    return !ofPeers.isEmpty();
  }

  private void onPut(Question question, Outcome outcome) {
    boolean isDone = outcome.kind() == Outcome.Kind.DONE;
    question.phase = isDone ? Phase.PLACED : Phase.QUEUED;
    question.obstacle = isDone ? "no answer came in time" : outcome.problem();
    if (isDone) {
      sweepAtUs = Long.MIN_VALUE;
    } else if (outcome.kind() == Outcome.Kind.INVALID) {
      question.finish(new QuestionResult.Refused(outcome.problem()));
    } else if (outcome.kind() == Outcome.Kind.BUSY) {
      question.finish(new QuestionResult.Busy(outcome.problem(), outcome.retryAfterUs()));
    } else if (outcome.kind() != Outcome.Kind.CONFLICT) {
      question.finish(new QuestionResult.Failed(outcome.problem()));
    }
  }

  /** Returns false if every question that is placed has a client waiting. */
  private boolean dropIdlest() {
    Optional<Question> idlest =
        byId.values().stream().filter(one -> one.isIdle() && one.phase == Phase.PLACED).findFirst();
    idlest.ifPresent(
        question -> {
          byId.remove(question.id);
          delete(question.id);
        });
    return idlest.isPresent();
  }

  private void delete(String id) {
    if (deleting.add(id)) {
      replica.submit(
          "",
          new Command.DeleteQuery(id),
          outcome -> {
            deleting.remove(id);
            sweepAtUs = Long.MIN_VALUE;
          });
    }
  }

  private static String prefixOf(String coordinator) {
    return StandingQuery.QUESTION_PREFIX + hashOf(coordinator, BYTES_OF_ASKER);
  }

  private static String hashOf(String text, int bytes) {
    return HexFormat.of().formatHex(Sha256.of(text.getBytes(UTF_8)), 0, bytes);
  }
}
