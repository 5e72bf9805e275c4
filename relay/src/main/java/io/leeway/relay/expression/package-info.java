/** Tells agents which server expressions to evaluate, and reads the values in their reports. */
package io.leeway.relay.expression;
