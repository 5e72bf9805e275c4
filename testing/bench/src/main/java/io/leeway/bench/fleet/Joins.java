package io.leeway.bench.fleet;

import io.leeway.agent.JoinClient;
import io.leeway.agent.SourceConfig;
import io.leeway.protocol.join.JoinExchange;
import io.leeway.protocol.seal.KeyRing;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Fetches new servers' keys from their relays with a join token, as each agent's own thread would.
 */
final class Joins implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Joins.class.getName());
  private static final long RETRY_US = 1_000_000;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicLong requests = new AtomicLong();

  /** Returns at once, and goes on asking whenever the server is not cut off, until it has a key. */
  void fetchKey(
      SourceConfig.Builder config,
      Path token,
      BooleanSupplier isCutOff,
      Consumer<KeyRing> granted) {
    threads.execute(
        () -> {
          try {
            // The key file is never written, since the server keeps its key in memory.
            granted.accept(
                fetch(config.keyFile(token.resolveSibling("no.key"), token).build(), isCutOff));
          } catch (IOException e) {
            LOG.log(Level.ERROR, "a new server cannot join: {0}", e.getMessage());
          } catch (InterruptedException runIsOver) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** Returns how many requests have been sent. Any thread may ask. */
  long requests() {
    return requests.get();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private KeyRing fetch(SourceConfig config, BooleanSupplier isCutOff)
      throws IOException, InterruptedException {
    while (true) {
      List<JoinClient.RelayReply> replies =
          isCutOff.getAsBoolean()
              ? List.of()
              : JoinClient.ask(config, JoinExchange.Purpose.GET_KEYS);
      requests.addAndGet(replies.size());
      for (JoinClient.RelayReply reply : replies) {
        KeyRing keys = reply.outcome().keys();
        if (keys != null) {
          return keys;
        }
      }
      Timeline.sleepUntil(Timeline.nowUs() + RETRY_US);
    }
  }
}
