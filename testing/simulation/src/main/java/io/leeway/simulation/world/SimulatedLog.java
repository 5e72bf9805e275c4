package io.leeway.simulation.world;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Fingerprints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/**
 * The catalog's log, with every fault that {@link CatalogLog} allows: it can commit late, lose
 * writes, deliver late, append an entry twice, and replace its past with a snapshot. It never loses
 * a committed entry; that ZooKeeper does not is tested with real processes.
 */
public final class SimulatedLog {
  private static final Conditions HEALTHY = Conditions.delayed(500, 2_000);

  /** The ways between a coordinator and the log. */
  public enum Way {
    WRITING,
    READING
  }

  private record Impairment(BiPredicate<Host, Way> route, Conditions conditions) {}

  private final World world;
  private final List<byte[]> entries = new ArrayList<>();
  private final List<Session> sessions = new ArrayList<>();
  private final List<CatalogLog.Listener> witnesses = new ArrayList<>();
  private final List<Impairment> impairments = new ArrayList<>();
  private final List<Long> committedUs = new ArrayList<>();
  private final List<ObjLongConsumer<Host>> readers = new ArrayList<>();
  private final Map<Host, Integer> lastEntries = new HashMap<>();
  private int snapshotIndex;
  private byte[] snapshot = {};

  SimulatedLog(World world) {
    this.world = world;
  }

  /** A replica that hears of each entry at the very moment that it is committed. Only read it. */
  public CatalogReplica witness(CatalogReplica.Observer observer) {
    HostClock clock = new HostClock(world.timeline(), 0);
    CatalogReplica replica = new CatalogReplica(new Unwritable(), clock, world.random(), observer);
    witnesses.add(replica);
    return replica;
  }

  /**
   * Writes are treated as datagrams are, so they may be lost, repeated or overtaken. Reading is in
   * order, and only ever late. Returns what lifts the conditions.
   */
  public Runnable impair(BiPredicate<Host, Way> route, Conditions conditions) {
    Impairment impairment = new Impairment(route, conditions);
    impairments.add(impairment);
    return () -> impairments.remove(impairment);
  }

  /** Tells of each host as it is handed an entry, and of when that entry was committed. */
  public void followReading(ObjLongConsumer<Host> reader) {
    readers.add(reader);
  }

  public int length() {
    return entries.size();
  }

  /** Gives a host only so many entries, as a member would that lags and then loses its majority. */
  public void endFor(Host host, int length) {
    lastEntries.put(host, length);
  }

  /** Drops every entry so far, in favour of a snapshot of their result. */
  public void compact(byte[] state) {
    snapshotIndex = entries.size();
    snapshot = state;
  }

  CatalogLog connect(SimulatedProcess program, Supplier<CatalogLog.Listener> listener) {
    sessions.removeIf(session -> !session.program.isAlive());
    Session session = new Session(program, listener);
    sessions.add(session);
    session.announce();
    return session;
  }

  /** Appends an entry at once. */
  public void commit(byte[] entry) {
    entries.add(entry);
    committedUs.add(world.timeline().nowUs());
    witnesses.forEach(witness -> witness.onEntry(entries.size(), entry));
    sessions.forEach(Session::announce);
  }

  private static final class Unwritable implements CatalogLog {
    @Override
    public void append(byte[] entry) {}

    @Override
    public void confirm(long token) {}

    @Override
    public void compact(long index, byte[] snapshot) {}
  }

  private final class Session implements CatalogLog {
    private final SimulatedProcess program;
    private final Supplier<Listener> listener;
    private final Pipe news = new Pipe(world, () -> conditions(Way.READING));
    private int delivered;
    private long confirmedToken;

    Session(SimulatedProcess program, Supplier<Listener> listener) {
      this.program = program;
      this.listener = listener;
    }

    @Override
    public void append(byte[] entry) {
      write(() -> commit(entry));
    }

    @Override
    public void confirm(long token) {
      write(
          () -> {
            announce();
            news.send(() -> program.handle(() -> deliverToken(token)));
          });
    }

    @Override
    public void compact(long index, byte[] state) {
      if (index > snapshotIndex) {
        snapshotIndex = Math.toIntExact(index);
        snapshot = state;
      }
    }

    void announce() {
      int committed = lastEntries.getOrDefault(program.host(), entries.size());
      news.send(() -> program.handle(() -> deliverUpTo(committed)));
    }

    private void write(Runnable arrival) {
      Conditions conditions = conditions(Way.WRITING);
      if (!conditions.loses(world.random())) {
        for (int copies = conditions.copies(world.random()); copies > 0; copies--) {
          world.timeline().after(conditions.drawDelayUs(world.random()), arrival);
        }
      }
    }

    private void deliverUpTo(int index) {
      if (delivered < Math.min(index, snapshotIndex)) {
        delivered = snapshotIndex;
        long fingerprint = Fingerprints.of(entries.get(delivered - 1));
        listener.get().prepare(delivered, fingerprint, snapshot).run();
      }
      while (delivered < index) {
        delivered++;
        program.host().processor().onEntry(entries.get(delivered - 1).length);
        listener.get().onEntry(delivered, entries.get(delivered - 1));
      }
      if (delivered > 0) {
        readers.forEach(reader -> reader.accept(program.host(), committedUs.get(delivered - 1)));
      }
    }

    private void deliverToken(long token) {
      if (token > confirmedToken) {
        confirmedToken = token;
        listener.get().onCurrent(token);
      }
    }

    private Conditions conditions(Way way) {
      return impairments.stream()
          .filter(impairment -> impairment.route().test(program.host(), way))
          .map(Impairment::conditions)
          .reduce(HEALTHY, Conditions::plus);
    }
  }
}
