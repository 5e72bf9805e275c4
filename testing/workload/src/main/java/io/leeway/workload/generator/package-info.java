/**
 * Makes up workloads: a {@link io.leeway.workload.generator.Recipe} goes into the {@link
 * io.leeway.workload.generator.Generator}, and the same recipe always gives the same folder.
 */
package io.leeway.workload.generator;
