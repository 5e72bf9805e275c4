# The simulation, and what it found

## The problem

The wrong answers that matter need two or three faults to meet within milliseconds. Real processes give a few such
meetings a minute, and never the same one twice.

## Choices

- **The production classes, and real bytes.** Every message is encoded and decoded, so codecs are under test and no
  object is shared between hosts. A frame that its receiver calls malformed fails the seed: no process here lies.
- **TCP is simulated packet by packet**, with handshakes, slow start, a congestion window and a timer that backs off. The first model
  resent a lost frame every 200 ms and had no handshake, which hid what long links cost. With the new one an existing scenario
  failed, through a race between adopting a zone and swapping its relays. Bandwidth is unlimited, and nothing is encrypted.
- **Truth is worked out apart from the system**: each value is recorded as it is set, and each query is evaluated by brute
  force in `BigDecimal`. The roster is the exception. It comes from the production fold over the log, in a replica that
  nothing can disturb, so `RosterRetention` and `Durability` check that fold against what users asked for and were told.
- **Each seed uses only some kinds of fault.** With all at once nothing is bounded, and every promise is kept too easily.
  The command prints how many answers were bounded: a little over half.
- **Faults and changes of value cluster around beats**, at distances from 10 µs to 550 ms, since the races are there.
- **Bugs are planted by compiling a patched copy of one source file** into a class loader of its own. Production code has
  no switch for it, and a patch that no longer applies fails the test.

## What it found

The first run failed 258 of 4,000 seeds, on code that had replayed the calm `kestrel` workload without an offence.

| bug | shown by | seeds |
| --- | --- | --- |
| An agent whose host had slept mapped an instant to too early a reading of its monotonic clock, and reported an older value. **A wrong bounded answer.** | `Containment` | about 1 in 40 |
| A source that was off the roster when its relays swapped reported to the standby for ever, and nobody asked for it. | `Recovery` | 1 in 60 |
| A peak could be many beats old, after a pause or a change of lease. | `TruePeaks` | 1 in 70 |
| A coordinator that lost a zone and regained it numbered sessions from 1 again on the same link, so old digests passed for new. | a crash | 1 in 1,000 |
| A relay that had slept did not notice that leases had run out. | `Lease` | under 1 in 500 |
| An answer's expiry came from a lease that had since been shortened. | `Lease` | 1 in 1,000 |
| An id that was deleted and put again went back in time at a coordinator that lagged. | `Order` | 1 in 1,000 |
| A coordinator that slept and was then stepped back kept two estimates of the time, both wrong, and served expired answers. | `Lease` | 1 in 1,500 |
| One slow round trip left an agent's readings needlessly wide for up to 80 s. | `Recovery` | 1 in 4,000 |
| A coordinator that had set aside an instant's first digest took a later one on its own, and so used a reading that the relay had meanwhile passed on for another instant. **A wrong interval.** | `Containment` | 1 in 40,000 |
| A late report for an instant just before a beat renewed a lease that had run out, and the beat was then bounded. | `Lease` | 1 in 40,000 |
| A coordinator whose clock stayed stepped had so wide an uncertainty for 30 s that it agreed with every peer. When that ended, it answered by the wrong clock for a moment. | `ScenariosTest` | none can |

The last is outside the random mix, whose steps of a coordinator's clock are undone within 12 s. Three of the bugs need a
host that sleeps, which no list of faults had asked for.

The fix for the two estimates has a price: a coordinator whose clock is stepped and at once put right now stands down for
30 s, where it used to return at once. A step and its correction look just like a sleep and a wrong step.

That fix missed the other order: a wall clock that is set back, on a host that then sleeps. Both estimates are then too early.
`ClockSyncTest` met it by chance, in 89 of 1,200,000 runs; the simulation cannot, since it gives a clock one fault at a
time. Now a leap forwards also moves the end of every earlier estimate, and none of those runs fails. Our first guess, a
question asked at the very reading at which the host fell asleep, was wrong.

