package io.leeway.model.membership;

/**
 * Where one run of an agent stands. A run lasts from an agent's start to its stop, and has one id
 * and description throughout.
 *
 * <pre>
 * state           in answers   leaves it when
 * AWAITING_KEY    missing      it has its key, and says hello
 * UNANSWERED      missing      it answers a challenge, or has been silent for two leases
 * TOKEN_USED_UP   missing      it is given another token, or has been silent for two leases
 * TOKEN_EXPIRED   missing      it is given another token, or has been silent for two leases
 * TOKEN_REFUSED   missing      its id is retired, or it has been silent for two leases
 * JOINING         missing      the catalog records it, and the roster that describes it counts
 * TWIN            missing      all other runs of its id have ended
 * LABELS_REFUSED  missing      the pins allow it, or it has been silent for two leases
 * ID_TAKEN        missing      its id is retired, or it has been silent for two leases
 * ZONE_FULL       missing      there is room, or it has been silent for two leases
 * RECORDED        a member     it ends
 * ENDED           nowhere      it is heard again, unless it has said goodbye
 * </pre>
 *
 * <p>A run in any state ends by its own goodbye, by the retirement of its id, or by a successor
 * with the same key once it has been silent for two leases.
 */
public enum RunState {
  /** The agent has asked for its key with a valid join token. */
  AWAITING_KEY,
  /** The agent has said hello with an authentic key, and has not answered the challenge. */
  UNANSWERED,
  /** The agent has asked for its key with a join token that has no room for it. */
  TOKEN_USED_UP,
  /** The agent has asked for its key with a join token that has expired. */
  TOKEN_EXPIRED,
  /** The agent has asked for the key of an id whose enrolled server is silent. */
  TOKEN_REFUSED,
  /** The run is new, or succeeds one with another description, and its record is on its way. */
  JOINING,
  /** The run is not known to have come after the one that the record of its id names. */
  TWIN,
  /** The zone's pins rule out one of the run's labels. */
  LABELS_REFUSED,
  /** The run's id belongs to another server. */
  ID_TAKEN,
  /** The zone has no room for another record. */
  ZONE_FULL,
  /** The record of its id names the run. */
  RECORDED,
  /** The run has ended since it was last heard. */
  ENDED;

  /** Completes a sentence that says why the server is missing, with the remedy if it needs one. */
  public String explanation() {
    return switch (this) {
      case AWAITING_KEY -> "it is waiting for its key";
      case UNANSWERED -> "its relay's replies have not reached it: allow UDP from the relay";
      case TOKEN_USED_UP -> "its join token is used up: give it a new one from 'leeway keys join'";
      case TOKEN_EXPIRED -> "its join token has expired: give it a new one from 'leeway keys join'";
      case TOKEN_REFUSED ->
          "its join token is refused for an id that is enrolled: retire that source, or use a token from 'leeway keys join --id'";
      case JOINING, RECORDED, ENDED -> "the roster does not describe it yet";
      case TWIN ->
          "another agent has its id: give each server its own, or retire the source if both have gone";
      case LABELS_REFUSED -> "its zone's pins rule out its labels: correct the labels or the pins";
      case ID_TAKEN ->
          "its id belongs to another server, or is expected beyond its zone's pins: give it an id of its own or, if it has moved, retire the old source and correct any inventory";
      case ZONE_FULL -> "its zone is full: retire some sources, or split the zone";
    };
  }

  /** Returns whether only an operator can make such a run count. */
  public boolean isRefused() {
    return switch (this) {
      case TOKEN_USED_UP, TOKEN_EXPIRED, TOKEN_REFUSED, LABELS_REFUSED, ID_TAKEN, ZONE_FULL -> true;
      case AWAITING_KEY, UNANSWERED, JOINING, TWIN, RECORDED, ENDED -> false;
    };
  }
}
