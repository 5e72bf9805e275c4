# The checks that changed while the bugs were mended

A test, invariant or judge may be replaced only if it was wrong, and only by one as strict. Each change below was read by a reviewer who did not write it. Unless a run is named, the verdict comes from reading.

## Those that were not as strict

| change | verdict |
| --- | --- |
| The simulation and the audit count a server without a gauge as a member, and the planted bug of that is reversed (a86790f2, f721b410, da9b0037, 8c1b660a). | **The old checks were right** by the promise. The new ones demand the behaviour of open [bug 810](bug-810-member-without-the-gauge.md), and only its expected failure holds the promise. Values are judged as before. `SeriesPathTest`'s queries of a gauge now leave such servers out, and the audit's leave out the intruders' rack, so it no longer measures what an intruder without the gauge costs. **All this was undone with the fix of 810,** and the reversed planted bug is kept beside the restored one. |
| An answer may count a server that applied after its instant (5beaa5b3, ac68a38f). | **Stricter** for a server that had applied by the instant. **Looser** for a later one: the old checks would have shown bug 811, which a record of a real cluster found instead. The audit again demands the true value without such a server (dba14c7e), and still lets it be counted. |
| The audit accepts a value from up to 15 ms and a round trip after the instant: in every check of values, for a zone whose relays' clocks are slowed and for three beats more, and in `slow_clocks_are_seen` (1950b9ad). | **Looser, and the old check was right.** It was added after `bounded_is_true` had failed for 10 answers in seed 9103. The promise is that a bounded interval holds the value at its timestamp, and that a pause costs no right answer. A limit that the documents admit does not lift that, and this one was written with the fix. So those answers are the rest of [bug 210](bug-210-slewed-and-paused-clocks.md), and a run that passes shows only that the error is no larger. `SmallLagTest` holds the promise as an expected failure: run, it gives a bounded 1,156 for 956 after a pause of 12 ms. Outside that drill the allowance is zero, and no other check changed with it. **The 15 ms went with the fix of that lag,** so in one region the check is as it first was. The round trip of a long link is still allowed. |
| The simulation takes a report that a paused relay reads as heard when it was sent, or when the pause began (5d9cb433). | Right, since the old measure held a relay's own wait against the server ([bug 612](bug-612-late-reading-is-called-silence.md)). **Looser** in one case: a report that was sent in time, held up on the way, and delivered during the pause. Its delay is forgiven too, because the relay cannot see it. A server that sends late, or whose report is lost, is judged as before. |
| Six planted bugs are caught by scripts, and not by seeds (40281391). | Right, since rare seeds caught them by luck, and the same invariants must still catch them. Nothing now shows that random trials reach those six. **A seventh** was taken off the seeds without cause, and is back: seed 21 catches it. |
| The fuzzers reach the newest version (45a05741). | It **dropped** distortions in the oldest. 71e3c793 runs each input in both, and is as strict. |
| The inputs of five tests that asserted bugs 307 to 309 (5296e102). | It also **switched off** the fixes of bugs 312 and 315. 11872627 restored them. |
| A token for any id no longer fetches its id's one key (9cc8f860). | Right, since the old checks asserted bug 512, and the key without a salt is still demanded of an old token. But the test of `revoke-zone` **no longer showed that it ends a key,** since the thief's was refused already. It now has a key without a salt too, which is believed before and refused after. |
| The expected answers for a delta that may be a whole total (a877640f). | They are exact intervals, and so stricter. But one test **dropped** its check at all collections but two, which is back. |
| The expected failure of a second loss (0c31bcaf). | As strict on lost writes, and it adds that the lost member serves nothing. It **no longer asks** that this member rejoin by itself: its folder is emptied first. That is the cost of the fix of bug 118, and its entry records it. |
| The judges' allowances for applicants (468590f8). | **Stricter** on a server that applied after the instant, though the simulation takes that time from the catalog and not from its own record. **Looser** on width: the audit allows an applicant any, and `OwnRanges` demanded [bug 915](bug-915-joins-open-every-sum.md). It now allows an applicant its own range or none, which is still looser than before 468590f8, and `JoiningRangesTest` holds the promise. The truth also demanded [bug 972](bug-972-relabelled-server-counts-twice.md), and no longer does. |
| The checks that took a server without the gauge for a member are undone (42a40710). | Stricter on members, and on why a query is read as series. But `GaugesAsSeries` **skipped** every answer in which a server's series count in place of its gauge. It now skips only their values, which the truth does not model. When run, one script needs that, and it asserts them itself, as `MixedFleetTest` does. |
| An applicant's range, and a relabelled server's group (1039c6f1). | Stricter than 468590f8: a range that is assumed of an applicant must be its own, and a server counts in one group. It is **still looser** than before that commit, since an applicant may have no range at all (bug 915). |
| The truth postpones a change that follows a postponed one (62fece4c). | The old truth raised a false alarm at seed 9350016. The new one takes the latest start from the catalog, so it is **less independent** of the code for changes that are not yet settled. |
| Two tests of a gauge's members run in a catalog of version 6 (18a06af1). | Their assertions are the same. They **no longer cover** version 5, where a server without the gauge is now a member. That is a cost of the fix of bug 900. |
| `OwnRanges` accepts an open end if a server's last reading was above a later limit (e7c45374). | The old check was wrong ([bug 1010](bug-1010-judge-forgets-the-last-reading.md)). **Looser** by just that case: an earlier reading excuses nothing, and `LoweredRangeTest` has both outcomes. |
| `ClockDoubts` excuses the width of a ratio, and of a jump up to 15 ms before an instant (4f9ac552). | For ratios the old check was wrong, and the new one excuses only what true readings force, between beats. The 15 ms are **looser, and the old check was right** until then. They are the cost of the fix of bug 210, and no more than it needs. |
| The audit allows a first rate to be off by one burst (3ab4ab75, 4da58cea). | The old check was wrong, as [the exact count of datagrams](audit-first-rate.md) shows. **Looser** for 2.8 s after one reload: up to 40% where it was 11%, while the fault that it looks for is 42% or more. It cannot be tighter, since the record does not have the rate's span. The second form is stricter than the first for 0.6 s and looser afterwards, since a new agent's sample may be an interval old. |
| The audit's Python client has a session of its own (df892cd6). | **Looser.** The allowance is the same, but the client was given more processor time after the check had failed, so the audit no longer shows a starved client. The old check was right by the promise, though no client can meet it ([bug 976](bug-976-late-withdrawals.md)). Only that bug's expected failure now holds the promise, and a pass does not show that the bug is mended. **It is undone.** |
| The audit lets a server count that started up to a relay's round trip after the instant (cc43fc1a). | Unchanged in one region. Over long links it is **looser, and the old check was right:** 82 or 302 ms where it was 2. It is a cost of the fix of bug 212, which dates an application by its relay's clock. The interval must still hold the value without that server. **It is undone,** so the audit may show such a server over long links (bug 811). |
| A query into which a server is relabelled is unavailable (e82069bf). | It was **looser** on availability, and so let bug 1120 through. **It is undone** (f14dcc96), and the earlier test is back. That one asserts a part of bug 811, which is open again and has an expected failure. That test now accepts any answer that is not bounded and has the server under one label only, which is what the promise asks. |
| The tests of series that an agent of version 5 has not told of (0c1de71c). | **Looser, and the old checks were right.** Their fix was undone, since it caused the worse [bug 1021](bug-1021-upgrade-reads-gauges-as-series.md). One of them is now an expected failure of bug 900. Two are gone, of a new agent of version 5 and of one that has just been upgraded, and `FleetTest` asserts what the bug does. |
| `OwnRanges` allows an open end for a server that has not been heard under a range, and for one of the inventory that is about to count (fa747aba). | The old check demanded the wrong answers of bugs 1065 and 1066. The new one was **looser than it needed to be.** It took a refused or repeated declaration for a narrowing, covered servers that were only expected or had enrolled anew, and would have passed a mark that was never cleared. It now goes by the roster, and `Recovery` demands that every running server's marks are cleared. It still takes the moment of clearing from the catalog, and allows a server that is about to count any width. |
| The tests of connections that their peers have closed (874947d5). | **Looser, and the old checks were right.** Their fix was undone, since it counted sockets twice, and its test of a slow listing went with it. The other is now the expected failure of bug 1045. It lists no sockets of IPv6 any more. |
| A coordinator crashes once it may tell of a firing, and not at once (4ff3eede). | The old test told of a firing that the coordinator now holds back. The new ones have more histories, and demand the page and the recovery too. They are **looser** in that the write always arrives first, while a firing is still told without it at the beat's deadline. That history is an expected failure of bug 402 in `FiringBeforeCrashTest`. |
| The audit takes 15 ms off an agent's doubt, and keeps values still for 15 ms longer before a beat (e005fab7). | The measure is as strict: the old one took the time that every reading now covers for doubt, the limit is still 12 ms, and the forgery is as large. The workload is **looser, and the old one was right** until the fix of bug 210. Recovery is no longer demanded of a value that changes 25 to 40 ms before a beat. That is the cost of the fix, and no more than it needs. |

