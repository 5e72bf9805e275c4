/** Gathers what each coordinator knows of its own relays, for the cluster's status. */
package io.leeway.coordinator.survey;
