/**
 * Labelled series: what each server's exporters show at each step, and the queries about them. The
 * values are too many for a file, so the fleet and the judge each work them out from the seed.
 */
package io.leeway.workload.series;
