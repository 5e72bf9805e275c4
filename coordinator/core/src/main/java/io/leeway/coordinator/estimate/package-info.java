/**
 * Estimates: what clients are told between answers. They are made from moves that sources send
 * unasked, so they rest on the silence of the others. This package reads answers and never feeds
 * one.
 */
package io.leeway.coordinator.estimate;
