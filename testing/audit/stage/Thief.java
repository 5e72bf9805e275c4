import io.leeway.agent.Agent;
import io.leeway.agent.SourceConfig;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * An agent with a stolen key or join token. It reports false values for a while, tries to retire
 * its id, and prints whether it then has a key, whether it was enrolled, and when it reported.
 */
public final class Thief {
  private static final double FALSE_VALUE = 99;
  private static final Duration TIME_TO_RETIRE = Duration.ofSeconds(8);

  /**
   * The arguments are the id, its site, its gauge, the key's file, the token's file, the seconds to
   * report for, the relays' port, and the relays.
   */
  public static void main(String[] args) throws Exception {
    String gauge = args[2];
    Path keyFile = Path.of(args[3]);
    Path tokenFile = Path.of(args[4]);
    SourceConfig.Builder config = SourceConfig.builder(args[0]);
    config.label("site", args[1]).label("rack", "loot").gauges(gauge);
    for (int n = 7; n < args.length; n++) {
      config.relay(new InetSocketAddress(args[n], Integer.parseInt(args[6])));
    }
    if (Files.exists(tokenFile)) {
      config.keyFile(keyFile, tokenFile);
    } else {
      config.keyFile(keyFile);
    }
    try (Agent agent = Agent.start(config.build())) {
      agent.gauge(gauge).set(FALSE_VALUE);
      boolean wasEnrolled = false;
      long fromMs = System.currentTimeMillis();
      for (int tenths = 0; tenths < 10 * Integer.parseInt(args[5]); tenths++) {
        Thread.sleep(100);
        wasEnrolled |= agent.isEnrolled();
      }
      long untilMs = System.currentTimeMillis();
      agent.retire(TIME_TO_RETIRE);
      Thread.sleep(1_000); // For a request to leave, even from one that is not enrolled.
      System.out.println(Files.exists(keyFile) + " " + wasEnrolled + " " + fromMs + " " + untilMs);
    }
  }
}
