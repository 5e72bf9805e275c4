/** Notifies max and min queries of a spike between beats. */
package io.leeway.coordinator.notice;
