/**
 * Trusted code (docs/internals/soundness.md): from digests to partials, and from partials to
 * answers.
 */
package io.leeway.coordinator.evidence;
