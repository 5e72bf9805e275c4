package io.leeway.daemon.input;

import static io.leeway.daemon.input.PageParser.UP;
import static java.util.Objects.requireNonNull;

import io.leeway.agent.Rate;
import io.leeway.agent.instrument.ExactSum;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeInterval;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An exporter's whole page, and the series {@code up}, which is 1 if it could be read and otherwise
 * 0. The config may also choose series to add up into gauges.
 */
public final class PrometheusInput implements Input {
  /** A gauge, the series that make it, and their rate if they are counters. */
  private record Choice(String gauge, SeriesName selector, @Nullable Rate rate) {}

  /** The page's own feed is added once the page has been read. */
  private record Feeds(
      SeriesStore store, Feed up, UnknownMetrics unseen, UnknownMetrics failedParts) {}

  private record Reading(Scrape.Builder builder, PageParser parser, TimeInterval when) {}

  private static final int READS_PER_RETRY = 60;

  private final List<?> settings;
  private final Endpoint endpoint;
  private final HttpPage page;
  private final FormatChoice format;

  /** What tells this page from others in a checkpoint. It is a digest, as a URL may be secret. */
  private final UUID identity;

  /** This is the same without the labels, which change nothing that the exporter says. */
  private final UUID exporter;

  private final SeriesFilter filter;
  private final Sampling sampling;
  private final FeedConfig feedConfig;
  private final MetricNames expected;
  private final ExporterHealth health;
  private final List<Choice> choices = new ArrayList<>();
  private volatile long maxBytes = SeriesLimits.INPUT_BYTES;
  private volatile SpareMemory spare = new SpareMemory(0);
  private @Nullable Feeds feeds;
  private volatile @Nullable Feed pageFeed;
  private Duration lastReadTook = Duration.ZERO;
  private long reads;
  private long borrowedBytes;

  /** The metrics that no query needs and that could not be recorded, which are seldom tried. */
  private Set<String> leftOut = Set.of();

  /** The series named {@code up} on the last page that was read, as a federated one has. */
  private Family pagesUp = Scrape.EMPTY.family(UP);

  private final Map<String, PageParser.Sample> lastSamples = new HashMap<>();

  /**
   * Both maps are from a gauge's name to what it selects.
   *
   * @param asksForUtf8Names whether the exporter is told that it need not escape its names
   * @param labels added to every series
   * @param expected the metrics that are unknown until the page has been read
   * @param filter the series that are left out
   * @param gauges reported as they are
   * @param rates counters, reported as their rise in a second
   */
  public PrometheusInput(
      Endpoint endpoint,
      boolean asksForUtf8Names,
      Labels labels,
      MetricNames expected,
      SeriesFilter filter,
      Map<String, SeriesName> gauges,
      Map<String, SeriesName> rates,
      Sampling sampling) {
    this.endpoint = endpoint;
    this.settings =
        List.of(endpoint, asksForUtf8Names, labels, expected, filter, gauges, rates, sampling);
    this.filter = filter;
    this.format = new FormatChoice(asksForUtf8Names);
    this.page = new HttpPage(endpoint, format.accept());
    String url = endpoint.url() + (filter.equals(SeriesFilter.NONE) ? "" : " " + filter);
    this.identity = digestOf(url, asksForUtf8Names, labels);
    this.exporter = digestOf(url, asksForUtf8Names);
    this.sampling = sampling;
    this.expected = expected;
    this.health =
        new ExporterHealth(expected, filter, new ExportersKernel(Path.of("/"), endpoint.url()));
    this.feedConfig =
        FeedConfig.of(sampling.maxAge())
            .withLabels(labels)
            .withNewCounters(FeedConfig.NewCounters.MAY_BE_OLD);
    gauges.forEach((gauge, selector) -> choices.add(new Choice(gauge, selector, null)));
    rates.forEach(
        (gauge, selector) -> choices.add(new Choice(gauge, selector, sampling.newRate())));
  }

  @Override
  public String name() {
    return "prometheus " + endpoint.publicUrl();
  }

