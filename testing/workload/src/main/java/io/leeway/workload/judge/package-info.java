/**
 * Checks a record against its workload: every answer and notice against the truth, and every
 * promise against what clients saw. It trusts nothing that the system says of itself, and gives the
 * system the benefit of any doubt about clocks. Start at {@link io.leeway.workload.judge.Judge}.
 */
package io.leeway.workload.judge;
