package io.leeway.simulation.world;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Firing;
import io.leeway.coordinator.Coordinator;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.CoordinatorConfig;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.evidence.OutlierDisk;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.keeper.Steps;
import io.leeway.coordinator.thread.Mailbox;
import io.leeway.coordinator.thread.Threads;
import io.leeway.link.Link;
import io.leeway.protocol.time.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs a coordinator. Its disk keeps only steps, and outliers and pages that the catalog lacks. */
public final class CoordinatorHost extends Host {
  /** What a host runs in place of a coordinator. */
  public interface StandIn extends StateMachine, Link.Listener {}

  private final CoordinatorConfig config;
  private final Function<CoordinatorHost, AnswerListener> answerListenerOfEachLife;
  private final SimulatedDisk disk;
  private @Nullable Coordinator coordinator;
  private @Nullable StandIn standIn;
  private List<SimulatedThread> evaluators = List.of();

  private List<OutlierDisk.Note> outliers = List.of();

  CoordinatorHost(
      World world,
      CoordinatorConfig config,
      Function<CoordinatorHost, AnswerListener> answerListenerOfEachLife) {
    super(world, config.id());
    this.config = config;
    this.disk = new SimulatedDisk(world);
    this.answerListenerOfEachLife = answerListenerOfEachLife;
    world.network().listen(config.address(), this);
  }

  public CoordinatorConfig config() {
    return config;
  }

  public SimulatedDisk disk() {
    return disk;
  }

  @Override
  public OptionalLong declaredClockErrorUs() {
    return config.clockError().boundUs();
  }

  /** The coordinator in its latest life, to look at. Use {@link #request} to have it act. */
  public CoordinatorApi coordinatorApi() {
    return coordinator().coordinatorApi();
  }

  /** Whether a client would stay with it. */
  public boolean isHealthy() {
    return isRunning() && coordinatorApi().problem() == null;
  }

  /** Does what the HTTP API would: at once, or when a paused process wakes, or never. */
  public void request(Consumer<CoordinatorApi> request) {
    program().handle(() -> request.accept(coordinatorApi()));
  }

  /** Returns the threads that answer queries in its latest life. */
  public List<SimulatedThread> evaluators() {
    return evaluators;
  }

  /** Opens a link for its present life. */
  public Link dial(String address) {
    return world.network().dialer(program(), this::listener).dial(address);
  }

  void replaceBy(StandIn other) {
    standIn = other;
  }

  Link.Listener listener() {
    return standIn == null ? coordinator() : standIn;
  }

  @Override
  StateMachine boot(SimulatedProcess life, RandomGenerator random) {
    if (standIn != null) {
      return standIn;
    }
    List<Firing> saved = coordinator == null ? List.of() : coordinatorApi().pagesToSave();
    coordinator =
        new Coordinator(
            config,
            clock(),
            random,
            world.network().dialer(life, this::coordinator),
            world.log().connect(life, () -> coordinator().logListener()),
            answerListenerOfEachLife.apply(this),
            FailureListener.RETHROW,
            processor(),
            threadsOf(life),
            keeperHostOf(life));
    coordinator.keepOutliersOn(
        new OutlierDisk() {
          @Override
          public List<Note> read() {
            return outliers;
          }

          @Override
          public void write(List<Note> notes) {
            outliers = notes;
          }
        });
    coordinatorApi().restorePages(saved, Long.MAX_VALUE);
    return coordinator;
  }

  /** Its next life will know no outlier of its own, as on a new machine. */
  public void loseOutliers() {
    outliers = List.of();
  }

  private Steps.Host keeperHostOf(SimulatedProcess life) {
    Pipe pipe = new Pipe(world, () -> SimulatedThread.HANDOVER);
    Mailbox keeper = event -> pipe.send(() -> life.handle(event));
    return new Steps.Host(keeper, disk.open(life, keeper));
  }

  /** Its evaluators answer all the queries of series, however few there are. */
  private Threads threadsOf(SimulatedProcess life) {
    evaluators = new ArrayList<>();
    Pipe home = new Pipe(world, () -> SimulatedThread.HANDOVER);
    return new Threads(
        world.workers(),
        world.drawEvaluators(),
        0,
        maker -> {
          SimulatedThread thread = new SimulatedThread(life, maker);
          evaluators.add(thread);
          return thread;
        },
        event -> home.send(() -> life.handle(event)));
  }

  Coordinator coordinator() {
    return requireNonNull(coordinator);
  }
}
