# Bug 1855: a recording rule hides the real series of its name

**Partly open.** A reader of a recorded name leaves out for one beat the series that a server first gives under it, if the server's profile reaches its relay after the beat's reports. Give recording rules names that no server uses.

A name that the relay has by then counts at that beat, since [bug 3820](bug-3820-recorded-name-during-an-outage.md) was mended.

[Profiles](../profiles.md) replaced the watches, so dead and slow servers count, and a reader needs no new apply. `RecordedNamesTest.aNameThatIsReadJustBeforeABeatStopsItsReaderAtThatBeat` is expected to fail. The rest of this entry tells of the earlier fix.

**Built, and not kept.** With [a patch](../patches/readers-wait.diff), each reader waits until the beat's evidence is due. The marked test then passes. With the server 600 ms away it passes too, and at 700 ms it fails again.
No wait can do better than move that line: until a server's datagram comes, one that has gained the name and one that has not have sent the same. To be right in both, a reader would be unusable whenever any server in the fleet is unheard.
The wait also makes every reader's answer 550 ms old, where a living fleet's median is 48 ms, and leaves half the time in a beat to work out all of a rule file's answers.
What it would buy is small. For a server that is not the reader's member, the answer is exactly the one that a read just after the beat would have given.

**Other fixes that were weighed for the rest.**

| fix | why not |
| --- | --- |
| Every reader waits for every zone, whose partials mark a new name. | That is what the watches did. A rule for one site then fails with any other, and it still misses a server whose report is late. |
| An agent withholds a new metric until the catalog has its name. | No new metric could be queried during an outage of the catalog, and a direct query would be the one that is short. |
| Every reader always uses its fallback. | It was tried: see "What failed" below. |

The reader is at most one beat behind, as it would be if the page had been read a second later.

Found by an independent test of the operator's tools.

**How it showed.** A sum of 960 was bounded at 10.

**Cause.** A recorded name was replaced by its rules alone.

**Fix.** Readers read `RULE or NAME` if servers are found to have the name. A function of a window is then taken of each side.
Any other reader ends in `recorded (NAME)`. Coordinators watch `group(NAME)` over the fleet, and the reader is unavailable while that has series. The next `apply` asks every server for the name, and writes the first form.
Series that go just as some servers go missing count until those servers report or leave. An agent renews its list of names as soon as it has a new one.
A new reader waits up to 4 s for every server to answer the watch. Each later beat's answer waits for the watch until the beat's evidence is due. It is then given anyway, or a rule for one site would fail with every other. That is what stays open, with the servers that were [never heard](bug-2030-holders-that-were-never-seen.md).

In the simulation, the wait covers a server whose reports take 200 ms to reach its relay, but not 250 ms.

**What failed.** Adding the name always was tried on 117 pairs of a rule and a reader in the simulation. It refused every `histogram_quantile` of recorded buckets, and doubled the terms of a reader of an aggregate, of which a query may have 16. The added name also lacks its rule's selector, so an alert on one rack came to have the whole fleet as members, and a tolerance to match. Adding it for names with no colon caused bugs 2074 and 2076, and was undone.

**Test.** `recorded-names.test`, `RecordedNamesTest`, of which two are expected to fail, `RandomRecordsTest`, and in `ApplyRulesTest` `readersOfARecordedNameAlsoSeeTheSeriesThatServersGiveUnderIt` and `readersOfARecordedNameWouldSeeSeriesThatComeLater`.

**Cost.** A reader of one site is answered as late in each beat as a query of the whole fleet, and is evaluated twice if its own site was earlier. While any zone is silent, that is when evidence is due: 0.55 s after the beat over short links. A new reader's first answer comes a beat later, or two while any server is missing. One expression on every server for each recorded name with no colon that is read, and one question at each `apply` for every 16 such names. Those with a colon share theirs: see bugs 2230 to 2232. Readers of an exported name no longer count as queries of a declared gauge alone.

**Why the rest is no assumption.** Beyond about 600 ms no design can see it, but within that the patch does better, at a price. So it stays a known issue.
Waiting only until every zone has heard all its servers would cost a healthy fleet less. But a living fleet always has a silent server, so its readers would still wait until their relays give up. That was weighed, and not built.
