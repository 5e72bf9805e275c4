package io.leeway.client;

/**
 * How much of a query's window over answers was not seen in full. It is of the window, and the
 * group, that lack most.
 *
 * @param missingUs the time that has no usable value, and that {@code reported} leaves out
 * @param incompleteUs the time that counts in {@code reported} although some servers were missing
 * @param undefinedUs the time in which the value was 0 / 0, which is left out
 * @param earlyUs the time before Leeway began to keep the window's steps
 */
public record Window(
    long lengthUs, long missingUs, long incompleteUs, long undefinedUs, long earlyUs) {}
