/** Chooses which subjects to ask for exact values when an answer comes out too wide. */
package io.leeway.coordinator.probe;
