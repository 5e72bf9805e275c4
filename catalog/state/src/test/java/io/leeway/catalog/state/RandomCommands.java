package io.leeway.catalog.state;

import io.leeway.model.membership.RunClaim;
import io.leeway.model.membership.RunId;
import io.leeway.model.metric.Metric;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.query.Selector;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.LabelValues;
import io.leeway.protocol.profile.NameList;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes commands at random. They share a few names, so that they meet each other's effects, and
 * their sizes and numbers are often at a limit or just beyond it.
 */
public final class RandomCommands {
  private static final String LONGEST = "n".repeat(100);
  private static final List<String> QUERIES =
      List.of(
          "sum(%s) within 1%%",
          "max(%s{site=~'a.*'}) by (instance) > 90",
          "avg(%s) by (l0, l1) within 1 every 900ms",
          "topk(2, rate(%s[5s])) within 1",
          "sum by (id, k0) (%s{l1!='v', site='a'} * 2) within 1",
          "topk(3, %1$s{k1='v'} / m1) within 1",
          "sum(%s{l0='v'}) by (site) / sum(m0{k0=~'v|w'}) by (site) > 1 for 5s tolerate 1",
          "quantile(0.5, %s{l1='v'}) by (k1) within 1",
          "histogram_quantile(0.9, sum by (le, l0) (rate(%s[5s]))) within 1",
          "count(%s{instance=~'s.*', l0!=''} > 3) < 1");

  private final SplittableRandom random;
  private final LongSupplier nowUs;

  /** Most of the instants in the commands are near the time that it is given. */
  public RandomCommands(long seed, LongSupplier nowUs) {
    this.random = new SplittableRandom(seed);
    this.nowUs = nowUs;
  }

  /** A command that a user or an agent can cause. */
  public Command ofUsers() {
    return anyOf(usersKinds());
  }

  /** Any command, including those of coordinators. */
  public Command ofAnyone() {
    return anyOf(random.nextInt(3) == 0 ? coordinatorsKinds() : usersKinds());
  }

  /** A time that is usually now, and sometimes that of a clock which is far off. */
  public long stampUs() {
    return nowUs.getAsLong() + pick(0L, 0L, 0L, 0L, 0L, -5_000_000L, 86_400_000_000L);
  }

  public Command profiles() {
    RecordProfiles.Builder command = new RecordProfiles.Builder(any -> random.nextInt(4) == 0);
    for (String source : sources()) {
      ProfileRecord record = ProfileRecord.of(profile()).listing(profile(), instantUs());
      record = random.nextInt(4) == 0 ? record.retired(labels(), instantUs()) : record;
      command.add(zone(), source, random.nextInt(4) == 0 ? null : record);
    }
    return command.build(random.nextBoolean());
  }

  private OriginChange.BeginRestore beginRestore() {
    return new OriginChange.BeginRestore(pick(0L, 1L), pick(1L, 2L), instantUs());
  }

  private Profile profile() {
    NameList names = NameList.of(some(() -> name("m")));
    List<LabelValues> values =
        random.nextBoolean()
            ? null
            : some(() -> LabelValues.of(name("l"), some(() -> name("v")), names));
    return Profile.of(List.of(new Job(labels(), names, random.nextBoolean(), values)));
  }

  private List<Supplier<Command>> usersKinds() {
    return List.of(
        () -> new Command.PutQuery(name("q"), query(), owner(), metadata()),
        () -> new Command.DeleteQuery(name("q")),
        () -> new Command.RestoreQueries(pick(9L, 1L << 40), some(this::savedQuery)),
        () -> new Command.DeclareMetric(metric()),
        () -> new Command.DeleteMetric(metricName()),
        () -> new Command.Enrol(zone(), some(this::member)),
        () -> new Command.Enrol(zone(), some(this::member)),
        () -> new Command.Retire(sources()),
        () -> new Command.Configure(settings()),
        () ->
            new FleetChange.RestoreOutliers(
                some(
                    () ->
                        new OutlierMarks.Saved(
                            sources(),
                            new TreeMap<>(
                                Map.of(name("m"), List.of(pick(OutlierMarks.Mark.values()))))))),
        () -> new RecordRead(name("q"), instantUs()),
        () -> new Command.BeginWrite(pick(Command.BeginWrite.Scope.values())),
        () ->
            new FleetChange.StartMaintenance(name("w"), sources(), selector(), lengthUs(), owner()),
        () -> new FleetChange.EndMaintenance(name("w"), owner()),
        () -> new FleetChange.ExtendMaintenance(name("w"), 60_000_000, owner()),
        () ->
            new FleetChange.RestoreMaintenance(
                new MaintenanceWindow(name("w"), sources(), instantUs(), owner())),
        () -> new FleetChange.Expect(some(() -> Member.unheard(name("s"), labels()))),
        () -> new FleetChange.RestoreZone(name("z"), some(this::member)),
        () -> new FleetChange.RestoreSources(name("z"), some(this::member)),
        () -> new FleetChange.RestoreRetired(some(this::member)),
        () -> new FleetChange.StopExpecting(sources()),
        () -> new FleetChange.Unlist(sources()),
        () -> new FleetChange.NoteForgottenSenders(name("s")),
        () -> new FleetChange.RestoreRetirements(name("z"), sources()),
        FleetChange.ConfirmRetirements::new,
        Command.Refuse::new);
  }

