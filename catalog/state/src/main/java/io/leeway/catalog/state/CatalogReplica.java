package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.query.Term;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.RoundTrip;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One coordinator's copy of the catalog, and its way of changing it and proving it current. */
public final class CatalogReplica implements CatalogLog.Listener {
  private static final int MAX_WAITING = 50_000;

  /**
   * An entry takes no more writes from clients once it has this much of them. ZooKeeper keeps its
   * last 500 transactions in memory, whatever their size.
   */
  private static final int MAX_CLIENT_BYTES = 48 * 1024;

  /** Leaves room for the entry's own fields. */
  private static final int MAX_BATCH_BYTES = CatalogLog.MAX_ENTRY_BYTES - 64;

  /**
   * Every coordinator applies an entry in one go, and in a large fleet a put takes a millisecond.
   */
  private static final int MAX_BATCH_WRITES = 500;

  /**
   * Patient writes go to the log only so often, unless they have so many bytes. Each entry costs
   * every coordinator a read, and a large fleet changes hundreds of times a second.
   */
  private static final int PATIENT_ENTRIES_PER_SECOND = 4;

  /** A larger cluster has this many between its coordinators, but each has at least one. */
  private static final int PATIENT_ENTRIES_OF_ALL = 8;

  private static final int PATIENT_ENTRIES_IN_A_BURST = 20;
  private static final int PATIENT_BYTES = 8 * 1024;

  private static final Outcome NO_QUORUM =
      Outcome.failed(
          Kind.UNCERTAIN,
          "the catalog did not confirm the write in time, so it may or may not take effect;"
              + " retry, and check that most catalog members are running");
  private static final Outcome OVERLOADED =
      Outcome.failed(Kind.UNCERTAIN, "too many writes are waiting; retry shortly");

  /** Told of each change, after it is made. */
  public interface Observer {
    void onApplied(Command command);

    /** Anything may have changed. */
    void onReplaced();

    /** Called after each small step of long work: see {@link Progress}. */
    default void onProgress() {}

    /** Returns whether this copy logs clients' writes, which only one copy in a process should. */
    default boolean logsWrites() {
      return true;
    }
  }

  private record Write(
      Request request, int bytes, boolean isPatient, long deadlineUs, Consumer<Outcome> done) {}

  private record Read(long token, boolean needsQuorum, long deadlineUs, Consumer<Boolean> done) {}

  private final CatalogLog log;
  private final Clock clock;
  private final RandomGenerator random;
  private final Observer observer;
  private final Deque<Write> waiting = new ArrayDeque<>();

  /** These go ahead of all that are {@link #waiting}. */
  private final Deque<Write> urgent = new ArrayDeque<>();

  private final List<Write> inFlight = new ArrayList<>();
  private final Deque<Read> reads = new ArrayDeque<>();
  private final CatalogWaits waits = new CatalogWaits();
  private final Compaction compaction = new Compaction();
  private final RosterScanner scanner;
  private final RoundTrip writeTime = new RoundTrip();
  private final Conversion conversion;
  private final TokenBucket patientEntries;
  private Catalog catalog;
  private volatile long writeSequence;
  private long ticket;
  private int urgentInFlight;
  private long appendAgainAtUs;

  /** The last beat for whose sake patient writes have gone without a turn. */
  private long calledBeatUs;

  /** Since when entries have been appended without any sign of a quorum. */
  private long unansweredSinceUs = Long.MAX_VALUE;

  private long lastToken;
  private long confirmedToken;

  private HistoryId history = HistoryId.UNKNOWN;
  private long askedAtUs;
  private long polledAtUs = Long.MAX_VALUE / 2;

  /** One confirmation at a time is timed, to measure {@link #writeTime}. */
  private long timedToken;

  private long timedFromUs;
  private long busyUntilUs = Long.MIN_VALUE;

  /** This is the time that recent entries took, less a tenth of the time between them. */
  private long recentWorkUs;

  private long workedAtUs;

