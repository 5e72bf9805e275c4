package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No entry of the log can stop a coordinator, or make two of them differ. */
class RandomCommandsTest {
  private static final int SEEDS = 40;
  private static final int COMMANDS = 250;

  private long nowUs = 1_800_000_000_000_000L;

  @Test
  void nothingThrowsARefusalChangesNothingAndASnapshotEqualsAReplay() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      RandomCommands commands = new RandomCommands(seed, () -> nowUs);
      Catalog replayed = new Catalog(new RosterScanner(Progress.IGNORED));
      apply(replayed, new Command.Announce("c0", "a0", "h0"), nowUs);
      for (int step = 0; step < COMMANDS; step++) {
        nowUs += 300_000;
        check(replayed, commands.ofAnyone(), commands.stampUs(), "seed " + seed);
      }
    }
  }

  @Test
  void pagesKeysAndCorrectedQueriesAreTheSameAfterASnapshot() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      RandomCommands commands = new RandomCommands(seed, () -> nowUs);
      Catalog replayed = new Catalog(new RosterScanner(Progress.IGNORED));
      apply(replayed, new Command.Announce("c0", "a0", "h0"), nowUs);
      for (int step = 0; step < COMMANDS; step++) {
        nowUs += 300_000;
        Request request =
            step % 4 == 0
                ? new Request("", commands.ofPages(replayed))
                : new Request(commands.key(replayed.writeSequence()), commands.ofUsers());
        apply(replayed, commands.profiles(), nowUs);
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
    Catalog restarted = read(before);
    SnapshotDraft draft = replayed.draftSnapshot();

    Outcome outcome = apply(replayed, command, stampUs);

    assertThat(outcome.problem()).as("%s: %s", seed, command).doesNotContain("not be applied");
    assertThat(apply(restarted, command, stampUs)).as("%s: %s", seed, command).isEqualTo(outcome);
    assertThat(restarted.toSnapshot()).as("%s: %s", seed, command).isEqualTo(replayed.toSnapshot());
    assertThat(draft.finish()).as("%s: a draft from before %s", seed, command).isEqualTo(before);
    if (outcome.kind() != Kind.DONE) {
      Catalog untouched = read(before);
      assertThat(apply(untouched, new Command.Refuse(), stampUs).kind()).isNotEqualTo(Kind.DONE);
      assertThat(replayed.toSnapshot())
          .as("%s: the refused %s", seed, command)
          .isEqualTo(untouched.toSnapshot());
    }
  }

  private static Outcome apply(Catalog catalog, Command command, long stampUs) {
    return apply(catalog, new Request("", command), stampUs);
  }

  /** The request goes through the wire format, as it would through the log. */
  private static Outcome apply(Catalog catalog, Request request, long stampUs) {
    byte[] entry = new LogEntry(0, stampUs, List.of(request)).encode();
    return catalog.apply(LogEntry.decode(entry).requests().get(0), stampUs);
  }

  private static Catalog read(byte[] snapshot) {
    return Catalog.fromSnapshot(snapshot, new RosterScanner(Progress.IGNORED));
  }
}
