/** What relays have vouched for, and what follows from it. Nothing here knows what was intended. */
package io.leeway.coordinator.evidence;
