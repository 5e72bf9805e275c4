/**
 * What a query would cost, worked out from its members' present values and noise. No answer depends
 * on it.
 */
package io.leeway.coordinator.explain;
