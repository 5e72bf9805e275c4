/**
 * Authenticates datagrams with a source's key, and rejects replays. This layer sits between a state
 * machine and its socket.
 */
package io.leeway.protocol.seal;
