# Bug 4041: a rule that counts events was blind for a window after it was rewritten

**Symptom.** After an upgrade and an `apply` on real processes, `sum(increase(errors[1h])) > 100` went from firing to `warming_up`, with 4,000 errors on the agents. Only `LeewayAlertUnknown` was raised.
By the arithmetic, `>= 1` and `< 1` could not be decided by one event even once the window had filled, since a rate is never exact.

**Cause.** The rewrite gave up the agents' windows, which count exactly and outlast an edit.

| option | why not, or why |
| --- | --- |
| Rewrite only ratios. | A count would again lose the servers that left. |
| Take the greater of the two sums. | `a > w or w` is open while `w` is, since intervals do not cancel. |
| **Compare both with the rule's number.** | The agents' sum is at most the whole, so it can only show that the sum is over. The rule costs agents what it did before, and is unknown after their crashes as it was before. |

**Mend.** The last, in `LongRates.heldToAgents`, after recorded names are written out. A sum inside further arithmetic still goes by its steps alone. `LongRatesTest` has the cases.
