/**
 * Runs a coordinator in a real process: {@link io.leeway.server.CoordinatorHost} gives it a thread,
 * a clock and sockets.
 */
package io.leeway.server;
