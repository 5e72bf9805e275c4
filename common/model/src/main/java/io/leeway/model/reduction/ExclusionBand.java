package io.leeway.model.reduction;

import io.leeway.protocol.datagram.HalfWidth;

/**
 * A band, in ticks, that no loose filter may reach into. A value may move freely below its bottom
 * or above its top; one that leaves its side gets a narrow filter until it is assigned to the other
 * side.
 *
 * @param tolerance how far into the band a rule that is already in force may be left
 * @param close the half-width of that narrow filter, in the metric's unit
 */
public record ExclusionBand(double bottom, double top, double tolerance, HalfWidth close) {}