## Those that are as strict, or stricter

| change | why the old check was wrong |
| --- | --- |
| `[host]` beside a virtual interface (4fed8863); OTLP senders that keep no connection, and equal deltas after gaps (c4626651); the audit's `unique_resources` (20eb9065). | They demanded a value for a history that another cause makes wrong. They now demand the cautious answer by default, and the old one with the setting. So they are stricter about wrong answers, and ask for less availability, which bugs 301, 304 and 305 record as their cost. |
| The exact reference's twins may stop (da86df20). | It steered round bug 940. |
| The audit allows `warming_up` for three beats after a put, and measures a round trip by a read that waits for the catalog (463d4196). | It forbade a true reason, and timed a read that makes no trip. The cap on the allowance is the same. |
| The audit allows `source_silent` in a twin's first half second (32d3718c). | Nothing yet tells a twin from a restart. |
| The audit's attacker waits for the reply to its last put (b6419ae7). | A write that has had no reply may be made after a delete. The delete's limit is the same. |
| The audit lets an applicant's share of a sum include zero. | It may not have started by the instant (bug 811). No other member's allowance changed. |
| The test of bug 731 (a37adb47). | It failed before it came to the bug. When run, the new one fails with 15 for 5. |
| The truth of a formula over an undeclared gauge (304f08d0). | It had none, and failed every such answer. |
| A flood of episodes is of fewer and larger ones, and a restart without room is no longer expected to fail (7799a1f2). | Bug 402 was mended there. The flood fills the same room, and the test asserts more. |
| Queries that are read as series, and the truth's labels (4b04a093, 4f9d82ec, c5490273); own ranges (37f6a0ea, 94125e9d). | They judged too little, or took the product's word. |
| Refused servers are missing from their zone's queries (33131f76, 44e8428e). | They asserted bugs 205 and 212. |
| A ratio of 0 / 0 behind missing members (b8d8c505); an abandoned plain write (38426469). | They failed by chance. |
| A corrected term's text (a28e4a19); a planted bug's patch (ebfb107e); a bond's member (2f616141). | The code that they quote or imitate had changed. |
| A ranking's leaders (26c68f92); a missing member's least value (9e025ad4); corrected schemas and earlier ranges (2253fb97); the fuzzer's refusal in version 5 (631ba5a5). | They took a right outcome for a wrong one. |
| The test of a full zone (in e89d4168). | Its query could be put before its server had enrolled. It now demands the stand-in by name at four beats, where it asked for a reason at one, and the recovery too. |
| A relay's room for series (80abebdf). | It passed without its fix. The new one has the same assertions, on a fleet that reaches the limit. |
| The log's end (9f3919f8); another catalog's folder (e233f201); forgotten keys (378b71d4, 9a2bf546); pages, notices and witnesses (5ac2fb07, 1a27d79a); the agent's inputs (cb6ad03a, 3342a7c8); the exact reference (c5662cc0). | They asserted a bug, or did not reach it. |
| Two checks of pages (8f4f975f). | They let a page overlook a silent server, or not name it. One history's page now waits for a dead bystander, which is a recorded cost of bug 402. The other history still ends without it. |
| The scripted cluster has groups and Alertmanager's restarts, and two helpers follow new signatures (2765219f, cceb13ad). | It had one page. No assertion changed. It does not imitate `CoordinatorApi.recall`, which only `AlertmanagerTest` covers. |
| The expected failures of an unfinished upgrade (7a505587). | They allowed no refusal. The new ones demand the refusal, that it changes nothing, and success afterwards. That of a read now asks for the order itself, and not for an entry in the log. None looked at the refusal's code, which was wrong (bug 925). |
| The truth's groups of a gauge are those of the servers that have it (ab9e2fa7). | A merge had lost that filter, which the truth had before these bugs were mended. |
| Revoking a zone ends a key that was believed (136838fa); a restarted sender's rate at every collection (f541c7e6); answers with a hidden gauge (953f871c). | Each restores what an earlier change had dropped, and removes no assertion. The last still leaves such an answer's value to `MixedFleetTest`. |
| A post in turns counts the requests that arrive (2ae44b5e). | It counted how often the answer's age was asked, which the fix of bug 956 asks twice. It still demands every page after three turns, and now one request in each. |
| The audit's allowance for a lag of 15 ms is gone, and a sample keeps clear of those 15 ms (a8a35aa4). | It excused bug 210. It is 17 ms stricter for every kind of link. |
| The test of bug 926 reads through a coordinator (e2faba2d). | It asked the catalog, which has no clock, to date a commit. The new one demands the same order of what a client reads. |
| A refusal that is uncertain is no conflict (f1f838c4). | It asserted bug 1033. It now demands the code and the message too. |
| A new range is assumed of a dead server's series only once it has been heard again (61078fe1). | It asserted bug 1065. Its assertions are kept for afterwards, and the open end is demanded before. |
| `FutileProbesTest` and `SmallLagTest` share code with new cases, and several helpers follow new signatures. | No assertion or timing changed, and marks of expected failures were removed. The fuzzer of datagrams gives a new expression only the token 0. |
| Twins with three sets of labels (bfd321df). | It was an expected failure. It now passes with the same assertion and a recovery, and one with ten twins holds what is left. |

