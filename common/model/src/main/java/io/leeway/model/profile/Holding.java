package io.leeway.model.profile;

import java.util.BitSet;

/**
 * Sorts a zone's servers by what their profiles say of some series. The sets are of positions, and
 * include servers in maintenance. They are shared, and must not be changed.
 *
 * @param holders those that may have the series
 * @param former those that have lately been heard to lose them
 * @param unprofiled those of which it is not known, since they have inputs and no list of names
 */
public record Holding(BitSet holders, BitSet former, BitSet unprofiled) {}