  public CatalogReplica(CatalogLog log, Clock clock, RandomGenerator random, Observer observer) {
    this.log = log;
    this.clock = clock;
    this.random = random;
    this.observer = observer;
    this.scanner = new RosterScanner(observer::onProgress);
    this.conversion = new Conversion(scanner);
    this.catalog = new Catalog(scanner);
    this.patientEntries =
        new TokenBucket(
            PATIENT_ENTRIES_IN_A_BURST, PATIENT_ENTRIES_PER_SECOND, clock.monotonicUs());
  }

  /**
   * Searches the catalog's rosters. There is one for a coordinator, so that its indexes are shared.
   */
  public RosterScanner scanner() {
    return scanner;
  }

  /** The local copy, which may lack the latest entries. */
  public Catalog catalog() {
    return catalog;
  }

  /** Returns a snapshot of the local copy as it stands, which any one thread may encode later. */
  public Supplier<byte[]> snapshotLater() {
    return catalog.draftSnapshot()::finish;
  }

  /** The local copy's {@link Catalog#writeSequence}. Any thread may call this. */
  public long writeSequence() {
    return writeSequence;
  }

  /**
   * Whether it has just applied slow entries, or a flood of quick ones, which would explain a late
   * confirmation.
   */
  public boolean isCatchingUp(long nowUs) {
    return nowUs < busyUntilUs;
  }

  /** Returns whether the catalog has long failed to take this coordinator's writes. */
  public boolean isStalled() {
    return unansweredSinceUs
        <= clock.monotonicUs() - CatalogTimes.stalledAfterUs(writeTime.leastUs());
  }

  /** Calls back once, with an outcome that is durable unless it is uncertain. */
  public void submit(String key, Command command, Consumer<Outcome> done) {
    submit(WriteKey.unchecked(key), command, done);
  }

  /** Calls back once, with an outcome that is durable unless it is uncertain. */
  public void submit(WriteKey key, Command command, Consumer<Outcome> done) {
    submit(key, command, done, waiting, false);
  }

  /** For a frequent write, which may wait a moment to share an entry with others. */
  public void submitPatiently(Command command, Consumer<Outcome> done) {
    submit(WriteKey.unchecked(""), command, done, waiting, true);
  }

  /** For a write that answers wait for. It goes ahead of all that have not been sent yet. */
  public void submitUrgently(Command command, Consumer<Outcome> done) {
    submit(WriteKey.unchecked(""), command, done, urgent, false);
  }

  private void submit(
      WriteKey key,
      Command command,
      Consumer<Outcome> done,
      Deque<Write> queue,
      boolean isPatient) {
    Request request = new Request(key, command);
    WireWriter encoded = new WireWriter();
    request.write(encoded);
    int bytes = encoded.toBytes().length;
    if (bytes > MAX_BATCH_BYTES) {
      done.accept(Outcome.failed(Kind.INVALID, "the write is too large; split it"));
    } else if (queue.size() >= MAX_WAITING) {
      done.accept(OVERLOADED);
    } else {
      enqueueIfReadable(
          new Write(request, bytes, isPatient, clock.monotonicUs() + giveUpUs(), done), queue);
    }
  }

  /** An entry that cannot be read would stop every coordinator, and again at each restart. */
  private void enqueueIfReadable(Write write, Deque<Write> queue) {
    LogEntry alone = new LogEntry(0, 0, List.of(write.request()));
    try {
      LogEntry.decode(alone.encode());
      queue.add(write);
    } catch (MalformedMessageException e) {
      write.done().accept(Outcome.failed(Kind.INVALID, "it cannot be stored: " + e.getMessage()));
    }
  }

  /** For a coordinator's own commands, which it proposes again for as long as they are needed. */
  public void propose(Command command) {
    submit("", command, outcome -> {});
  }

  /**
   * Calls back with true once the catalog holds all that any coordinator had applied before this
   * call, and so all that was acknowledged.
   */
  public void whenCurrent(Consumer<Boolean> done) {
    confirm(/* needsQuorum= */ false, done);
  }

  /** Does the same, but only on the word of a quorum, which shows that writes can be made. */
  public void whenWritable(Consumer<Boolean> done) {
    confirm(/* needsQuorum= */ true, done);
  }

  private void confirm(boolean needsQuorum, Consumer<Boolean> done) {
    if (reads.size() >= MAX_WAITING) {
      done.accept(false);
    } else {
      reads.add(new Read(lastToken + 1, needsQuorum, clock.monotonicUs() + giveUpUs(), done));
    }
  }

