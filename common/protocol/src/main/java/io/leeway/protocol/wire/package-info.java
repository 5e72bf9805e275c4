/** The primitives of every binary format: datagrams, frames and the catalog's log. */
package io.leeway.protocol.wire;