## Those that await a review

The reviewer of the changes above wrote these, so another must read them.

- `OwnRanges` accepts two more open ends ([bug 1092](bug-1092-judge-refuses-two-open-ends.md)), and is looser by those.
- `Recovery` waits for the first declarations ([bug 1093](bug-1093-declarations-outlast-the-faults.md)), and is looser for a trial in which they outlast the faults.
- `NarrowedRanges` excuses less, and `Recovery` demands more, as said of fa747aba.
- `NarrowedRanges` no longer takes a mark for cleared after its server was retired, since the catalog ignores that write. It is looser for that server's last beat. Found by the simulation, seed 3302005 with `--hardship CHANGING_RANGES,DELETED_METRICS,EMPTIED_ZONES`.

A second reader checked the four changes that the reviewer made. 055acac3 allows an open end only for an applicant that was really heard above its limit, as is promised.
f6a91a26 starts the ten beats of a recovery no sooner than the operator's last declaration begins, since the old check waited for writes that had yet to be made. A write that stalls still fails it.
caa08f68 follows the catalog, which ignores a retired source's marks. 5fc8d257 is stricter than what it replaced.

4ff3eede was undone with the fix of bug 402 that it tested, and the earlier expected failure is back.

**`refused_attacks_change_nothing` (bug 1142).** Someone who did not write the replacement read it. It is as strict: every part but the episodes must still be equal, a part that only one backup has now counts, and each change of an episode needs an answer that accounts for it.

