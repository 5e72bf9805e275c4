package io.leeway.agent.series;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.stream.Collectors.toSet;

import io.leeway.agent.series.value.MetricNames;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.profile.Kinship;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one input hands its series to a {@code SeriesStore}. Any thread may call. The expressions
 * that depend on it are evaluated before a call returns, so call away from beats.
 */
public final class Feed implements AutoCloseable {
  private static final int MAX_NAME_CHARACTERS = 2_000_000;

  /** A saved feed with this mark has two more times. Earlier builds wrote 0 or 1 in its place. */
  private static final int HAS_RESUMED = 2;

  private final FeedSink sink;
  private final FeedConfig config;
  private volatile long maxAgeUs;
  private volatile long intervalUs = Long.MAX_VALUE;
  private volatile long memoryUs = Long.MAX_VALUE;
  private final boolean isOfGauges;

  /** Only a feed of pushed series has one, which may be empty. */
  private volatile @Nullable String jobOfSender;

  private volatile int obeyedDrops;

  private final FeedJobs jobs = new FeedJobs();
  private volatile Runnable namesListener = () -> {};
  private volatile Labels profileLabels;
  private volatile @Nullable MetricNames awaitedMetrics;

  /** The series whose samples the input is now missing, with no record of that. */
  private volatile @Nullable Loss loss;

  private volatile @Nullable Claim claim;

  /** What a dropped request may have had, until the input has heard all its senders again. */
  private volatile @Nullable MetricNames dropped;

  // Only the evaluator changes these, under its lock.
  private boolean failed;
  private boolean closed;
  private long scrapes;
  private long edition;
  private volatile boolean listsAllItsMetrics;
  private volatile boolean hasHadTooManyMetrics;
  private long readAtUs;
  private long sampledAtUs;
  private long firstReadAtUs;
  private long firstSampledAtUs;

  /** A {@code Youth} learns that the server is new only at a scrape, so no window may sooner. */
  private boolean wasReadAsNew;

  private volatile @Nullable Recording recording;
  private volatile String lastingName = "";
  private boolean isOfEarlierRun;
  private boolean mayHaveLostScrapes;

  /** When the scrape was taken that followed the last which a restart has lost. */
  private long resumedAtUs = Long.MIN_VALUE;

  /** What is added to the input's clock, so that it runs on from its samples of an earlier boot. */
  private long clockLeadUs;

  /** Every metric that the input has had, because a page that lacks one may only be incomplete. */
  private volatile Set<String> metrics = Set.of();

  private volatile Set<String> goneMetrics = Set.of();

  private Set<String> formerMetrics = Set.of();

  public Feed(FeedSink sink, FeedConfig config, boolean isOfGauges) {
    this.sink = sink;
    this.obeyedDrops = sink.dropsOfSenders();
    this.config = config;
    this.isOfGauges = isOfGauges;
    this.profileLabels = config.labels();
    this.maxAgeUs = MICROSECONDS.convert(config.maxAge());
  }

  /** Whether some expression needs the metric. The series of any other are only recorded. */
  public boolean wants(String metric) {
    return sink.wants(metric);
  }

  /** Returns whether only one-off questions need the metric, so that it is given up first. */
  public boolean isOnlyAskedAbout(String metric) {
    return sink.isOnlyAskedAbout(metric);
  }

  /** Returns, by metric, the numbers of the tokens whose standing queries need it. */
  public Map<String, Set<Integer>> tokensByMetric() {
    return sink.tokensByMetric();
  }

  Set<String> wantedMetrics() {
    return sink.wantedMetrics();
  }

  /** Returns the tests of the selectors that may find its series of a metric, and which stand. */
  Map<SeriesTests, Boolean> selectorsOf(String metric) {
    return sink.selectorsOf(metric, config.labels());
  }

  /** Begins a scrape that gathers what the expressions need. */
  public Scrape.Builder newScrape() {
    return new Scrape.Builder(this::wants)
        .givingUpFirst(this::isOnlyAskedAbout)
        .sharedAmong(this::tokensByMetric);
  }

