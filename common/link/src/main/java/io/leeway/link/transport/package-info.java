/**
 * Carries a link's frames over a reliable stream and, on a long path, in datagrams with forward
 * error correction. There is no I/O here, so the simulation runs the same code as real sockets.
 * {@link io.leeway.link.transport.LinkEndpoint} is the entry point.
 */
package io.leeway.link.transport;
