/**
 * The making of answers: from digests to partials, from partials to findings, and probes between.
 */
package io.leeway.coordinator.round;