  private List<Supplier<Command>> coordinatorsKinds() {
    return List.of(
        () -> new Command.Announce(name("c"), name("a"), name("h")),
        () -> new Command.Activate(name("c")),
        this::beginRestore,
        () ->
            new OriginChange.RestoreKeptSteps(
                some(
                    () ->
                        new OriginChange.KeptSteps(
                            name("q"), new TreeMap<>(Map.of("first_put_us", "7"))))),
        () -> new OriginChange.FinishRestore(beginRestore()),
        () -> new OriginChange.NameCluster(pick(1L, 2L)),
        () -> new Command.Evict(name("c"), name("c"), revision(), random.nextBoolean()),
        () -> new Command.Drain(name("c"), random.nextBoolean()),
        () -> new Command.Forget(name("c")),
        () -> new Command.Adopt(name("c"), name("c"), index()),
        () -> new Command.Avoid(index(), name("c")),
        () -> new Command.Move(name("c"), some(this::index)),
        () ->
            new Command.Measure(
                name("c"), some(() -> new Command.Measure.Distance(index(), index()))),
        () -> new Command.DeclareHeap(name("c"), pick(0L, 1L << 29, Long.MAX_VALUE)),
        () -> new Command.CompleteLeaseChange(revision()),
        () -> new Command.RecordRelays(Map.of(zone(), some(() -> name("r")))),
        this::profiles,
        () -> new Command.ForgetRelay(zone(), name("r")),
        () -> new FleetChange.ExpireMaintenance(instantUs()),
        () ->
            new FleetChange.RetireSilent(
                some(() -> new RunId(name("s"), random.nextInt(3))), instantUs()),
        () -> new TimeChange.SettleRoster(revision(), instantUs()),
        () -> new TimeChange.SettleRoster(Long.MAX_VALUE, stampUs()),
        () ->
            new TimeChange.RescheduleRoster(
                Timetable.DEFAULT.beatAfter(stampUs() + CatalogTimes.ROSTER_NOTICE_US),
                some(() -> name("w"))),
        () -> new TimeChange.RescheduleQueries(revision()),
        () ->
            new FleetChange.MarkOutliers(
                some(() -> new OutlierMarks.Change(name("s"), marks(), marks()))),
        () -> new FleetChange.RecordRuns(zone(), some(this::claim)));
  }

  private RunClaim claim() {
    return new RunClaim(
        member(), random.nextInt(1, 3), random.nextInt(3), instantUs(), random.nextInt(4) == 0);
  }

  /** Moves a page of each of a catalog's queries to some phase, or posts some ends. */
  public Command ofPages(Catalog catalog) {
    List<PageChange.Row> rows = new ArrayList<>();
    for (StandingQuery query : catalog.queries().values()) {
      Page old =
          catalog.pages().rowOf(query.id(), new TreeMap<>(Map.of("site", pick("a", "", LONGEST))));
      Page open = old.opened(instantUs(), Excused.of(sources()), 3).naming(sources());
      rows.add(
          PageChange.Row.of(
              query,
              pick(
                  open,
                  open,
                  old.waiting(1, instantUs(), new Page.Waited(2, 1, 1)),
                  old.moved(pick(Page.Phase.values()), instantUs()))));
    }
    List<Long> ends =
        catalog.pages().ends().all().stream().map(end -> end.page().version()).toList();
    Command write = new PageChange.Write(rows);
    return pick(
        write,
        write,
        write,
        new PageChange.NameServers(rows),
        new PageChange.CountSenders(rows.stream().map(RandomCommands::withSenders).toList()),
        new PageChange.BeginPost(pick(1L, 2L), ends),
        new PageChange.UseLabels(new TreeMap<>(Map.of("monitor", pick("a", "b")))),
        new PageChange.ExplainAbsence(rows.isEmpty() ? "none" : rows.get(0).query(), pick("", "a")),
        new PageChange.SettlePost(pick(1L, 2L), pick("", "http://am")));
  }

