package io.leeway.coordinator.keeper;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Origin;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.catalog.state.StepSources;
import io.leeway.catalog.state.Stretch;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.frame.StepFrame;
import io.leeway.coordinator.keeper.Keeper.Made;
import io.leeway.coordinator.keeper.Keeper.Outlook;
import io.leeway.coordinator.keeper.Keeper.Wanted;
import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.step.FoldedWindows;
import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.StepKey;
import io.leeway.coordinator.step.Window;
import io.leeway.coordinator.thread.Mailbox;
import io.leeway.coordinator.window.Lookups;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.StepTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's way to its {@link Keeper}. It hands over the answers that give steps and the
 * peers' letters, and holds the windows as they were last folded. It never waits for the keeper.
 */
public final class Steps {
  /**
   * What a host lends the keeper.
   *
   * @param thread the keeper's, on which the disk also replies
   */
  public record Host(Mailbox thread, StepDisk disk) {
    /** Returns one that has no disk, and runs the keeper on its caller's thread. */
    public static Host inMemory() {
      return new Host(Runnable::run, new MemoryDisk());
    }
  }

  /**
   * What the keeper has last said.
   *
   * @param groups how many each key had at its latest step, once its query has warmed up
   * @param excess says which keys are not kept, and for which limit. It is null if all are
   */
  public record Report(
      FoldedWindows windows, Map<StepKey, Integer> groups, @Nullable String excess) {
    public static final Report NONE = new Report(FoldedWindows.NONE, Map.of(), null);

    /** Returns how many windows wait for more than the step that is about to be made. */
    public long loading() {
      return count(folded -> folded.unloaded() > 0);
    }

    public long lost() {
      return count(folded -> folded.lost() > 0);
    }

    /** Returns how many steps are lost, summed over the windows. */
    public long lostSteps() {
      return windows.byWindow().values().stream()
          .mapToLong(spans -> spans.values().stream().mapToLong(Folded::lost).min().orElse(0))
          .sum();
    }

    /** Returns the rest of a sentence about this coordinator, for each. */
    public List<String> troubles() {
      List<String> all = new ArrayList<>();
      if (lost() > 0) {
        all.add("has windows that lack steps which no coordinator has any longer");
      }
      if (excess != null) {
        all.add("keeps " + excess);
      }
      return all;
    }

    private long count(Predicate<Folded<?>> test) {
      return windows.byWindow().entrySet().stream()
          .filter(one -> windows.hasRoomFor(one.getKey()))
          .filter(one -> one.getValue().values().stream().allMatch(test))
          .count();
    }
  }

  /** A token that is not an admin's may take so much of the room that the others leave. */
  private static final double TOKENS_SHARE = 0.8;

  private final Host host;
  private final Mailbox own;
  private final long heapBytes;
  private final CatalogReplica replica;
  private final Peers peers;
  private final Predicate<String> isAtHome;
  private final Predicate<Answer> isInDoubt;
  private final Consumer<FoldedWindows> listener;
  private final FailureListener failures;
  private Map<String, StepKey> keysByQuery = Map.of();
  private List<Wanted> wanted = List.of();
  private Report report = Report.NONE;

  private List<StepSources.Span> spans = List.of();

  /** When the steps of some earlier hidden query will have left a window. */
  private long firstExpiryUs = Long.MAX_VALUE;

  /** The way to the keeper, which is started when there is first a window. */
  private @Nullable KeeperThread keeper;

  private boolean isWantedTold = true;
  private boolean isTickOpen;
  private long tickAtUs = Long.MIN_VALUE;

  /**
   * Creates one that has no windows.
   *
   * @param own the mailbox of the coordinator's thread
   * @param isAtHome says of a query's id whether this coordinator is its home
   * @param isInDoubt says of an answer whether it may lack an input that has never been read
   * @param listener is told whenever the windows have been folded anew
   */
  public Steps(
      Host host,
      Mailbox own,
      long heapBytes,
      CatalogReplica replica,
      Peers peers,
      Predicate<String> isAtHome,
      Predicate<Answer> isInDoubt,
      Consumer<FoldedWindows> listener,
      FailureListener failures) {
    this.host = host;
    this.own = own;
    this.heapBytes = heapBytes;
    this.replica = replica;
    this.peers = peers;
    this.isAtHome = isAtHome;
    this.isInDoubt = isInDoubt;
    this.listener = listener;
    this.failures = failures;
  }

  public FoldedWindows windows() {
    return report.windows;
  }

  public Report report() {
    return report;
  }

