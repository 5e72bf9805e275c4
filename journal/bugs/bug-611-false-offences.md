# Bug 611: checks that found false offences

**Partly open.** With series, the bench falls [up to a few seconds](../a-round-of-speed.md) behind when all its agents begin a window in one step, and that fails its run, in the warm-up too. Its answers are still judged. Use fewer sources or more cores.

Found by the reviews of a failed audit over lossy links and of the limits that the documents admitted that examined bbc28c73.

**How it showed.** Once any answer had a second instant, the judge found offences in alerts with `for` that were right: 41 on one seed of series.

**Cause.** It counted back from every answer's timestamp in steps of a beat, and noted all those instants in every alert's window. A window has only beats, and its own instant.

**Fix.** `AlertTruth` keeps an instant between beats only for the answer about that instant, and begins each window at a beat. The hand-made run of its tests now starts so that its stamp is a beat.

**Test.** `AlertTruthTest`.

**Review.** For an answer at a beat the window is as before. Between beats it is the documented one, and the answer's own instant still counts. The judge is as strict.

## Two checks of the audit

**How they showed.** On lossy links, `reasons_are_possible` failed for five true answers, and `others_reads_go_on` for a far coordinator whose reads were within the documented limit.

**Cause.** The first did not know that a gauge can be `warming_up`. The second allowed a coordinator its round trip to the catalog, but measured that by its fastest read of any path, and some paths do not wait for the catalog.

**Fix.** The new check `only_new_queries_warm_up` allows that reason for three beats after the query's put, or after a fault that was under way at the put. To allow it always would have hidden [221](bug-221-lease-change-side-effects.md), where a change of the lease emptied a beat.
The round trip is measured by reads of a query, and is still never more than the link's.

**Test.** Each check must notice its forgery in every run: an old query that is warming up, and reads that are slowed.

## The replay of rows as series

**How it showed.** `bench --as-series` fell behind on `storm`, by 1.6 s with 10,000 sources and by 6 to 19 s with 60,000, which fails the run. No answer was wrong.

**Cause.** It was the bench's sizing, and not the agent. One thread in each process of the fleet hands over all its rows, and with this option also evaluates them. In a run of 2,000 sources on two cores, that took a median of 18 us for a row,
and did not grow during the run or in any fault. `Sizing` gave that thread 10,000 rows for each step of 200 ms in the first case, and 12,000 in the second, which is 180 and 216 ms of work, however many cores were idle.

**Fix.** `Sizing` gives such a thread at most 4,000 of those rows, if the machine has the cores: 3 processes for 10,000 sources, and 15 for 60,000.

**Test.** `SizingTest`. **The fix is not enough:** at `7820bf40`, on 32 cores, [the replay still fell behind](../figures-up-to-the-flat-path.md#what-the-fixes-cost) by 1.4 s with 10,000 sources, 0.9 s with 20,000 and 6.6 s with 60,000, with no offence. That has not been traced. The run on two shared cores fell 2.5 s behind while its processes started, for plain lack of cores.

**Cost.** At full size the fleet's heaps may take 10 GB in place of 8.

The lag was later [traced to compiling](../living-bench.md#why-the-bench-fell-behind).

An agent's first scrapes were later [made cheaper and spread out](../first-scrapes-and-drafts.md).

No short, deterministic test can show the lag, since it is the processor time that a large fleet's JVMs take. It takes a run such as `./leeway bench --series --living --sources 60000 --queries 5000 --seed 44012`.
