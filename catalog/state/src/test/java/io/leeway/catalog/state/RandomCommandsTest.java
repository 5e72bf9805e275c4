package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.wire.Versions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No entry of the log can stop a coordinator, or make two of them differ. */
class RandomCommandsTest {
  private static final int SEEDS = 40;
  private static final int COMMANDS = 250;

  private long nowUs = 1_800_000_000_000_000L;

  /** A catalog that begins with version 5 is upgraded on the way. */
  @ParameterizedTest
  @ValueSource(ints = {Versions.BASELINE, Versions.V6})
  void nothingThrowsARefusalChangesNothingAndASnapshotEqualsAReplay(int firstVersion) {
    for (long seed = 1; seed <= SEEDS; seed++) {
      RandomCommands commands = new RandomCommands(seed, () -> nowUs);
      Catalog replayed = new Catalog(new RosterScanner(Progress.IGNORED));
      apply(replayed, new Command.Announce("c0", "a0", "h0", firstVersion), nowUs);
      for (int step = 0; step < COMMANDS; step++) {
        nowUs += 300_000;
        check(replayed, commands.ofAnyone(), commands.stampUs(), "seed " + seed);
      }
    }
  }

  @Test
  void episodesKeysAndCorrectedQueriesAreTheSameAfterASnapshot() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      RandomCommands commands = new RandomCommands(seed, () -> nowUs);
      Catalog replayed = new Catalog(new RosterScanner(Progress.IGNORED));
      apply(replayed, new Command.Announce("c0", "a0", "h0"), nowUs);
      for (int step = 0; step < COMMANDS; step++) {
        nowUs += 300_000;
        Request request =
            step % 4 == 0
                ? new Request("", commands.ofEpisodes(replayed))
                : new Request(commands.key(replayed.writeSequence()), commands.ofUsers());
        Catalog restarted = read(replayed.toSnapshot());

        Outcome outcome = apply(replayed, request, nowUs);

        String where = "seed %d, step %d".formatted(seed, step);
        assertThat(outcome.problem()).as(where).doesNotContain("not be applied");
        assertThat(apply(restarted, request, nowUs)).as(where).isEqualTo(outcome);
        assertThat(restarted.toSnapshot()).as(where).isEqualTo(replayed.toSnapshot());
        assertThat(restarted.queries()).as(where).isEqualTo(replayed.queries());
      }
    }
  }

  private static void check(Catalog replayed, Command command, long stampUs, String seed) {
    byte[] before = replayed.toSnapshot();
    boolean keptOneRoster = replayed.version() < Versions.V6;
    Catalog restarted = read(before);

    Outcome outcome = apply(replayed, command, stampUs);

    assertThat(outcome.problem()).as("%s: %s", seed, command).doesNotContain("not be applied");
    assertThat(apply(restarted, command, stampUs)).as("%s: %s", seed, command).isEqualTo(outcome);
    if (keptOneRoster && replayed.version() >= Versions.V6) {
      // A snapshot of version 5 has only the latest roster, so the two have different pasts.
      Versions old = new Versions(Versions.BASELINE, Versions.BASELINE);
      assertThat(restarted.toSnapshot(old)).as(seed).isEqualTo(replayed.toSnapshot(old));
      return;
    }
    assertThat(restarted.toSnapshot()).as("%s: %s", seed, command).isEqualTo(replayed.toSnapshot());
    if (outcome.kind() != Kind.DONE) {
      Catalog untouched = read(before);
      Command refusal = keptOneRoster ? refusalOfVersion5(command) : new Command.Refuse();
      assertThat(apply(untouched, refusal, stampUs).kind()).isNotEqualTo(Kind.DONE);
      assertThat(replayed.toSnapshot())
          .as("%s: the refused %s", seed, command)
          .isEqualTo(untouched.toSnapshot());
    }
  }

  /**
   * Version 5 reviews the zones' successors after any command about coordinators, even a refused
   * one. Its replicas must go on agreeing, so that review is all that such a refusal may change.
   */
  private static Command refusalOfVersion5(Command refused) {
    if (refused instanceof Command.Adopt adopt) {
      return new Command.Adopt("nobody", "nobody", adopt.zone());
    } else if (refused instanceof Command.Avoid avoid) {
      return new Command.Adopt("nobody", "nobody", avoid.zone());
    }
    boolean isOfCoordinators =
        refused instanceof Command.Announce
            || refused instanceof Command.DeclareHeap
            || refused instanceof Command.Activate
            || refused instanceof Command.Evict
            || refused instanceof Command.Drain
            || refused instanceof Command.Measure
            || refused instanceof Command.Move
            || refused instanceof Command.Forget;
    return isOfCoordinators ? new Command.Forget("nobody") : new Command.Refuse();
  }

  private static Outcome apply(Catalog catalog, Command command, long stampUs) {
    return apply(catalog, new Request("", command), stampUs);
  }

  /** The request goes through the wire format, as it would through the log. */
  private static Outcome apply(Catalog catalog, Request request, long stampUs) {
    byte[] entry = new LogEntry(0, stampUs, List.of(request)).encode(Versions.V6);
    return catalog.apply(LogEntry.decode(entry, Versions.SUPPORTED).requests().get(0), stampUs);
  }

  private static Catalog read(byte[] snapshot) {
    return Catalog.fromSnapshot(snapshot, new RosterScanner(Progress.IGNORED));
  }
}
