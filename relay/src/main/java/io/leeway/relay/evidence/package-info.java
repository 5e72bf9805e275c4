/**
 * Trusted code (docs/internals/soundness.md): which reports count, and what a relay may claim of
 * them.
 */
package io.leeway.relay.evidence;
