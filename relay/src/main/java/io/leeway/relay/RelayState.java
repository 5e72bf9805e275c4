package io.leeway.relay;

/**
 * What a relay is doing, for its operator.
 *
 * @param connected whether the coordinator that owns its zone has given it a roster
 * @param sources on that roster
 * @param reportingSources those of them that it has lately heard, which are none while it stands by
 */
public record RelayState(boolean connected, boolean active, int sources, int reportingSources) {
  public static final RelayState STOPPED = new RelayState(false, false, 0, 0);
}
