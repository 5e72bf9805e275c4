package io.leeway.server.timeline;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.series.Recall;
import io.leeway.server.series.Row;
import io.leeway.server.store.Entry;
import io.leeway.server.store.Spans.Span;
import io.leeway.server.timeline.RowSearch.Found;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's part of the timeline, and its way to the rest. Any thread may call, and no call
 * waits. A read fails with an {@link IllegalArgumentException} or a {@link WorkMeter.Overrun} if it
 * asks for too much, and never for the sake of a disk or a peer, which it names instead.
 */
public final class Timeline implements AutoCloseable {
  /** This leaves room for a copy of the largest file, within 20 GB. */
  public static final long DEFAULT_MAX_BYTES = 16L << 30;

  private static final long TICK_MS = 2_000;
  private static final int TICKS_PER_CARD = 5;

  /** At first the catalog may not have listed every peer. */
  private static final int TICKS_BEFORE_FORGETTING = 15;

  private static final long CLOSE_MS = 500;
  private static final long IDLE_US = 10_000_000;

  /** An answer may take this long to be given and recorded. */
  private static final long RECORDED_WITHIN_US = 4_000_000;

  private static final int MAX_SERVED_AT_ONCE = 64;

  /** A link is broken if it has twice this much unsent. */
  private static final int MAX_REPLY_BYTES = 8 << 20;

  /** What one timeline asks of another. */
  enum Request {
    ROWS,
    TRANSITIONS,
    KEEP_HOURS,
    KEEP_TRANSITIONS,
    CARD,
    RECORDED
  }

  /**
   * The latest transitions of a span, oldest first.
   *
   * @param isCut whether there may be earlier ones
   * @param gaps the spans in which none of the queries has a record
   * @param unanswered as in {@link Recall}
   */
  public record Transitions(
      List<Transition> all, boolean isCut, List<Span> gaps, List<String> unanswered) {}

  private interface Search {
    Parcel findIn(Archive archive, Predicate<Entry> isOfCluster, Troubles troubles)
        throws IOException;
  }

  private final String self;
  private final Peers peers;
  private final Supplier<HistoryId> history;
  private final Clock clock;
  private final Ledger ledger = new Ledger();
  private final Troubles troubles = new Troubles(ledger::onDamage);
  private final ScheduledThreadPoolExecutor recording = pool(1, "record");
  private final ScheduledThreadPoolExecutor workers = pool(2, "read");
  private final AtomicInteger served = new AtomicInteger();
  private final ReplyPace pace = new ReplyPace();
  private final Copier hours;
  private final Copier transitions;
  private final Recorder recorder;
  private final Disk disk;
  private final CopyMender mender;

  /** Only the recording thread uses it. */
  private long ticksWithPeers;

  private volatile boolean hasSoughtCards;

  /** The time of the last answers, and when they came by the monotonic clock. */
  private volatile long answeredUs;

  private volatile long answeredAtUs = Long.MIN_VALUE / 2;

  /**
   * Starts its threads.
   *
   * @param folder null to keep only the present
   */
  public Timeline(
      String self,
      @Nullable Path folder,
      long maxBytes,
      Peers peers,
      Supplier<HistoryId> history,
      Clock clock) {
    this.self = self;
    this.peers = peers;
    this.history = history;
    this.clock = clock;
    hours = copierOf(Request.KEEP_HOURS);
    transitions = copierOf(Request.KEEP_TRANSITIONS);
    recorder = new Recorder(self, history, recording, this::store, troubles);
    disk =
        new Disk(
            () -> {
              if (folder == null) {
                throw new IOException("it has no state_dir");
              }
              return Archive.open(
                  folder, maxBytes, Runtime.getRuntime().maxMemory(), troubles, ledger, hours::add);
            },
            troubles);
    mender =
        new CopyMender(
            ledger,
            disk,
            Map.of(Kind.HOURS, hours, Kind.TRANSITIONS, transitions),
            this::isOfCluster);
    recording.scheduleWithFixedDelay(this::tick, TICK_MS, TICK_MS, MILLISECONDS);
  }

  /** Returns what to give answers to. It takes them on any thread, and only queues them. */
  public AnswerListener listener() {
    return recorder;
  }

