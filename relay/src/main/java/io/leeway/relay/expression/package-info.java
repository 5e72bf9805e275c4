/** Tells agents which server expressions to evaluate, and decides when to pass their values on. */
package io.leeway.relay.expression;
