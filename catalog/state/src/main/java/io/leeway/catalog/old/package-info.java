/**
 * Reads the snapshots and logs of protocol versions 1 to 6, for {@code Converter}.
 *
 * <p>A log holds refused commands too, and does not say which they are. So these classes keep the
 * old rules as far as those decide what users have stored. They use none of the live catalog's
 * codecs, limits or commands, and change only when another version joins them.
 */
package io.leeway.catalog.old;
