package io.leeway.model.reduction;

/**
 * The width that a term may have, end to end.
 *
 * @param relative whether it grows and shrinks with the value
 */
public record AllowedWidth(double ticks, boolean relative) {}
