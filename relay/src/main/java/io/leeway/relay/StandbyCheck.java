package io.leeway.relay;

import io.leeway.link.Frame;
import io.leeway.link.RelayHeartbeat.Hearing;
import io.leeway.link.SoughtSources;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.StandbyReply;
import io.leeway.protocol.time.Timetable;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a relay that stands by could take over. No agent reports to it, so it would
 * otherwise not know that its key is stale or its port is blocked. It tells the zone's agents in
 * turn that it stands by, and each sends that back.
 *
 * <p>Any number of agents may be down. So after a miss it asks several, and after another it asks
 * all, as it would in a takeover. It is deaf if none of those answers.
 */
final class StandbyCheck {
  /** While agents answer, one is asked after so many beats in which none was heard. */
  private static final int BEATS_BETWEEN_CHECKS = 2;

  private static final int AGENTS_AFTER_A_MISS = 8;
  private static final int MISSES_UNTIL_ALL_ARE_ASKED = 2;
  private static final int MISSES_UNTIL_DEAF = MISSES_UNTIL_ALL_ARE_ASKED + 1;

  /** Longer than all those rounds take. It counts where there is no agent to ask. */
  private static final int BEATS_UNTIL_DEAF = 5;

  private final DatagramPort port;
  private long deafAtUs = Long.MIN_VALUE;
  private long askAtUs = Long.MIN_VALUE;

  /** It includes the round that is under way. A new relay begins as if it had missed one. */
  private int unansweredRounds = 1;

  private int nextPosition;
  private @Nullable SourceState lastHeard;

  /** The ids that the zone's owner last sought, and those of them that have answered since. */
  private Set<String> sought = Set.of();

  private final Set<String> found = new LinkedHashSet<>();

  /** Only agents of version 5 give no dating. */
  private long undatedReportsInARow;

  StandbyCheck(DatagramPort port) {
    this.port = port;
  }

  /** Returns what to tell of a relay that stands by. */
  Hearing hearing(long nowUs) {
    boolean isDeaf = nowUs >= deafAtUs || unansweredRounds > MISSES_UNTIL_DEAF;
    return isDeaf ? Hearing.NOBODY : Hearing.AGENTS;
  }

  /** Returns what to tell of the active relay of so many sources. */
  Hearing hearingWhileActive(int sources) {
    return undatedReportsInARow > 2L * sources ? Hearing.UNKNOWN : Hearing.AGENTS;
  }

  void onReport(Report report) {
    undatedReportsInARow = report.dating() == null ? undatedReportsInARow + 1 : 0;
  }

  void onAgentHeard(SourceState source, long nowUs, Timetable timetable) {
    lastHeard = source;
    if (sought.contains(source.id())) {
      found.add(source.id());
    }
    onHello(nowUs, timetable);
  }

  /**
   * Tells the owner who has answered since it last sought any, and asks those that it seeks now.
   */
  void seek(SoughtSources silent, SourceTable sources, Consumer<Frame> owner) {
    if (!found.isEmpty()) {
      owner.accept(new SoughtSources(List.copyOf(found)));
      found.clear();
    }
    sought = new LinkedHashSet<>(silent.sources());
    sought.stream().map(sources::find).filter(Objects::nonNull).forEach(this::ask);
  }

  /** Any agent shows that the key and the port work, even one that is not enrolled. */
  void onHello(long nowUs, Timetable timetable) {
    unansweredRounds = 0;
    deafAtUs = nowUs + BEATS_UNTIL_DEAF * timetable.beatUs();
    askAtUs = nowUs + BEATS_BETWEEN_CHECKS * timetable.beatUs();
  }

  /** Asks the next agents if it is time to, and returns when to be called again. */
  long poll(List<SourceState> roster, long nowUs, Timetable timetable) {
    if (nowUs >= askAtUs) {
      Set<SourceState> asked = nextToAsk(roster);
      asked.forEach(this::ask);
      if (!asked.isEmpty()) {
        unansweredRounds = Math.min(unansweredRounds + 1, MISSES_UNTIL_DEAF + 1);
      }
      askAtUs = nowUs + timetable.beatUs() / 2;
    }
    return askAtUs;
  }

  private Set<SourceState> nextToAsk(List<SourceState> roster) {
    int wanted =
        switch (unansweredRounds) {
          case 0 -> 1;
          case MISSES_UNTIL_ALL_ARE_ASKED -> roster.size();
          default -> AGENTS_AFTER_A_MISS;
        };
    Set<SourceState> asked = new LinkedHashSet<>();
    for (int tried = 0; tried < roster.size() && asked.size() < wanted; tried++) {
      nextPosition = (nextPosition + 1) % roster.size();
      SourceState source = roster.get(nextPosition);
      if (source.address() != null) {
        asked.add(source);
      }
    }
    if (unansweredRounds > 0 && lastHeard != null && lastHeard.position() >= 0) {
      asked.add(lastHeard);
    }
    return asked;
  }

  private void ask(SourceState source) {
    InetSocketAddress address = source.address();
    if (address != null) {
      port.send(address, new StandbyReply(source.id()));
    }
  }
}