  @Override
  public Optional<Duration> interval() {
    return Optional.of(sampling.interval());
  }

  @Override
  public Optional<Duration> timeout() {
    return Optional.of(endpoint.timeout());
  }

  @Override
  public Object settings() {
    return settings;
  }

  @Override
  public List<String> metrics() {
    return choices.stream().map(Choice::gauge).toList();
  }

  @Override
  public boolean hasSeries() {
    return true;
  }

  @Override
  public void addFeeds(SeriesStore store) {
    Feed up = store.addFeed(feedConfig.withOnly(UP::equals));
    up.outlastRestartsAs("up " + identity);
    feeds =
        new Feeds(
            store,
            up,
            new UnknownMetrics(store, feedConfig.labels()),
            new UnknownMetrics(store, feedConfig.labels()));
    configure(feeds);
  }

  @Override
  public boolean takeOverFeeds(Input stopped) {
    if (!(stopped instanceof PrometheusInput earlier) || !identity.equals(earlier.identity)) {
      return false;
    }
    feeds = requireNonNull(earlier.feeds);
    pageFeed = earlier.pageFeed;
    pagesUp = earlier.pagesUp;
    configure(feeds);
    return true;
  }

  private void configure(Feeds own) {
    Feed up = own.up();
    Feed read = pageFeed;
    up.readEvery(sampling.interval());
    own.store().notes().add("health " + exporter, health);
    own.store().lastingNotes().add("names " + digestOf(endpoint.url()), health.givenNames());
    // A read that has not ended has not failed, so the last verdict stands until it does.
    up.standFor(sampling.maxAge().plus(endpoint.timeout()));
    if (read == null) {
      up.awaitMetrics(expected);
      own.unseen().replace(health.beforeAnyRead(), () -> {});
    } else {
      read.readEvery(sampling.interval());
    }
  }

  @Override
  public void limitBytes(long most) {
    maxBytes = most;
  }

  @Override
  public void borrowFrom(SpareMemory memory) {
    spare = memory;
  }

  @Override
  public void removeFeeds() {
    spare.lend(this, 0);
    Optional.ofNullable(pageFeed).ifPresent(Feed::close);
    requireNonNull(feeds).up().close();
    feeds.unseen().close();
    feeds.failedParts().close();
    feeds.store().notes().remove(health);
    feeds.store().lastingNotes().remove(health.givenNames());
  }

  @Override
  public List<String> check() throws IOException {
    Scrape.Builder builder = new Scrape.Builder(health::mayBeAFlag, any -> false, maxBytes);
    PageParser parser = parserOf(builder, new HashMap<>(), Clock.SYSTEM.wallUs());
    fetch(parser);
    Map<String, Integer> series = new HashMap<>();
    health
        .judge(builder, parser.unpublished(), parser::linesOf)
        .metrics()
        .keySet()
        .forEach(it -> series.put(it, parser.linesOf(it)));
    List<String> remarks = new ArrayList<>();
    health
        .problem()
        .ifPresent(
            problem ->
                remarks.add(problem + ". The metrics that may have come from there are unknown."));
    remarks.addAll(PageLimits.largeAmong(series, maxBytes + SpareMemory.ofThisHeap().leftTo(this)));
    return remarks;
  }

