/** Where the daemon's numbers come from, and how counters become rates. */
package io.leeway.daemon.input;
