import io.leeway.micrometer.LeewayMeterRegistry;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** A program with the Micrometer bridge. It obeys lines of standard input. */
public final class Meters {
  private final long startedNs = System.nanoTime();
  private final CompletableFuture<Integer> waiting = new CompletableFuture<>();
  private final LeewayMeterRegistry registry;
  private volatile boolean databaseIsDown;

  public static void main(String[] args) throws Exception {
    Meters meters = new Meters(args);
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in));
    orders.lines().forEach(meters::obey);
  }

  private Meters(String[] args) throws Exception {
    registry = LeewayMeterRegistry.builder().start(Guest.config(args));
    Gauge.builder("jobs", () -> 3).tag("queue", "mail").register(registry);
    Gauge.builder("jobs", this::countJobs).tag("queue", "billing").register(registry);
    FunctionCounter.builder("gets", this, Meters::gets).tag("cache", "a").register(registry);
  }

  private void obey(String order) {
    switch (order) {
      case "pool" -> Gauge.builder("waiting", () -> 2).register(registry);
      case "throw" -> databaseIsDown = true;
      case "bind" -> bindOldCache();
      case "hang" -> Gauge.builder("waiting", waiting::join).register(registry);
      case "mend" -> {
        databaseIsDown = false;
        waiting.complete(900);
      }
      default -> throw new IllegalArgumentException(order);
    }
  }

  /** It has long been in use, and its first reading is too slow to count. */
  private void bindOldCache() {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    FunctionCounter.builder("gets", this, meters -> oldGets(isFirst.getAndSet(false)))
        .tag("cache", "b")
        .register(registry);
  }

  private double oldGets(boolean isSlow) {
    if (isSlow) {
      new CompletableFuture<>().completeOnTimeout(0, 1100, TimeUnit.MILLISECONDS).join();
    }
    return 1e9 + gets();
  }

  /** A hundred a second. */
  private double gets() {
    return (System.nanoTime() - startedNs) / 1e7;
  }

  private int countJobs() {
    if (databaseIsDown) {
      throw new IllegalStateException("no connection");
    }
    return 5000;
  }
}
