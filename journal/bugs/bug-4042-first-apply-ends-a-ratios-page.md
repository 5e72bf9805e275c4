# Bug 4042: the first `apply` after an upgrade can end the page of a long ratio

**Symptom.** On real processes, half of all requests failed for 40 s, and two burn-rate alerts paged. The coordinator and relay were upgraded, and the same file was applied.
Both pages ended 38 s later, when the agents' ratio over five minutes was still 11%, against thresholds of 1.44% and 0.6%.

**Cause.** A rewritten ratio goes by its steps so far, and there are none from before the `apply`.

**Open.** Agents' ratios are no bound on the whole one, so the mend of bug 4041 does not apply, and waiting for the window would leave an SLO without alerts for three days.
`apply` could keep a rule's old form while it has a page. `LongRatesTest` has the case, and the changelog has the step.
