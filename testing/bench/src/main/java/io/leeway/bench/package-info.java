/**
 * Runs a workload against real processes on one machine ({@link io.leeway.bench.Bench}), or a small
 * cluster to play with ({@link io.leeway.bench.DemoCluster}). Both only start and watch processes:
 * the work is in the roles, which can equally be started by hand on many machines.
 */
package io.leeway.bench;
