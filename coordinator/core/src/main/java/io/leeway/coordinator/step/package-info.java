/** The values that windows over answers are made from: steps, and what they fold into. */
package io.leeway.coordinator.step;
