/** Keeps the catalog's profiles in step with what the relays of this coordinator's zones hear. */
package io.leeway.coordinator.profile;
