package io.leeway.relay;

import io.leeway.link.Frame;
import io.leeway.link.Twins;
import io.leeway.protocol.time.Timetable;
import java.util.List;
import java.util.function.Consumer;

/** Carries the knowledge of twins from a zone's active relay to the one that takes over. */
final class TwinHandover {
  private final SourceTable sources;
  private Twins ofOtherRelay = Twins.NONE;

  /** Whether the zone's owner may still hold a list of twins that this relay must withdraw. */
  private boolean mayOwnerHaveAny;

  TwinHandover(SourceTable sources) {
    this.sources = sources;
  }

  /** Returns whether this relay has heard twins of an id, or still doubts it. */
  boolean isTwinned(String id, long nowUs) {
    SourceState source = sources.find(id);
    return source != null && source.isTwinned(nowUs);
  }

  void onTold(Twins twins) {
    ofOtherRelay = twins;
  }

  /** Doubts the ids that the last relay found twinned, until their other agents can be heard. */
  void onTakeover(long nowUs, Timetable timetable) {
    for (String id : ofOtherRelay.sources()) {
      SourceState source = sources.find(id);
      if (source != null) {
        source.twins().inheritDoubt(nowUs, timetable);
        mayOwnerHaveAny = true;
      }
    }
    ofOtherRelay = Twins.NONE;
  }

  /**
   * Tells the owner of the twins that this relay has heard itself. Relays that take turns would
   * otherwise hand one doubt to and fro for ever.
   */
  void onBeat(long nowUs, Consumer<Frame> owner) {
    List<SourceState> doubted =
        sources.roster().stream().filter(source -> source.isTwinned(nowUs)).toList();
    List<String> heard =
        doubted.stream()
            .filter(source -> source.twins().hasHeardTwins(nowUs))
            .map(SourceState::id)
            .toList();
    if (!heard.isEmpty() || (doubted.isEmpty() && mayOwnerHaveAny)) {
      owner.accept(new Twins(heard));
      mayOwnerHaveAny = !heard.isEmpty();
    }
  }
}
