/** Runs a relay on real sockets. */
package io.leeway.relay.host;