  /**
   * Replaces the windows. It takes the time at which the steps of each of their keys began. The
   * oldest have room first, and the spare ones only what is left.
   */
  private void want(Map<StepKey, Long> beginnings, List<Window<?>> all, Set<StepKey> needed) {
    Map<StepKey, Set<Window<?>>> byKey = new HashMap<>();
    all.forEach(one -> byKey.computeIfAbsent(one.key(), key -> new LinkedHashSet<>()).add(one));
    List<Wanted> present = new ArrayList<>();
    keysByQuery = new HashMap<>();
    beginnings.forEach(
        (key, beginningUs) -> {
          // A step's beat may be almost a beat before its time.
          long firstDueUs = beginningUs + timetable().beatUs();
          List<Window<?>> windows = List.copyOf(requireNonNull(byKey.get(key)));
          present.add(new Wanted(key, firstDueUs, windows, !needed.contains(key)));
          keysByQuery.put(key.name(), key);
        });
    present.sort(
        Comparator.comparing(Wanted::isSpare)
            .thenComparingLong(Wanted::firstDueUs)
            .thenComparing(one -> one.key().name()));
    if (!present.equals(wanted)) {
      wanted = List.copyOf(present);
      isWantedTold = false;
      tickAtUs = Long.MIN_VALUE;
    }
  }

  /** Returns why there is no room for a query's windows beside the others, or null if there is. */
  public @Nullable String problemWith(
      Query query, String owner, ToIntFunction<String> predictedGroups) {
    Set<StepSources.Span> all = new HashSet<>(StepSources.spansOf(query));
    if (all.isEmpty()) {
      return null;
    }
    Set<String> read = all.stream().map(StepSources.Span::source).collect(Collectors.toSet());
    List<StepSources.Span> present = replica.catalog().stepSources().spans();
    all.addAll(present);
    if (all.size() == present.size()) {
      return null;
    }
    Map<StepKey, List<Window<?>>> byKey =
        all.stream()
            .filter(span -> !span.isSpare())
            .<Window<?>>map(Lookups::windowOf)
            .collect(Collectors.groupingBy(Window::key));
    StepCost total = StepCost.NONE;
    StepCost ofOwner = StepCost.NONE;
    for (Map.Entry<StepKey, List<Window<?>>> one : byKey.entrySet()) {
      int measured = report.groups.getOrDefault(one.getKey(), 0);
      String source = one.getKey().name();
      StepCost cost =
          StepCost.of(one.getValue(), measured > 0 ? measured : predictedGroups.applyAsInt(source));
      StandingQuery hidden = replica.catalog().queryOrQuestion(source);
      total = total.plus(cost);
      if (read.contains(source) || (hidden != null && hidden.owner().equals(owner))) {
        ofOwner = ofOwner.plus(cost);
      }
    }
    String whose = "windows";
    String excess = total.excessOver(limit());
    if (excess == null && !owner.isEmpty()) {
      whose = "this token's windows";
      excess = ofOwner.excessOver(limit().plus(ofOwner).plus(total.times(-1)).times(TOKENS_SHARE));
    }
    return excess == null
        ? null
        : "no room: with this query, the steps of %s would take %s; give it a longer step or a shorter window, group by fewer labels, or delete other windows"
            .formatted(whose, excess);
  }

  /** Takes every answer that this coordinator gives, including one that improves on another. */
  public void onAnswers(List<Answer> answers) {
    if (keysByQuery.isEmpty()) {
      return;
    }
    Timetable timetable = timetable();
    List<Made> made = new ArrayList<>();
    for (Answer answer : answers) {
      StepKey key = keysByQuery.get(answer.query());
      if (key != null && timetable.isBeat(answer.timestampUs())) {
        addSteps(key, answer, timetable.beatUs(), made);
      }
    }
    if (!made.isEmpty()) {
      List<Made> all = List.copyOf(made);
      post(keeper -> keeper.onMade(all));
    }
  }

  public void onFrame(String peer, StepFrame frame) {
    post(keeper -> keeper.onLetter(peer, frame.letter()));
  }

  /** Must be called only while the catalog is loaded and the clock is trusted. */
  public long poll(TimeFix now) {
    followCatalog(now.time().earliestUs());
    if ((wanted.isEmpty() && isWantedTold) || isTickOpen) {
      return Long.MAX_VALUE;
    } else if (now.monotonicUs() >= tickAtUs) {
      tickAtUs = now.monotonicUs() + StepTimes.TICK_US;
      tick(outlookAt(now));
    }
    return tickAtUs;
  }

