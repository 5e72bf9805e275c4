/**
 * The agent as a process of its own. A {@link io.leeway.daemon.Daemon} gives each input a thread
 * that samples it into gauges.
 */
package io.leeway.daemon;