  private static PageChange.Row withSenders(PageChange.Row row) {
    SenderCount count = SenderCount.of(Map.of(-7, 3), List.of("dead"));
    return new PageChange.Row(row.query(), row.sinceUs(), row.page().having(count));
  }

  /** A client's key, which may have been used before, and may name any place in the sequence. */
  public WriteKey key(long sequence) {
    long after = pick(sequence, sequence, sequence / 2, 0L, Long.MAX_VALUE);
    return new WriteKey("k" + random.nextInt(1_000), pick(WriteKey.Check.values()), after);
  }

  /** What is beyond the limits of a constructor cannot reach the log, so another is drawn. */
  private Command anyOf(List<Supplier<Command>> kinds) {
    try {
      return kinds.get(random.nextInt(kinds.size())).get();
    } catch (IllegalArgumentException refused) {
      return anyOf(kinds);
    }
  }

  private Query query() {
    return Query.parse(QUERIES.get(random.nextInt(QUERIES.size())).formatted(metricName()));
  }

  private StandingQuery savedQuery() {
    return new StandingQuery(name("q"), query(), 1 + random.nextInt(9), 0, owner(), metadata());
  }

  private BitSet marks() {
    return BitSet.valueOf(random.longs(pick(0, 1, 16, 17)).toArray());
  }

  private Metadata metadata() {
    return Metadata.of(Map.of(), Map.of("note", "x".repeat(pick(1, 1, 1, 3_996, 3_997))));
  }

  private Metric metric() {
    double max = pick(1.0, 100.0, 1e30);
    return new Metric(metricName(), pick("", LONGEST), pick(0.0, -max), max, max / 100);
  }

  private Settings settings() {
    Timetable timetable = new Timetable(pick(2_000_000L, 2_000_000L, 3_500_000L, 60_000_000L));
    return new Settings(
        timetable,
        pick(0L, 0L, 2 * timetable.leaseUs()),
        pick(0.0, 3.3, 120.0),
        names("pod", pick(0, 1, 32)),
        names("token", pick(0, 1, 100)));
  }

  private Member member() {
    List<String> gauges = new ArrayList<>(names("g", pick(0, 0, 0, 31, 255)));
    gauges.add(metricName());
    return new Member(
        name("s"),
        labels(),
        random.nextBoolean() ? Limits.NONE : Limits.of(Map.of(metricName(), pick(-1.0, 1e308))),
        random.nextInt(4) == 0 ? MemberMetrics.ANY : MemberMetrics.of(gauges));
  }

  private SortedMap<String, String> labels() {
    SortedMap<String, String> labels = new TreeMap<>(Map.of("site", pick("a", "b", "")));
    for (String name : names(pick("l", "k"), pick(0, 2, 12, 23, 23, 24))) {
      labels.put(name, pick("v", LONGEST));
    }
    return labels;
  }

  private @Nullable Selector selector() {
    return random.nextBoolean() ? null : Selector.parse(pick("{site='a'}", "{l0=~'.+'}"));
  }

  private long lengthUs() {
    long longestUs = CatalogTimes.LONGEST_MAINTENANCE_US;
    return pick(-1L, 1L, 5_000_000L, 60_000_000L, longestUs, longestUs + 1, Long.MAX_VALUE);
  }

  private long instantUs() {
    return pick(stampUs(), stampUs() + 10_000_000, 0L, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  private long revision() {
    return pick(0L, random.nextLong(300), Long.MAX_VALUE);
  }

  private int index() {
    return pick(0, 1, 2, 50, Integer.MAX_VALUE);
  }

  private String metricName() {
    return random.nextInt(20) == 0 ? "__deleted" : name("m");
  }

  private String zone() {
    return pick("a", "a", "b", LONGEST, Zone.NOT_ENROLLED);
  }

  private String owner() {
    return pick("", "", "deployer", LONGEST);
  }

  private List<String> sources() {
    return some(() -> name("s"));
  }

  private String name(String prefix) {
    return random.nextInt(20) == 0 ? pick(LONGEST, LONGEST + "n", "") : prefix + random.nextInt(5);
  }

  private static List<String> names(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
  }

  private <T> List<T> some(Supplier<T> one) {
    return Stream.generate(one).limit(pick(0, 1, 1, 2, 4)).toList();
  }

  @SafeVarargs
  private <T> T pick(T... options) {
    return options[random.nextInt(options.length)];
  }
}
