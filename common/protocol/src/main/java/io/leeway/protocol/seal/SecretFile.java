package io.leeway.protocol.seal;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value parsed from a file, and parsed again within two seconds of a change. That is done on a
 * thread of its own, so {@link #get} never waits for a disk. A change that cannot be parsed, as
 * when a file is half written, leaves the last good value in use.
 */
public final class SecretFile<T> implements Supplier<T> {
  private static final System.Logger LOG = System.getLogger(SecretFile.class.getName());
  private static final long REREAD_MS = 1_000;

  private static final Queue<WeakReference<SecretFile<?>>> WATCHED = new ConcurrentLinkedQueue<>();

  private static final AtomicBoolean HAS_BEGUN = new AtomicBoolean();
  private static final ScheduledExecutorService READER =
      Executors.newSingleThreadScheduledExecutor(
          task -> {
            Thread thread = new Thread(task, "leeway-secret-files");
            thread.setDaemon(true);
            return thread;
          });

  private final Path path;
  private final Function<String, T> parse;
  private volatile T value;
  private volatile Runnable onChange = () -> {};
  private String text;
  private @Nullable String lastProblem;

  private SecretFile(Path path, Function<String, T> parse) throws IOException {
    this.path = path;
    this.parse = parse;
    this.text = read(path);
    this.value = parseOrThrow(path, text, parse);
  }

  /**
   * Reads the file now, and again for as long as the result is in use.
   *
   * @param parse throws {@link IllegalArgumentException}, with a message that reveals no secret
   */
  public static <T> SecretFile<T> watch(Path path, Function<String, T> parse) throws IOException {
    SecretFile<T> file = new SecretFile<>(path, parse);
    WATCHED.add(new WeakReference<>(file));
    if (!HAS_BEGUN.getAndSet(true)) {
      READER.schedule(() -> rereadAll(), REREAD_MS, TimeUnit.MILLISECONDS);
    }
    return file;
  }

  /** Reads the file now, with the same messages for its mistakes, and does not watch it. */
  public static <T> T readOnce(Path path, Function<String, T> parse) throws IOException {
    return parseOrThrow(path, read(path), parse);
  }

  @Override
  public T get() {
    return value;
  }

  /** Sets what is called, on any thread, once the value has changed. It must not wait. */
  public SecretFile<T> whenChanged(Runnable listener) {
    onChange = listener;
    return this;
  }

  /**
   * Looks at all the files in one go, and at each path once, since waking costs more than reading.
   */
  private static void rereadAll() {
    READER.schedule(() -> rereadAll(), REREAD_MS, TimeUnit.MILLISECONDS);
    Map<Path, String> texts = new HashMap<>();
    for (Iterator<WeakReference<SecretFile<?>>> all = WATCHED.iterator(); all.hasNext(); ) {
      SecretFile<?> file = all.next().get();
      if (file == null) {
        all.remove();
      } else {
        file.rereadUnlessAmong(texts);
      }
    }
  }

  private synchronized void rereadUnlessAmong(Map<Path, String> texts) {
    try {
      if (!text.equals(texts.get(path))) {
        reread();
      }
      if (lastProblem == null) {
        texts.put(path, text);
      }
    } catch (RuntimeException e) {
      LOG.log(Level.WARNING, "Keeping the previous value of " + path, e);
    }
  }

  /** Takes up a change now, without waiting for the next look at the file. */
  public synchronized void reread() {
    try {
      String latest = read(path);
      if (!latest.equals(text)) {
        value = parseOrThrow(path, latest, parse);
        text = latest;
        LOG.log(Level.INFO, "Reloaded {0}", path);
        onChange.run();
      }
      lastProblem = null;
    } catch (IOException e) {
      if (!Objects.equals(e.getMessage(), lastProblem)) {
        lastProblem = e.getMessage();
        LOG.log(Level.WARNING, "Keeping the previous value: {0}", lastProblem);
      }
    }
  }

  private static String read(Path path) throws IOException {
    try {
      return Files.readString(path);
    } catch (IOException e) {
      throw new IOException(
          "cannot read " + path + ": check that it exists, and that this user may read it", e);
    }
  }

  private static <T> T parseOrThrow(Path path, String text, Function<String, T> parse)
      throws IOException {
    try {
      return parse.apply(text);
    } catch (IllegalArgumentException e) {
      throw new IOException("cannot use " + path + ": " + e.getMessage(), e);
    }
  }
}
