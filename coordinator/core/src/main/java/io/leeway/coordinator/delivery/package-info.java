/** Keeps each query's latest answer, and hands answers to listeners in order. */
package io.leeway.coordinator.delivery;
