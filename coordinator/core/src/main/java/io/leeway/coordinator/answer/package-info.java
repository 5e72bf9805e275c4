/**
 * Trusted code (docs/internals/soundness.md): what clients are told, and where it is called
 * bounded.
 */
package io.leeway.coordinator.answer;
