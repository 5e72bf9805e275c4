package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Two clients that write and read until they are closed, checking as they go that a confirmed view
 * holds whatever either of them had been told before.
 */
final class Load implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final Duration REST = Duration.ofMillis(5);
  private static final int ROUNDS_BETWEEN_SNAPSHOTS = 100;

  private final List<Client> clients = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<String> offences = new CopyOnWriteArrayList<>();
  private final AtomicInteger writes = new AtomicInteger();
  private final AtomicInteger confirms = new AtomicInteger();
  private volatile boolean closed;

  Load(String connectString) {
    for (String name : List.of("a", "b")) {
      Client client = new Client(connectString);
      clients.add(client);
      threads.add(Threads.daemon("load-" + name, () -> run(name, client)));
    }
    threads.forEach(Thread::start);
  }

  int writes() {
    return writes.get();
  }

  int confirms() {
    return confirms.get();
  }

  /** The longest log that a client has been shown, of which the other's must be the beginning. */
  List<String> acknowledged() {
    assertThat(offences).isEmpty();
    List<String> a = clients.get(0).delivered();
    List<String> b = clients.get(1).delivered();
    int shared = Math.min(a.size(), b.size());
    assertThat(a.subList(0, shared)).isEqualTo(b.subList(0, shared));
    return a.size() > b.size() ? a : b;
  }

  @Override
  public void close() throws InterruptedException {
    closed = true;
    for (Thread thread : threads) {
      thread.join();
    }
    clients.forEach(Client::close);
  }

  private void run(String name, Client client) {
    for (int round = 1; !closed; round++) {
      if (client.tryWrite(name + round, TIMEOUT)) {
        writes.incrementAndGet();
      }
      int known = clients.stream().mapToInt(Client::lastIndex).max().orElseThrow();
      if (client.tryConfirm(TIMEOUT)) {
        confirms.incrementAndGet();
        if (client.lastIndex() < known) {
          offences.add(name + " was told it was current without entry " + known);
        }
      }
      if (round % ROUNDS_BETWEEN_SNAPSHOTS == 0) {
        client.compact();
      }
      LockSupport.parkNanos(REST.toNanos());
    }
  }
}
