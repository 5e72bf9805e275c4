package io.leeway.model.reduction;

import io.leeway.protocol.datagram.HalfWidth;

/**
 * A band, in ticks, that no loose filter may reach into. A value may roam below its bottom or above
 * its top; one that leaves its side is fitted closely until it is given the other.
 *
 * @param tolerance how far into the band a rule that is already in force may be left
 * @param close the reach of a close fit, in the metric's unit
 */
public record ExclusionBand(double bottom, double top, double tolerance, HalfWidth close) {}
