# Bug 4042: the first `apply` after an upgrade can end the page of a long ratio

**Symptom.** On real processes, half of all requests failed for 40 s, and two burn-rate alerts paged. The coordinator and relay were upgraded, and the same file was applied.
Both pages ended 38 s later, when the agents' ratio over five minutes was still 11%, against thresholds of 1.44% and 0.6%.

**Cause.** A rewritten ratio goes by its steps so far, and there are none from before the `apply`.

| option | why not, or why |
| --- | --- |
| Also compare the agents' ratio, as the mend of bug 4041 does for a sum. | It is no bound on the whole ratio, and agents would keep three days for good. |
| End no page until the window has filled. | A page would outlast its trouble by up to three days. |
| **`apply` leaves a paging alert's rates on the agents, and says so.** | The query is then unchanged, or is edited as it would have been before. A later `apply` rewrites it. |

**Mend.** The last, in `RulePlan.keepRatesOfPages`. It applies if the rewrite would take away an aggregate that the paging query reads, so a sum that keeps its agents' window is rewritten at once.
A recording rule has no page and is rewritten too, so its steps are already filling when its readers follow. `ApplyRulesTest.rewritingARatioEndsNoPage` has the case.

**Tried independently.** Nine rules were paging under version 12, among them burn rates, grouped ratios and readers of recorded names. The coordinator and relay were upgraded, and the file was applied twice.
A real Alertmanager kept all nine pages for the 90 s that it was watched. A tenth rule was still waiting under `for 100s`, so it was rewritten and lost its wait, as the changelog's step implies.