  /** Completes once a read would find every answer that the listener has been given. */
  public CompletableFuture<Void> whenRecorded() {
    return CompletableFuture.runAsync(() -> {}, recording);
  }

  /** Completes once all those answers have been written, or could not be. */
  CompletableFuture<?> whenWritten() {
    return whenRecorded().thenCompose(done -> disk.append(Kind.BEATS, List.of(), filingUs()));
  }

  /** Does now what it would do in the next seconds: writes, tidies, and sends copies. */
  CompletableFuture<?> whenSettled() {
    return whenWritten()
        .thenCompose(written -> disk.whenTidied())
        .thenCompose(tidied -> copy())
        .thenCompose(sentEarlier -> copy())
        .thenCompose(sent -> exchangeCards(/* forgets= */ true))
        .thenCompose(exchanged -> mendAll());
  }

  /** Returns the name that this coordinator has for the present cluster. */
  public long cluster() {
    return ledger.clusterOf(history.get());
  }

  /** Starts the threads that keep steps in a folder. They report their troubles with its own. */
  public StepHost newStepHost(@Nullable Path folder) {
    return new StepHost(folder, ledger::clusterOf, troubles, clock);
  }

  /** Takes the present catalog's word for which cluster it is of, and so serves that history. */
  public void onNamed(long cluster) {
    ledger.onNamed(history.get(), cluster);
  }

  /**
   * Returns what has lately cost history, each as the rest of a sentence about this coordinator.
   */
  public List<String> troubles() {
    List<String> all = new ArrayList<>(troubles.current());
    if (!peers.ids().isEmpty() && ledger.isMending()) {
      all.add("is copying its history again, since another's copy was lost; replace no disk yet");
    }
    for (String peer : mender.mendingAmong(peers.ids())) {
      all.add("waits for %s to copy its history again; replace no disk yet".formatted(peer));
    }
    return all;
  }

  /** Returns whether a lost disk may have left history that has yet to be copied again. */
  public boolean mayLackCopies() {
    Set<String> ids = peers.ids();
    return !ids.isEmpty()
        && (!hasSoughtCards || ledger.isMending() || !mender.mendingAmong(ids).isEmpty());
  }

  /** Compares cards at once, so that a peer learns of a new folder before anyone asks it. */
  public void onPeersChanged() {
    exchangeCards(/* forgets= */ false);
  }

  public long bytes() {
    return disk.bytes();
  }

  /** Reads only the last answers that this coordinator gave, and waits for no disk or peer. */
  public CompletableFuture<Recall> readPresent(Read read) {
    return inMemory(read).thenApply(found -> recallOf(found, List.of()));
  }

  /** Gives nothing unless memory has all that a read needs. It waits for no disk or peer. */
  public CompletableFuture<Optional<Recall>> readIfInMemory(Read read) {
    return inMemory(read)
        .thenApply(
            found ->
                Optional.of(recallOf(found, List.of()))
                    .filter(whole -> read.forPeers(found.rows(), clock.wallUs()).isSatisfied()));
  }

  /** Reads what this coordinator has, and asks all the others for what that lacks. */
  public CompletableFuture<Recall> read(Read read) {
    return readOwn(read)
        .thenCompose(
            own -> {
              Read rest = read.forPeers(own.rows(), clock.wallUs());
              if (rest.isSatisfied()) {
                return completedFuture(recallOf(own, List.of()));
              }
              return askAll(Request.ROWS, rest::write).thenApply(replies -> merge(own, replies));
            });
  }

  /**
   * Reads the transitions from one instant until before another.
   *
   * @param queries their ids, or none for all
   */
  public CompletableFuture<Transitions> transitions(
      Set<String> queries, long fromUs, long untilUs, int limit) {
    return new TransitionReader(new AllDisks(), queries, fromUs, untilUs, limit)
        .read(clock.wallUs() - RECORDED_WITHIN_US);
  }

  /** Replies to another timeline's request. The reply is a parcel, or why it asks too much. */
  public CompletableFuture<byte[]> serve(byte[] request) {
    CompletableFuture<Parcel> parcel =
        served.incrementAndGet() > MAX_SERVED_AT_ONCE
            ? completedFuture(Parcel.FAILED)
            : completedFuture(request).thenComposeAsync(this::dispatch, workers);
    return parcel
        .handleAsync(Timeline::replyOf, workers)
        .thenCompose(this::inItsTurn)
        .whenComplete((reply, never) -> served.decrementAndGet());
  }

