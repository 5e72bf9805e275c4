/** A coordinator's dealings with relays: who is sent elsewhere, who is active, who stands by. */
package io.leeway.coordinator.zone;
