package io.leeway.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a service, and replaces it when its config file changes. If the new config has a mistake or
 * cannot be started, the last good one stays in use.
 */
final class ConfigReloader<S> {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigReloader.class);
  private static final long POLL_MS = 1_000;

  /** Starts the service with one config, as often as it is called. */
  interface Starter<S> {
    S start() throws IOException;
  }

  /** Checks a config and starts nothing. A mistake is an {@link IllegalArgumentException}. */
  interface Parser<S> {
    Starter<S> parse(String text) throws IOException;
  }

  private final Path file;
  private final Parser<S> parser;
  private final Consumer<S> stop;
  private Starter<S> lastGood;
  private S running;
  private String runningText;
  private String triedText;
  private String lastReadText;
  private boolean finished;

  /** Starts the service, or throws. */
  ConfigReloader(Path file, Parser<S> parser, Consumer<S> stop) throws IOException {
    this.file = file;
    this.parser = parser;
    this.stop = stop;
    this.triedText = Files.readString(file);
    this.runningText = triedText;
    this.lastReadText = triedText;
    this.lastGood = parser.parse(triedText);
    this.running = lastGood.start();
  }

  /** Polls for ever. It throws only if the last good config can no longer be started either. */
  void run() throws IOException, InterruptedException {
    while (true) {
      Thread.sleep(POLL_MS);
      poll();
    }
  }

  /** Any thread may call. It waits for a reload that is under way. */
  synchronized S running() {
    return running;
  }

  /** Ends reloading, and returns the service for the caller to stop. Any thread may call. */
  synchronized S finish() {
    finished = true;
    return running;
  }

  /** A text is tried once two polls have read it, so that a file being written is not. */
  synchronized void poll() throws IOException {
    String text = read();
    boolean settled = text.equals(lastReadText);
    lastReadText = text;
    if (finished || !settled || text.isEmpty() || text.equals(triedText)) {
      return;
    }
    triedText = text;
    if (!text.equals(runningText)) {
      reload(text);
    }
  }

  private void reload(String text) throws IOException {
    Starter<S> next;
    try {
      next = parser.parse(text);
    } catch (IOException | IllegalArgumentException e) {
      warn(e);
      return;
    }
    // The old service is stopped first, since the new one may need its ports.
    stop.accept(running);
    try {
      running = next.start();
      lastGood = next;
      runningText = text;
      LOG.info("Reloaded {}", file);
    } catch (IOException | IllegalArgumentException e) {
      warn(e);
      running = lastGood.start();
    }
  }

  /** A file that cannot be read counts as empty, and an empty one is never tried. */
  private String read() {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      if (!lastReadText.isEmpty()) {
        LOG.warn("Cannot read the config: {}", e.toString());
      }
      return "";
    }
  }

  private static void warn(Exception problem) {
    LOG.warn("Keeping the previous config: {}", problem.getMessage());
  }
}