  /**
   * Replaces all the input's series.
   *
   * @param sampledAtUs when the values were taken, which windows are measured by. It may be on any
   *     clock, if that is the same for each scrape.
   */
  public void publish(Scrape scrape, long sampledAtUs) {
    publish(scrape, sampledAtUs, 0);
  }

  /** Replaces all the input's series with values that were taken at some time in a span. */
  public void publish(Scrape scrape, long earliestUs, long doubtUs) {
    publish(scrape, earliestUs, doubtUs, Long.MAX_VALUE);
  }

  @SuppressWarnings("ReferenceEquality") // The sets of names are replaced only when they change.
  private void publish(Scrape scrape, long earliestUs, long doubtUs, long readAtUs) {
    ScrapeContext context =
        new ScrapeContext(this, earliestUs, doubtUs, sink.wallUs(), maxAgeUs, false);
    Set<String> had = metrics;
    Set<String> lacked = goneMetrics;
    sink.publish(this, scrape, context, readAtUs);
    if (had != metrics || lacked != goneMetrics) {
      namesListener.run();
    }
  }

  /**
   * Publishes a read that was timed by the store's own clock. Its age counts from the end of the
   * read, however long it has waited since.
   */
  public void publishRead(Scrape scrape, long beganAtUs, long tookUs) {
    publish(scrape, beganAtUs, tookUs, beganAtUs + tookUs);
  }

  /**
   * Publishes unless it would have to wait for another feed's evaluation, and says whether it did.
   */
  public boolean tryToPublish(Scrape scrape, long sampledAtUs) {
    return sink.runIfIdle(() -> publish(scrape, sampledAtUs));
  }

  /**
   * Lets the feed go on from one of this name in a {@linkplain SeriesStore#restore restored} store.
   * Call it before the first scrape, and only if the input loses nothing while nobody reads it.
   */
  public void outlastRestartsAs(String name) {
    lastingName = name;
  }

  /**
   * Gives the server's profile only these of the feed's labels, since the others change with each
   * of its senders. Call it before the first scrape.
   */
  public void profileAs(Labels lasting) {
    profileLabels = lasting;
  }

  /**
   * Says in the server's profile that the input has never been read, and is configured to have some
   * metrics. Null says that it has been read.
   */
  public void awaitMetrics(@Nullable MetricNames configured) {
    awaitedMetrics = configured;
  }

  /** Changes how long a scrape stands if no other follows. */
  public void standFor(Duration maxAge) {
    maxAgeUs = MICROSECONDS.convert(maxAge);
  }

  /** Says that the input cannot tell whether a counter that was away for so long has been reset. */
  public void forgetCountersAfter(long absenceUs) {
    memoryUs = absenceUs;
  }

  /** Says how often the input is read, unless the read before has not ended. */
  public void readEvery(Duration interval) {
    intervalUs = MICROSECONDS.convert(interval);
  }

  /**
   * Says that, until this feed is closed, other feeds may record these metrics without some series
   * that have this one's labels. A window that reaches back to that time is unknown.
   */
  public void standInFor(MetricNames unrecorded) {
    loss = new Loss(unrecorded, config.labels(), Loss.Kind.UNRECORDED);
  }

  /** Lets a feed that may have any metric leave other inputs theirs. Call it before it fails. */
  public void claimOnly(Claim own) {
    claim = own;
  }

  /** Empties the windows. The input's metrics are unknown until it publishes again. */
  public void forgetHistory() {
    noteDrop();
    publishUnknown();
  }

  /** As {@link #forgetHistory()}, for an input that lists what it may be pushed. */
  public void forgetHistory(MetricNames mayBePushed) {
    noteDropOf(config.withOnly(mayBePushed));
    publishUnknown();
  }

  /**
   * Says that something which was pushed has been lost. It may have been of any metric, but for one
   * that a page has and that was never pushed or listed.
   */
  public void noteDrop() {
    noteDropOf(config);
  }

