# Bug 603: answers are widened with no fault on long, lossy links

**Partly open.** Over lossy links of 300 ms or more, a far zone's evidence or a ranking's second probe now and then misses a beat's deadline, and that beat's answers are widened, but true. A failover can take over 5 s, and a client whose own connection loses a packet can hear of a silence only after its last answer has expired. Read from a near coordinator, with a client library, which withdraws what expires.

**How it showed.** Over links of 400 ms, a ranking whose leaders keep changing was too wide at some beats. On lossy links the audit also found bystanders widened by a far coordinator's doubt, and once by servers that were called silent.

**The ranking.** Its watchlist was chosen anew only at every sixth beat, or after a beat that had been too wide. Meanwhile leaders came and went under the coarse filters of unwatched keys, and no probe fits in such a beat.
Now a ranking is planned again as soon as it has a leader that is not watched. `CostOfPrecisionTest.aRankingOfMovingValuesIsBoundedOverVeryLongLinks` shows it: run for longer, 5 of 120 beats were too wide before, and none of 400 after.
That costs a plan at each beat at which such a leader appears, on short links too.

**The silent servers** had been read or had reported over 200 ms late. If it was their relay that was held up, that was [bug 612](bug-612-late-reading-is-called-silence.md). The record does not say.

**Still open.** In the audit's last run with three breaches, each was a far coordinator whose confirmation of the catalog came after the deadline of 950 ms. All its queries were widened as `catalog_unconfirmed`,
and a fresh answer overtook the beat's better one for three of them. A confirmation is a quorum write over ZooKeeper's own TCP, where a lost packet adds at least a round trip to the 300 ms.
In the one other breach, a far zone was unheard at one coordinator at the deadline, and its answers were bounded 0.5 s later.

No answer may be bounded without the confirmation, and clients must be told by the deadline. A peer could lend its own confirmation, with the revision that it saw. That has not been built: it changes the rule on which every answer's roster rests,
and it would not help while writes are held up behind the same lost packet, as they are in the audit. `LostPacketsTest.aConfirmationThatIsHeldUpAtOneCoordinatorWidensNothing` is expected to fail.

**Entries that held a confirmation up.** A confirmation goes through every member, but it counts only once the entries before it have been read, and each of those was asked of one member. A member answers in order,
so the read also waited behind the coordinator's own writes. One lost packet was then enough, since a second member was asked only after 550 ms. Over long links the newest entries are now asked of another member every 20 ms
(`ZooKeeperLogTest.aDistantReaderAsksForANewEntryOverEveryConnection`). That costs up to two more copies of each such entry, and nothing in one region.

We ran real members and readers across a link of 300 ms with 3% loss each way, under seven writes a second. Of 1,524 confirmations, 52 took over 950 ms before, and 13 of 1,543 after.
Extra reads to make TCP notice a loss sooner gained nothing. The audit has not been run on lossy links since. A second session with each member, only for reads, might gain more.

**A ranking that needs two probes.** Found by the simulation. Seed 9110020 of `simulate --series --hardship MOVED_SERVERS,ALERTS_AND_RATIOS` failed to recover at 11d6c345. It took eight of the ten beats that are allowed for a stand-in to go.
Two beats later an unwatched key's filter overlapped the second leader. The first answers came 0.6 s after the beat, so there was time for one probe, which did not settle that key. The answer was true and `too_wide`, and a second probe bounded it 0.26 s later.
It still fails. The catalog's confirmation takes that 0.6 s, and no early probe is sent for a key that is not listed. One would have come 0.3 s sooner, which leaves a second pass about 50 ms, so that has not been built.

## Why the rest cannot be mended

This is about lost packets, and not about the ranking. If each packet may be lost, then now and then all that are sent across a link before the deadline are, however many copies there are. To the coordinator that is the same as a cut,
behind which the roster or a value has changed. It must tell its clients by the deadline, so it must widen. More paths make that rarer, and none makes it impossible.

## A second reading, and what is left to try

Another review agrees: under independent losses no protocol meets a deadline every time, and an answer without its confirmation or its evidence must be widened. But that shows only that the rate cannot be zero, and not that 13 in 1,543 is the least.
Nor does the test show that case, since it holds up one coordinator's link while its peers are confirmed in time. These have not been built:

- A peer lends its confirmation, over a link that sends copies of its datagrams. That is the remedy that the test asks for.
- A second session with each member, only for reads.
- The ranking's early probe for a key that is not listed. No argument covers the ranking.

The ranking's seed, 9110020, passes or fails with unrelated changes, so it cannot serve as a test. `CostOfPrecisionTest.aRankingIsBoundedOverLongLinksWhenAnUnwatchedKeyJumpsCloseToItsLeaders` arranges such a key by script, and is expected to fail.
Of eight such jumps, six cost one beat at round trips of 300 or 340 ms, and none did on short links.

## A peer lends its confirmation

That first remedy is now built. A coordinator that has confirmed the catalog after a beat sends its peers the revision that it saw. One that has the same history and has read that far knows every change that was acknowledged before the beat, which is all that its own confirmation would show.
It takes the loan only while it is healthy, so one that is cut off from the catalog still says so from the next beat on. It costs at most one frame a beat between each two coordinators. The test in `LostPacketsTest` passes.
It does not help a coordinator that has yet to read a new entry. The audit has not been run on lossy links since.

## The news of a silence

A beat's deadline leaves clients the one-way delay of the farthest relay or peer. But it counted only peers that were in touch. When a far coordinator failed, the others' deadline moved from 950 ms to 1,100 ms,
just as its clients came to them. If the failover was slow too, a silence in its zones reached a client 150 ms away 50 ms after the last answer had expired, with no packet lost.
That was found by reading. The record of seed 18005 was not read again, so it is not proved to be what that run met.

**Fix.** The deadline also allows for the farthest peer that is out of touch or has left the catalog, until that one returns. A peer that was never reached does not count. All five cases of `FarClientsTest` failed before.

**Cost.** While a far coordinator is gone, beats wait no longer than they did with it, which is up to 200 ms less than before. If it was removed for good, that lasts until the others restart. Nothing changes in one region.

A packet that is lost on the client's own connection can still make the news late, by any amount. The answer's expiry covers that: the client libraries withdraw it at the 3 s.
