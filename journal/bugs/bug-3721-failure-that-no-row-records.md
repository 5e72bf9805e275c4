# Bug 3721: a failure that no row recorded was lost when its alert moved

**How it showed.** One overloaded run of `leeway bench --series --living --sources 60000 --queries 5000`, at about f29c1f2bd, had 15 offences of the kind `alert`: "it was not firing".
The first was a `max ... by (site) > 0.9 for 30s` that was bounded at 0.9089 with nobody missing, and fired on the basis `reported`. Queries were shed and resumed again and again, and coordinators stalled for seconds.
The record is gone, so those 15 were never traced. `RandomDipsTest` gives the same kind of offence: its coordinators stall, restart and write slowly while a condition dips, and its agents keep nothing to replay, as the bench's do.

**Cause.** A coordinator that missed a beat learns of a failure at it only from the catalog's row, or from the agents. Neither told reliably.

| source | what it got wrong |
| --- | --- |
| the row | A failure was written only as a side effect of one answer's review. The write was dropped if the next answer was `overloaded`, if the alert changed threads, or if another coordinator had written a later beat. An open page recorded nothing until its condition held again. |
| the row's reader | It looked at the row only for its last eight beats. Beats that it had left out before those stayed left out. |
| the agents | One that had no sample, one that had forgotten the beat and one that had not yet started all gave the same empty reply. So a replay left out a beat at which a witness had started the wait again, and forgotten beats never counted as lost. |

**The rule.** A wait may span a beat that a coordinator did not see only while the row records no failure since before that beat (`Page.unfailedAfterUs`).
A failure is remembered as a firing is, and its thread follows the alert until the row has it. A reader takes back what it left out whenever the row's date moves on.
That replaces the two special cases for open pages, one of which was [bug 3720](bug-3720-wait-under-an-open-page.md). An agent now says which of the three it means, so a replay judges a beat as a witness would.

| `RandomDipsTest`, 80 seeds of 30 rounds | seeds with a firing across an answered failure |
| --- | --- |
| the coordinator of cdcffc1eb | 53 |
| with the rule | 0 |

The two parts were not measured apart.

**Options that were not built.**

| option | why not |
| --- | --- |
| Answer `unknown` until the row has the failure, as for a firing. | The value is told all the same, and the page would be just as early. It would also leave alerts unknown through an outage of the catalog. |
| Start the wait again at every beat that nobody can replay. | A fleet of over 8,000 servers that misses a beat in every `for` would never page ([bug 1414](../gaps-in-a-wait.md)). |

**What no design can see.** A witness can die, or be cut off, between its answer and the commit of its write. The survivors then have the very messages and disks that they would have if it had died a moment before it evaluated the beat,
and those are the same whether the condition held or failed. The agents' replay settles it. Where they cannot replay, the wait starts again once, so an early page needs a second such gap in the same wait.
That is the [stated assumption](../../docs/guarantees.md#what-no-design-can-see) about beats that nobody saw.

**A wrong guess.** The test first took every usable answer under the threshold for a failure, and one seed failed. That answer had tolerated a silent zone, whose digest then came and replaced it.

**A fault of the first form.** If one coordinator found an instant firing and another did not, each write of the row made the other write it back, without end. That was found by reading, when a run of `PageRacesTest` had not ended after ten minutes. A failure is now noted once at each instant, and that test then passed in three minutes.

**Cost.** A page that stays open through a failure takes one more write. A reply of an agent takes 9 bytes for each beat without a sample.

**Tests.** `FailureSeenElsewhereTest` and `RandomDipsTest`.
