/** Trusted code (docs/soundness.md): from digests to partials, and from partials to answers. */
package io.leeway.coordinator.evidence;
