/**
 * Measures how busy a coordinator is, and sheds the least important queries while the cluster has
 * more work than time. No answer's truth rests on it. See journal/shedding.md.
 */
package io.leeway.coordinator.load;