  @Override
  public void close() {
    whenRecorded()
        .thenCompose(done -> copy())
        .completeOnTimeout(null, CLOSE_MS, MILLISECONDS)
        .join();
    recording.shutdownNow();
    workers.shutdownNow();
    disk.close();
  }

  static ScheduledThreadPoolExecutor pool(int threads, String job) {
    return new ScheduledThreadPoolExecutor(
        threads, Disk.threads(job), new ThreadPoolExecutor.DiscardPolicy());
  }

  private Copier copierOf(Request kind) {
    return new Copier(
        self,
        peers::ids,
        (peer, entries) ->
            supplyAsync(() -> requestOf(kind, new Parcel(entries, true)::write), workers)
                .thenCompose(request -> ask(peer, request))
                .thenApply(Parcel::isWhole),
        troubles);
  }

  private void store(List<Entry> rows, List<Entry> changes, long nowUs) {
    answeredUs = nowUs;
    answeredAtUs = clock.monotonicUs();
    disk.append(Kind.BEATS, rows, nowUs);
    if (!changes.isEmpty()) {
      disk.append(Kind.TRANSITIONS, changes, nowUs);
      transitions.add(changes);
    }
  }

  /** Files go by the answers' time, so that a minute's last answers are filed with the rest. */
  private long filingUs() {
    return clock.monotonicUs() - answeredAtUs < IDLE_US ? answeredUs : clock.wallUs();
  }

  private void tick() {
    disk.append(Kind.BEATS, List.of(), filingUs());
    disk.checkProgress();
    if (!peers.ids().isEmpty() && (ticksWithPeers++ % TICKS_PER_CARD == 0 || mayLackCopies())) {
      exchangeCards(/* forgets= */ ticksWithPeers > TICKS_BEFORE_FORGETTING);
    }
    copy().thenCompose(sent -> mend());
  }

  /** Learns which peers have lost their disks, and tells them of restores. */
  private CompletableFuture<?> exchangeCards(boolean forgets) {
    return orElse(disk.read(open -> true), false)
        .thenCompose(
            opened -> askAll(Request.CARD, out -> out.text(self).flag(opened).bytes(ledger.card())))
        .thenAccept(
            replies -> {
              replies.forEach(
                  (peer, reply) ->
                      reply
                          .entries()
                          .forEach(
                              card ->
                                  mender.onCard(peer, ledger.readCard(card.body()), filingUs())));
              if (forgets && !replies.isEmpty()) {
                mender.onPeers(replies.keySet());
              }
              hasSoughtCards |= !replies.isEmpty();
            });
  }

  /** The card of a timeline that has no disk counts for nothing, since it names no real one. */
  private CompletableFuture<Parcel> replyToCard(String peer, boolean hasDisk, Ledger.Card card) {
    return orElse(
        disk.read(
            open -> {
              if (hasDisk && peers.ids().contains(peer)) {
                mender.onCard(peer, card, filingUs());
              }
              return new Parcel(List.of(new Entry("", "", 0, 0, ledger.card())), true);
            }),
        Parcel.FAILED);
  }

  private CompletableFuture<Boolean> mend() {
    return peers.ids().isEmpty() ? completedFuture(false) : mender.poll(filingUs());
  }

  private CompletableFuture<Void> mendAll() {
    return copy().thenCompose(sent -> mend()).thenCompose(goesOn -> goesOn ? mendAll() : copy());
  }

  private boolean isOfCluster(Entry entry) {
    return ledger.isOfCluster(entry, history.get());
  }

  private CompletableFuture<Void> copy() {
    return CompletableFuture.allOf(hours.poll(), transitions.poll());
  }

  private CompletableFuture<Found> inMemory(Read read) {
    return supplyAsync(() -> searchFor(read).inMemory(recorder), workers);
  }

  private RowSearch searchFor(Read read) {
    return new RowSearch(read, history.get(), ledger, troubles);
  }

