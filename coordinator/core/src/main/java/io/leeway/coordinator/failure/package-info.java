/** What becomes of an unexpected exception that costs only one zone or one query. */
package io.leeway.coordinator.failure;
