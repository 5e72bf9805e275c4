# Bug 1650: the target of 10% is missed on many machines

**Open.** With 60,000 servers of series and 5,000 queries, reports were 17.6% of streaming on 1,000 machines, and 14.0% and 22.4% on 66. Frames between coordinators are the likeliest cause, so run no more of those than the load needs.

Found by a review of the documents and the journal. [a-thousand-small-machines](../a-thousand-small-machines.md) has what is known of it.

**On one machine.** We replayed 3,000 living servers of series with 250 queries (seed 22109), once with each number of coordinators. Figures are percent of streaming.

| coordinators | reports | in digests | partials | heartbeats between coordinators |
| --- | --- | --- | --- | --- |
| 4 | 3.6 | 1.3 | 1.3 | 0.4 |
| 24 | 15.7 | 1.3 | 3.6 | 6.1 |

What zones send did not grow, but their ceiling does not cover what coordinators send each other. Heartbeats would be a twentieth of that share at 60,000 servers, so this does not prove the cause there.

**Test.** No short test can show it. A small replay misses 10% by its heartbeats, which are not the cause at full size, so it would fail for the wrong reason. `testing/tools/machines` showed it with `--series --living --planet --sources 60000 --queries 5000` and seed 51005.
