/**
 * Who gets how much of each query's width. All of it is about cost: an allocation that is wrong,
 * late or absent causes reports and probes, never a wrong answer.
 */
package io.leeway.coordinator.allocation;
