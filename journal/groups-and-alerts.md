# Groups and alerts

These were chosen by argument and checked by the simulation. There were no numbers to compare.

## One answer for all of a query's groups

An answer for each group would let a quick group go out first. But order, expiry and failover would all become per group,
in every client, and a group that vanished would need a message of its own. With one answer, the groups are simply those
of the instant's roster. The price is that an answer waits for its slowest group, at most until the deadline.

Each group is an ordinary term with more matchers, so it shares work with any query that asks the same, and allocation
needed nothing new. Groups of a pool or a rack cut across zones, and cost as much as that many separate queries: hence the limit of 1,000.

## What `for` means

| option | why not |
| --- | --- |
| the condition held at every moment | Nothing is known between beats, so it could never honestly fire. |
| at every beat that this coordinator saw | After a restart or a gap it would fire on less evidence than was asked for. |
| at every beat, with the history in the catalog | A write for each alert and beat, to shorten an `unknown` after a restart. |
| **at every beat; one not seen is unknown** | Chosen. Three numbers of state, and true of the world and not of a coordinator. |

Because the definition names no coordinator, the simulation checks it against the true values alone (`TrueAlerts`).

## What we got wrong

- Clients dropped a second answer with the same timestamp and status as a replay. An alert can go from unknown to firing
  with neither changing, so clients now prefer the answer that leaves less unknown.
- An unavailable answer could have been clear, by an earlier beat in its window. But clients never expire an unavailable
  answer, so it would have stayed clear for ever. It is now always unknown.
- `Recovery` first demanded that every alert without `for` be decided once faults stop. A seed made `sum(x) / sum(x) > 1`,
  which is exactly on its threshold, where no interval can decide. That one case is now excused, judged by the true value.
- `within 1e64` was accepted, but its canonical spelling was too long to parse, and that is what the catalog's log holds.
  Every query is now read back before it is accepted.
