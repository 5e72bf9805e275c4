/**
 * Runs a workload in virtual time and judges its record, to compare designs by their messages
 * without waiting for a real cluster. It says nothing of CPU time: computing is free here.
 */
package io.leeway.simulation.replay;
