/** Combines the digests of this coordinator's zones into its partial aggregate for one instant. */
package io.leeway.coordinator.aggregation;
