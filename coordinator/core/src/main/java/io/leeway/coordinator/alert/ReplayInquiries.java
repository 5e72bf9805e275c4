package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.Placement;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.link.evidence.ReplaysAsked;
import io.leeway.link.evidence.ReplaysTold;
import io.leeway.protocol.datagram.BeatValues;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.ForgottenValues;
import io.leeway.protocol.datagram.ReplayPiece;
import io.leeway.protocol.datagram.ReplayRequest;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Fetches from agents what each {@link Replay} needs. A request that is lost is made again at the
 * next beat. A replay that the budget has no room for is given up, so that an outage of a large
 * fleet neither floods the coordinators nor holds up its pages.
 */
final class ReplayInquiries {
  private static final int REQUESTS_PER_SECOND = 200;

  /** A page that is already open may use one in so many requests. */
  private static final int SHARE_OF_OPEN_PAGES = 4;

  private static final int REQUESTS_PER_FRAME = 256;

  /** A replay keeps the decoded values of no more bytes than these. */
  private static final int MAX_BYTES_PER_REPLAY = 4 << 20;

  /** A replay that no answer has needed for so many beats is no longer followed. */
  private static final int PATIENCE_BEATS = 2;

  private static final class Inquiry {
    final Replay replay;
    final Set<Replay.Question> awaited = new HashSet<>();
    long askedAtUs;
    long bytes;

    Inquiry(Replay replay) {
      this.replay = replay;
    }
  }

  /** One agent's values as they come, piece by piece, for all that want them. */
  private static final class Fetch {
    final Map<Inquiry, Replay.Question> inquiries = new LinkedHashMap<>();
    final List<Consumer<Bytes>> readers = new ArrayList<>(0);
    final List<Bytes> pieces = new ArrayList<>();
    int offset;
    int totalBytes;
    long askedAtUs;
  }

  private final String self;
  private final Links links;
  private final FailureListener failures;
  private final Map<Replay, Inquiry> inquiries = new HashMap<>();

  /** By their first requests. */
  private final Map<ReplayRequest, Fetch> fetches = new HashMap<>();

  private final Map<Integer, List<ReplayRequest>> unsentByZone = new TreeMap<>();
  private final TokenBucket budget = new TokenBucket(Replay.MAX_QUESTIONS, REQUESTS_PER_SECOND, 0);
  private final TokenBucket budgetOfOpenPages =
      new TokenBucket(
          (double) Replay.MAX_QUESTIONS / SHARE_OF_OPEN_PAGES,
          (double) REQUESTS_PER_SECOND / SHARE_OF_OPEN_PAGES,
          0);

  private long beatUs;

  /**
   * The most agents that a replay may need at this beat. Listing them costs as much as answering,
   * so once the budget has refused one replay, those that are as large are refused unlisted.
   */
  private int largest = Replay.MAX_QUESTIONS;

  private int largestOfOpenPage = Replay.MAX_QUESTIONS;

  /** The budgets' time, which follows the beats and never runs backwards. */
  private long elapsedUs;

  ReplayInquiries(String self, Links links, FailureListener failures) {
    this.self = self;
    this.links = links;
    this.failures = failures;
  }

  /** Takes what {@link Replay#vouchOnlyAfter} does. */
  void askAbout(Answer answer, long absentAtUs, Catalog catalog) {
    advanceTo(answer.timestampUs(), catalog.settings().timetable());
    askAbout(
        answer.result(),
        absentAtUs,
        () -> catalog.pages().rowOf(answer.query(), Collections.emptySortedMap()));
    for (Answer.Group group : answer.groups()) {
      askAbout(
          group.result(), absentAtUs, () -> catalog.pages().rowOf(answer.query(), group.labels()));
    }
  }

  /** Makes a request of {@link ForgottenValues}. If it or its reply is lost, nobody is told. */
  void askOfSenders(
      ReplayRequest request,
      long instantUs,
      Timetable timetable,
      Consumer<ForgottenValues> reader) {
    ask(request, instantUs, timetable, reply -> reader.accept(ForgottenValues.of(decode(reply))));
  }