  private void noteDropOf(FeedConfig pushed) {
    sink.onDrop(this, Loss.of(pushed, Loss.Kind.DROPPED));
  }

  /** An input that has yet to hear all its senders once cannot say what was never pushed. */
  public void onDrop(MetricNames mayBeLost) {
    dropped = listsAllItsMetrics || dropped != null ? mayBeLost : null;
  }

  /**
   * Says that the feed's series are pushed, by senders that the input forgets if they fall silent.
   * Call it before the first scrape.
   *
   * @param job that of the one process whose feed this is, which may be taking the place of a
   *     forgotten one. It is empty if the input cannot tell processes apart.
   */
  public void takeFromSenders(String job) {
    jobOfSender = job;
    if (!job.isEmpty()) {
      sink.onSenderStarted(job);
    }
  }

  /**
   * Returns true once after each {@code SeriesStore.dropSilentSenders}. The input must then forget
   * its silent senders, and not say so.
   */
  public boolean takeOrderToDropSenders() {
    int obeyed = obeyedDrops;
    obeyedDrops = sink.dropsOfSenders();
    return obeyed != obeyedDrops;
  }

  /** Says that senders have just pushed these metrics, which they never leave idle. */
  public void noteSent(Set<String> names) {
    sink.knownSenders().note(names, jobOfSender());
  }

  /**
   * Says that series of these metrics are about to go only since they were silent for so long.
   *
   * @param successorAtUs when the latest process that may have taken their sender's place started,
   *     or {@link Long#MIN_VALUE}
   */
  public void noteForgotten(Set<String> names, long silenceUs, long successorAtUs) {
    noteForgotten(names, new Departure(false, silenceUs, jobOfSender(), successorAtUs));
  }

  /** The same, for totals that a live sender leaves silent between events. */
  public void noteForgottenTotals(Set<String> idle, long silenceUs) {
    noteForgotten(idle, new Departure(true, silenceUs, jobOfSender(), Long.MIN_VALUE));
  }

  private void noteForgotten(Set<String> names, Departure departure) {
    if (!names.isEmpty()) {
      sink.onForgotten(this, names, departure);
    }
  }

  public boolean hasSenders() {
    return jobOfSender != null;
  }

  public String jobOfSender() {
    return requireNonNullElse(jobOfSender, "");
  }

  private void publishUnknown() {
    publish(new Scrape.Builder(this::wants).othersUnknown(Unknown.INPUT_FAILED).build(), 0);
  }

  /** Says that the input could not be read, so that the metrics which it has had are unknown. */
  public void fail() {
    sink.fail(this);
  }

  /**
   * Fails with a scrape that is too late or incomplete. A total that it found broken starts its
   * windows again, since no later scrape will tell of that.
   */
  public void discard(Scrape scrape, long sampledAtUs) {
    Map<String, Scrape.Family> verdicts = new HashMap<>();
    scrape
        .metrics()
        .forEach(
            (metric, family) -> {
              if (family.problem() == Unknown.MALFORMED || !family.falls().isEmpty()) {
                verdicts.put(metric, Scrape.Family.unknown(Unknown.MALFORMED));
              }
            });
    if (!verdicts.isEmpty()) {
      metrics.forEach(metric -> verdicts.putIfAbsent(metric, Scrape.Family.WITHHELD));
      publish(
          new Scrape(verdicts, Scrape.Family.unknown(Unknown.NOT_EVALUATED), Set.of()),
          sampledAtUs);
    }
    fail();
  }

  /** Says that the input is gone for good. Windows that still hold its samples are unknown. */
  @Override
  public void close() {
    sink.remove(this);
  }

  /**
   * Closes a feed that may have been sent more since its last scrape. As at a restart, windows of
   * the metrics that only pages or gauges have had go on.
   */
  public void closeUnread() {
    publishUnknown();
    close();
  }

