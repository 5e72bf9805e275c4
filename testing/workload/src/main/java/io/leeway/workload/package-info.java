/**
 * A workload: what a fleet does, which queries stand on it, and what goes wrong meanwhile. Nothing
 * here knows how Leeway is built, so that rivals can be run and judged on the same work. The
 * folder's format is described in docs/internals/bench.md.
 */
package io.leeway.workload;