  /** See {@link CatalogLog#whenRemembered}. */
  public void whenRemembered(Runnable done) {
    log.whenRemembered(done);
  }

  /** Calls back with the outcome once the beat from which it counts is settled. */
  public void whenSettled(Outcome outcome, Consumer<Outcome> done) {
    if (outcome.effectiveUs() == 0) {
      done.accept(outcome);
      return;
    }
    await(
        state -> state.rosters().isSettledUpTo(outcome.revision()),
        settled -> done.accept(settled ? outcome.settledBy(catalog.rosters()) : NO_QUORUM));
  }

  /** Calls back with true once the catalog meets a condition, or with false after a time. */
  public void await(Predicate<Catalog> condition, Consumer<Boolean> done) {
    await(condition, Long.MAX_VALUE, done);
  }

  /** Does the same, but gives up by a time on the monotonic clock at the latest. */
  public void await(Predicate<Catalog> condition, long untilUs, Consumer<Boolean> done) {
    if (condition.test(catalog)) {
      done.accept(true);
    } else {
      waits.add(condition, Math.min(untilUs, clock.monotonicUs() + giveUpUs()), done);
    }
  }

  /**
   * Sends what is waiting, and gives up on what has waited too long.
   *
   * @param stampUs the time, which decides the beat from which a change to the roster counts
   * @return when to poll again, on the monotonic clock
   */
  public long poll(long stampUs) {
    long nowUs = clock.monotonicUs();
    if (conversion.isPending() && confirmedToken > 0 && inFlight.isEmpty() && waiting.isEmpty()) {
      conversion.rehearse(stampUs);
      // Any entry makes the cut, and this one changes nothing.
      propose(new Command.Refuse());
    }
    long nextUs = waits.poll(catalog, nowUs);
    return Math.min(nextUs, Math.min(pollWrites(nowUs, stampUs), pollReads(nowUs)));
  }

  private long pollWrites(long nowUs, long stampUs) {
    if (inFlight.isEmpty() && urgent.isEmpty() && waiting.isEmpty()) {
      return Long.MAX_VALUE;
    } else if (!inFlight.isEmpty() && nowUs < appendAgainAtUs) {
      return appendAgainAtUs;
    }
    if (inFlight.stream().anyMatch(write -> write.deadlineUs() <= nowUs)) {
      for (int i = inFlight.size() - 1; i >= 0; i--) {
        (i < urgentInFlight ? urgent : waiting).addFirst(inFlight.remove(i));
      }
    }
    for (Deque<Write> queue : List.of(urgent, waiting)) {
      while (!queue.isEmpty() && queue.element().deadlineUs() <= nowUs) {
        queue.remove().done().accept(NO_QUORUM);
      }
    }
    if (inFlight.isEmpty()) {
      long waitUs = mayAllWait() ? takeTurnOrWaitUs(nowUs, stampUs) : 0;
      if (waitUs > 0) {
        return nowUs + waitUs;
      }
      fillBatch();
    }
    if (inFlight.isEmpty()) {
      return Long.MAX_VALUE;
    }
    List<Request> requests = inFlight.stream().map(Write::request).toList();
    byte[] entry = new LogEntry(ticket, stampUs, requests).encode();
    appendAgainAtUs = nowUs + CatalogTimes.appendRetryUs(writeTime.leastUs(), entry.length);
    unansweredSinceUs = Math.min(unansweredSinceUs, nowUs);
    log.append(entry);
    return appendAgainAtUs;
  }

  /**
   * Returns zero if patient writes may go now. They always may once just before the time from which
   * a change of the roster would miss the next beat, so waiting seldom costs a server a beat.
   */
  private long takeTurnOrWaitUs(long nowUs, long stampUs) {
    long beatUs = catalog.settings().timetable().beatAfter(stampUs + CatalogTimes.ROSTER_NOTICE_US);
    long untilCallUs =
        beatUs == calledBeatUs
            ? Long.MAX_VALUE
            : beatUs - CatalogTimes.ROSTER_NOTICE_US - CatalogTimes.LAST_CALL_US - stampUs;
    if (untilCallUs <= 0) {
      calledBeatUs = beatUs;
      return 0;
    }
    int coordinators = catalog.placement().coordinators().size();
    int shares = coordinators * PATIENT_ENTRIES_PER_SECOND / PATIENT_ENTRIES_OF_ALL;
    return patientEntries.tryTake(Math.max(1, Math.min(PATIENT_ENTRIES_PER_SECOND, shares)), nowUs)
        ? 0
        : Math.min(untilCallUs, 1_000_000 / PATIENT_ENTRIES_PER_SECOND);
  }

