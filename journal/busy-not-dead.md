# A busy coordinator must not look dead

## The problem

On [220 machines](separate-machines.md), putting 5,000 queries on a million sources had 12 of 16 coordinators evicted, and the cluster did not
recover. We blamed the counting of missing members, made that cheap, and had no large cluster to try it on.

## A million on one machine

A coordinator never sees a source, only relays. So we ran 16 real coordinators and one catalog member on 16 cores, with 2 GB each and no security, against
8,504 stand-ins for relays in one more process. These used the real `Uplink`, enrolled the generator's million sources in its 4,252 zones, and at each beat
passed on made-up values for an eighth of them. 400 real clients put and watched the queries. A patched class timed the gaps between heartbeats.
The harness was thrown away. It shows whether coordinators keep up, and says nothing of traffic or of whether answers are right.

It collapsed as the machines had, and stayed so. Samples of the stack, taken while a heartbeat was overdue, showed why:

| while | longest gap | most samples were in |
| --- | --- | --- |
| the queries were put | 6.0 s | Finding a selector's members, which asked each of 4,252 zones. One entry of the log has many puts, and the loop ran up to 64 entries without reading. |
| 200 sources joined | 2.4 s | Bringing every selector to the new roster, in one poll. |
| the fleet enrolled | 1.5 s | Placing all zones again at each enrolment, and decoding. |

## Options

1. **Make each cost cheaper.** Needed, but the next larger fleet or slower machine brings it all back.
2. **Heartbeats from another thread.** They would make a coordinator that is stuck look alive.
3. **Cut every long job into turns,** as answering and planning are. A partial, a snapshot or a search would have to be resumable, with the evidence changing
   under it. And hundreds of short events in one turn of reading would still add up.
4. **Let the work itself send the heartbeats** (chosen, with the first). Long loops tell a `Progress` of each step, and `BusyHeartbeats` sends what is overdue.
   It only sends, so it cannot disturb the work. A coordinator that is paused or stuck takes no steps, and so is as silent as before.

Three rules go with it:

- **A peer counts as silent only after our sockets have been read.** The host reads its sockets between any two polls, and after 50 ms of other events. A coordinator that was held up
  neither evicts its peers nor tells them that it cannot hear them.
- **A coordinator that is behind with the catalog keeps its zones.** While it is applying heavy entries, a coordinator whose confirmation is late sends its clients away, but keeps its zones.
- **Both allowances are limited.** Heartbeats stop 3 s after the last poll, and it may be behind for 30 s.

To make it cheaper, a roster indexes which zones have each value of a label, a set of members moves to a new roster without visiting its unchanged slices,
and an enrolment places zones only if one has no owner.

## Numbers

A list has one figure for each run. Other work had the machine's other cores, and stacks were being sampled in the first run of "before" and of "both".
The bounded share is over the 11 s that begin 30 s after the first put.

| | evictions in those first 30 s | longest gap | puts took | bounded afterwards | 200 sources join: evictions, bounded |
| --- | --- | --- | --- | --- | --- |
| before, two runs | 29, 32 | 6.0, 6.0 s | 28, 25 s | 13, 14% | 13, 24; 10, 6% |
| only cheaper | 29 | 5.6 s | 15 s | 48% | 0; 99.9% |
| only the heartbeats and the first rule, without the index | 6 | 5.1 s | 42 s | 7% | 0; 90% |
| both, two runs | 0, 0 | 0.9, 2.3 s | 16, 14 s | 100, 100% | 0, 0; 99.3, 100% |
| and reading after 50 ms of events | **13** | 0.6 s | 21 s | 89% | 0; 98% |
| and keeping its zones while behind, two runs | 0, 0 | 1.2, 0.7 s | 17, 19 s | 100, 100% | 0, 0; 99.8, 100% |

In the last two runs the longest gaps came in a phase with collector's pauses of 0.8 and 0.6 s. A paused coordinator was evicted after 0.61 and 0.55 s. One that was killed
was back in 9 s. Another 5,000 queries took 6 s and evicted nobody, and the first 5,000 were 99.0 and 99.5% bounded over those 25 s, though far less for a moment.

While zones were moving all the time, the stand-ins' process ran out of sockets, which made the bad runs worse than they need have been.

## Wrong guesses

- **That counting the missing was the cause.** It was a quarter of the work once zones were missing. What made them missing was the puts.
- **That shorter turns could only help.** Polled more often, a coordinator noticed that its confirmation was late, said that it was unhealthy, and was evicted for that.
- **That asking for the status widens a beat.** We asked all 16, three times in each run, and no run that had settled was under 100.0% then. That one beat on 220 machines is unexplained.
- **That evicted coordinators must be let back more easily.** One joins only when every active one is in touch and healthy, which keeps out one that is half cut off. Now that busy
  ones stay in touch and say that they are healthy, we left the rule alone.

## Who reports progress

At first every `Roster` carried the `Progress`, so that any loop with a roster at hand could report. That hid the sending of heartbeats inside values that looked
immutable. Now `Roster` and `MemberSet` are plain values. `RosterScanner` does the searching, encoding and decoding, owns the indexes, and reports after each zone.
The coordinator's own long loops are handed the `Progress` by their constructors. The steps are as small as before; the million-source runs were not repeated.

Two other designs were considered and not built. Reporting only between whole searches needs no scanner, but one snapshot or first search of a large fleet is a single
step of unbounded length. A thread that sends heartbeats while the coordinator's processor time advances needs no `Progress` at all, but would make an endless loop look alive.

## What is left

- [On separate machines](separate-machines.md#the-present-version-160-small-machines-and-a-million-sources-on-68), with real relays and TLS, it held too, but settled slowly.
- A collector's pause, or a starved thread, still looks like death. In the last two runs 1,500 and 3,100 relays' links timed out during the first puts.
- A coordinator that is busy but useless keeps its zones for up to 3 s longer than it did, or 30 s in a flood of writes.
- Every coordinator still finds every selector's members in the whole fleet. A restore puts all its queries in one entry, and we did not try one at this size.
