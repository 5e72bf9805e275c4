/**
 * The relay's part in who counts. It keeps the runs of agents that the zone has heard, lists those
 * that the roster does not describe, and asks for them to be recorded or ended.
 */
package io.leeway.relay.membership;
