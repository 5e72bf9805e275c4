/** The values of server expressions, by key, and their compact form on the wire. */
package io.leeway.protocol.keyed;
