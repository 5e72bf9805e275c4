package io.leeway.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.HistoryId;
import io.leeway.security.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Uses a log as a coordinator does. Its state is the list of all entries, which are lines. */
final class Client implements CatalogLog.Listener, AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final Duration RETRY = Duration.ofSeconds(1);

  private final ExecutorService thread = Threads.loop("client");
  private final ZooKeeperLog log;
  private final List<String> entries = new ArrayList<>();
  private final Set<String> distinct = new HashSet<>();
  private final List<String> offences = new ArrayList<>();
  private HistoryId history = HistoryId.UNKNOWN;
  private int snapshots;
  private int sessions;
  private long askedToken;
  private long currentToken;

  Client(String connectString) {
    this(connectString, null);
  }

  Client(String connectString, @Nullable Credentials credentials) {
    this(connectString, credentials, null);
  }

  Client(String connectString, @Nullable Credentials credentials, @Nullable Path stateDir) {
    log = new ZooKeeperLog(connectString, credentials, stateDir, thread);
    log.start(this);
  }

  /** Appends until the entry is acknowledged. */
  void write(String entry) {
    long attempts = PATIENCE.dividedBy(RETRY);
    while (!tryWrite(entry, RETRY)) {
      assertThat(--attempts).as("attempts left to write an entry").isPositive();
    }
  }

  synchronized boolean tryWrite(String entry, Duration timeout) {
    log.append(entry.getBytes(UTF_8));
    return await(() -> distinct.contains(entry), timeout);
  }

  /** A linearizable read. */
  synchronized List<String> read() {
    assertThat(tryConfirm(PATIENCE)).as("the view was confirmed").isTrue();
    return delivered();
  }

  synchronized boolean tryConfirm(Duration timeout) {
    long token = ++askedToken;
    log.confirm(token);
    return await(() -> currentToken >= token, timeout);
  }

  synchronized List<String> delivered() {
    assertThat(offences).isEmpty();
    return List.copyOf(entries);
  }

  synchronized int lastIndex() {
    return entries.size();
  }

  synchronized int snapshots() {
    return snapshots;
  }

  synchronized void compact() {
    log.compact(entries.size(), String.join("\n", entries).getBytes(UTF_8));
  }

  synchronized HistoryId history() {
    return history;
  }

  ZooKeeperLog log() {
    return log;
  }

  @Override
  public synchronized void onHistory(HistoryId history) {
    this.history = history;
    sessions++;
    notifyAll();
  }

  /** Waits until the log has opened so many sessions in all. */
  synchronized void awaitSessions(int count) {
    assertThat(await(() -> sessions >= count, PATIENCE)).as("the sessions were opened").isTrue();
  }

  /** Runs a task on the listener's thread, which hears nothing meanwhile. */
  void occupy(Runnable task) {
    thread.execute(task);
  }

  @Override
  public synchronized void onSnapshot(long index, byte[] snapshot) {
    List<String> state = new String(snapshot, UTF_8).lines().toList();
    if (index != state.size()
        || index <= entries.size()
        || !state.subList(0, entries.size()).equals(entries)) {
      offences.add("snapshot " + index + " does not continue entry " + entries.size());
    }
    entries.clear();
    entries.addAll(state);
    distinct.addAll(state);
    snapshots++;
    notifyAll();
  }

  @Override
  public synchronized void onEntry(long index, byte[] entry) {
    if (index != entries.size() + 1) {
      offences.add("entry " + index + " followed " + entries.size());
    }
    String line = new String(entry, UTF_8);
    entries.add(line);
    distinct.add(line);
    notifyAll();
  }

  @Override
  public synchronized void onCurrent(long token) {
    if (token <= currentToken || token > askedToken) {
      offences.add("token " + token + " followed " + currentToken);
    }
    currentToken = token;
    notifyAll();
  }

  @Override
  public void close() {
    log.close();
    thread.shutdownNow();
  }

  private synchronized boolean await(BooleanSupplier condition, Duration timeout) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    try {
      while (!condition.getAsBoolean() && System.nanoTime() < deadlineNs) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    return condition.getAsBoolean();
  }
}
