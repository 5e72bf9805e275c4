package io.leeway.coordinator.keeper;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.frame.StepFrame;
import io.leeway.coordinator.keeper.Keeper.Made;
import io.leeway.coordinator.keeper.Keeper.Outlook;
import io.leeway.coordinator.keeper.Keeper.Wanted;
import io.leeway.coordinator.step.FoldedWindows;
import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.StepKey;
import io.leeway.coordinator.step.Window;
import io.leeway.coordinator.thread.Mailbox;
import io.leeway.protocol.time.StepTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

  private final Host host;
  private final Mailbox own;
  private final CatalogReplica replica;
  private final Peers peers;
  private final Predicate<String> isAtHome;
  private final Consumer<FoldedWindows> listener;
  private final FailureListener failures;
  private Map<String, List<StepKey>> keysByQuery = Map.of();
  private List<Wanted> wanted = List.of();
  private FoldedWindows windows = FoldedWindows.NONE;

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
   * @param listener is told whenever the windows have been folded anew
   */
  public Steps(
      Host host,
      Mailbox own,
      CatalogReplica replica,
      Peers peers,
      Predicate<String> isAtHome,
      Consumer<FoldedWindows> listener,
      FailureListener failures) {
    this.host = host;
    this.own = own;
    this.replica = replica;
    this.peers = peers;
    this.isAtHome = isAtHome;
    this.listener = listener;
    this.failures = failures;
  }

  public FoldedWindows windows() {
    return windows;
  }

  /** Replaces the sources and the windows. A source that has no window is not kept. */
  public void want(List<Source> sources, List<Window<?>> all) {
    Map<StepKey, Set<Window<?>>> byKey = new HashMap<>();
    all.forEach(one -> byKey.computeIfAbsent(one.key(), key -> new LinkedHashSet<>()).add(one));
    List<Wanted> present = new ArrayList<>();
    keysByQuery = new HashMap<>();
    for (Source source : sources) {
      Set<Window<?>> ofKey = byKey.remove(source.key());
      if (ofKey != null) {
        // A step's beat may be almost a beat before its time.
        long firstDueUs = source.sinceUs() + timetable().beatUs();
        present.add(new Wanted(source.key(), firstDueUs, List.copyOf(ofKey)));
        keysByQuery.computeIfAbsent(source.query(), id -> new ArrayList<>()).add(source.key());
      }
    }
    if (!present.equals(wanted)) {
      wanted = List.copyOf(present);
      isWantedTold = false;
      tickAtUs = Long.MIN_VALUE;
    }
  }

  /** Takes every answer that this coordinator gives, including one that improves on another. */
  public void onAnswers(List<Answer> answers) {
    if (keysByQuery.isEmpty()) {
      return;
    }
    Timetable timetable = timetable();
    List<Made> made = new ArrayList<>();
    for (Answer answer : answers) {
      List<StepKey> keys = keysByQuery.get(answer.query());
      if (keys != null && timetable.isBeat(answer.timestampUs())) {
        keys.forEach(key -> addSteps(key, answer, timetable.beatUs(), made));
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
    if ((wanted.isEmpty() && isWantedTold) || isTickOpen) {
      return Long.MAX_VALUE;
    } else if (now.monotonicUs() >= tickAtUs) {
      tickAtUs = now.monotonicUs() + StepTimes.TICK_US;
      tick(outlookAt(now));
    }
    return tickAtUs;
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
        host.disk.clusterOf(replica.history()),
        counted,
        counted.stream().filter(isInTouch).collect(Collectors.toUnmodifiableSet()));
  }

  /** Steps that are shorter than a beat share its answer. */
  private void addSteps(StepKey key, Answer answer, long beatUs, List<Made> made) {
    long first = key.firstFrom(answer.timestampUs());
    long until = key.firstFrom(answer.timestampUs() + beatUs);
    Step step = first < until ? StepMaker.of(answer) : null;
    for (long number = first; step != null && number < until; number++) {
      made.add(new Made(key, number * key.stepUs(), step, isAtHome.test(answer.query())));
    }
  }

  private void post(Consumer<Keeper> event) {
    if (keeper != null) {
      keeper.post(event);
    }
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
    public void onFolded(FoldedWindows latest) {
      windows = latest;
      listener.accept(latest);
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