  /**
   * Reads a feed of an earlier run. It is closed, so windows that reach back to it are unknown.
   *
   * @param shiftUs what turns that run's monotonic times into this one's
   */
  public static Feed read(WireReader in, Iterator<byte[]> parts, FeedSink sink, long shiftUs) {
    Feed feed = new Feed(sink, FeedConfig.of(Duration.ZERO).withLabels(Labels.read(in)), in.flag());
    feed.onClose();
    feed.isOfEarlierRun = true;
    if (in.octet() == HAS_RESUMED) {
      feed.resumedAtUs = in.signed();
      feed.clockLeadUs = in.signed();
    }
    feed.clockLeadUs -= shiftUs;
    feed.lastingName = in.text();
    feed.readAtUs = in.signed() + shiftUs;
    feed.metrics = Set.copyOf(in.texts());
    feed.recording = in.optional(one -> Recording.read(one, parts, feed));
    return feed;
  }

  public void write(WireWriter out, List<byte[]> parts, List<SavedWindow> longWindows) {
    config.labels().write(out);
    boolean hasResumed = resumedAtUs != Long.MIN_VALUE || clockLeadUs != 0;
    out.flag(isOfGauges).octet(hasResumed ? HAS_RESUMED : 1);
    if (hasResumed) {
      out.signed(resumedAtUs).signed(clockLeadUs);
    }
    out.text(lastingName).signed(readAtUs).texts(metrics);
    out.optional(
        outlastsRestarts() ? recording : null, (it, to) -> it.write(to, parts, longWindows));
  }

  public boolean outlastsRestarts() {
    return !lastingName.isEmpty();
  }

  /** Takes over the samples of an earlier run's feed, if that is of the same input. */
  public void inheritFrom(Feed earlier) {
    Recording inherited = earlier.recording;
    if (recording == null && inherited != null && lastingName.equals(earlier.lastingName)) {
      recording = inherited;
      mayHaveLostScrapes = true;
      readAtUs = earlier.readAtUs;
      resumedAtUs = earlier.resumedAtUs;
      clockLeadUs = earlier.clockLeadUs;
      metrics = Set.copyOf(earlier.metrics.stream().filter(inherited::has).toList());
      earlier.recording = null;
      earlier.metrics = Set.of();
    }
  }

  /** Returns what it is losing, without the metrics that only other inputs have given. */
  public @Nullable Loss loss() {
    Loss whole = loss;
    Claim own = claim;
    if (whole == null || own == null) {
      return whole;
    }
    Set<String> spared = new HashSet<>(whole.metrics().exceptions());
    sink.metricsOfFeeds().filter(own.given().negate()).forEach(spared::add);
    return new Loss(whole.metrics().except(spared), whole.labels(), whole.kind());
  }

  /** Returns the empty text if the input has no job. */
  String job() {
    return config.labels().get(Claim.JOB);
  }

  public boolean hasAJob() {
    return !job().isEmpty();
  }

  public boolean hasAClaim() {
    return claim != null;
  }

  /** Returns its claim, if that stands for metrics that it cannot read. Any thread may call. */
  public @Nullable Claim claimIfUnread() {
    return listsAllItsMetrics || !metrics.isEmpty() ? null : claim;
  }

  /**
   * Returns whether a metric that the input has not given is another's. It is if some other input
   * here gives it or the cluster says so, and nothing shows this one to be of the same kind.
   *
   * @param givers the server's other feeds that have had the metric
   */
  public boolean leaves(String metric, List<Feed> givers) {
    Claim own = claim;
    if (own == null || own.isSureOf(metric) || own.isLikeAnyOf(givers, this)) {
      return false;
    }
    Kinship told = sink.kinships().of(own.inputOf(this), metric);
    return told == Kinship.OTHER || (told == Kinship.UNKNOWN && !givers.isEmpty());
  }

  public void setLoss(@Nullable Loss present) {
    loss = present;
  }

  public boolean mayHaveForgotten(long absenceUs) {
    return absenceUs >= memoryUs;
  }

  /** Returns the graph's edition in which it last may have gained a metric. */
  public long edition() {
    return edition;
  }

