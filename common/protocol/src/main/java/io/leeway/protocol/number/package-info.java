/** Intervals of doubles, with arithmetic that rounds outwards. */
package io.leeway.protocol.number;
