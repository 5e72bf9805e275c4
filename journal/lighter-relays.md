# Lighter relays

With 60,000 living servers of series and 5,000 queries, relays took 4.7 cores, or 118 us a report. The target is 2.5 cores, and the [prototype](flat-relay.md) needs 0.084 for the arithmetic.

**A relay's state machine now takes about a quarter less time, with the very same digests. That alone does not reach the target.** A twentieth of the real processes' time also went in orders that are no longer sent.

## How it was measured

All that the relays received in a replay was recorded, and played to the relays alone. It had 2,000 living servers and 3,000 queries of series (seed 77), with a first session and a surge.
Builds ran at the same time on the same cores, three times over the recording, and their threads' processor times were compared. A hash of every digest showed that they sent the same bytes.
The machine was crowded, and its host withheld up to a quarter of the time. **Each figure is one such run, and a difference under 5% is noise.** The recording leaves out sockets, seals and collecting garbage.

| us a report, once compiled | second time | third time |
| --- | --- | --- |
| before | 108.0 | 111.6 |
| with the changes of code, and the same day's changes of `Layout` | 92.7 | 91.7 |
| and more inlining | 81.3 | 82.0 |

For a recording of 4,000 servers of gauges, the changes of code gave 15.2 against 15.5, which is no gain.

## The changes

| change | its own gain |
| --- | --- |
| **A report has a checksum of its charges,** and the relay repeats charges only while that is wrong. The catalog's rankings are a second token, so every agent was [reminded](bugs/bug-2322-aggregate-charged-to-a-former-token.md) of every expression, all at the same beats. | It was 100 of 1,765 ms a beat in the full-size profile, and 340 in the worst beats. `SharedAggregateTest` counts no order in 40 beats. It costs 6 bytes a report. |
| **Relays inline more** (`InlineSmallCode=1200`, `FreqInlineSize=200`, `MaxInlineLevel=9`). | 82 against 93 us, and 85 with the JVM's own limits. Gauges took 15.5 against 17.6. The compiler works 5 s longer for gauges and 11 s for series, once. |
| **Decoded readings are floats** (`PlainRows`), in 12 bytes a cell and not 28. A sum that cannot round keeps no errors. A last value is four bytes, and is moved once for each question and not for each subject. | 113 against 120 us, together with the next row. The smaller footprint was not measured at full size. |
| Columns wait for the plan that follows a roster, are built by sets of sources, and are not built again for new picks unless there are shards. | Frames took 17.6 us against 20.2. |
| The commonest readings are read straight into those rows (`PlainReader`). | About 40% of reading values, by the profile. The total showed nothing. |
| Buckets are sorted by counting before they are merged. | About a seventh of a histogram's cells, by the profile. |
| **A new session** keeps the decoded expressions (`KnownColumns`), and decodes a key once for all agents (`Spellings`). | At full size these took 7 and 12 ms a zone, where a digest took 15. The second fell by half. The first was not timed, since the recording has no second session. |
| Relays have huge pages. | Nothing in a replay of 2,000 servers. It is meant for large heaps, and was not measured there. |
| The cipher works from a copy that is used again, and a standby looks only at the agents that owe it an answer. | Not timed. They were 0.6% at full size, and 2% with gauges. |

**More inlining is a trade.** In the first minute of a bench of 1,000 servers on four crowded cores, relays compiled for 0.33 cores against 0.15. In a process that served a sixteenth of the full size, the compiler still took a tenth after two minutes.
A short run, or a relay with little to do, so gains nothing by it.

`PlainReader` is a second reader of one format. It declines whatever is unusual, and `PlainReaderTest` holds it to the first on random and on damaged reports.

## Wrong guesses

- **That the time went in waiting for memory.** The first compact rows were copied from the general ones, and the copy cost what the sums saved. On this machine even a loop that only reads three ints and a table takes 2 ns a step, so what counts is instructions and calls.
- **That `DigestProposal` suffered from its branches.** Judging every cell alike, and the named ones again, took 58 against 52 in the profile. The patch is [here](patches/changes-without-branches.diff).
- **That sums of whole numbers would be quicker than those of doubles.** A small benchmark gave 4.6 ns a cell against 3.9.

## What stands in the way

Of what is left, decoding is 17%, adding 12%, histograms 5%, last values 4%, choosing updates 14%, and encoding, applying and checking them 15%. No step of those has over 8%. These were not built:

- **Sharing sums between nested groups.** A value is added 2.2 times, and rankings have no `by`, so few groups are made up of others. It would save about 2%.
- **Keeping a beat's tallies for its probes.** It would save about 4% during a surge, and cost each zone a megabyte, and about 1% of every beat.
- **Decoding each report as it arrives.** A busy host's relays would then not share their rows, and its answers wait for the sum of all work, which this does not lessen.

Half of the time can go only with fewer cells. Nine in ten are of rankings, in which a relay adds up about 250 keys to report 40.
