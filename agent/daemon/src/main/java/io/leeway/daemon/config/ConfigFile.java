package io.leeway.daemon.config;

import static java.util.Objects.requireNonNull;
import static java.util.function.Function.identity;

import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.daemon.input.Endpoint;
import io.leeway.daemon.input.HostInput;
import io.leeway.daemon.input.Input;
import io.leeway.daemon.input.NginxInput;
import io.leeway.daemon.input.PrometheusInput;
import io.leeway.daemon.input.Sampling;
import io.leeway.daemon.input.SeriesFilter;
import io.leeway.daemon.input.SeriesName;
import io.leeway.daemon.input.Staleness;
import io.leeway.daemon.input.StatsdInput;
import io.leeway.daemon.otlp.OtlpConfig;
import io.leeway.daemon.otlp.OtlpInput;
import io.leeway.protocol.text.Notation;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Reads the daemon's config. Every mistake in it is an {@link IllegalArgumentException}. */
public final class ConfigFile {
  private static final Path PROC = Path.of("/proc");
  private static final Path SYS = Path.of("/sys");
  private static final String STATSD_ADDRESS = "127.0.0.1:8125";
  private static final String OTLP_ADDRESS = "127.0.0.1:4318";
  private static final Set<String> RELABELLING_KEYS = Set.of("source_labels", "regex");
  private static final Pattern HTTP_URL =
      Pattern.compile("https?://([\\w.-]+|\\[[\\w:.%]+])(:\\d{1,5})?([/?#].*)?");

  private final Path folder;
  private final UnaryOperator<InetSocketAddress> resolver;

  /**
   * Both are handed in so that a test needs no disk and no DNS.
   *
   * @param folder what paths in the file are relative to
   * @param resolver looks up a host's name
   */
  ConfigFile(Path folder, UnaryOperator<InetSocketAddress> resolver) {
    this.folder = folder;
    this.resolver = resolver;
  }

  public static DaemonConfig read(Path file) throws IOException {
    return read(file, Files.readString(file));
  }

