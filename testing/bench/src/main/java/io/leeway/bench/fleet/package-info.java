/** Simulated servers: real agents, fed from a workload and subject to its faults. */
package io.leeway.bench.fleet;
