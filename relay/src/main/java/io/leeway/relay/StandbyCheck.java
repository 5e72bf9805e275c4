package io.leeway.relay;

import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.StandbyReply;
import io.leeway.protocol.time.Timetable;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Finds out whether a relay that stands by could take over. No agent reports to it, so it would
 * otherwise not know that its key is stale or its port is blocked. It tells the zone's agents in
 * turn that it stands by, and each sends that back.
 */
final class StandbyCheck {
  /** While agents answer, one is asked after so many beats in which none was heard. */
  private static final int BEATS_BETWEEN_CHECKS = 2;

  /** Some agents are always down and some packets lost, so several are asked after a miss. */
  private static final int AGENTS_AFTER_A_MISS = 8;

  private static final int MISSES_UNTIL_DEAF = 3;

  private final DatagramPort port;
  private long askAtUs = Long.MIN_VALUE;
  private int unansweredRounds = MISSES_UNTIL_DEAF;
  private int nextPosition;

  StandbyCheck(DatagramPort port) {
    this.port = port;
  }

  /** Whether no enrolled agent has been heard yet, or none in the latest rounds. */
  boolean isDeaf() {
    return unansweredRounds >= MISSES_UNTIL_DEAF;
  }

  void onAgentHeard(long nowUs, Timetable timetable) {
    unansweredRounds = 0;
    askAtUs = nowUs + BEATS_BETWEEN_CHECKS * timetable.beatUs();
  }

  /** Asks the next agents if it is time to, and returns when to be called again. */
  long poll(List<SourceState> roster, long nowUs, Timetable timetable) {
    if (nowUs >= askAtUs) {
      ask(roster, unansweredRounds == 0 ? 1 : AGENTS_AFTER_A_MISS);
      unansweredRounds = Math.min(unansweredRounds + 1, MISSES_UNTIL_DEAF);
      askAtUs = nowUs + timetable.beatUs() / 2;
    }
    return askAtUs;
  }

  private void ask(List<SourceState> roster, int wanted) {
    int asked = 0;
    for (int tried = 0; tried < roster.size() && asked < wanted; tried++) {
      nextPosition = (nextPosition + 1) % roster.size();
      SourceState source = roster.get(nextPosition);
      InetSocketAddress address = source.address();
      if (address != null) {
        port.send(address, new StandbyReply(source.id()));
        asked++;
      }
    }
  }
}
