# The time of a digest is proved

**The problem.** A relay whose virtual machine was paused, while its owner's heartbeats were held up for longer, gave a wrong bounded answer ([bug 210](bugs/bug-210-slewed-and-paused-clocks.md)).
That entry argued that no process can tell this from a slow link. That is true, and beside the point: nobody need tell which it was. Evidence can be dropped in both cases, and made again in a way that fits the slow link.

**The rule.** A reading must have begun before its instant and ended after it. The end is safe already, since a paused clock only makes an agent wait longer. For the beginning, a frame that
left at the relay's monotonic time S and arrived at the owner by the true time A shows that an earlier monotonic time B was at most A − (S − B), allowing 200 ppm. A pause between B and S only makes B earlier.
So a digest says by which B its readings had begun, and counts once any arrival puts B before the instant. `TimeProofs` is the whole check. It replaces `LagCheck`, `DoubtedDigests` and the idea of a punctual heartbeat.

The relay knows B from each report's dating and its arrival, by the same argument. For a report that was dated again it uses the times that it told.

A first version held back the whole digest, and with it the list of undescribed runs, so a new server was left out for a beat (`itIsMissedWhileItsApplicationIsOnItsWayToItsOwner`). Now only the values wait.

**Making proofs succeed.** Nothing here bears on truth.

| step | why | without it |
| --- | --- | --- |
| The relay tells agents a latest time at which its frames would arrive at the owner, from the quickest of its last four echoes. | Its own time may rest on a nearer coordinator, or on one that has died. | No digest of such a zone can be proved. |
| It adds 5 ms. What is left of each reading's 15 ms of cover counts too. | Jitter is up to 5 ms each way on `planet`. | Not tried. |
| It sends one `Stamp` a beat, which arrives just before the instant. | The owner is idle then, and busy when digests come. A stamp needs no thread of its own to be timed well. | Not tried. |
| One echo that is slow both ways resets the four. | A busy end delays only one way, and must not widen a zone's readings. | `aLinkThatBecomesSlowBothWaysCostsNoAnswer` lost its first beat, in both cases. |
| A stamp goes by datagram and by the stream at once. | One that is sent again proves nothing. | With three stamps 20 ms apart, by datagram, `aFirewallThatBeginsToBlockDatagramsCostsNoAnswer` failed. |

**Not built.** Each report could say how long its values had been steady, which is free margin. That passes the tests of slow links, whose values stand still, but in a zone of 220 moving servers the least is about nothing.
Java cannot read the kernel's time of arrival without native code. So an owner that is busy without pause for two beats widens its zones' readings by its delay, and every report is dated again once.

**What it gains.** `./leeway simulate --seeds 120 --hardship FROZEN_RELAYS` pauses relays for 20 to 700 ms before a beat, and delays the frames to them for longer. Every seed keeps every promise. With the check in `TimeProofs` switched off, 11 give a wrong answer.
That is now a planted bug. It replaces the one in which a relay overlooked a [hidden sleep](hidden-sleep.md), whose script no longer gives a wrong answer with the bug in place, and stays as `HiddenSleepTest`.

**What it costs.** This is `planet` with 6,000 sources for 200 s, seed 4401, where no relay or agent declares a clock: `./leeway replay --workload planet --clock-error 1ms`. It is one run each, at `38350117` and with this change alone. Neither had an offence.

| | before | after |
| --- | --- | --- |
| bounded when calm | 99.97% | 99.98% |
| bounded during a coordinator's absence | 99.91% | **92.4%** |
| recovered from its crash | 0.48 s | **2.27 s** |
| age, 99th percentile | 0.53 s | 0.41 s |
| messages; reports into coordinators | 1.42; 2.12 | 1.62; **2.56** |
| sources send | 11.70 | **12.42** |

By reading, most of that comes after a crash. A zone that moves to a far owner used to keep the sharp time of its dead one, on the strength of a monotonic clock that might have been paused. Its readings must now cover the trip to the new owner.
A declared clock in the site avoids that. The stamps themselves are one message a beat for each zone, or two on a long path: 0.05 to 0.1% of streaming. A path that becomes slow only towards the owner costs its zone one beat.

**Only a later frame is proof.** The stamp before the beat was a mistake. The argument above needs S to come after the report's arrival, and that stamp came before it.
If a zone's agents lag by 100 ms, and their relay stands still for as long just after its stamp, the reports seem punctual and the stamp proves them. That was known issue 1504, and gave a bounded 590 where the truth was 490 (`WrongRateTest`).
Our first try did not reproduce it, since one agent that does not lag seems early, is dated again, and so demands a later frame for its whole zone. That is why no seed had found it.

Reading the argument again showed a second hole, which a test confirmed. A report that says that it is confirmed was dated by the times that the relay had told, but another relay, which lagged and then died, may have told it.

Now there is one chain, with no cases. The readings began a stated time before some message left the agent. That arrived a known time before some frame left the relay, and the frame arrived at the owner. Each step goes forwards, so a pause anywhere only makes the beginning earlier.

| what the rule cost | what was done |
| --- | --- |
| The owner is busiest when digests come, and would time them late. | A stamp goes in a datagram just before the digest, and a thread of the owner's only reads and times datagrams (`ArrivalTimer`). Moving the streams to that thread would have needed no stamp, but changes how every link is written. |
| One stamp can be lost or slow. `aDigestThatIsOnlyLateCostsNoAnswer` and `lostPacketsNeitherCostNorDelayAnswers` failed with one that went both ways at once. | A relay repeats it after 30 and 150 ms, while that is quicker than being asked. Both tests pass unchanged. A far zone sends three messages where it sent two. |
| A quiet relay then had one acknowledgement a beat, and after a few losses took its datagrams to be blocked for 30 s. At 3% loss, 12 beats in 2,400 came a round trip late. | Stamps are acknowledged on long paths, and 1 beat in 2,400 was late. |

**What stays assumed.** A declared clock error is true, and a monotonic clock gains at most 200 ppm. A relay that declares its clock is still checked, to within its trip to the owner.