  /** For text that has been read from this file already. */
  public static DaemonConfig read(Path file, String text) throws IOException {
    try {
      return new ConfigFile(file.toAbsolutePath().resolveSibling(""), Notation::resolve)
          .parse(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    } catch (UncheckedIOException e) {
      throw new IOException(file + ": " + requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  /** Returns the folder that systemd has made for the service, or the first if it has several. */
  private static Optional<Path> stateDirOfUnit() {
    return Optional.ofNullable(System.getenv("STATE_DIRECTORY"))
        .map(folders -> folders.split(":", 2)[0])
        .filter(first -> !first.isEmpty())
        .map(Path::of);
  }

  DaemonConfig parse(String text) {
    Section root = Section.of(text);
    root.allowOnly(
        "id",
        "relays",
        "key_file",
        "join_token_file",
        "allow_insecure_network",
        "labels",
        "limits",
        "clock_error",
        "retire_on_stop",
        "state_dir",
        "metrics_listen",
        "interval",
        "window",
        "host",
        "nginx",
        "prometheus",
        "statsd",
        "otlp",
        "relay");
    Sampling sampling =
        new Sampling(
            root.optional("interval", Notation::duration).orElse(Sampling.DEFAULT.interval()),
            root.optional("window", Notation::duration).orElse(Sampling.DEFAULT.window()));
    List<Input> inputs = inputs(root, sampling);
    return new DaemonConfig(
        source(root, inputs, sampling),
        sampling,
        inputs,
        // With retire_on_stop, a server that stops leaves the roster, and does not widen its
        // queries as a missing member. That gain was not measured. It is off because a server that
        // goes on working would be left out of bounded answers while its agent restarts, and
        // because a stop can then take 30 s. Turn it on where the server ends with its agent, as in
        // an autoscaled group. See journal/planned-absence.md and
        // journal/bugs/bug-316-unconfirmed-retirement.md.
        root.flag("retire_on_stop"),
        // metrics_listen lets Prometheus watch the agent itself, a gain that was not measured. It
        // is off because it gives its counters and the inputs' names to anyone who connects. Turn
        // it on where only your monitoring can reach the port. No journal entry weighs it;
        // SECURITY.md has the risk.
        root.optional("state_dir", folder::resolve).or(ConfigFile::stateDirOfUnit),
        root.optional("metrics_listen", this::address),
        // [relay] runs one of the zone's relays here and saves a process, a gain that was not
        // measured. It is off because a zone needs only two. Turn it on for two servers of a site
        // that has no hosts to spare. No journal entry weighs it; journal/packages-and-reloading.md
        // has what it adds to the package.
        root.section("relay").map(this::relay));
  }

  private SourceConfig source(Section root, List<Input> inputs, Sampling sampling) {
    SourceConfig.Builder source =
        SourceConfig.builder(root.optional("id", identity()).orElseGet(ConfigFile::hostName));
    // The agent looks these up, at the start and again whenever it needs to.
    root.list("relays", Notation::address).forEach(source::relay);
    keys(root, source);
    // SourceConfig.Builder says why allow_insecure_network and clock_error are off by default, what
    // each gains and when to turn it on. See journal/tls-and-rotation.md and journal/far-clocks.md.
    if (root.flag("allow_insecure_network")) {
      source.allowInsecureNetwork();
    }
    root.map("labels", identity()).forEach(source::label);
    root.optional("clock_error", Notation::clockError).ifPresent(source::clockError);
    inputs.forEach(input -> input.metrics().forEach(source::gauges));
    inputs.forEach(input -> input.limits().forEach(source::limit));
    root.numbers("limits").forEach(source::limit);
    return source.maxAge(sampling.maxAge()).build();
  }

  private List<Input> inputs(Section root, Sampling sampling) {
    List<Input> inputs = new ArrayList<>();
    root.section("host").ifPresent(section -> inputs.add(host(section, sampling)));
    root.section("nginx").ifPresent(section -> inputs.add(nginx(section, sampling)));
    root.sections("prometheus").forEach(section -> inputs.add(prometheus(section, sampling)));
    root.section("statsd").ifPresent(section -> inputs.add(statsd(section, sampling)));
    root.section("otlp").ifPresent(section -> inputs.add(otlp(section, sampling)));
    if (inputs.isEmpty()) {
      throw new IllegalArgumentException(
          "there is nothing to report: add [host], [nginx], [[prometheus]], [statsd] or [otlp]");
    }
    return List.copyOf(inputs);
  }

  private static Input host(Section section, Sampling sampling) {
    section.allowOnly("interfaces");
    return new HostInput(PROC, SYS, section.list("interfaces", identity()), sampling);
  }

  private Input nginx(Section section, Sampling sampling) {
    section.allowOnly(
        "status_url", "access_log", "username", "password_file", "token_file", "ca_file");
    return new NginxInput(
        endpoint(section, "status_url", sampling.interval()),
        section.optional("access_log", folder::resolve).orElse(null),
        sampling);
  }

  private Input prometheus(Section section, Sampling agents) {
    section.allowOnly(
        "url",
        "job",
        "labels",
        "metrics",
        "interval",
        "timeout",
        "username",
        "password_file",
        "token_file",
        "ca_file",
        "utf8_names",
        "drop",
        "keep",
        "gauges",
        "rates");
    Sampling sampling =
        section.optional("interval", text -> agents.every(Notation.duration(text))).orElse(agents);
    Duration timeout =
        section
            .optional("timeout", ConfigFile::timeout)
            .orElse(Collections.max(List.of(Endpoint.DEFAULT_TIMEOUT, sampling.interval())));
    Input input =
        new PrometheusInput(
            endpoint(section, "url", timeout),
            // With utf8_names an exporter gives names such as queue.depth, as it does to Prometheus
            // 3, so rules that quote them work. That gain has no measure. It is off because a
            // stored query of queue_depth would then find no series. Turn it on where queries use
            // the quoted names. See journal/reading-what-prometheus-reads.md.
            section.flag("utf8_names"),
            labels(section),
            metricNames(section),
            new SeriesFilter(rules(section, "drop"), rules(section, "keep")),
            section.map("gauges", SeriesName::parse),
            section.map("rates", SeriesName::parse),
            sampling);
    if (!input.metrics().isEmpty() && sampling.intervalUs() > agents.intervalUs()) {
      throw section.mistake(
          "interval", "a page with gauges or rates must be read at the agent's interval or faster");
    }
    return input;
  }

  /** Reads tables that give a regular expression for each of some labels. */
  private static List<Map<String, String>> rules(Section section, String key) {
    List<Map<String, String>> rules = new ArrayList<>();
    for (Section rule : section.sections(key)) {
      if (rule.keys().isEmpty()) {
        throw section.mistake(key, "give each rule a label, as in { __name__ = \"go_.*\" }");
      }
      Map<String, String> patterns = new TreeMap<>();
      for (String label : rule.keys()) {
        if (RELABELLING_KEYS.contains(label)) {
          throw rule.mistake(
              label, "write a rule as { LABEL = \"PATTERN\" }, and not as in Prometheus");
        }
        String pattern = rule.required(label, SeriesFilter::checkPattern);
        String added = labels(section).get(label);
        // Such a rule would fit every series in Prometheus, and none here.
        if (!added.isEmpty() && SeriesFilter.matches(pattern, added)) {
          throw rule.mistake(
              label, "a rule sees only the page's own labels, so remove this test of the input's");
        }
        patterns.put(label, pattern);
      }
      rules.add(patterns);
    }
    return rules;
  }

  private Endpoint endpoint(Section section, String urlKey, Duration timeout) {
    Optional<String> username = section.optional("username", identity());
    Optional<Path> password = section.optional("password_file", folder::resolve);
    Optional<Path> token = section.optional("token_file", folder::resolve);
    if (username.isPresent() != password.isPresent()) {
      throw section.missing(username.isPresent() ? "password_file" : "username");
    } else if (password.isPresent() && token.isPresent()) {
      throw section.mistake("token_file", "give a password or a token, and not both");
    }
    return new Endpoint(
        section.required(urlKey, ConfigFile::url),
        timeout,
        password
            .or(() -> token)
            .map(file -> new Endpoint.Login(username.orElse(null), file))
            .orElse(null),
        section.optional("ca_file", folder::resolve).map(CaFile::new).orElse(null));
  }

  private Input statsd(Section section, Sampling sampling) {
    section.allowOnly(
        "listen", "job", "labels", "metrics", "max_silence", "forget_after", "gauges", "rates");
    return new StatsdInput(
        section.optional("listen", this::address).orElseGet(() -> address(STATSD_ADDRESS)),
        labels(section),
        PushedNames.of(metricNames(section).patterns()),
        section.map("gauges", identity()),
        section.map("rates", identity()),
        staleness(section, Staleness.DEFAULT),
        sampling,
        Clock.SYSTEM);
  }

  private Input otlp(Section section, Sampling sampling) {
    section.allowOnly(
        "listen",
        "labels",
        "metrics",
        "max_silence",
        "forget_after",
        "whole_collections",
        "unique_resources");
    return new OtlpInput(
        section.optional("listen", this::address).orElseGet(() -> address(OTLP_ADDRESS)),
        new OtlpConfig(
            labels(section),
            PushedNames.ofOtlp(metricNames(section).patterns()),
            staleness(section, OtlpConfig.DEFAULT_STALENESS),
            // With whole_collections, a metric that loses a series stays known, which saves one
            // collection: a minute, by default. It is off because the series may only be in another
            // request, and a sum would then be too low. Turn it on if series often end, and neither
            // a sender nor a Collector has a batch size. See journal/otlp-without-guesses.md.
            section.flag("whole_collections"),
            // With unique_resources, a Collector, a proxy and a sender that keeps no connection are
            // admitted, where their metrics would never be known. It is off because two workers
            // with one resource would pass for one sender, which once bounded a sum of 510 at 10.
            // Turn it on if no two processes have the same resource.
            // See journal/otlp-without-guesses.md.
            section.flag("unique_resources")),
        sampling);
  }

  /** Reads the labels that an input gives all its series, of which {@code job} is one. */
  private static Labels labels(Section section) {
    Map<String, String> labels = section.map("labels", identity());
    Optional<String> job = section.optional("job", identity());
    if (job.isPresent() && labels.put("job", job.get()) != null) {
      throw section.mistake("job", "give it here or in labels, and not in both");
    }
    return Labels.of(labels);
  }

  private static MetricNames metricNames(Section section) {
    List<String> patterns = section.list("metrics", MetricNames::checkPattern);
    return patterns.isEmpty() ? MetricNames.ANY : new MetricNames(patterns);
  }

  private static Duration timeout(String text) {
    Duration timeout = Notation.duration(text);
    if (timeout.toMillis() < 10 || timeout.compareTo(Duration.ofMinutes(5)) > 0) {
      throw new IllegalArgumentException("give a timeout between 10ms and 5m");
    }
    return timeout;
  }

  private static Staleness staleness(Section section, Staleness usual) {
    return new Staleness(
        section.optional("max_silence", Notation::duration).orElse(usual.maxSilence()),
        section.optional("forget_after", Notation::duration).orElse(usual.forgetAfter()));
  }

  private DaemonConfig.Relay relay(Section section) {
    section.allowOnly("zone", "listen", "coordinators", "credentials");
    // Only checked here: a relay looks its coordinators up each time it dials.
    if (section.list("coordinators", Notation::address).isEmpty()) {
      throw section.missing("coordinators");
    }
    return new DaemonConfig.Relay(
        section.required("zone", identity()),
        section.required("listen", this::address),
        section.list("coordinators", identity()),
        section.optional("credentials", folder::resolve));
  }

  private void keys(Section root, SourceConfig.Builder source) {
    Optional<Path> token = root.optional("join_token_file", folder::resolve);
    Optional<Path> key = root.optional("key_file", folder::resolve);
    try {
      if (token.isPresent()) {
        source.keyFile(key.orElseThrow(() -> root.missing("key_file")), token.get());
      } else if (key.isPresent()) {
        source.keyFile(key.get());
      }
    } catch (IOException e) {
      throw root.mistake("key_file", String.valueOf(e.getMessage()));
    }
  }

  /** A name that cannot be looked up is no mistake in the file, since a later start may find it. */
  private InetSocketAddress address(String text) {
    InetSocketAddress named = Notation.address(text);
    try {
      return resolver.apply(named);
    } catch (IllegalArgumentException e) {
      throw new UncheckedIOException(new UnknownHostException(e.getMessage()));
    }
  }

  /** The JDK's URI has no host if that has an underscore, so the text itself is checked. */
  private static URI url(String text) {
    if (!HTTP_URL.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "give a URL such as http://127.0.0.1:8080/status, and any password in password_file");
    }
    return URI.create(text);
  }

  /** From the kernel, since the JDK's way of asking fails for a name that is not in the DNS. */
  private static String hostName() {
    try {
      return Files.readString(PROC.resolve("sys/kernel/hostname")).strip();
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot find this host's name: set id", e);
    }
  }
}