## The changes from 3e9b6334 to 14a42718

A reviewer who wrote none of them read each.

| change | verdict |
| --- | --- |
| `NarrowedRanges` ignores the marks of a retired server (caa08f68). | Right, since `OutlierMarks` ignores them too. **Looser** only about an open end in that server's last beat. No check of a value changed. |
| The audit's Python client shares a session again, and an applicant has 2 ms on every link (e56ce73a). | **Stricter.** Both are as they first were. |
| `FiringRacesTest`, `FiringBeforeCrashTest` and one case of `EpisodesTest` are gone (fec408ec). | They went with the third attempt at bug 402. `EpisodeRacesTest` and `ScriptedCluster` are exactly as before it. **Looser:** three expected failures went too, and one came back. No test now shows that bug for a max that was firing already, or for an episode or a list without room. |
| The expected failure of a ranking that needs two probes is gone (fec408ec). | It was wrong, since its seed passed or failed with unrelated changes. Nothing replaced it then. That part of bug 603 has since been given another expected failure (872d0414), which this review did not read. |
| A case of `SmallLagTest` is gone (79290288). | It went with the attempt at bug 1102, and had passed without it. The file is as it was before that attempt. |
| A script may declare a metric twice (a80d3a03), and `narrowed-range-of-a-window.test` has one more step (b5dce433). | **Stricter.** Every earlier expectation is kept. |
| `FleetTest` and `RosterRequestFloodTest` (e41ca8d3, 9c285168). | They only gained cases. |

