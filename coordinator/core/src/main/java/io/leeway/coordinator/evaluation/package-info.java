/** Evaluates the queries against one instant's merged partials, and decides when to answer each. */
package io.leeway.coordinator.evaluation;