  /** Makes any request. If it is made again at a later beat, it goes on from where it had got. */
  void ask(ReplayRequest request, long instantUs, Timetable timetable, Consumer<Bytes> reader) {
    advanceTo(instantUs, timetable);
    Fetch fetch = fetches.computeIfAbsent(request, first -> new Fetch());
    fetch.readers.add(reader);
    if (fetch.readers.size() == 1 || fetch.askedAtUs != beatUs) {
      request(request, fetch);
    }
  }

  /** Makes a request from the share of open pages, and returns whether that had room. */
  boolean askIfRoom(
      ReplayRequest request, long instantUs, Timetable timetable, Consumer<Bytes> reader) {
    advanceTo(instantUs, timetable);
    boolean hasRoom = !links.isShedding() && budgetOfOpenPages.tryTake(elapsedUs);
    if (hasRoom) {
      ask(request, instantUs, timetable, reader);
    }
    return hasRoom;
  }

  void send(Placement placement) {
    if (unsentByZone.isEmpty()) {
      return;
    }
    unsentByZone.forEach(
        (zone, requests) -> {
          CoordinatorEntry owner = placement.serverOf(zone);
          for (int from = 0; owner != null && from < requests.size(); from += REQUESTS_PER_FRAME) {
            int to = Math.min(requests.size(), from + REQUESTS_PER_FRAME);
            ReplaysAsked asked = new ReplaysAsked(zone, requests.subList(from, to));
            if (owner.id().equals(self)) {
              forward(asked);
            } else {
              links.sendToPeer(owner.id(), asked);
            }
          }
        });
    unsentByZone.clear();
  }

  /** Passes a coordinator's requests on to the relay. */
  void forward(ReplaysAsked asked) {
    links.sendToZone(asked.zone(), asked);
  }

  /** Takes replies or passes them on. They count from their alerts' next answers. */
  void onReplies(ReplaysTold told) {
    if (told.asker().equals(self)) {
      told.pieces().forEach(this::onPiece);
    } else {
      links.sendToPeer(told.asker(), told);
    }
  }

  private void advanceTo(long instantUs, Timetable timetable) {
    long nextUs = timetable.beatAtOrBefore(instantUs);
    long patienceUs = PATIENCE_BEATS * timetable.beatUs();
    if (nextUs > beatUs || nextUs < beatUs - patienceUs) {
      elapsedUs += beatUs == 0 ? 0 : Math.max(0, nextUs - beatUs);
      beatUs = nextUs;
      largest = Replay.MAX_QUESTIONS;
      largestOfOpenPage = Replay.MAX_QUESTIONS;
      inquiries.values().removeIf(old -> Math.abs(beatUs - old.askedAtUs) > patienceUs);
      fetches.values().removeIf(old -> Math.abs(beatUs - old.askedAtUs) > patienceUs);
    }
  }

  private void askAbout(Result result, long absentAtUs, Supplier<Page> row) {
    for (Replay replay : Finding.of(requireNonNull(result.alertDecision())).replays()) {
      Inquiry inquiry = inquiries.computeIfAbsent(replay, Inquiry::new);
      if ((inquiry.askedAtUs != beatUs || replay.hasNewWitnesses()) && !replay.isOver()) {
        inquiry.askedAtUs = beatUs;
        replay.vouchOnlyAfter(absentAtUs);
        ask(inquiry, row.get().isActive());
      }
    }
  }

