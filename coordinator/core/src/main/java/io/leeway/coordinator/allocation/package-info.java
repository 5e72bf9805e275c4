/**
 * Shares each query's width among cells, as docs/internals/allocation.md says. An allocation that
 * is wrong, late or absent causes reports and probes, never a wrong answer.
 */
package io.leeway.coordinator.allocation;