  @Override
  public void read(InputSample sample) throws IOException {
    if (++reads % READS_PER_RETRY == 0) {
      leftOut = Set.of();
    }
    Reading reading = readPage(sample);
    Scrape.Builder builder = reading.builder();
    PageParser parser = reading.parser();
    TimeInterval when = reading.when();
    lastReadTook = Duration.of(when.widthUs(), ChronoUnit.MICROS);
    Scrape published = health.judge(builder, parser.unpublished(), parser::linesOf);
    // A page keeps a little more than it needs, so that it can grow while another has the rest.
    borrowedBytes = Math.min(builder.bytes() * 9 / 8, builder.maxBytes()) - maxBytes;
    spare.lend(this, borrowedBytes);
    if (parser.rememberedBytes() > 2 * (maxBytes + Math.max(0, borrowedBytes))) {
      // Most of them are of selectors that were given up, and the memory for those is returned.
      lastSamples.clear();
    }
    Scrape scrape = published.withWholeSelections();
    pagesUp = scrape.metrics().getOrDefault(UP, Scrape.EMPTY.family(UP));
    sample.putSeries(published, when.earliestUs(), when.widthUs());

    List<String> problems = new ArrayList<>();
    health.problem().ifPresent(problems::add);
    if (parser.problem() != null) {
      problems.add(parser.problem());
    }
    problems.addAll(PageLimits.passedIn(published, builder.maxBytes()));
    leftOut = new HashSet<>();
    scrape
        .metrics()
        .forEach(
            (metric, family) -> {
              if (!wants(metric)) {
                if (family.problem() != null && !family.isWithheld()) {
                  leftOut.add(metric);
                }
              } else if (family.problem() != null
                  && family.problem() != Unknown.NOT_EVALUATED
                  && !scrape.isSifted(metric)) {
                problems.add(metric + " is unknown, because " + family.problem().explanation());
              }
            });
    for (Choice choice : choices) {
      if (health.failedParts().mayHaveHad(choice.selector())) {
        problems.add("the exporter could not read all the series for " + choice.gauge());
      } else if (!putGauge(choice, scrape.family(choice.selector().name()), when, sample)) {
        problems.add("the page has no series for " + choice.gauge());
      } else if (choice.rate() != null && choice.rate().isReadTooSlowly()) {
        problems.add(InputSample.tooSlowFor(choice.gauge()));
      }
    }
    if (!problems.isEmpty()) {
      throw new IOException(String.join("; ", problems));
    }
  }

  @Override
  public void publish(InputSample sample) {
    Feed up = requireNonNull(feeds).up();
    if (sample.hasSeries()) {
      UnknownMetrics unseen = feeds.unseen();
      Runnable publishWithUnseen = () -> unseen.replace(health.unseen(), () -> publishPage(sample));
      feeds.failedParts().replace(health.ofFailedParts(), publishWithUnseen);
    } else if (pageFeed == null) {
      feeds.unseen().replace(health.withoutAnyPage(), () -> {});
    } else {
      pageFeed.fail();
    }
    Scrape.Builder scrape =
        new Scrape.Builder(up::wants).add(UP, Labels.NONE, sample.hasSeries() ? 1 : 0);
    addPagesUp(scrape, sample.hasSeries());
    up.publishRead(scrape.build(), sample.atUs(), sample.tookUs());
  }

