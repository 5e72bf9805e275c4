/**
 * The relay: it keeps a zone's leases and turns its reports into digests. It has no disk and knows
 * no queries, so the zone's other relay can take over at any moment.
 */
package io.leeway.relay;
