# A change of the roster costs in proportion to its size

## The problem

An autoscaled fleet changes its roster at every beat: at a million servers, with 1% replaced each minute, 300 join and 300 leave.
Timing the product's own classes at that size showed that a single join and leave cost every coordinator 0.28 s of its one thread. There were three causes.

- A server's position was its rank by id, so one join moved its neighbours, and nothing that was known of the zone could be kept.
- The zone's session therefore ended. Its relay was sent the whole roster and every subject again, lost every filter, and reported every cell. The owner walked all the terms to rebuild the plan.
- Each version of the roster was shown to every selector twice, once for its members and once for its price.

## The choice

- **Slots.** A server keeps its position, and a position may be vacant. The catalog gives a slot out again only when none of the rosters that it keeps has it filled.
  That needs no clock, so every replica agrees. An instant whose roster is no longer kept gets no confirmed answer.
- **A change of the roster is one more plan.** `Reassignment` has only the slots that changed. A digest already says how many plans its relay has applied, so it needs no new field to say which roster it is of.
- **A subject changes its group in place,** and keeps its number, rule, noise and target. A filter that outlasts its group is safe, since `DigestChecker` checks every claim against the present members.
  Only a centre without a key is kept, because a key may name a server that has left, which the coordinator would refuse.
- **Changes go to selectors, and not selectors to changes.** `SelectorIndex` is a tree of matchers. A selector's `Census` names no roster, so it stands until one of its own members changes.
- **Prices follow rounded sizes.** A size is rounded up by at most an eighth, so few changes price a query again. The price is still a function of the rosters alone.

## What each step gained

These are medians of the thread's processor time, in ms, for a beat with 300 joins and 300 leaves, each a command of its own. The fleet was that of
`leeway bench generate w --sources 1000000 --queries 50000`: 3,901 zones and 35,055 terms, with one zone in 16 owned. A temporary program drove `Catalog`, `TermRegistry` and `ZonePlans`
on a busy shared machine. Each row is one run, of 9 beats for the first row and 60 or more for the others, after as many to warm up.

| | catalog | selectors and prices | plans | added to the beat's walk over the terms | in all |
| --- | --- | --- | --- | --- | --- |
| before | 117 | 279 | 599 | within plans | 959 |
| slots, lasting sessions and the index | 18 | 21 | 15 | 18 | 72 |
| a roster hands on which zones exclude anyone | 18 | 22 | 7 | 20 | 68 |
| no cache of members in each term; rounding by an eighth and not a sixteenth | 13 | 13 | 6 | 0 | 32 |

The last row also has the gain of [compiling a query once](compiled-once.md), in the catalog's column. Its worst beat took 154 ms, and we did not find out why.
One join and one leave fell from 279 ms to 1.3 ms. A beat's plans fell from 289 kB to 11 kB. A walk over all the terms in a steady beat takes 30 to 40 ms, as before.

With real processes, 450 steady servers and five joins and leaves a second for 40 s, a tolerant sum of gauges was 100% usable, where it had been 94%. That is one run, and it includes the new rules of membership.

## Other options

| option | why not |
| --- | --- |
| Fill a vacant slot with the zone's last server, so that there are no gaps. | A leave would then change the groups of two servers, and a slot would change its meaning at once. |
| Free a slot after some time. | Proposers' stamps can be wrong, and the kept rosters say exactly which instants matter. |
| Have both ends drop a vacated slot from every subject by themselves. | Two subjects can become equal or empty, and a join can split one. Both ends would need the same rules for all that. |
| Send a changed group as a difference. | A dense group is already a few runs, and all of a beat's plans are 11 kB. |
| Let each selector ask the difference whether it is touched. | That was the old design. The look-ups alone miss the cache 35,000 times. |

## Wrong guesses

- We expected the copying of the touched selectors' arrays to dominate, and nearly built a paged structure for it. It was under a tenth of the profile.
- We kept each term's cache of its members, which was there to save cache misses. Refreshing it was the last walk over every term, at 20 ms, and reading through it was no faster.
- We took a subject to depend only on its own members. Its wording also depended on which labels its whole zone has. So a server of a new kind left queries that did not select it
  warming up for good. The simulation's churn found that, and a subject is now worded by its members alone.

## What still grows with the fleet

- A query with `by` over servers' labels is priced again at each version, by a walk over its zones. The workload above has none.
- In a large cluster the homes of all queries are worked out again at each version. The table leaves that out.
- A change copies its zone's array of slots, and its relay rebuilds `Columns`. Both grow with the zone, and not with the fleet.