## The changes after 14a42718

A reviewer who wrote none of them read each, and every other line that was taken out of a test or a judge. One was looser without need, and has been undone.

| change | verdict |
| --- | --- |
| A relabelled server is missing from its old group, where that was bounded (173d0a9f). | It asserted bug 811. It now names the missing server, and still demands the same members and groups, and the recovery. |
| The truth has a moving server in its new group too (c4fd0437). | **Stricter,** for a group that has other members. A group that the server alone would make is still not demanded, which the known issues say (811). |
| Two tests of deltas begin with regular collections (4bb6a01d). | Their assertions are the same, but their **workload changed:** one has a collection more before its first rate, and the other's first step is 5 s, where it was 1 s. Both follow from the recorded cost of bug 1044, and `OtlpLostCollectionsTest` demands that those early rates are true or unknown. Neither test is about a sender's start. |
| The expected failure of bug 402 gives way to `FiringRacesTest` (a923ef94). | Right, since the old one could not pass under any fix that holds an answer back. The new one lets up to three writes commit, and so is **easier** by those. It demands more otherwise: a sum too, the page, and the recovery. The crash with no write committed is still an expected failure, in `FiringBeforeCrashTest`. |
| The server that a restore shuts out has a salt (8713e3b5). | As strict. No assertion changed, and the old case, a key without a salt, asserted bug 1304 and has its own test. |
| An offender's count of members is held to the whole query's (9b4ba32c). | Right, and still exact. Only a condition that agents judge is treated so, since no other query that the truth models has an optional term. Its seed is not among those that the build runs. |
| `NarrowedRanges` has the inventory's retired servers (f955cce0). | **Looser,** as the fix of bug 1302 needs: such a server may be open on a side that was narrowed, until its mark is cleared after its return. It follows `Fleet` and `OutlierMarks` exactly. A server that never enrolled gets no such excuse, and no check of a value changed. `OutlierTest` demands both the open end and the closed one. |
| The expected failure of a long stand-in's id is gone from `FleetTest` (in 84031a1b). | **Stricter.** `StandInIdsTest` has the same case for every kind of stand-in, three zones and a snapshot. |
| Four more expected failures pass, and lost their marks (30533a46, de15116a, 0dfefaee). | Their assertions are unchanged. The imitation of nginx's status page can now have requests under way. |
| `ScriptedCluster` tells the recorder when an answer is given (238d7057, 51eaf1a2, 620cfc11). | No assertion changed. It gives each answer at once unless a test says otherwise, so only `HeldFiringsTest` and the simulation cover the wait itself. |
| `GraphTest`, `SourceTableTest`, `UplinkTest`, `StolenCredentialTest`, `RandomCommands` and the scenarios' fixtures follow new signatures or share code. | No assertion or timing changed. |
| The test of a falling sum checks which windows start again (2420bec6). | It asserted bug 1268. The new one demands exact values at six samples, of the rate, the `delta` and another series. It no longer reads the count, which `OtlpFallingSumTest` does only for OTLP. |
| A tolerant alert's answer could go by any roster that its coordinator knew in the last 0.8 s (680a4ad1). | **Looser without need,** since the system could be made to meet the old check ([bug 1316](bug-1316-held-answer-with-an-old-roster.md)). It was undone. |
