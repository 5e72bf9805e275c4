/** The promises, one class each. docs/guarantees.md gives them in words. */
package io.leeway.simulation.invariant;
