# Bug 1650: the target of 10% is missed on many machines

**Open.** With 60,000 servers of series and 5,000 queries, reports were 17.6% of streaming on 1,000 machines, and 14.0% and 22.4% on 66. The cause is not known, so measure your own traffic.

Found by a review of the documents and the journal. [a-thousand-small-machines](../a-thousand-small-machines.md) has what is known of it.

**Test.** No small test can show it. `testing/tools/machines` showed it with `--series --living --planet --sources 60000 --queries 5000` and seed 51005.
