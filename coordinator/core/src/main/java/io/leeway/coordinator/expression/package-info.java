/** Tells relays which server expressions their zones are to evaluate. No answer relies on it. */
package io.leeway.coordinator.expression;
