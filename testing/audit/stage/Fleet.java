import io.leeway.agent.Agent;
import io.leeway.agent.AgentLoop;
import io.leeway.agent.Gauge;
import io.leeway.agent.Source;
import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.time.Clock;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One zone's servers, each with an agent and a socket of its own. It obeys lines of standard input,
 * and logs "id what before_us after_us value" for all that it does to an agent.
 */
public final class Fleet {
  private static final String[] METRICS = {"load", "errors", "temperature", "phase"};
  private static final long STEP_US = 200_000;
  private static final long BEAT_US = 1_800_000;
  private static final long CLEARANCE_US = 25_000;

  /** A reading is of its instant and of this long before, even by a perfect clock. */
  private static final long COVERED_US = 15_000;

  private static final String TWIN = "+twin";

  private final Map<String, Server> servers = new HashMap<>();
  private final Random random;
  private final PrintWriter log;
  private final Path keys;
  private final List<InetSocketAddress> relays;
  private final boolean hasSeries;

  /**
   * The arguments are the seed, the log, the folder of keys, two relays, their port, and whether
   * the servers have series.
   */
  public static void main(String[] args) throws Exception {
    new Fleet(args).run();
  }

  private Fleet(String[] args) throws IOException {
    random = new Random(Long.parseLong(args[0]));
    log = new PrintWriter(args[1]);
    keys = Path.of(args[2]);
    int port = Integer.parseInt(args[5]);
    relays = List.of(new InetSocketAddress(args[3], port), new InetSocketAddress(args[4], port));
    hasSeries = Boolean.parseBoolean(args[6]);
  }

