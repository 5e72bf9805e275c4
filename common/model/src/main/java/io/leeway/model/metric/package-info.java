/** Metrics, and the exact integer arithmetic in which their values are added and compared. */
package io.leeway.model.metric;
