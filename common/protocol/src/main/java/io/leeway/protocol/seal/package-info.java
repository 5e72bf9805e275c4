/**
 * Proof that a datagram comes from the holder of a source's key, and is not a recording. It lies
 * between a state machine and its socket, and neither knows of the other.
 */
package io.leeway.protocol.seal;
