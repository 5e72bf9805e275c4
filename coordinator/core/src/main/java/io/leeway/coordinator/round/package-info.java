/** Starts a round for each beat and each fresh read, and passes it its evidence until it ends. */
package io.leeway.coordinator.round;