  /** A read of summaries leaves out memory, whose rows are not summed up. */
  private CompletableFuture<Found> readOwn(Read read) {
    return (read.finest().spanUs() == 0
            ? inMemory(read)
            : completedFuture(new Found(Map.of(), true)))
        .thenCompose(
            recent -> {
              Read rest = read.without(recent.rows());
              return rest.isSatisfied()
                  ? completedFuture(recent)
                  : orElse(disk.read(searchFor(rest)::onDisk), Found.FAILED).thenApply(recent::and);
            });
  }

  private CompletableFuture<Parcel> findOwn(Search search) {
    return orElse(
        disk.read(
            archive -> {
              HistoryId present = history.get().isKnown() ? history.get() : lastOneIn(archive);
              return search.findIn(archive, entry -> ledger.isOfCluster(entry, present), troubles);
            }),
        Parcel.FAILED);
  }

  /** Until the catalog has been read, the folder is taken to be of its latest transition's. */
  private HistoryId lastOneIn(Archive archive) throws IOException {
    return new TransitionSearch(List.of(), Long.MIN_VALUE, Long.MAX_VALUE, 1, /* isOfEach= */ false)
        .findIn(archive, any -> true, troubles).entries().stream()
            .map(entry -> HistoryId.read(WireReader.ofTrusted(entry.body())))
            .findFirst()
            .orElse(HistoryId.UNKNOWN);
  }

  /** Goes on in a worker, with a stand-in for any failure that is not the request's own fault. */
  private <T> CompletableFuture<T> orElse(CompletableFuture<T> attempt, T standIn) {
    return attempt.handleAsync(
        (result, failure) -> {
          if (failure != null && refusalIn(failure) != null) {
            throw new CompletionException(causeOf(failure));
          }
          return failure == null ? result : standIn;
        },
        workers);
  }

  private static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Returns why a read asks too much, or null if it failed for another reason. */
  public static @Nullable String refusalIn(Throwable failure) {
    Throwable cause = causeOf(failure);
    if (cause instanceof WorkMeter.Overrun) {
      return "that takes too long; name a query, or ask for a shorter time";
    }
    return cause instanceof IllegalArgumentException ? cause.getMessage() : null;
  }

  private CompletableFuture<Map<String, Parcel>> askAll(Request kind, Consumer<WireWriter> body) {
    return askEach(peers.ids(), kind, body);
  }

  private CompletableFuture<Map<String, Parcel>> askEach(
      Set<String> some, Request kind, Consumer<WireWriter> body) {
    byte[] request = requestOf(kind, body);
    Map<String, CompletableFuture<Parcel>> asked = new TreeMap<>();
    some.forEach(peer -> asked.put(peer, orElse(ask(peer, request), Parcel.FAILED)));
    return CompletableFuture.allOf(asked.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            all -> {
              Map<String, Parcel> replies = new TreeMap<>();
              asked.forEach((peer, reply) -> replies.put(peer, reply.join()));
              return replies;
            });
  }

  private static byte[] requestOf(Request kind, Consumer<WireWriter> body) {
    WireWriter out = new WireWriter().choice(kind);
    body.accept(out);
    return out.toBytes();
  }

  private CompletableFuture<Parcel> ask(String peer, byte[] request) {
    return peers
        .ask(peer, request)
        .thenApplyAsync(
            reply -> {
              WireReader in = WireReader.ofTrusted(reply);
              if (!in.flag()) {
                throw new IllegalArgumentException(in.text());
              }
              return Parcel.read(in);
            },
            workers);
  }

  private static byte[] replyOf(@Nullable Parcel parcel, @Nullable Throwable failure) {
    String refusal = failure == null ? null : refusalIn(failure);
    WireWriter out = new WireWriter().flag(true);
    (parcel == null ? Parcel.FAILED : parcel).write(out);
    refusal = out.size() > MAX_REPLY_BYTES ? RowSearch.TOO_MUCH : refusal;
    return (refusal == null ? out : out.clear().flag(false).text(refusal)).toBytes();
  }

