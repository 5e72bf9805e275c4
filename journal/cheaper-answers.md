# Cheaper answers

**With 6,000 servers, answering takes about 40% less time and allocates 45% less. The aim was a third of the time, and it is still several times its roofline.** What is left waits for memory, and no single part of it is large.

## The problem

At `0c237e072`, with 60,000 living servers of series and 6,000 queries, answering took 27% of a coordinator's thread, although up to two thirds of the queries were shed.
With 6,000 servers it took 51%. The roofline was put at 2 µs for a group.

The profile of the full size was not that of a small fleet. Over a third of answering followed the number of *missing* members, times the thousand alerts that read one shared term:
each alert listed the same 200 servers by name, sorted them into bitmaps by reason, and looked up their profiles. That work came with tolerances and pages, which would explain why
`149041e4` was cheaper, but that commit was not run again. With 3,000 servers few are missing, and the same code cost nothing.

## How it was measured

    ./leeway bench generate w --series --living --sources 6000 --queries 5000 --seconds 80 --seed 44012
    LEEWAY_JAVA_OPTS=-XX:StartFlightRecording:settings=testing/tools/samples.jfc,filename=w.jfr ./leeway replay --workload w --costs

Other work shared the machine, and one build's time varied by a third. So the time below is the samples in `QueryEvaluator.advance`, divided by those in `Planner.poll`, which was not changed.
It is good to about a tenth. Each row is one run, over about the last half of it. Drafts were counted with a temporary patch.

| | time | allocated, GB | queries that one coordinator answers |
| --- | --- | --- | --- |
| `0c237e072` | 5.3 | 12.3 | 3,190 |
| missing members once, a timer for each query, and homes by first term for queries over several zones | 3.8 | 11.0 | 2,970 |
| the same for queries over one zone too | 3.2 | 8.9 | 2,790 |
| homes by query, and fewer lookups and keys (two runs) | 2.9 and 3.2 | 6.6 and 6.9 | 2,430 |

The last three changes that were kept, below, came after this table. Their gain was not measured as a whole, nor at full size.

At `fe423095f`, with all that the table has, the full size was still overloaded, and 68% of answers were usable. Answering was 26% of a coordinator's samples, over all its threads.
Much of it was again about missing members, since zones that were late counted as silent. The limit was the coordinator's own thread, which adopted zones and read digests.

A seed that nothing was tuned on (90417, 2,500 servers, 3,000 queries) was judged before and after, the second time with two evaluators. Both times 99.32% of answers were usable, none offended, and the age's p99 was 0.121 s.

## What was tried

| change | what it gained by itself | kept |
| --- | --- | --- |
| `MissingMembers` keeps what follows from it: ids, bitmaps by reason, overlaps, recounts. Holders are counted once for a shared term. | Nothing with 3,000 servers, where the record of all answers was the same to the byte. It was aimed at a tenth of the full-size thread. | yes |
| A query that is too wide has its own timer. Before, any term's next pass of probes drafted every such query again. | With 3,000 servers and 4 s windows, drafts a beat fell from 6,700 to 10,000 to about 2,500, of which the homes explain 770. One query had been drafted up to 116 times in a beat, and now 13, or 27 as the surge begins. | yes |
| [A watcher as the home](#a-watcher-as-the-home) | A quarter fewer queries answered. | yes |
| A ranking reads only its contenders, missing members are added to a summary without numbering its keys, and names come in the zone's order. | With 3,000 servers, a tenth of the time and 22% of the allocation. Of 151,000 answers 364 differed, from the first probe that went in another turn, and as many were usable. | yes |
| Alerts that lack the very same members share the steps of `Absentees`. | It was 1.3 to 2.9% of the full-size thread. With 3,000 servers its samples fell from 48 to 33. | yes |
| An evaluator keeps a mirror of each sender's keys (`SummaryParcel`). | Looking keys up again was 3.4% of all threads with 6,000 servers. | yes |
| A zone's index of holders is made from the last one. | It was about 1.5% of the full-size thread, and each evaluator has its own. | yes |
| A beat's queries are first looked at when every zone has been heard, and not at its start. | 4% of answering, in the queue. It also removes a quarter of the counted steps by which `OverloadTest` is calibrated. | no, in [a patch](patches/fewer-looks.diff) |
| Reusing a group's evaluation from the last beat. | Not built. In the full-size record only counts of filesystems mostly kept their intervals. Of the groups of rates, 12 to 28% did, and no ranking. | no |
| Not drafting a settled query again when an amendment only narrows its term. | Not built. Such drafts were under 1% of all. | no |

## A watcher as the home

Each of four coordinators answered 3,190 queries, of which its clients watched 1,500. A coordinator whose clients want a query now offers to be its home (`HomeOffer`), if it is within 10 ms of
the owner of the query's zone. An offer counts from the next beat's close, so all change homes between the same two beats.

- **Offers by first term gained too little,** 220 to 400 queries. They kept queries that share a term at one home, but popular terms are watched everywhere, so that home still answered the others' queries.
  Now each query has its own home, and among those with the same terms only one sends the routine feedback. Any sends a pass of probes, or a result that was too wide.
- **Queries over one zone were expected to lose,** since their owner then needs feedback. With 12,000 servers of gauges, coordinators received 123,444 reports with them, 123,202 without, and 123,465 before.
  With series they added 1.5% to the reports, and saved 180 answers. They are included.
- **`share=own` goes by the zones' owners,** so that a scrape's series do not move with clients. The scrape is a read, so it makes the owner the home again.

What is answered beyond the 1,500 is alerts: each has a second coordinator, and all four follow one that has a `for` and a page. Following only the pages that are waiting would save up to 300 more.
It was not tried, since a coordinator that takes up an open page must ask agents for replays before it can say that the alert fires.

## Wrong guesses

- **A short run is not a small one.** `--seconds 45` shortens the windows to 4 s, over which a reading of 20 ms makes a tenth of the percentages wider than their bounds. Their probes then filled the profile.
  It did find the timer.
- **A shed query was thought to be dear.** With four fifths shed at full size, giving them up was 0.3% of all samples, and the queue 0.5%.

## What stands in the way

A group takes about 15 µs on a busy machine. The largest single items are `HashMap.getNode`, the first read of a key and the first read of a list, none over a tenth of the whole. A query's expression,
terms, groups, statistics and pages are scattered objects, each read once a beat. To come near 2 µs, a query would have to be compiled to a flat program over the rows of the partials,
with results in arrays, as the path from digests to partials [was](flat-data-path.md). That would replace `Certifier`, `FormulaResult` and `Result`.

Cheaper answers cannot make these replays 99.9% usable. With free computing and 6,000 servers, 0.2% of the answers from 40 s on were not, before and after. Most were percentages and rankings with bounds of 1 or 2% that were too wide
during the surge.