  private static UUID digestOf(Object... parts) {
    return UUID.nameUUIDFromBytes(List.of(parts).toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Reads the page, and at once again as text if a trial of OpenMetrics has come to nothing. */
  private Reading readPage(InputSample sample) throws IOException {
    Scrape.Builder builder =
        new Scrape.Builder(this::wants, metric -> !leftOut.contains(metric), maxBytes)
            .borrowingFrom(() -> spare.lendAllTo(this))
            .siftingFor(requireNonNull(feeds).up(), this::needsItself)
            .givingUpFirst(this::isOnlyAskedAbout)
            .sharedAmong(() -> requireNonNull(feeds).up().tokensByMetric());
    PageParser parser = parserOf(builder, lastSamples, sample.wallUs());
    boolean isTrial = format.isOnTrial();
    page.askWith(format.accept());
    try {
      TimeInterval when = sample.time(() -> fetch(parser));
      if (format.onPage(builder::names, parser.hasCounters(), page.isOpenMetrics())) {
        return new Reading(builder, parser, when);
      }
    } catch (IOException e) {
      spare.lend(this, borrowedBytes);
      format.onFailure();
      if (!isTrial || e.getCause() instanceof SocketTimeoutException) {
        throw e;
      }
    }
    return readPage(sample);
  }

  private PageParser parserOf(
      Scrape.Builder builder, Map<String, PageParser.Sample> samples, long wallUs) {
    return new PageParser(builder, samples, wallUs)
        .tellingTypesTo(health::onType)
        .leavingOut(filter, health::isJudgedBy);
  }

  private void fetch(PageParser parser) throws IOException {
    page.fetch(parser::onLine, parser::takeUsualLines);
    if (parser.hasTextButNoSample() || parser.isBlank()) {
      throw new IOException(
          "cannot read %s: it is %s"
              .formatted(
                  endpoint.publicUrl(),
                  parser.isBlank() ? "blank" : "not in Prometheus's text format"));
    }
  }

  /** A slow page stands until a next read that is twice as slow would have ended. */
  private void publishPage(InputSample sample) {
    Feed feed = pageFeed;
    if (feed == null) {
      feed = requireNonNull(feeds).store().addFeed(feedConfig.withOnly(it -> !it.equals(UP)));
      feed.outlastRestartsAs("page " + identity);
      feed.claimOnly(health.ofThePage());
      feed.readEvery(sampling.interval());
      pageFeed = feed;
    }
    Duration untilNext = sampling.interval().plus(lastReadTook.multipliedBy(2));
    feed.standFor(Collections.max(List.of(sampling.maxAge(), untilNext)));
    sample.publishTo(feed);
    requireNonNull(feeds).up().awaitMetrics(null);
  }

  /**
   * A page's {@code up} with no labels is the same series as the agent's, so the two must agree.
   */
  private void addPagesUp(Scrape.Builder scrape, boolean wasRead) {
    if (wasRead && pagesUp.problem() != null) {
      scrape.unknown(UP, pagesUp.problem());
    }
    for (int i = 0; i < pagesUp.series().size(); i++) {
      Labels labels = pagesUp.series().get(i);
      if (labels.equals(Labels.NONE)) {
        if (wasRead && pagesUp.values()[i] != 1) {
          scrape.unknown(UP, Unknown.AMBIGUOUS);
        }
      } else if (wasRead) {
        scrape.add(UP, labels, pagesUp.values()[i]);
        Optional.ofNullable(pagesUp.stampsUs().get(i))
            .ifPresent(atUs -> scrape.stampLast(UP, atUs));
      } else {
        scrape.unknown(UP, Unknown.INPUT_FAILED);
      }
    }
  }

  private boolean wants(String metric) {
    return requireNonNull(feeds).up().wants(metric) || needsItself(metric);
  }

  private boolean isOnlyAskedAbout(String metric) {
    return requireNonNull(feeds).up().isOnlyAskedAbout(metric) && !needsItself(metric);
  }

  private boolean needsItself(String metric) {
    return health.isJudgedBy(metric)
        || choices.stream().anyMatch(choice -> choice.selector().name().equals(metric));
  }

  /** Returns whether it selects any series. */
  private static boolean putGauge(
      Choice choice, Family family, TimeInterval when, InputSample sample) {
    Map<Labels, Double> values = new LinkedHashMap<>();
    long earliestUs = when.earliestUs();
    long latestUs = when.latestUs();
    for (int i = 0; i < family.series().size(); i++) {
      if (choice.selector().selects(family.series().get(i))) {
        // A series that is on the page twice has no one value.
        values.merge(family.series().get(i), family.values()[i], (first, second) -> Double.NaN);
        Long stampUs = family.stampsUs().get(i);
        if (stampUs != null) {
          earliestUs = Math.min(earliestUs, sample.monotonicUsOf(stampUs));
          latestUs = Math.max(latestUs, sample.monotonicUsOf(stampUs));
        }
      }
    }
    if (values.isEmpty()) {
      return false;
    }
    double sum = ExactSum.of(values.values());
    Rate rate = choice.rate();
    TimeInterval taken = new TimeInterval(earliestUs, latestUs);
    if (rate == null) {
      sample.put(choice.gauge(), sum);
    } else {
      sample.putRate(choice.gauge(), rate.update(taken, values));
    }
    return true;
  }
}
