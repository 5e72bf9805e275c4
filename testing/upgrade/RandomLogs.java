package io.leeway.catalog.state;

import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireWriter;
import java.io.IOException;
import java.util.List;

/**
 * Prints logs of random commands with the snapshots that commit 5f83fb2f makes of them, for
 * ConversionTest. The README says how to build it against that commit.
 */
final class RandomLogs {
  private static final int SNAPSHOTS = 10;
  private static final int ENTRIES_PER_SNAPSHOT = 25;

  private final Catalog catalog = new Catalog(new RosterScanner(() -> {}));
  private final RandomCommands commands;
  private long nowUs = 1_800_000_000_000_000L;

  private RandomLogs(long seed) {
    commands = new RandomCommands(seed, () -> nowUs);
  }

  public static void main(String[] arguments) throws IOException {
    int logs = Integer.parseInt(arguments[0]);
    WireWriter out = new WireWriter().unsigned(logs);
    for (int seed = 1; seed <= logs; seed++) {
      new RandomLogs(seed).write(seed % 3 == 0 ? 5 : 6, out);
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
          default -> commands.ofUsers();
        };
    if (command.minVersion() > catalog.version()
        || movesRostersStart(command)
        || isNeverProposed(command)) {
      return next(step + 1);
    }
    WriteKey key = step % 2 == 0 ? WriteKey.unchecked("") : commands.key(catalog.writeSequence());
    return new Request(key, command);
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

  /** The converter counts a window from its command's time, wherever the roster's start was. */
  private static boolean movesRostersStart(Command command) {
    return command instanceof TimeChange.SettleRoster
        || command instanceof TimeChange.RescheduleRoster
        || (command instanceof Command.Configure configure
            && !configure.settings().timetable().equals(Timetable.DEFAULT));
  }
}
