import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import java.time.Duration;
import java.util.Random;
import java.util.StringJoiner;

/** One server's series. Each page that the agent gets is returned as "metric:label=value,...". */
final class Exporter {
  private static final int CUSTOMERS = 12;
  private static final String[] CODES = {"200", "500"};
  private static final String[] EDGES = {"0.1", "0.2", "0.4", "0.8", "1.6", "+Inf"};
  private static final long INTERVAL_US = 900_000;
  private static final long JITTER_US = 100_000;
  private static final long SLOW_SPELL_US = 7_000_000;

  private final Feed feed;
  private final Random random;
  private final int[] sessions = new int[CUSTOMERS];
  private final long[] requests = new long[CODES.length];
  private final long[] buckets = new long[EDGES.length];
  private long dueUs;
  private Scrape.Builder scrape;
  private StringJoiner page;

  Exporter(SeriesStore store, Random random) {
    this.feed = store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));
    this.random = random;
  }

  boolean isDue(long nowUs) {
    return nowUs >= dueUs;
  }

  String fail(long nowUs) {
    dueUs = nowUs + INTERVAL_US;
    feed.fail();
    return "failed";
  }

  String publish(long nowUs, int backlog) {
    dueUs = nowUs + INTERVAL_US + random.nextLong(JITTER_US);
    scrape = new Scrape.Builder(metric -> true);
    page = new StringJoiner(",");
    add("backlog", "queue", "mail", backlog);
    addSessions();
    addRequests();
    addLatencies(nowUs);
    feed.publish(scrape.build(), nowUs);
    return page.toString();
  }

  /** Customers come and go, and the later ones are so rare that a rack often has none. */
  private void addSessions() {
    for (int n = 0; n < CUSTOMERS; n++) {
      if (random.nextInt(4) == 0) {
        sessions[n] = random.nextInt(1 + n * n / 4) == 0 ? 1 + random.nextInt(100) : 0;
      }
      if (sessions[n] > 0 || n == 0) {
        add("sessions", "customer", "k" + n, sessions[n]);
      }
    }
  }

  /** A counter is reset now and then. */
  private void addRequests() {
    for (int n = 0; n < CODES.length; n++) {
      requests[n] = (random.nextInt(60) == 0 ? 0 : requests[n]) + 1 + random.nextInt(100 >> 3 * n);
      add("requests_total", "code", CODES[n], requests[n]);
    }
  }

  /** All servers grow slower and faster together, so that the fleet's quantile changes bucket. */
  private void addLatencies(long nowUs) {
    int slowest = 1 + (int) (nowUs / SLOW_SPELL_US % (EDGES.length - 1));
    for (int request = 0; request < 20; request++) {
      for (int n = random.nextInt(slowest + 1); n < EDGES.length; n++) {
        buckets[n]++;
      }
    }
    for (int n = 0; n < EDGES.length; n++) {
      add("latency_bucket", "le", EDGES[n], buckets[n]);
    }
  }

  private void add(String metric, String label, String labelValue, long value) {
    scrape.add(metric, Labels.of(label, labelValue), value);
    page.add(metric + ":" + labelValue + "=" + value);
  }
}
