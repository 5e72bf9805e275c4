/**
 * Seeded trials. A seed picks a small cluster, its fleet, its clients' doings and a storm of
 * faults. Every promise must hold throughout, and the cluster must recover once the storm is over.
 */
package io.leeway.simulation.trial;
