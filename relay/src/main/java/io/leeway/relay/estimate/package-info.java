/**
 * The relay's part in estimates: it tells sources which moves to send between beats, and passes on
 * those that change a group. Nothing here is evidence, and no digest depends on it.
 */
package io.leeway.relay.estimate;
