package io.leeway.relay;

import io.leeway.link.Frame;
import io.leeway.link.RelayHeartbeat.Hearing;
import io.leeway.link.SoughtSources;
import io.leeway.link.Unanswering;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.StandbyReply;
import io.leeway.protocol.time.Timetable;
import java.net.InetSocketAddress;
import java.util.BitSet;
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
 * all, as it would in a takeover. It is deaf if none of those answers. It also asks each agent that
 * it has not heard yet, or that has missed its turn, and tells the zone's owner which do not
 * answer.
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

  /** The first to answer is told of at once, since the owner may be waiting to change relays. */
  private boolean isFirstAwaited;

  /** Whether it has just stopped being deaf, so that its misses say nothing of single agents. */
  private boolean hearsAgain;

  private long followUpAtUs = Long.MIN_VALUE;
  private BitSet told = new BitSet();

  /** The positions in a roster of the sources that may be due an ask. The others have answered. */
  private final BitSet open = new BitSet();

  private List<SourceState> rosterOfOpen = List.of();

  StandbyCheck(DatagramPort port) {
    this.port = port;
  }

  /** Returns what to tell of a relay that stands by. */
  Hearing hearing(long nowUs) {
    boolean isDeaf = nowUs >= deafAtUs || unansweredRounds > MISSES_UNTIL_DEAF;
    return isDeaf ? Hearing.NOBODY : Hearing.AGENTS;
  }

  void onNewOwner() {
    told = new BitSet();
    followUpAtUs = Long.MIN_VALUE;
  }

  void onAgentHeard(SourceState source, long nowUs, Timetable timetable) {
    lastHeard = source;
    if (sought.contains(source.id())) {
      found.add(source.id());
    }
    source.standbyAsks().onHeard();
    onHello(nowUs, timetable);
  }

  /**
   * Tells the owner who has answered since it last sought any, and asks those that it seeks now.
   */
  void seek(SoughtSources silent, SourceTable sources, Consumer<Frame> owner) {
    tellFound(owner, /* isFresh= */ false);
    sought = new LinkedHashSet<>(silent.sources());
    isFirstAwaited = true;
    sought.stream().map(sources::find).filter(Objects::nonNull).forEach(this::greet);
  }

  /** Any agent shows that the key and the port work, even one that is not enrolled. */
  void onHello(long nowUs, Timetable timetable) {
    if (unansweredRounds > MISSES_UNTIL_DEAF) {
      hearsAgain = true;
      followUpAtUs = nowUs;
    }
    unansweredRounds = 0;
    deafAtUs = nowUs + BEATS_UNTIL_DEAF * timetable.beatUs();
    askAtUs = nowUs + BEATS_BETWEEN_CHECKS * timetable.beatUs();
  }

  /** Asks the next agents if it is time to, and returns when to be called again. */
  long poll(List<SourceState> roster, long nowUs, Timetable timetable, Consumer<Frame> toOwner) {
    if (isFirstAwaited) {
      tellFound(toOwner, /* isFresh= */ true);
    }
    if (nowUs >= askAtUs) {
      Set<SourceState> asked = nextToAsk(roster);
      asked.forEach(source -> ask(source, nowUs, timetable));
      if (!asked.isEmpty()) {
        unansweredRounds = Math.min(unansweredRounds + 1, MISSES_UNTIL_DEAF + 1);
      }
      askAtUs = nowUs + timetable.beatUs() / 2;
    }
    if (nowUs >= followUpAtUs) {
      followUp(roster, nowUs, timetable, toOwner);
    }
    return Math.min(askAtUs, followUpAtUs);
  }

  private void tellFound(Consumer<Frame> owner, boolean isFresh) {
    if (!found.isEmpty()) {
      owner.accept(new SoughtSources(List.copyOf(found), isFresh));
      found.clear();
      isFirstAwaited = false;
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal roster only has its sources looked at again.
  private void followUp(
      List<SourceState> roster, long nowUs, Timetable timetable, Consumer<Frame> toOwner) {
    if (hearsAgain || roster != rosterOfOpen) {
      rosterOfOpen = roster;
      open.clear();
      open.set(0, roster.size());
    }
    if (hearsAgain) {
      hearsAgain = false;
      roster.forEach(source -> source.standbyAsks().forget());
    }
    BitSet unanswering = new BitSet();
    for (int position = open.nextSetBit(0);
        position >= 0;
        position = open.nextSetBit(position + 1)) {
      SourceState source = roster.get(position);
      open.set(position, source.standbyAsks().dueAtUs() != Long.MAX_VALUE);
      if (nowUs >= source.standbyAsks().dueAtUs()) {
        ask(source, nowUs, timetable);
      }
      if (source.position() >= 0 && source.standbyAsks().isUnanswering()) {
        unanswering.set(source.position());
      }
    }
    if (!unanswering.equals(told)) {
      told = unanswering;
      toOwner.accept(new Unanswering(unanswering));
    }
    followUpAtUs = nowUs + timetable.beatUs() / 2;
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

  private void ask(SourceState source, long nowUs, Timetable timetable) {
    if (source.address() != null) {
      greet(source);
      source.standbyAsks().onAsked(nowUs, timetable.beatUs());
      open.set(Math.max(0, source.position()));
    }
  }

  private void greet(SourceState source) {
    InetSocketAddress address = source.address();
    if (address != null) {
      port.send(address, new StandbyReply(source.id()));
    }
  }
}
