import io.leeway.agent.AgentLoop;
import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.time.Clock;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An agent with a valid key, whose series have any number of labels. It runs until killed. */
public final class Hog {
  private static final char FIRST_NAME = '\u4e00';

  /**
   * The arguments are the id, its site, the key's file, the number of series, the number of their
   * labels, whether they are new each time, the relays' port, and the relays.
   */
  public static void main(String[] args) throws Exception {
    SourceConfig.Builder config = SourceConfig.builder(args[0]).gauges("loot");
    config.label("site", args[1]).label("rack", "loot").keyFile(Path.of(args[2]));
    for (int n = 7; n < args.length; n++) {
      config.relay(new InetSocketAddress(args[n], Integer.parseInt(args[6])));
    }
    CompletableFuture<Feed> feed = new CompletableFuture<>();
    FeedConfig feedConfig = FeedConfig.of(Duration.ofSeconds(2));
    AgentLoop loop = new AgentLoop(new InetSocketAddress(0), args[0]);
    loop.add(config.build(), Clock.SYSTEM, any -> true, s -> feed.complete(s.addFeed(feedConfig)));
    int count = Integer.parseInt(args[3]);
    double[] values = new double[count];
    Arrays.fill(values, 1);
    for (int first = 0; ; first += Boolean.parseBoolean(args[5]) ? count : 0) {
      List<Labels> series = new ArrayList<>();
      for (int n = first; n < first + count; n++) {
        series.add(labels(Integer.parseInt(args[4]), n));
      }
      // Not by way of Scrape.Builder, which keeps to the limits.
      Scrape scrape = new Scrape(Map.of("noise", Scrape.Family.of(series, values)));
      feed.get().publish(scrape, System.currentTimeMillis() * 1000);
      Thread.sleep(900);
    }
  }

  private static Labels labels(int count, int serial) {
    Map<String, String> labels = new HashMap<>();
    for (int n = 0; n < count; n++) {
      labels.put(Character.toString(FIRST_NAME + n), n == 0 ? Integer.toString(serial) : "v");
    }
    return Labels.of(labels);
  }
}
