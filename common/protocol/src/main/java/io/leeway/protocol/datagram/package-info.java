/** What agents and relays say to each other. */
package io.leeway.protocol.datagram;
