/**
 * Runs the core's state machines for real: {@link io.leeway.relay.host.RelayHost} and {@link
 * io.leeway.server.CoordinatorHost} give them a thread, a clock and sockets.
 */
package io.leeway.server;
