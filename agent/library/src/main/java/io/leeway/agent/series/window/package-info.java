/** Functions of a series' past, such as rates and offsets. Each is a {@code Stage}. */
package io.leeway.agent.series.window;
