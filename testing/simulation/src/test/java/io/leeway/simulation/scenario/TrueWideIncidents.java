package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;

import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Hundreds of disks fill and empty at random, while coordinators and relays restart and servers
 * die. Every page is judged by the test's own record of the disks.
 */
public final class TrueWideIncidents implements Runnable {
  private static final int SERVERS = 40;
  private static final int DISKS = 48;
  private static final int STORMY_BEATS = 60;
  private static final int CALM_BEATS = 25;

  /** A page may start or end so many beats after its evidence. */
  private static final int LAG = 6;

  private static final List<String> SITES = List.of("ams", "fra");

  private record Disk(String server, String name) {}

  private final ExporterFleet fleet = new ExporterFleet(3);
  private final Map<String, SourceHost> servers = new HashMap<>();
  private final List<Disk> disks = new ArrayList<>();
  private final Set<String> dead = new HashSet<>();

  /** The beats at which each disk was full. A dead server's disks stay as they were. */
  private final Map<Disk, BitSet> fullAt = new HashMap<>();

  private Set<Disk> paged = Set.of();

  private final int seed;

  /** Planted bugs are tried with this seed, whose alert has a "for". */
  public TrueWideIncidents() {
    this(1);
  }

  TrueWideIncidents(int seed) {
    this.seed = seed;
  }

  @Override
  public void run() {
    Random random = new Random(seed);
    int forBeats = seed % 2 == 0 ? 0 : 7;
    addServers();
    fleet.put(
        "q",
        "used > 90 for %dms tolerate 3 missing"
            .formatted(forBeats * Timetable.DEFAULT.beatUs() / 1_000));
    fleet.runBeats(4);

    int last = STORMY_BEATS + CALM_BEATS;
    for (int beat = 1; beat <= last; beat++) {
      boolean isStormy = beat <= STORMY_BEATS;
      changeDisks(beat, beat == 1 ? 0.7 : isStormy ? 0.02 : 0, random);
      fleet.runBeats(1);
      judgePages(beat, forBeats);
      if (isStormy) {
        maybeCauseFault(random);
      }
    }

    if (paged.size() <= 800) {
      throw new Violation(this, "only %d disks have pages".formatted(paged.size()));
    }
    for (Disk disk : disks) {
      if (!dead.contains(disk.server()) && paged.contains(disk) != historyOf(disk).get(last)) {
        throw violation(paged.contains(disk) ? "is still open" : "is lacking", disk, last);
      }
    }
  }

  private void addServers() {
    for (int server = 0; server < SERVERS; server++) {
      String id = "s" + server;
      servers.put(id, fleet.addServer(id, SITES.get(server % SITES.size())));
      IntStream.range(0, DISKS).forEach(disk -> disks.add(new Disk(id, "d" + disk)));
    }
    changeDisks(0, 0, new Random(0));
  }

  private void changeDisks(int beat, double chance, Random random) {
    Map<String, Map<String, Double>> shown = new HashMap<>();
    for (Disk disk : disks) {
      boolean flips = random.nextDouble() < chance && !dead.contains(disk.server());
      boolean isFull = flips != (beat > 0 && historyOf(disk).get(beat - 1));
      historyOf(disk).set(beat, isFull);
      shown
          .computeIfAbsent(disk.server(), first -> new HashMap<>())
          .put(disk.name(), isFull ? 91 + 8 * random.nextDouble() : 10);
    }
    shown.keySet().removeAll(dead);
    shown.forEach(
        (server, values) ->
            fleet.show(requireNonNull(servers.get(server)), "used", "disk", values));
  }

  /** The first coordinator is never restarted, since the pages are read from its catalog. */
  private void maybeCauseFault(Random random) {
    int draw = random.nextInt(30);
    if (draw < 2) {
      restart(fleet.world.coordinators().get(1 + draw));
    } else if (draw < 4) {
      restart(fleet.world.relaysOf(SITES.get(draw - 2)).get(0));
    } else if (draw == 4 && dead.size() < 2) {
      String server = "s" + random.nextInt(SERVERS);
      if (dead.add(server)) {
        requireNonNull(servers.get(server)).kill();
      }
    }
  }

  private void judgePages(int beat, int forBeats) {
    Set<Disk> now =
        fleet.activePages("q").stream()
            .map(page -> new Disk(page.labels().get("instance"), page.labels().get("disk")))
            .collect(Collectors.toSet());
    for (Disk disk : disks) {
      BitSet full = historyOf(disk);
      if (now.contains(disk) && !paged.contains(disk)) {
        if (IntStream.rangeClosed(Math.max(forBeats, beat - LAG), beat)
            .noneMatch(at -> full.nextClearBit(at - forBeats) > at)) {
          throw violation("started", disk, beat);
        }
      } else if (paged.contains(disk)
          && !now.contains(disk)
          && full.nextClearBit(Math.max(0, beat - LAG - forBeats)) > beat) {
        throw violation("ended", disk, beat);
      }
    }
    paged = now;
  }

  private Violation violation(String what, Disk disk, int beat) {
    return new Violation(
        this,
        "the page of %s %s at beat %d, and it was full at %s"
            .formatted(disk, what, beat, historyOf(disk)));
  }

  private BitSet historyOf(Disk disk) {
    return fullAt.computeIfAbsent(disk, first -> new BitSet());
  }

  private static void restart(Host host) {
    host.kill();
    host.start();
  }
}