  private boolean mayAllWait() {
    int bytes = 0;
    for (Write write : waiting) {
      bytes += write.bytes();
      if (!write.isPatient() || bytes >= PATIENT_BYTES) {
        return false;
      }
    }
    return urgent.isEmpty() && !waiting.isEmpty();
  }

  private void fillBatch() {
    fillBatchFrom(urgent);
    urgentInFlight = inFlight.size();
    fillBatchFrom(waiting);
    if (!inFlight.isEmpty()) {
      compaction.onProposed(ticket);
    }
  }

  private void fillBatchFrom(Deque<Write> queue) {
    int bytes = inFlight.stream().mapToInt(Write::bytes).sum();
    int clientBytes = 0;
    while (!queue.isEmpty()
        && clientBytes < MAX_CLIENT_BYTES
        && inFlight.size() < MAX_BATCH_WRITES
        && bytes + queue.element().bytes() <= MAX_BATCH_BYTES) {
      bytes += queue.element().bytes();
      clientBytes += queue.element().request().key().isEmpty() ? 0 : queue.element().bytes();
      inFlight.add(queue.remove());
      ticket = random.nextLong();
    }
  }

  /**
   * A read is not given up for this replica's own lateness. Its time counts only from when it was
   * sent, and only until the last poll, since a reply that came later may be waiting unread.
   */
  private long pollReads(long nowUs) {
    long listenedUntilUs = Math.min(nowUs, polledAtUs + CatalogTimes.RETRY_US);
    polledAtUs = nowUs;
    while (!reads.isEmpty()
        && reads.element().token() <= lastToken
        && reads.element().deadlineUs() <= listenedUntilUs) {
      reads.remove().done().accept(false);
    }
    if (reads.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if ((confirmedToken == lastToken && !conversion.isPending())
        || nowUs >= nextConfirmationAtUs()) {
      askedAtUs = nowUs;
      if (confirmedToken >= timedToken) {
        timedToken = lastToken + 1;
        timedFromUs = nowUs;
      }
      postponeUnsentReads(nowUs + giveUpUs() - CatalogTimes.RETRY_US);
      log.confirm(++lastToken);
    }
    return listenedUntilUs < nowUs && reads.element().deadlineUs() <= nowUs
        ? nowUs + 1
        : nextConfirmationAtUs();
  }

  private void postponeUnsentReads(long untilUs) {
    Deque<Read> unsent = new ArrayDeque<>();
    while (!reads.isEmpty() && reads.getLast().token() > lastToken) {
      Read read = reads.removeLast();
      unsent.addFirst(
          new Read(
              read.token(), read.needsQuorum(), Math.max(read.deadlineUs(), untilUs), read.done()));
    }
    reads.addAll(unsent);
  }

  /** A caller that came after the last confirmation was sent does not wait for its reply. */
  private long nextConfirmationAtUs() {
    boolean unsent = reads.getLast().token() > lastToken;
    return askedAtUs + (unsent ? CatalogTimes.CONFIRMATION_GAP_US : CatalogTimes.RETRY_US);
  }

  private long giveUpUs() {
    return CatalogTimes.giveUpUs(writeTime.leastUs());
  }

  @Override
  public void onSnapshot(long index, byte[] snapshot) {
    prepare(index, snapshot).run();
  }

  @Override
  public Runnable prepare(long index, byte[] snapshot) {
    if (Conversion.isOld(snapshot)) {
      return () -> conversion.takeOldSnapshot(snapshot);
    }
    Catalog read = Catalog.fromSnapshot(snapshot, scanner);
    Runnable turnScanner =
        scanner.prepareFor(
            read.rosters().latest(),
            read.queryIdsByAge().stream()
                .flatMap(
                    id ->
                        requireNonNull(read.queries().get(id))
                            .query()
                            .expression()
                            .terms()
                            .stream())
                .map(Term::selector));
    return () -> {
      turnScanner.run();
      replaceBy(read);
    };
  }

  private void replaceBy(Catalog read) {
    conversion.onCurrentSnapshot();
    read.rosters().succeed(catalog.rosters());
    catalog = read;
    writeSequence = catalog.writeSequence();
    compaction.onSnapshot();
    observer.onReplaced();
    waits.poll(catalog, clock.monotonicUs());
  }

  @Override
  public void onEntry(long index, byte[] bytes) {
    long beganAtUs = clock.monotonicUs();
    if (conversion.takeEntry(bytes)) {
      return;
    }
    LogEntry entry = LogEntry.decode(bytes);
    boolean isCut = conversion.isPending();
    if (isCut) {
      catalog = conversion.finish(entry.stampUs());
      observer.onReplaced();
    }
    List<Outcome> outcomes = new ArrayList<>();
    for (Request request : entry.requests()) {
      Outcome outcome = catalog.apply(request, entry.stampUs(), observer.logsWrites());
      outcomes.add(outcome);
      writeSequence = catalog.writeSequence();
      observer.onApplied(AsOwner.carriedOut(request.command(), outcome));
      long nowUs = clock.monotonicUs();
      noteWork(beganAtUs, nowUs);
      beganAtUs = nowUs;
      observer.onProgress();
    }
    if (!inFlight.isEmpty() && entry.ticket() == ticket) {
      complete(outcomes);
    }
    waits.poll(catalog, clock.monotonicUs());
    if (isCut || compaction.onEntry(entry.ticket(), bytes.length, catalog)) {
      log.compactLater(index, snapshotLater());
    }
  }

  private void noteWork(long beganAtUs, long nowUs) {
    long restUs = Math.max(0, beganAtUs - workedAtUs);
    recentWorkUs = Math.max(0, recentWorkUs - restUs / 10) + nowUs - beganAtUs;
    workedAtUs = nowUs;
    if (recentWorkUs > CatalogTimes.HEAVY_ENTRY_US) {
      recentWorkUs = 0;
      busyUntilUs = nowUs + CatalogTimes.CATCHING_UP_US;
    }
  }

  private void complete(List<Outcome> outcomes) {
    unansweredSinceUs = Long.MAX_VALUE;
    List<Write> done = List.copyOf(inFlight);
    inFlight.clear();
    for (int i = 0; i < done.size(); i++) {
      done.get(i).done().accept(outcomes.get(i));
    }
  }

  @Override
  public void onHistory(HistoryId history) {
    this.history = history;
  }

  public HistoryId history() {
    return history;
  }

  public void onPeersHistory(HistoryId theirs) {
    if (theirs.supersedes(history)) {
      log.onLaterHistory(theirs);
    }
  }

  /**
   * Whether a revision means the same to a peer as it does here. A peer that has not named its
   * history yet is believed, unless this catalog has had a loss .
   */
  public boolean sharesHistory(HistoryId theirs) {
    if (theirs.isKnown() && history.isKnown()) {
      return theirs.equals(history);
    }
    return history.losses() == 0;
  }

  @Override
  public void onAgreed(long token) {
    Predicate<Read> isMet = read -> read.token() <= token && !read.needsQuorum();
    List<Read> met = conversion.isPending() ? List.of() : reads.stream().filter(isMet).toList();
    if (!met.isEmpty()) {
      reads.removeIf(isMet);
      met.forEach(read -> read.done().accept(true));
    }
  }

  @Override
  public void onCurrent(long token) {
    unansweredSinceUs = inFlight.isEmpty() ? Long.MAX_VALUE : unansweredSinceUs;
    if (confirmedToken < timedToken && token >= timedToken) {
      writeTime.onSample(clock.monotonicUs() - timedFromUs);
    }
    confirmedToken = Math.max(confirmedToken, token);
    while (!conversion.isPending() && !reads.isEmpty() && reads.element().token() <= token) {
      reads.remove().done().accept(true);
    }
  }
}