  private void ask(Inquiry inquiry, boolean isOfOpenPage) {
    Replay replay = inquiry.replay;
    int size = replay.size();
    if (links.isShedding() || size > (isOfOpenPage ? largestOfOpenPage : largest)) {
      replay.giveUp();
      return;
    }
    List<Replay.Question> questions = replay.unanswered();
    int fresh =
        (int)
            questions.stream()
                .map(question -> fetches.get(requestFor(question, replay)))
                .filter(fetch -> fetch == null || fetch.askedAtUs != beatUs)
                .count();
    boolean isWithinShare = !isOfOpenPage || budgetOfOpenPages.tryTake(fresh, elapsedUs);
    if (!isWithinShare || !budget.tryTake(fresh, elapsedUs)) {
      largestOfOpenPage = Math.min(largestOfOpenPage, size - 1);
      largest = isWithinShare ? size - 1 : largest;
      replay.giveUp();
      return;
    }
    inquiry.awaited.clear();
    inquiry.awaited.addAll(questions);
    for (Replay.Question question : questions) {
      ReplayRequest request = requestFor(question, replay);
      Fetch fetch = fetches.computeIfAbsent(request, first -> new Fetch());
      fetch.inquiries.put(inquiry, question);
      if (fetch.askedAtUs != beatUs) {
        request(request, fetch);
      }
    }
    finishIfAnswered(inquiry);
  }

  private ReplayRequest requestFor(Replay.Question question, Replay replay) {
    return new ReplayRequest(
        question.server(),
        self,
        question.zone(),
        question.topic().gauge(),
        question.topic().expression(),
        replay.fromUs(),
        replay.untilUs(),
        0);
  }

  private void request(ReplayRequest first, Fetch fetch) {
    fetch.askedAtUs = beatUs;
    unsentByZone
        .computeIfAbsent(first.zone(), zone -> new ArrayList<>())
        .add(first.withOffset(fetch.offset));
  }

  private void onPiece(ReplayPiece piece) {
    ReplayRequest first = piece.request().withOffset(0);
    Fetch fetch = fetches.get(first);
    if (fetch == null || piece.request().offset() != fetch.offset) {
      return;
    }
    boolean fits =
        piece.totalBytes() <= BeatValues.MAX_BYTES
            && (fetch.offset == 0 || piece.totalBytes() == fetch.totalBytes);
    fetch.totalBytes = piece.totalBytes();
    fetch.offset += piece.bytes().length();
    fetch.pieces.add(piece.bytes());
    if (fits
        && fetch.offset < fetch.totalBytes
        && piece.bytes().length() >= Datagram.MAX_BYTES / 4) {
      if (budget.tryTake(elapsedUs)) {
        request(first, fetch);
        return;
      } else if (fetch.inquiries.isEmpty()) {
        return;
      }
    }
    fetches.remove(first);
    boolean isWhole = fits && fetch.offset == fetch.totalBytes;
    Bytes reply = Bytes.of(isWhole ? Bytes.join(fetch.pieces).array() : new byte[0]);
    Map<Long, List<KeyedValue>> byBeat = fetch.inquiries.isEmpty() ? Map.of() : decode(reply);
    if (isWhole) {
      fetch.readers.forEach(reader -> reader.accept(reply));
    }
    fetch.inquiries.forEach(
        (inquiry, question) -> {
          if (!inquiry.replay.isOver() && inquiry.awaited.remove(question)) {
            inquiry.replay.onTold(question, byBeat);
            inquiry.bytes += fetch.offset;
            finishIfAnswered(inquiry);
          }
        });
  }

  /** An agent whose reply is malformed has told nothing. */
  static Map<Long, List<KeyedValue>> decode(Bytes reply) {
    try {
      return reply.decode(BeatValues::read);
    } catch (MalformedMessageException e) {
      return Map.of();
    }
  }

  private void finishIfAnswered(Inquiry inquiry) {
    if (inquiry.bytes > MAX_BYTES_PER_REPLAY) {
      inquiry.replay.giveUp();
    } else if (inquiry.awaited.isEmpty()) {
      try {
        inquiry.replay.finish();
      } catch (RuntimeException e) {
        inquiry.replay.giveUp();
        failures.onFailure("judging the beats that a wait lacked", e);
      }
    }
  }
}
