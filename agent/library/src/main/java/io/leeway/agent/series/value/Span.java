package io.leeway.agent.series.value;

import io.leeway.protocol.number.Range;

/**
 * The time between two readings of one input, as the divisor of a rate. The true divisor is one
 * number in the range, and is the same number for all the rates whose spans are equal. So it
 * cancels when they are divided, subtracted or compared.
 *
 * @param feed only tells one input from another
 */
public record Span(Object feed, long startUs, long endUs, Range divisor) {}
