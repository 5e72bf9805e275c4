/**
 * The parts of a run that are not Leeway itself. Each is told the workload, some addresses and the
 * start time, follows the workload by the clock, and leaves its part of the record in a folder.
 * Roles take no orders from anyone, so they run the same under the bench and on separate machines.
 */
package io.leeway.bench.role;
