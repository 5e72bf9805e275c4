# Who can excuse a beat of a wait

**The problem.** A `for` had three judgements of a beat at which its condition did not hold: the live verdict, the test of last reports, and the replay. Each decided in its own way whether the missing members excused it.
A tolerated zone that went unheard excused nothing, so the alert was clear ([5201](bugs/bug-5201-an-unheard-zone-restarts-a-wait.md), [5202](bugs/bug-5202-overload-clears-alerts.md)).
Servers that had never counted excused any dip, so it paged early ([5205](bugs/bug-5205-joining-servers-hide-a-dip.md), [5653](bugs/bug-5653-spikes-beside-servers-with-no-value.md)).

**The rule.** Only a member that was heard when the condition last held can excuse a beat. The condition held without the others, so they cannot be why it holds.

| option | what came of it |
| --- | --- |
| Pause for any silent zone. | Not built. No dip would restart a wait while a tolerated zone stayed down. |
| Pause for any awaited member. | Not built. One lost report would then hide a dip, which the mend of bug 4060 guards against. A zone counts only if all of its members are awaited. |
| Count a joining server as having told, once it has a later value. | This was the finding's mend. It was not built, since dead servers beyond the tolerance have no later value. A test showed that they hid dips too. |
| Delete the replay's test of the tolerance. | **Taken.** It mends both, and a rule with a tolerance is now replayed as one without. |
| Take a lost last report for nothing. | **Taken,** but it is too little alone. Servers that lost their values while at fault have reports that hold for ever, so those that were missing at the last hold are left out too. |

Six cases of `AggregateWaitsAcrossGapsTest` failed before these changes, and pass after them. The four runs on real processes are clean.

**What is left.** A wait still goes on across a second gap that nobody can replay, and across an agent's restart.
