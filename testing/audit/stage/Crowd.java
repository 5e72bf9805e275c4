import io.leeway.agent.Agent;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Honest servers, each with 500 series whose values are their disks' numbers. */
public final class Crowd {
  private static final int DISKS = 500;

  /** After a guest's arguments comes the number of servers. Their keys are beside the guest's. */
  public static void main(String[] args) throws Exception {
    List<Feed> feeds = new ArrayList<>();
    FeedConfig feed = FeedConfig.of(Duration.ofSeconds(5));
    for (int n = 0; n < Integer.parseInt(args[5]); n++) {
      String id = args[0] + n;
      Path keyFile = Path.of(args[1]).resolveSibling(id + ".key");
      Agent.start(Guest.config(args, id, keyFile).build(), store -> feeds.add(store.addFeed(feed)));
    }
    double[] values = IntStream.range(0, DISKS).asDoubleStream().toArray();
    List<Labels> disks =
        IntStream.range(0, DISKS).mapToObj(n -> Labels.of("disk", Integer.toString(n))).toList();
    while (true) {
      for (Feed each : feeds) {
        Scrape.Family used = Scrape.Family.of(disks, values.clone());
        each.publish(new Scrape(Map.of("used", used)), System.currentTimeMillis() * 1000);
      }
      Thread.sleep(900);
    }
  }
}
