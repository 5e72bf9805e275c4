/**
 * Trusted code (docs/internals/soundness.md): what a digest says, as both ends of a link read it.
 */
package io.leeway.link.evidence;
