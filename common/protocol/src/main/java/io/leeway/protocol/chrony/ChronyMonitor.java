package io.leeway.protocol.chrony;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ClockError;
import io.leeway.protocol.time.TimeFix;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The clock's error as chronyd reports it, read once a second. Between readings the bound grows by
 * the most that a clock may drift. There is no bound while chronyd says that the clock is not
 * synchronised, or once it has not answered for 20 s.
 */
public final class ChronyMonitor implements ClockError {
  private static final System.Logger LOG = System.getLogger(ChronyMonitor.class.getName());
  private static final InetSocketAddress CHRONYD = new InetSocketAddress("127.0.0.1", 323);
  private static final int INTERVAL_MS = 1_000;

  /**
   * Shorter than the time for which a stepped wall clock is distrusted, so that a reading from
   * before a step is never applied to the clock after it.
   */
  static final long STALE_US = 20_000_000;

  private static @Nullable ChronyMonitor ofHost;

  private record Reading(long askedAtUs, long errorUs) {}

  private final InetSocketAddress chronyd;
  private final Clock clock;
  private volatile @Nullable Reading reading;
  private String loggedState = "";

  ChronyMonitor(InetSocketAddress chronyd, Clock clock) {
    this.chronyd = chronyd;
    this.clock = clock;
  }

  /** The process's one monitor. The first call starts its daemon thread. */
  public static synchronized ChronyMonitor ofHost() {
    if (ofHost == null) {
      ofHost = new ChronyMonitor(CHRONYD, Clock.SYSTEM);
      Thread thread = new Thread(ofHost::run, "leeway-chrony");
      thread.setDaemon(true);
      thread.start();
    }
    return ofHost;
  }

  @Override
  public OptionalLong boundUs() {
    Reading last = reading;
    if (last == null) {
      return OptionalLong.empty();
    }
    long ageUs = clock.monotonicUs() - last.askedAtUs();
    return ageUs < STALE_US
        ? OptionalLong.of(last.errorUs() + TimeFix.driftUs(ageUs))
        : OptionalLong.empty();
  }

  void refresh() {
    long askedAtUs = clock.monotonicUs();
    try {
      OptionalLong errorUs = ask();
      if (errorUs.isPresent()) {
        reading = new Reading(askedAtUs, errorUs.getAsLong());
        logOnce(Level.INFO, "chronyd has this host's clock synchronised");
      } else {
        reading = null;
        logOnce(
            Level.WARNING,
            "chronyd does not have this host's clock synchronised: see 'chronyc tracking'");
      }
    } catch (IOException e) {
      logOnce(
          Level.WARNING,
          "Cannot read the clock's error from chronyd at "
              + chronyd
              + ": check that it is running");
    }
  }

  private void run() {
    try {
      while (true) {
        refresh();
        Thread.sleep(INTERVAL_MS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private OptionalLong ask() throws IOException {
    int sequence = ThreadLocalRandom.current().nextInt();
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(chronyd);
      socket.setSoTimeout(INTERVAL_MS);
      socket.send(new DatagramPacket(Tracking.request(sequence), Tracking.BYTES));
      DatagramPacket reply = new DatagramPacket(new byte[Tracking.BYTES], Tracking.BYTES);
      socket.receive(reply);
      return Tracking.errorUs(ByteBuffer.wrap(reply.getData(), 0, reply.getLength()), sequence);
    }
  }

  private void logOnce(Level level, String state) {
    if (!state.equals(loggedState)) {
      loggedState = state;
      LOG.log(level, state);
    }
  }
}