  private CompletableFuture<byte[]> inItsTurn(byte[] reply) {
    long waitUs = pace.waitUs(reply.length, Clock.SYSTEM.monotonicUs());
    if (waitUs == ReplyPace.REFUSED) {
      return completedFuture(replyOf(Parcel.FAILED, null));
    }
    return waitUs == 0
        ? completedFuture(reply)
        : new CompletableFuture<byte[]>().completeOnTimeout(reply, waitUs, MICROSECONDS);
  }

  private CompletableFuture<Parcel> dispatch(byte[] request) {
    return WireReader.decode(
        ByteBuffer.wrap(request),
        in ->
            switch (in.choice(Request.values())) {
              case ROWS -> readOwn(Read.read(in)).thenApply(Timeline::parcelOf);
              case TRANSITIONS -> findOwn(TransitionSearch.read(in)::findIn);
              case RECORDED -> findOwn(RecordSearch.read(in)::findIn);
              case KEEP_HOURS -> keep(Kind.HOURS, Parcel.read(in));
              case KEEP_TRANSITIONS -> keep(Kind.TRANSITIONS, Parcel.read(in));
              case CARD -> replyToCard(in.text(), in.flag(), ledger.readCard(in.bytes()));
            });
  }

  private CompletableFuture<Parcel> keep(Kind kind, Parcel copies) {
    return orElse(
        disk.read(archive -> archive.newAmong(kind, copies.entries()))
            .exceptionally(failure -> copies.entries())
            .thenCompose(fresh -> disk.append(kind, fresh, filingUs()))
            .thenApply(isWritten -> new Parcel(List.of(), isWritten))
            .orTimeout(IDLE_US / 1_000, MILLISECONDS),
        Parcel.FAILED);
  }

  private static Parcel parcelOf(Found found) {
    return new Parcel(
        found.rows().values().stream()
            .flatMap(List::stream)
            .map(row -> RowCodec.encode(row, ""))
            .toList(),
        found.isWhole());
  }

  private Recall merge(Found own, Map<String, Parcel> replies) {
    Map<String, List<Row>> rows = new TreeMap<>();
    long points = 0;
    for (Parcel reply : replies.values()) {
      for (Entry entry : reply.entries().stream().filter(this::isOfCluster).toList()) {
        Row row = RowCodec.decode(entry, track -> true, history.get());
        rows.computeIfAbsent(row.query(), first -> new ArrayList<>()).add(row);
        points += row.pointCount();
      }
      if (points > 2 * RowSearch.MAX_POINTS) {
        throw new IllegalArgumentException(RowSearch.TOO_MUCH);
      }
    }
    replies.put(self, new Parcel(List.of(), own.isWhole()));
    return recallOf(own.and(new Found(rows, true)), unansweredIn(replies));
  }

  private Recall recallOf(Found found, List<String> unanswered) {
    return new Recall(new TreeMap<>(found.rows()), unanswered, recorder::exists);
  }

  static List<String> unansweredIn(Map<String, Parcel> replies) {
    return replies.entrySet().stream()
        .filter(reply -> !reply.getValue().isWhole())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Serves one read, which does not wait twice for a peer that has failed it. */
  private final class AllDisks implements TransitionReader.Disks {
    private final Set<String> all = Set.copyOf(peers.ids());
    private final Set<String> willing = new TreeSet<>(all);

    @Override
    public CompletableFuture<Map<String, Parcel>> find(TransitionSearch search) {
      return findAt(search::findIn, Request.TRANSITIONS, search::write);
    }

    @Override
    public CompletableFuture<Map<String, Parcel>> find(RecordSearch search) {
      return findAt(search::findIn, Request.RECORDED, search::write);
    }

    @Override
    public List<Transition> decode(Stream<Entry> entries) {
      return entries
          .filter(Timeline.this::isOfCluster)
          .map(entry -> Transition.decode(entry, history.get()))
          .toList();
    }

    private CompletableFuture<Map<String, Parcel>> findAt(
        Search search, Request kind, Consumer<WireWriter> body) {
      return findOwn(search)
          .thenCombine(
              askEach(willing, kind, body),
              (own, replies) -> {
                willing.removeIf(peer -> Parcel.FAILED.equals(replies.get(peer)));
                all.forEach(peer -> replies.putIfAbsent(peer, Parcel.FAILED));
                replies.put(self, own);
                return replies;
              });
    }
  }
}
