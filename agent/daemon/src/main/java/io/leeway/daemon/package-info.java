/**
 * The agent as a process of its own. A {@link io.leeway.daemon.Daemon} gives each input a thread
 * that reads it into series and gauges.
 */
package io.leeway.daemon;