With all of these fixed, seeds 1 to 50,000 passed at commit d6fcff4, in four minutes on 12 threads: 920,762 faults, and
25.4 million bounded, 8.1 million widened and 11.9 million unavailable answers. The two rarest bugs each took a run of that
size to find, so a clean run does not show that none is left.

Seeds 1 to 100,000 at commit 4cce376 (1,837,492 faults, 49.6 million bounded answers) found one more, in seeds 12528 and
97548. Both changed the lease while a source was silent. The relay took the silence before "the previous beat" as already
answered for, but that beat belonged to the new lease and had never been answered, so a lease ran out unshown. No interval was
wrong. With the fix (63658e4) applied to that commit both seeds passed, and `LapseTest` has the case.

That fix cleared seed 97548 only. Seed 12528 showed that the rule itself was unsound, since it trusted every coordinator to have answered the beats between: see [lapsed-leases.md](lapsed-leases.md#a-rule-that-trusted-the-coordinators).

**Seeds 1 to 100,000 pass at 03be191,** in 7.5 minutes on 21 threads: 1,837,528 faults, and 47.8 million bounded, 17.5 million widened and 25.2 million
unavailable answers. They also passed at e47f986 and 82049ec, each of which had a bug that was then found by reading or on real machines.

## Wrong guesses

- **That a failing seed could be kept as a regression test.** A seed gives a different run as soon as anything draws one
  more random number or sends one more message. So the bugs are scripts in `RegressionsTest`, and each was seen to fail
  with its fix undone. The two rarest have `LocalAggregatorTest` and `LapseTest`. The stale lease has no script, and is left to the seeds.
- **The simulation had two bugs of its own.** A sleeping host's monotonic clock could wake slightly behind where it
  stopped. And `TruePeaks` allowed one beat of the present lease, though just after the lease is shortened the previous
  beat was a long one; it now allows each member the beat that its agent was last told.
- **That every planted bug would be easy to catch.** Counting a filter's shrink too soon fails 1 seed in 5. The same
  mistake with a pool's slack fails only 1 in 100: a plan has over a second to arrive, and a link that is suddenly that
  slow times out. Congestion that creeps up was added for it. It is by far the slowest of the planted bugs to find.
- **That a full-size replay would take seconds.** `leeway replay` keeps values off the event queue, and plays 6,000
  sources for 60 s in about 7 s. But 60,000 for 120 s took 140 to 170 s on a busy machine: 36% in the coordinators' own
  `poll`, 23% in setting 108 million gauges, and the rest spread thin. It is worth having for being exact and repeatable.

## Not covered

Zones have at most a few dozen sources, so limits on queues and budgets are seldom reached. The faults of ZooKeeper
itself, the HTTP API and the clients' failover are tested with real processes only.

## To repeat it

    ./leeway simulate --seeds 100000

## Later seeds

    ./leeway simulate --seed 20001 --seeds 5000      # three failed at 4190ead5
    ./leeway simulate --seed 30001 --seeds 3000      # three failed at 08f065d8

Each passes when its remedy is applied to the commit at which it was traced (ff7000a1 for the first three).

| seed | invariant | cause | remedy |
| --- | --- | --- | --- |
| 20628 | `OwnershipSettles` | A link's timer fired early because its host had slept, and was never set again. From then on one lost datagram stalled the link for 5 s, and its two ends proposed to evict each other. | An early timer is set again. `LinkEndpointTest` |
| 22456 | `Recovery` | A bounded answer waited for probes to decide an alert whose value was on its threshold. | It does not wait if only rounding is left. `LongLinksTest` |
| 24273 | `LivingWithMissing` | Probed readings were ignored in a group with reported ranks, unless every member had been probed. | Ranks and readings are intersected. `ClaimsTest` |
| 32333 | `Lease` | A coordinator whose clock stayed set back for over 30 s served an answer that had long expired. **A stale bounded answer,** from a coordinator that had stood down. | Answers also expire by the monotonic clock. `RegressionsTest` |
| 31395 | `Lease` | With a long lease, a trial left coordinators' clocks 20 ms off for 50 s. [The guarantees](../docs/guarantees.md) say that this cannot be caught after 30 s. | Trials end such a step within 30 s. |
| 30402 | `Containment` | The check's own fault. Two missing members of a denominator had left the range at opposite ends, and it brought back only one end at a time. | It tries both. |

Seeds 14934 and 15370 had failed shortly before, because a quantile's window left out the rank to which a dead member moves it. So it
needed a probe at every beat, which over 400 ms came too late. The window now covers that rank (`MissingMembersTest`).

**A wrong guess:** that seed 20628 showed a fault in the rule for evictions. We made two coordinators wait 1.4 s and not 0.7 s, since
they have no second opinion. That slows each of their failovers, `BusyCoordinatorTest` rightly failed, and the cause was elsewhere. The
rule is now stated as a grace period with two shortcuts (`Failover`), and waits as long as before.

The planted bug that lets a late report hide a lapse needs the report to arrive while a slow catalog holds the answer back. Few seeds
have that, so a script catches it (`LateReports`).

## Seeds from 100001

| seed | invariant | cause | remedy |
| --- | --- | --- | --- |
| 77 `--large --series` | `LivingWithMissing` | A ranking was probed early only if its cut-off was too wide. A wide leader waited for a distant catalog. | Each leader counts too. `LongLinksTest` |
| 101127 `--series` | `LivingWithMissing` | Likewise a quantile that fitted over those that reported, and not where a dead member could move it. | It is probed early. `LongLinksTest` |
| 100588 `--series` | `Recovery` | A key from outside the watched set took the lead every few beats, and came out too wide. It was then watched, so the depth looked sufficient. | That counts as too small a depth. `SeriesPathTest` |
| 101640 | `OwnRanges` | The check's own fault. A source was heard above a limit that was committed, and counted from the next beat. It must be remembered as an outlier. | The check counts that limit. It no longer accepts a value held long before a limit was declared. |
| none | | The reverse, found by reading: a source that raised its limit was forgotten as an outlier, while answers between beats still assumed the old limit. **A widened interval could miss.** | It is held to both limits. `OutlierTest` |
| 710010 `--large` | `Recovery` | A query of a gauge that no agent had yet was read as one of series, whose quantiles were always rounded by 0.2%. | The cells are as fine as the bound needs (`QuantilePrecision`). `SeriesPathTest` |
| 100912 `--series` | `Recovery` | Likewise a sum. An agent with over 100 values rounded even its totals to 21 bits. | Up to 16 totals keep 28 bits or more. `SeriesPathTest` |
| 101111 `--series` | `LivingWithMissing` | A dead member spread a median over two members' filters. Each fitted the bound, so the only pass of probes that had time left them out. | With time for one pass, each may take half the room. `LongLinksTest` |
| 102106 `--large --series` | `Recovery` | A ranking listed only two keys besides its leaders, and its k-th value fell below the bound of the rest. | It lists at least 16 while two more such falls would do that. `SeriesPathTest` |

Seeds 100270 `--large` and 101640 pass at d44aaec1.

Three of these remedies move a limit and do not remove it, so other seeds can fail in the same ways, with answers that are true but too wide:

- **A query that is put before its gauge exists stays one of series** until it is put again. Series keep 28 bits at best, and a quantile of over
  2,000 values or inside a formula keeps 9. We did not make such a query change by itself: one server could then change what it means for the rest.
- **Series have no probes.** A ranking whose k-th value falls with no warning, or past a deeper listing, is too wide for one beat. The cure is a second round, as in TPUT.

Their cost in bytes has not been measured at full size. Halving the room in every first pass was tried too, and probed twice as many sources at once in `MissingMembersTest`.

**A wrong guess:** that the lower of the two limits could simply stand in for the session's. Relays watch only the session's, so a quiet
source is known only to be below that, and was taken for an outlier (seed 16 `--series`).

## Seeds from 2703000000

Three of 2,000 plain seeds failed at 96d8d71b, and about 10,000 more seeds in the four modes found the rest.

| seed | invariant | cause | remedy |
| --- | --- | --- | --- |
| 2703001073 | `GaugesAsSeries` | A gauge that is read as a series was sampled 50 ms before the beat, and a value set after that was missed. | An expression that only aggregates a gauge is evaluated over the gauge's history at the instant (`GaugesAtInstant`). `RegressionsTest` |
| 2703001623 | `GaugesAsSeries` | **The check was wrong.** It left out a server that had the gauge before the roster said so, although every selected server is a member of a query of series. | It takes the query's own members. |
| 2703000724 | `LivingWithMissing` | A relay that had just taken over waited for a dead source, and no probe went out until it gave up. Over long links that was too late. | A term is probed once it awaits no more members than it lacked at the last beat. `LongLinksTest` |
| 2810400030 `--large --series` | `Recovery` | A ranking's depth had been cut to two, and its k-th value fell with no warning. | The depth is never cut below 16, which replaces the guess at the next fall. This too only moves a limit. `series-fall.test` |
| 2811300538 `--large` | `Containment` | **The check was wrong.** The two sums of a ratio of one metric lacked different members, and it left all of them out of both. | It tries each place at which the first sum's list may end. |
| 2812101107 | `KnownOutliers` | A late report showed a source outside its range, after a later instant had been described without it. The older partial was ignored, and a widened answer was wrong. | An older partial adds its outliers. `OutlierRegistryTest` |

For the first, widening the sampled result by the newer value lost by argument: a noisy gauge would seldom have been bounded. Other expressions over gauges are still sampled.

A second batch came from those runs and from 85,000 more seeds.

| seed | invariant | cause | remedy |
| --- | --- | --- | --- |
| 2814103623 | `OwnershipSettles` | An evicted coordinator joined again at once, on heartbeats that had been sent before its eviction, and was evicted again every 6 ms. Each time doubled its wait for zones, so zones began to move once more three minutes after the faults. | It joins only when every active peer has echoed a heartbeat that it sent since it was last active. `RegressionsTest`, in which the fault cost 142 commits |
| 1216 | `LivingWithMissing` | The dead played no part. A ranking's leader fell behind, and the next in line had an open filter at another coordinator. A partial, a probe and another partial took 1.12 s. | A coordinator that is short of time plans and probes a max, a min or a ranking for its own members, as it already probed a sum. `LongLinksTest` |
| 3101008485 and 3101041767 `--series`, 3103045310 `--large --series` | `LivingWithMissing`, `Recovery` | `EarlyProbes` had its own short list of reasons to probe. For a sum beside missing members, or an undecided alert, the probe waited for a far catalog. The third seed, of a ratio, passes with the remedy, but its trace was not read. | It asks `Shortfall`, as an answer does. `LongLinksTest` |
| 3100001902 and three more | `Order` | **The trial was wrong.** It left the only coordinator's clock minutes ahead for over 30 s, which [the guarantees](../docs/guarantees.md#what-is-assumed) say cannot be caught. | Such a step is put right after 29 s, as a subtle one already was. |

Keeping its own leaders sharp costs reports only where links are long. In one replay each, with seed 1, reports into coordinators rose from 2.59% of streaming to 2.60%
on `planet` with 3,000 sources, and from 1.62% to 1.86% on `kestrel` with 2,000 sources and every relay 380 ms away. Two options lost by argument. To probe
its own part without planning for it would have sampled every member of a ranking, and to keep only the runner-up sharp fails when two fall together.

For `Order`, a lone coordinator could stay down after a step until it is restarted. That lost by argument: a sleep and a correction of its clock look the same to it.

**Not mended,** and none with a wrong answer:

- 3100000868: a value was 0.00001 above a count's threshold, which is less than a tick, so its side could not be told.
- 3102013229 `--large`: a bound was finer than a filter's floats, so every beat needed a probe. The probe went out at once, but over two
  lopsided links its result reached one coordinator after 1.1 s.
- A quantile can still need a probe that only a peer's partial shows, since a coordinator's own part says little about it.

## Seeds from 3300000000

At 4810f515, 50,000 new seeds were run in each mode. Of the 200,000, **43 failed:** 3 plain, 9 `--series`, 9 `--large` and 22 `--large --series`.
Eighteen pass now. The other 25 did not when they were last run. Each change to a check below was reviewed independently.

| seed | invariant | cause | remedy |
| --- | --- | --- | --- |
| 3304100504 | `TrueAlerts` | A beat was skipped for a missing witness, whose report came after the next beat had been evaluated. Only the latest skip could be taken back, so **an alert fired** across a beat that had to count. | `AlertHistory` remembers every skipped beat. The check now lets only an answered beat that lacked a witness be skipped. |
| 3302001291 | `TrueSeries` | A paused relay slept for 118 ms and had its wall clock set back by 126 ms. It kept its old idea of the time, and **an interval was wrong.** | [A pause counts as a step.](hidden-sleep.md) |
| 3303200316 | `TruePeaks` | **The check was wrong.** Its truth kept only the last of two values that were set in one microsecond. | It keeps both. |
| 3300200145 and three more | `Lease` | **The check was wrong.** It held an answer to a lease that was shortened after its timestamp. | It takes the longest lease since the timestamp. |
| 3303001054 and four more, 3304000265 | `OwnRanges`, `Containment` | **The checks were wrong.** The two sums of a ratio lacked different members. | Each sum is held to its own list. |
| 3305600135 | a crash of the check | Both sums of a formula overflowed the truth's doubles. | The truth is exact. |
| 3302902264, 3304601365 | `GaugesAsSeries` | **The check was wrong.** It rounded a true average of -1e300 to 200 digits. | It keeps 1,000. |
| 3302702599 | `AlertsEndOnEvidence` | **The check was wrong.** The condition had failed over all the members at a refresh that no client read. | It allows for a true failure at a refresh that the coordinator knew of. |
| 3306001348 | `KnownOutliers` | **The check was wrong.** It judged an answer that was read a second time by news that came after it was first given. | A result is judged when it is first given. |

**Not mended:**

- In 3304000265 `missing` was 5 where it was truly 4, since `MissingMembers.ofOverlapping` counts twice a member that two sums lack and do not name. The check now allows that, and the documents say it.
- Nine are a ranking of series that was too wide. They look like the limit above, that series have no probes, and were not traced one by one.
- 3305400154: a maintenance window that was rounded up to a beat of a 60 s lease outlasted the check's wait, once the lease had been cut to 2 s.
- 3300100715: ownership settled 3 s after the check's deadline, which does not allow for the 30 s in which a coordinator that has lost a zone takes none.
- The other failures of `Recovery` and `LivingWithMissing` were not traced. In each, an answer was too wide, old or unavailable.

## The cost of a seed

Processor time, on a crowded machine and with the compiler's share included:

| mode | seeds | seconds a seed |
| --- | --- | --- |
| plain | 2,000 | 0.30 |
| `--large` | 1,000 | 0.90 |
| `--series` | 600 | 1.08 |

The checks took about 35% of the time. The true value of a query of series was worked out again for each of its groups, which alone was a sixth of a
`--large --series` run, and a gauge's for each end of each interval. Each is now worked out once. The checks still take 31% of a plain run, and no
single method takes over 5%, so we stopped there. Short runs overstate the cost: the compiler took half of a run of 250 seeds, and a fifth of one of 2,000.
