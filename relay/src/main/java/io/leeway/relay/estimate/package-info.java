/**
 * The relay's part in estimates and notices: it sizes its sources' filters, and passes on every
 * alarm and those moves that change a group. Nothing here is evidence, and no digest depends on it.
 */
package io.leeway.relay.estimate;
