/** How coordinators watch each other, compare clocks, and take over from one that has failed. */
package io.leeway.coordinator.cluster;
