package io.leeway.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Assignment;
import io.leeway.link.Frame;
import io.leeway.link.Heartbeat;
import io.leeway.link.Link;
import io.leeway.link.RelayHeartbeat;
import io.leeway.link.Route;
import io.leeway.link.RunsAsked;
import io.leeway.link.RunsTold;
import io.leeway.link.ShortAssignment;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Fingerprint;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.time.ClockError;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The relay is told of coordinator a alone. The test plays a, b and c. */
class UplinkTest {
  private static final long MS = 1_000;
  private static final List<String> ALL = List.of("a", "b", "c");

  private final class Dialled implements Link {
    final String address;
    final long atUs = nowUs;
    String unreachable = "";
    boolean closed;

    Dialled(String address) {
      this.address = address;
    }

    @Override
    public void send(Frame frame) {
      if (frame instanceof RelayHeartbeat heartbeat) {
        unreachable = heartbeat.status().unreachable();
      }
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  private final class Relay implements Uplink.Listener {
    @Override
    public boolean onStamp(TimeInterval sent, long roundTripUs) {
      return false;
    }

    @Override
    public void onEcho(Echo echo) {
      echoes++;
    }

    @Override
    public void onAssignment(Assignment assignment) {
      sessions.add(assignment.session());
    }

    @Override
    public RunsTold replyTo(RunsAsked asked) {
      return new RunsTold(UndescribedRuns.NONE);
    }

    @Override
    public void onOwnerFrame(Frame frame) {}

    @Override
    public void onReassignment(Assignment changed) {
      onAssignment(changed);
    }

    @Override
    public void onOwnerLost() {}
  }

  private final List<Dialled> dialled = new ArrayList<>();
  private final List<Long> sessions = new ArrayList<>();
  private final Uplink uplink =
      new Uplink(
          new RelayConfig("zone", "relay", List.of("a"), ClockError.UNKNOWN),
          List::of,
          this::dial,
          new SplittableRandom(1),
          new Relay());
  private int echoes;
  private long nowUs;

  @Test
  void waitsForAFirstReplyAsOnTheLongestPath() {
    run(5_300);
    assertThat(dialled).singleElement().matches(link -> !link.closed);

    run(200);
    assertThat(dialled).hasSize(2).first().matches(link -> link.closed);
  }

  @Test
  void pausesBetweenQuickFailuresButNotAfterSlowOnes() {
    for (int ms = 0; ms < 2_000; ms++) {
      run(1);
      uplink.onClosed(to("a"), nowUs);
    }
    assertThat(dialled).hasSizeBetween(10, 21);

    run(1_000);
    uplink.onClosed(to("a"), nowUs);
    run(1);
    assertThat(to("a").atUs).isEqualTo(nowUs);
  }

  @ParameterizedTest
  @CsvSource({"0, 3000", "340, 5040"})
  void dropsASilentOwnerAfterAWaitThatFollowsTheRoundTrip(long roundTripMs, long waitMs) {
    connect();
    Dialled owner = to("a");
    run(roundTripMs);
    echo("a", roundTripMs);

    run(waitMs - 1);
    assertThat(owner.closed).isFalse();
    run(1);
    assertThat(owner.closed).isTrue();
  }

  @Test
  void takesTheTimeFromTheSuccessorToo() {
    connect();
    echo("b", 0);

    assertThat(echoes).isOne();
  }

  /** Bug 7041. */
  @Test
  void whileItKnowsTheTimeAnotherLinksFirstReplyTellsNone() {
    connect();
    uplink.poll(new TimeFix(nowUs, new TimeInterval(0, 0)), nowUs);
    Heartbeat reply = new Heartbeat(new Echo(nowUs, 0, new TimeInterval(0, 0)));

    uplink.onFrame(to("b"), reply, nowUs);
    assertThat(echoes).isZero();
    uplink.onFrame(to("b"), reply, nowUs);
    uplink.onFrame(to("a"), reply, nowUs);
    assertThat(echoes).isEqualTo(2);
  }

  @Test
  void blamesTheOwnerOnlyOnceAnotherHasAnsweredSinceItFellSilent() {
    connect();
    echo("a", 0);

    run(1_000);
    assertThat(to("b").unreachable).isEmpty();
    echo("b", 0);
    assertThat(to("b").unreachable).isEqualTo("a");
    echo("a", 0);
    assertThat(to("b").unreachable).isEmpty();
  }

  @Test
  void turnsToAThirdWhenNeitherOwnerNorSuccessorAnswers() {
    connect();
    run(4_000);

    assertThat(dialled).anyMatch(link -> link.address.equals("c"));
  }

  @Test
  void ignoresAnOwnerThatDoesNotKnowOfItsEviction() {
    connect();
    receive("b", new Route(2, "b", "b", "a", List.of(), ALL));
    receive("b", assignment(2));

    receive("a", assignment(3));

    assertThat(sessions).containsExactly(1L, 2L);
  }

  /** After an accepted loss, the revisions of the history that was lost are the higher ones. */
  @Test
  void leavesAnOwnerThatIsCutOffFromTheCatalogWhateverItsRevision() {
    connect();
    Route cutOff = new Route(90, "a", "a", "b", List.of(), ALL).inDoubt(0);
    receive("a", cutOff);

    receive("b", new Route(2, "b", "b", "c", List.of(), ALL));
    receive("b", assignment(2));
    receive("a", cutOff);
    receive("a", assignment(3));

    assertThat(sessions).containsExactly(1L, 2L);
  }

  @Test
  void followsTheHighestRevisionWhileAllThatAnswerAreInDoubt() {
    connect();
    echo("a", 0);
    run(1_000);

    receive("b", new Route(2, "b", "b", "c", List.of(), ALL).inDoubt(0));
    receive("b", assignment(2));

    assertThat(sessions).containsExactly(1L, 2L);
  }

  @Test
  void startsAfreshWithAnOwnerThatNeverLearnedThatItHadLostTheZone() {
    connect();
    Dialled first = to("a");
    receive("b", new Route(2, "b", "b", "a", List.of(), ALL));
    receive("b", assignment(2));

    receive("b", new Route(3, "b", "a", "b", List.of(), ALL));

    assertThat(first.closed).isTrue();
  }

  @Test
  void refusesAShortAssignmentOfARosterThatItDoesNotHold() {
    connect();
    Dialled owner = to("a");

    receive("a", new ShortAssignment("another", assignment(2)));

    assertThat(sessions).containsExactly(1L);
    assertThat(owner.closed).isTrue();
  }

  @Test
  void aRosterWithAnotherSaltHasAnotherHash() {
    assertThat(List.of(0L, 7L, 8L))
        .map(
            salt -> new Assignment.Enrolled("s", Fingerprint.NONE, Limits.NONE, List.of(), salt, 0))
        .map(source -> ShortAssignment.hashOf(List.of(source)))
        .doesNotHaveDuplicates();
  }

  /** With a as the owner and b as the successor. */
  private void connect() {
    run(1);
    receive("a", new Route(1, "a", "a", "b", List.of(), ALL));
    receive("b", new Route(1, "b", "a", "b", List.of(), ALL));
    receive("a", assignment(1));
  }

  private void echo(String from, long roundTripMs) {
    receive(from, new Heartbeat(new Echo(nowUs - roundTripMs * MS, 0, new TimeInterval(0, 0))));
  }

  private void receive(String from, Frame frame) {
    uplink.onFrame(to(from), frame, nowUs);
    uplink.poll(null, nowUs);
  }

  private void run(long ms) {
    for (long step = 0; step < ms; step++) {
      nowUs += MS;
      uplink.poll(null, nowUs);
    }
  }

  private Dialled to(String address) {
    return dialled.stream()
        .filter(link -> link.address.equals(address))
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  private Link dial(String address) {
    Dialled link = new Dialled(address);
    dialled.add(link);
    return link;
  }

  private static Assignment assignment(long session) {
    return new Assignment(session, true, Timetable.DEFAULT, 50 * MS, List.of(), List.of());
  }
}