  public void setEdition(long latest) {
    edition = latest;
  }

  public long intervalUs() {
    return intervalUs;
  }

  public boolean isOfEarlierRun() {
    return isOfEarlierRun;
  }

  /** Whether it was first read while its server was new to a window that looks so far back. */
  public boolean mayBePartial(long reachUs) {
    LostTime lost = sink.lostTime();
    return lost.isOfNewServer() && wasReadAsNew && lost.isReachedBy(reachUs, firstReadAtUs);
  }

  /** Returns when its first samples were taken, on the input's own clock. */
  public long firstSampledAtUs() {
    return firstSampledAtUs;
  }

  /** Returns the time from its first samples to its latest, on the input's own clock. */
  public long sampledForUs() {
    return sampledAtUs - firstSampledAtUs;
  }

  /** Returns how far off the time between two readings of the input's own clock may be. */
  long slipBetweenUs(long fromUs, long untilUs) {
    long leadUs = readAtUs - sampledAtUs;
    ClockSlips slips = sink.slips();
    return slips.unseenDriftUs(fromUs + leadUs, untilUs + leadUs)
        + slips.errorBetweenUs(fromUs + leadUs - maxAgeUs, untilUs + leadUs);
  }

  public long resumedAtUs() {
    return resumedAtUs;
  }

  long clockLeadUs() {
    return clockLeadUs;
  }

  /** Counts the scrapes that it has published. */
  public long scrapes() {
    return scrapes;
  }

  public long prefetch() {
    Recording kept = recording;
    return kept == null ? 0 : kept.prefetch();
  }

  public void onRead(Scrape scrape, ScrapeContext context, long nowUs) {
    sink.knownSenders().onGiven(scrape.metrics().keySet());
    Recording kept = recording;
    if (kept == null) {
      kept = new Recording();
      recording = kept;
    }
    // A restart between two reads has skipped none, if the second is only a little late.
    boolean isOnTime = intervalUs != Long.MAX_VALUE && nowUs - readAtUs <= intervalUs * 3 / 2;
    boolean followsLoss = mayHaveLostScrapes && !isOnTime;
    kept.add(scrape, followsLoss ? context.afterLoss() : context);
    resumedAtUs = followsLoss ? context.atUs() : resumedAtUs;
    mayHaveLostScrapes = false;
    failed = false;
    if (scrapes++ == 0) {
      firstReadAtUs = nowUs;
      firstSampledAtUs = context.atUs();
    }
    readAtUs = nowUs;
    sampledAtUs = context.atUs();
    wasReadAsNew = sink.isIdNew();
  }

  /** Returns whether it will be thought to have the same metrics after a scrape as before. */
  public boolean keepsItsMetricsIn(Scrape scrape) {
    return listsAllItsMetrics == (scrape.others().problem() == null)
        && (dropped == null || mayOnlyLackADrop(scrape))
        && (hasHadTooManyMetrics || metrics.containsAll(scrape.metrics().keySet()));
  }

  /** An input that has no room for some names may be sent a page's, and not know it. */
  private static boolean mayOnlyLackADrop(Scrape scrape) {
    Unknown ofOthers = scrape.others().problem();
    return ofOthers != null && ofOthers != Unknown.TOO_MANY_SERIES;
  }

  public void noteMetricsOf(Scrape scrape) {
    dropped = mayOnlyLackADrop(scrape) ? dropped : null;
    listsAllItsMetrics = scrape.others().problem() == null;
    if (!hasHadTooManyMetrics && !metrics.containsAll(scrape.metrics().keySet())) {
      Set<String> all = new HashSet<>(metrics);
      all.addAll(scrape.metrics().keySet());
      long characters = all.stream().mapToLong(String::length).sum();
      hasHadTooManyMetrics =
          all.size() > SeriesLimits.SERIES_PER_INPUT || characters > MAX_NAME_CHARACTERS;
      metrics = Set.copyOf(all);
    }
  }