  @SuppressWarnings("ReferenceEquality") // The catalog gives the same list until a reader changes.
  private void followCatalog(long nowUs) {
    Catalog catalog = replica.catalog();
    if (catalog.stepSources().spans() == spans && nowUs < firstExpiryUs) {
      return;
    }
    spans = catalog.stepSources().spans();
    firstExpiryUs = Long.MAX_VALUE;
    Map<StepKey, Long> beginnings = new LinkedHashMap<>();
    List<Window<?>> windows = new ArrayList<>();
    Set<StepKey> needed = new HashSet<>();
    for (StepSources.Span span : spans) {
      for (Stretch stretch : Stretch.allOf(span, catalog::queryOrQuestion)) {
        long reachUs = span.lengthUs() + span.offsetUs() + StepTimes.UNREAD_US;
        long expiryUs = Math.min(stretch.untilUs(), Long.MAX_VALUE - reachUs) + reachUs;
        if (nowUs < expiryUs) {
          firstExpiryUs = Math.min(firstExpiryUs, expiryUs);
          Window<?> window = Lookups.windowOf(span, stretch);
          windows.add(window);
          if (!span.isSpare()) {
            needed.add(window.key());
          }
          beginnings.merge(window.key(), stretch.beginningUs(), Math::min);
        }
      }
    }
    want(beginnings, windows, needed);
  }

  private void tick(Outlook outlook) {
    if (keeper == null) {
      keeper = new KeeperThread(host, own, new Wiring(), outlook);
    }
    if (!isWantedTold) {
      isWantedTold = true;
      List<Wanted> present = wanted;
      post(keeper -> keeper.want(present));
    }
    isTickOpen = true;
    keeper.tick(outlook);
  }

  private Outlook outlookAt(TimeFix now) {
    Predicate<String> isInTouch = id -> peers.isInTouch(id, now.monotonicUs());
    List<String> counted =
        peers.ids().stream().filter(isInTouch.or(replica.catalog().placement()::isActive)).toList();
    return new Outlook(
        now.time().earliestUs(),
        now.monotonicUs(),
        timetable(),
        cluster(),
        limit(),
        counted,
        counted.stream().filter(isInTouch).collect(Collectors.toUnmodifiableSet()),
        replica.catalog().placement().coordinators().size(),
        Keeper.SinceBackup.of(replica.catalog().origin()));
  }

  /** A catalog that an earlier version restored has no name until a coordinator has brought it. */
  private long cluster() {
    Origin origin = replica.catalog().origin();
    return origin.isNamed()
        ? origin.clusterIn(replica.history())
        : host.disk.clusterOf(replica.history());
  }

  /** Steps that are shorter than a beat share its answer. */
  private void addSteps(StepKey key, Answer answer, long beatUs, List<Made> made) {
    String id = answer.query();
    long first = key.firstFrom(answer.timestampUs());
    long until = key.firstFrom(answer.timestampUs() + beatUs);
    Step step = first < until ? StepMaker.of(answer) : null;
    step = step != null && isInDoubt.test(answer) ? step.inDoubt() : step;
    for (long number = first; step != null && number < until; number++) {
      made.add(new Made(key, number * key.stepUs(), step, isAtHome.test(id), isExtreme(id)));
    }
  }

  private boolean isExtreme(String query) {
    StandingQuery hidden = replica.catalog().queryOrQuestion(query);
    Aggregate first = hidden == null ? null : hidden.query().expression().uses().get(0).aggregate();
    return first == Aggregate.MAX || first == Aggregate.MIN;
  }

  private void post(Consumer<Keeper> event) {
    if (keeper != null) {
      keeper.post(event);
    }
  }

  private StepCost limit() {
    Placement placement = replica.catalog().placement();
    return StepCost.limit(
        placement.heapBytes().values().stream().reduce(heapBytes, Math::min),
        replica.catalog().rosters().latest().sources(),
        placement.coordinators().size());
  }

  private Timetable timetable() {
    return replica.catalog().settings().timetable();
  }

  private final class Wiring implements KeeperThread.Listener {
    @Override
    public void send(String peer, byte[] letter) {
      peers.send(peer, new StepFrame(letter));
    }

    @Override
    public void onReport(Report latest) {
      report = latest;
      listener.accept(latest.windows);
    }

    @Override
    public void onFailure(RuntimeException failure) {
      failures.onFailure("keeping steps", failure);
    }

    @Override
    public void onTickDone() {
      isTickOpen = false;
    }
  }
}
