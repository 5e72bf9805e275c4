/**
 * Seeded trials. A seed picks a small cluster, its fleet, its clients' requests and a schedule of
 * faults. Every promise must hold throughout, and the cluster must recover once the faults are
 * over.
 */
package io.leeway.simulation.trial;
