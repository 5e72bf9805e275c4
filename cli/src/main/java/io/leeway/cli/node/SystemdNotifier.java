package io.leeway.cli.node;

import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells systemd once that the agent is ready. Java 17 has no Unix datagram sockets, so it runs
 * systemd's own {@code systemd-notify}.
 */
final class SystemdNotifier implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(SystemdNotifier.class);
  private static final long CHECK_MS = 100;

  private final BooleanSupplier isReady;
  private final List<String> command;

  SystemdNotifier(BooleanSupplier isReady, List<String> command) {
    this.isReady = isReady;
    this.command = command;
  }

  /** Starts one on a thread of its own, if systemd listens for this process's notices. */
  static void startIfWanted(BooleanSupplier isReady) {
    if (System.getenv("NOTIFY_SOCKET") != null) {
      List<String> command = List.of("systemd-notify", "--ready", "--status=Ready");
      Thread thread = new Thread(new SystemdNotifier(isReady, command), "systemd");
      thread.setDaemon(true);
      thread.start();
    }
  }

  @Override
  public void run() {
    try {
      while (!isReady.getAsBoolean()) {
        Thread.sleep(CHECK_MS);
      }
      int status = new ProcessBuilder(command).inheritIO().start().waitFor();
      if (status != 0) {
        LOG.warn("Cannot tell systemd that the agent is ready: {} exited with {}", command, status);
      }
    } catch (IOException e) {
      LOG.warn("Cannot tell systemd that the agent is ready: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