  /** Notes which of its metrics a whole scrape lacks, and returns whether that has changed. */
  public boolean noteGoneMetricsOf(Scrape scrape) {
    Set<String> listed = scrape.metrics().keySet();
    if (!listsAllItsMetrics
        || (listed.size() + goneMetrics.size() >= metrics.size()
            && Collections.disjoint(listed, goneMetrics))) {
      return false;
    }
    goneMetrics = metrics.stream().filter(name -> !listed.contains(name)).collect(toSet());
    return true;
  }

  /** Returns the metrics that it has had, but for those that its last whole scrape lacked. */
  public Stream<String> presentMetrics() {
    return metrics.stream().filter(name -> !goneMetrics.contains(name));
  }

  Set<String> goneMetrics() {
    return goneMetrics;
  }

  boolean hasHadTooManyMetrics() {
    return hasHadTooManyMetrics;
  }

  Labels profileLabels() {
    return profileLabels;
  }

  @Nullable MetricNames awaitedMetrics() {
    return awaitedMetrics;
  }

  public void whenNamesChange(Runnable listener) {
    namesListener = listener;
  }

  FeedJobs jobs() {
    return jobs;
  }

  /** Returns whether the input has come to have any metric, as one may that has shown none. */
  public boolean onFailure() {
    failed = true;
    boolean mayHaveMore = listsAllItsMetrics && metrics.isEmpty();
    listsAllItsMetrics &= !mayHaveMore;
    return mayHaveMore;
  }

  public void onClose() {
    failed = true;
    closed = true;
    forgetRecording();
  }

  public void forgetRecording() {
    recording = null;
  }

  /** Returns the list of a metric's series that was last published, if it is equal to this one. */
  public List<Labels> sharedCopy(String metric, List<Labels> series) {
    Recording kept = recording;
    List<Labels> published = kept == null ? series : kept.seriesOf(metric);
    return published.equals(series) ? published : series;
  }

  /** Returns its recent scrapes, or null if it has none. */
  public @Nullable Recording recording() {
    return recording;
  }

  /** Whether the input has ever had the metric, or nothing rules out that it has. */
  public boolean mayHave(String metric) {
    return config.mayHave().test(metric)
        && (hasHadTooManyMetrics
            || hasHad(metric)
            || !(listsAllItsMetrics || isSparedByDrop(metric)));
  }

  private boolean isSparedByDrop(String metric) {
    MetricNames mayBeLost = dropped;
    return mayBeLost != null && !mayBeLost.lists(metric) && isOnlyOnPages(metric);
  }

  public boolean isOnlyOnPages(String metric) {
    return sink.origins().isOnlyOnPages(metric);
  }

  /** Notes what the same input had in an earlier run. */
  public void recallMetricsOf(Feed earlier) {
    if (outlastsRestarts()
        && lastingName.equals(earlier.lastingName)
        && !earlier.metrics.isEmpty()) {
      formerMetrics = earlier.metrics;
    }
  }

  /** Whether it was never read, and neither its configuration nor its past names the metric. */
  public boolean isUnreadFor(String metric) {
    return scrapes == 0
        && !hasHad(metric)
        && !formerMetrics.contains(metric)
        && config.mayHave().test("");
  }

  public Set<String> metrics() {
    return metrics;
  }

  public boolean hasHad(String metric) {
    return metrics.contains(metric);
  }

  /** Returns whether the input's last whole scrape had the metric. */
  boolean gives(String metric) {
    return hasHad(metric) && !goneMetrics.contains(metric);
  }

  boolean isPage() {
    return outlastsRestarts() && !isOfGauges;
  }

  public boolean isOfGauges() {
    return isOfGauges;
  }

  public boolean isClosed() {
    return closed;
  }

  public boolean hasFailed() {
    return failed;
  }

  public FeedConfig config() {
    return config;
  }

  public long maxAgeUs() {
    return maxAgeUs;
  }

  public long readAtUs() {
    return readAtUs;
  }

  public long freshUntilUs() {
    return readAtUs + maxAgeUs;
  }
}
