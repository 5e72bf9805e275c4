/** Judges whether the cluster could bear the loss of each of its processes. */
package io.leeway.server.redundancy;
