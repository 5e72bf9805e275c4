/** Reads the error of this host's clock from chronyd, over its monitoring port on loopback. */
package io.leeway.protocol.chrony;
