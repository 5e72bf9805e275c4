/** Values that are ranges, their arithmetic, and the limits on memory and work. */
package io.leeway.agent.series.value;
