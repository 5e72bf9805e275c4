package io.leeway.catalog.state;

import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import java.util.Random;

/**
 * Prints logs of random commands with the snapshots that commit 5f83fb2f makes of them, for
 * ConversionTest. The README says how to build it against that commit.
 */
final class RandomLogs {
  private static final int SNAPSHOTS = 10;
  private static final int ENTRIES_PER_SNAPSHOT = 25;

  private final Catalog catalog = new Catalog(new RosterScanner(() -> {}));
  private final RandomCommands commands;
  private final Random random;
  private long nowUs = 1_800_000_000_000_000L;

  /** Whether rosters are settled late, clocks are wrong and the lease changes. */
  private final boolean isUnsteady;

  private RandomLogs(long seed, boolean isUnsteady) {
    this.isUnsteady = isUnsteady;
    random = new Random(seed);
    commands = new RandomCommands(seed, () -> nowUs);
  }

  public static void main(String[] arguments) throws IOException {
    int logs = Integer.parseInt(arguments[0]);
    WireWriter out = new WireWriter().unsigned(logs);
    for (int seed = 1; seed <= logs; seed++) {
      new RandomLogs(seed, arguments.length > 1).write(seed % 3 == 0 ? 5 : 6, out);
    }
    System.out.write(out.toBytes());
    System.out.flush();
  }

  private void write(int firstVersion, WireWriter out) {
    out.unsigned(SNAPSHOTS);
    Request request = new Request("", new Command.Announce("c0", "a0", "h0", firstVersion));
    for (int snapshot = 0; snapshot < SNAPSHOTS; snapshot++) {
      out.unsigned(ENTRIES_PER_SNAPSHOT);
      for (int step = 0; step < ENTRIES_PER_SNAPSHOT; step++) {
        nowUs += 300_000;
        int version = Versions.SUPPORTED.sharedWith(catalog.version());
        byte[] entry = new LogEntry(0, nowUs, List.of(request)).encode(version);
        catalog.apply(LogEntry.decode(entry, Versions.SUPPORTED).requests().get(0), nowUs);
        out.bytes(entry);
        request = next(step);
      }
      out.bytes(catalog.toSnapshot());
    }
  }

  private Request next(int step) {
    Command command =
        switch (step % 6) {
          case 0 -> commands.ofEpisodes(catalog);
          case 2, 4 -> commands.ofAnyone();
          case 3 -> isUnsteady ? ofRostersStart() : commands.ofUsers();
          default -> commands.ofUsers();
        };
    if (command.minVersion() > catalog.version()
        || (!isUnsteady && movesRostersStart(command))
        || isNeverProposed(command)) {
      return next(step + 1);
    }
    WriteKey key = step % 2 == 0 ? WriteKey.unchecked("") : commands.key(catalog.writeSequence());
    return new Request(key, command);
  }

  private Command ofRostersStart() {
    long startUs = catalog.rosters().latestStartUs();
    return switch (random.nextInt(5)) {
      case 0 -> new TimeChange.RescheduleRoster(startUs, List.of("w" + random.nextInt(5)));
      case 1 -> new FleetChange.ExpireMaintenance(nowUs);
      case 2 ->
          new FleetChange.StartMaintenance(
              "w" + random.nextInt(5), List.of("s" + random.nextInt(5)), null, 3_000_000, "");
      default ->
          new TimeChange.SettleRoster(
              catalog.revision() - random.nextInt(4), nowUs + random.nextInt(8_000_000));
    };
  }

  /**
   * No coordinator names a deleted metric, another zone's stand-in or one source twice, or expires
   * a window early.
   */
  private boolean isNeverProposed(Command command) {
    String text = command.toString();
    return text.contains("__deleted")
        || (command instanceof Command.Enrol enrol
            && text.replace("@" + enrol.zone() + "~", "").contains("@"))
        || text.matches(".*(Member\\[id=[^,]*,).*\\1.*")
        || (command instanceof FleetChange.ExpireMaintenance expire
            && expire.byUs() > nowUs);
  }

  private static boolean movesRostersStart(Command command) {
    return command instanceof TimeChange.SettleRoster
        || command instanceof TimeChange.RescheduleRoster
        || (command instanceof Command.Configure configure
            && !configure.settings().timetable().equals(Timetable.DEFAULT));
  }
}