  private void run() throws Exception {
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in));
    while (true) {
      if (orders.ready()) {
        String[] words = orders.readLine().split(" ");
        if (words[0].equals("quit")) {
          servers.values().forEach(server -> server.stop.run());
          log.close();
          return;
        }
        obey(words);
      }
      servers.values().forEach(Server::step);
      Thread.sleep(3);
    }
  }

  private void obey(String[] words) throws IOException {
    String id = words[1];
    Server server = servers.get(id);
    if (server == null && words[0].equals("pace")) {
      return;
    }
    long beforeUs = nowUs();
    switch (words[0]) {
      case "start" -> servers.put(id, start(id, words));
      case "stop" -> servers.remove(id).stop.run();
      case "twin" -> servers.put(id + TWIN, start(id + TWIN, words));
      case "untwin" -> servers.remove(id + TWIN).stop.run();
      case "cut" -> server.connected = false;
      case "mend" -> server.connected = true;
      case "spoil" -> server.spoilt = true;
      case "restore" -> server.spoilt = false;
      case "pin" -> server.pin(words[words.length - 2], words[words.length - 1]);
      case "unpin" -> server.pinned.clear();
      case "pace" -> server.avoidsBeats = true;
      case "leave" -> server.source.leave();
      case "impersonate" -> impersonate(words);
      default -> throw new IllegalArgumentException(words[0]);
    }
    note(id, words[0], beforeUs, 0);
  }

  /**
   * One with a last word of "@FILE" joins with that token. It cannot be cut off, or leave. A word
   * "-METRIC" leaves that gauge out, and "+METRIC" adds one that is never set.
   */
  private Server start(String name, String[] words) throws IOException {
    Server server = new Server(name, gaugesOf(words));
    SourceConfig.Builder config = configure(words);
    Path keyFile = keyFile(words[1]);
    String last = words[words.length - 1];
    if (last.startsWith("@")) {
      server.runAgent(config.keyFile(keyFile, Path.of(last.substring(1))).build());
    } else {
      server.runSource(config.keyFile(keyFile).build());
    }
    return server;
  }

  /** Claims one id with the key of another, which is the last word. */
  private void impersonate(String[] words) throws IOException {
    SourceConfig config = configure(words).keyFile(keyFile(words[words.length - 1])).build();
    AgentLoop loop = new AgentLoop(new InetSocketAddress(0), "impostor");
    Source impostor = loop.add(config, Clock.SYSTEM, datagram -> true);
    for (String metric : METRICS) {
      impostor.gauge(metric).set(99);
    }
  }

  private SourceConfig.Builder configure(String[] words) {
    SourceConfig.Builder builder = SourceConfig.builder(words[1]).gauges(gaugesOf(words));
    relays.forEach(builder::relay);
    for (String word : words) {
      if (word.contains("=")) {
        builder.label(word.split("=")[0], word.split("=")[1]);
      } else if (word.contains("<") && !List.of(words).contains("-" + word.split("<")[0])) {
        builder.limit(word.split("<")[0], Double.parseDouble(word.split("<")[1]));
      }
    }
    return builder;
  }

  private static String[] gaugesOf(String[] words) {
    List<String> said = List.of(words);
    Stream<String> usual = Stream.of(METRICS).filter(name -> !said.contains("-" + name));
    Stream<String> added = said.stream().filter(word -> word.startsWith("+"));
    return Stream.concat(usual, added.map(word -> word.substring(1))).toArray(String[]::new);
  }

  private Path keyFile(String id) {
    return keys.resolve(id + ".key");
  }

  private void note(String id, String what, long beforeUs, Object value) {
    log.println(id + " " + what + " " + beforeUs + " " + (nowUs() + 1) + " " + value);
  }

  private static long nowUs() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  private final class Server {
    final String id;
    final List<String> metrics;
    final double noise = random.nextInt(10) == 0 ? 60 : 6;
    final Map<String, Double> pinned = new HashMap<>();
    Source source;
    Function<String, Gauge> gauges;
    BooleanSupplier isEnrolled;
    Runnable stop;
    Exporter exporter;
    volatile boolean connected = true;
    boolean spoilt;
    boolean avoidsBeats;
    boolean enrolled;
    long dueUs = nowUs() + random.nextLong(STEP_US);
    double load = 500 + random.nextInt(3_000);
    double temperature = random.nextInt(60) - 20;

    Server(String id, String[] metrics) {
      this.id = id;
      this.metrics = List.of(metrics);
    }

    void runSource(SourceConfig config) throws IOException {
      AgentLoop loop = new AgentLoop(new InetSocketAddress(0), id);
      source = loop.add(config, Clock.SYSTEM, datagram -> connected, this::addExporter);
      gauges = source::gauge;
      isEnrolled = source::isEnrolled;
      stop = loop::close;
    }

    void runAgent(SourceConfig config) throws IOException {
      Agent agent = Agent.start(config);
      gauges = agent::gauge;
      isEnrolled = agent::isEnrolled;
      stop = agent::close;
    }

    void addExporter(SeriesStore store) {
      if (hasSeries) {
        exporter = new Exporter(store, random);
      }
    }

    void step() {
      long nowUs = nowUs();
      if (isEnrolled.getAsBoolean() != enrolled && !id.endsWith(TWIN)) {
        enrolled = !enrolled;
        note(id, enrolled ? "enrolled" : "unenrolled", nowUs, 0);
      }
      if (exporter != null && exporter.isDue(nowUs)) {
        boolean inIncident = pinned.containsKey("temperature");
        String page = spoilt ? exporter.fail(nowUs) : exporter.publish(nowUs, inIncident ? 10 : 0);
        note(id, "page", nowUs, page);
      }
      long leadUs = COVERED_US + CLEARANCE_US;
      long sinceBeatUs = (nowUs + leadUs) % BEAT_US - leadUs;
      if (avoidsBeats && sinceBeatUs < CLEARANCE_US) {
        // The agent reports all that this held in the covered time, widened by its doubt.
        set("phase", sinceBeatUs / 1000.0);
      } else if (nowUs >= dueUs) {
        move(nowUs);
      }
    }

    void move(long nowUs) {
      dueUs = nowUs + STEP_US / 2 + random.nextLong(STEP_US);
      double jump = random.nextInt(300) == 0 ? 100 : 1;
      load = Math.max(100, Math.min(9_000, load + random.nextGaussian() * noise * jump));
      temperature = Math.max(-45, Math.min(95, temperature + random.nextGaussian() * 0.2));
      set("load", load);
      set("errors", random.nextDouble() * (random.nextInt(1_000) == 0 ? 90 : 2));
      set("temperature", temperature);
    }

    void pin(String metric, String value) {
      pinned.put(metric, Double.parseDouble(value));
    }

    /** Sixty-fourths add up exactly in floating point, and fall between the metrics' ticks. */
    void set(String metric, double wanted) {
      if (!metrics.contains(metric)) {
        return;
      }
      double value = spoilt ? Double.NaN : Math.rint(pinned.getOrDefault(metric, wanted) * 64) / 64;
      long beforeUs = nowUs();
      gauges.apply(metric).set(value);
      note(id, metric, beforeUs, value);
    }
  }
}
